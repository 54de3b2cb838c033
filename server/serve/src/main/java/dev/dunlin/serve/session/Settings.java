package dev.dunlin.serve.session;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.sql.syntax.Timeouts;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/** The values of one session's settings. As in PostgreSQL, a rollback undoes a SET. */
final class Settings {
  private final Map<Setting, String> defaults = new EnumMap<>(Setting.class);
  private final Map<Setting, String> values = new EnumMap<>(Setting.class);
  private final Map<Setting, String> locals = new EnumMap<>(Setting.class);
  private final Map<Setting, String> beforeTransaction = new EnumMap<>(Setting.class);
  private final Map<Setting, String> reported = new EnumMap<>(Setting.class);

  private String zoneName = Setting.TIME_ZONE.initial();
  private ZoneId zone = ZoneOffset.UTC;

  /** The values at a savepoint. */
  record Saved(Map<Setting, String> values, Map<Setting, String> locals) {}

  Settings() {
    for (Setting setting : Setting.values()) {
      defaults.put(setting, setting.initial());
    }
    resetAll();
    beforeTransaction.putAll(values);
  }

  String get(Setting setting) {
    return locals.getOrDefault(setting, requireNonNull(values.get(setting)));
  }

  String atTransactionStart(Setting setting) {
    return requireNonNull(beforeTransaction.get(setting));
  }

  ZoneId zone() {
    if (!zoneName.equals(get(Setting.TIME_ZONE))) {
      zoneName = get(Setting.TIME_ZONE);
      zone = Zones.ofSession(zoneName).orElseThrow();
    }
    return zone;
  }

  /** The time limit of a statement, or 0 for none. */
  long timeoutMillis() {
    String value = get(Setting.STATEMENT_TIMEOUT);
    return value.equals("0") ? 0 : Timeouts.millis(value);
  }

  /** With no text, sets the default. A {@code local} value lasts until the transaction ends. */
  void set(Setting setting, Optional<String> text, boolean local) {
    if (text.isEmpty()) {
      // A setting that is fixed refuses this too.
      var _ = setting.read(setting.initial());
    }
    String value =
        text.map(given -> setting.read(given).orElseThrow(() -> refusal(setting, given)))
            .orElse(requireNonNull(defaults.get(setting)));
    locals.remove(setting);
    (local ? locals : values).put(setting, value);
  }

  /** Makes the present values those that RESET goes back to. */
  void keepAsDefaults() {
    defaults.putAll(values);
    beforeTransaction.putAll(values);
  }

  void resetAll() {
    values.putAll(defaults);
    locals.clear();
  }

  Saved save() {
    return new Saved(new EnumMap<>(values), new EnumMap<>(locals));
  }

  void restore(Saved saved) {
    values.putAll(saved.values());
    locals.clear();
    locals.putAll(saved.locals());
  }

  /** The next one begins here, whether or not it is a block. */
  void endTransaction(boolean committed) {
    if (!committed) {
      values.putAll(beforeTransaction);
    }
    beforeTransaction.putAll(values);
    locals.clear();
  }

  /** Tells the client the values that it has not been told, with a {@link PooledName}. */
  void report(Backend backend, String dateStyleSuffix) {
    for (Setting setting : Setting.REPORTED) {
      String value = get(setting) + (setting == Setting.DATE_STYLE ? dateStyleSuffix : "");
      if (!value.equals(reported.put(setting, value))) {
        backend.parameterStatus(setting.label(), value);
      }
    }
  }

  private static SqlException refusal(Setting setting, String text) {
    return switch (setting) {
      case READ_MODE -> invalid(setting.label(), text, "Use 'fresh' or 'latest'.");
      case TIME_ZONE -> invalid(setting.label(), text, "Use a name such as 'Europe/Paris'.");
      case STATEMENT_TIMEOUT, LOCK_TIMEOUT ->
          invalid(setting.label(), text, "Use a time such as '500ms' or '10s', or 0 for none.");
      default ->
          SqlException.notSupported(setting.label() + " = '" + text + "'")
              .withDetail("Use '" + setting.initial() + "'.");
    };
  }

  static SqlException invalid(String name, String text, String advice) {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "invalid value for parameter \"%s\": \"%s\"".formatted(name, text))
        .withDetail(advice);
  }
}
