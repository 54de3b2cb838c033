package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.sql.grammar.SqlParser.TableOptionContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionsContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options of a WITH, a SET or a RESET on a table, each with the place where it is written. */
record TableSettings(Map<String, TableOptionContext> byName) {
  static final String REVISION = "revision";
  static final String EVENT_TIME = "event_time";
  static final String RETENTION = "retention";
  static final String TIMEZONE = "timezone";

  /**
   * Keeps the rows that have passed the retention. It is off because the table then only grows. A
   * restore turns it on, and so may anyone who needs old rows for a while. There is no gain to
   * measure. See journal/bugs/restore-expires-its-rows.md.
   */
  static final String EXPIRY_PAUSED = "expiry_paused";

  private static final long RETENTION_MAX = 100 * 366 * Timestamps.DAY;

  /**
   * Numbers with units, hours:minutes:seconds, or ISO 8601. An interval also takes "6m" as minutes,
   * "6" as seconds and "1:30" as hours, and whoever meant something longer would lose rows.
   */
  private static final Pattern PLAIN_LENGTH =
      Pattern.compile(
          "(?i)P.*|[@\\s]*+([-+]?(\\d++:\\d++:[\\d.]++|[\\d.]++\\s*+(?!m(?![a-z]))[a-z]++)[\\s,]*+)++");

  private static final Set<Type.Kind> REVISION_KINDS =
      EnumSet.of(
          Type.Kind.SMALLINT,
          Type.Kind.INTEGER,
          Type.Kind.BIGINT,
          Type.Kind.TIMESTAMP,
          Type.Kind.TIMESTAMPTZ);

  static TableSettings of(TableOptionsContext node) {
    Map<String, TableOptionContext> byName = new LinkedHashMap<>();
    for (TableOptionContext option : node.tableOption()) {
      String name = Names.of(option.label());
      if (!List.of(REVISION, EVENT_TIME, RETENTION, TIMEZONE, EXPIRY_PAUSED).contains(name)) {
        throw Errors.unsupported(option, "the table option " + Errors.quote(name))
            .withDetail(
                "The options are revision, event_time, retention, timezone and expiry_paused.");
      }
      if (byName.put(name, option) != null) {
        throw Errors.at(
            option,
            SqlState.INVALID_PARAMETER,
            "parameter " + Errors.quote(name) + " specified more than once");
      }
    }
    return new TableSettings(byName);
  }

  /** A new table with these options. Its revision column becomes NOT NULL. */
  Relation.Table applyTo(Relation.Table plain) {
    TableOptionContext option = byName.get(REVISION);
    Relation.Table table =
        option == null ? plain : Errors.located(option, () -> withRevision(plain, text(option)));
    TableOptionContext first = firstOfRetention();
    Relation.Table kept =
        first == null ? table : Errors.located(first, () -> retention().applyTo(table));
    TableOptionContext pause = byName.get(EXPIRY_PAUSED);
    return pause == null ? kept : Errors.located(pause, () -> pause(pause).applyTo(kept));
  }

  /** What a SET of these options does. */
  List<Alteration> set() {
    return Stream.concat(
            Stream.ofNullable(firstOfRetention()).map(_ -> retention()),
            Stream.ofNullable(byName.get(EXPIRY_PAUSED)).map(TableSettings::pause))
        .toList();
  }

  /** What a RESET of these options does. */
  Alteration reset() {
    return firstOfRetention() == null
        ? new Alteration.PauseExpiry(false)
        : new Alteration.DropRetention(true);
  }

  private @Nullable TableOptionContext firstOfRetention() {
    return byName.getOrDefault(EVENT_TIME, byName.getOrDefault(RETENTION, byName.get(TIMEZONE)));
  }

  private static Alteration pause(TableOptionContext option) {
    Object value = Errors.located(option, () -> TextFormat.parse(Type.BOOLEAN, text(option)));
    return new Alteration.PauseExpiry(new Expr.Literal(Type.BOOLEAN, value).equals(Ops.TRUE));
  }

  private Alteration retention() {
    TableOptionContext length = byName.get(RETENTION);
    TableOptionContext zone = byName.get(TIMEZONE);
    return new Alteration.SetRetention(
        Optional.ofNullable(byName.get(EVENT_TIME)).map(TableSettings::text),
        length == null
            ? OptionalLong.empty()
            : OptionalLong.of(Errors.located(length, () -> micros(text(length)))),
        RetentionZone.of(
            zone == null ? SessionZone.current() : ViewZones.named(zone, true), zone != null));
  }

  /** Throws if the retention would take this session's local times for older than they are. */
  static void checkSessionZone(Relation.Table table) {
    TableOptions.Retention kept = table.options().retention().orElse(null);
    if (kept == null || table.fields().get(kept.column()).type().kind() != Type.Kind.TIMESTAMP) {
      return;
    }
    RetentionZone session = RetentionZone.of(SessionZone.current(), false);
    if (kept.zone().wouldExpireEarly(session)) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER,
              "the retention of %s assumes the time zone %s, so this session's local times would expire early"
                  .formatted(Errors.quote(table.name()), kept.zone().name()))
          .withDetail(
              "Name the zone of the column %s, as in ALTER TABLE %s SET (timezone = '%s')."
                  .formatted(
                      Errors.quote(table.fields().get(kept.column()).name()),
                      Errors.quote(table.name()),
                      session.name()));
    }
  }

  private static Relation.Table withRevision(Relation.Table table, String name) {
    int place = Alteration.place(table, name);
    Type type = table.fields().get(place).type();
    if (table.key().isEmpty() || table.primaryKey().contains(place)) {
      throw new SqlException(
          Errors.INVALID_TABLE_DEFINITION,
          "a revision column needs a primary key that it is not part of");
    }
    if (!REVISION_KINDS.contains(type.kind())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the revision column %s must be an integer or a timestamp, not %s"
              .formatted(Errors.quote(name), type.sqlName()));
    }
    List<Field> fields = new ArrayList<>(table.fields());
    fields.set(place, new Field(name, type, false));
    TableOptions old = table.options();
    return new Relation.Table(
        table.id(),
        table.name(),
        List.copyOf(fields),
        table.primaryKey(),
        table.defaults(),
        new TableOptions(OptionalInt.of(place), old.retention(), old.fills(), old.checks()));
  }

  static long micros(String text) {
    Interval span = (Interval) TextFormat.parse(Type.INTERVAL, text);
    BigInteger micros = Intervals.length(span);
    if (!PLAIN_LENGTH.matcher(text).matches()) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER, "ambiguous value for option \"retention\": " + text)
          .withDetail("Give each number its unit in full, as in '6 minutes' or '6 months'.");
    }
    if (micros.compareTo(BigInteger.valueOf(Timestamps.SECOND)) < 0
        || micros.compareTo(BigInteger.valueOf(RETENTION_MAX)) > 0) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER, "invalid value for option \"retention\": " + text)
          .withDetail("Give a length with its unit, from '1 second' to '100 years'.");
    }
    // A month or a year is kept for as long as the longest lasts.
    return micros.longValueExact()
        + (span.months() / 12 * 6L + span.months() % 12) * Timestamps.DAY;
  }

  private static String text(TableOptionContext option) {
    if (option.optionValue() == null) {
      throw Errors.at(
          option,
          SqlState.INVALID_PARAMETER,
          "option " + Errors.quote(Names.of(option.label())) + " needs a value");
    }
    return Literals.option(option.optionValue());
  }
}
