package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.rows.wire.Utf8;
import dev.dunlin.sql.syntax.Timeouts;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The settings that a session knows. A value that we would not honour is refused. */
enum Setting {
  /**
   * With latest, a read does not wait for other sessions' saved writes. A lookup then took 2 to 3
   * ms at p50 on a small cluster, and was not timed beside a fresh one. It is off because such a
   * read can miss an acknowledged write. Choose it where a slightly old answer will do. See
   * journal/lookups.md.
   */
  READ_MODE("read_mode", "fresh", oneOf("fresh", "latest")),
  /**
   * With parts, a large write shows while its rows move, and so holds up no read or subscriber of
   * its tables. The rows of a POST are then saved key by key, with no wait for an epoch: two rows
   * took 2 ms in place of 8, and 500,000 took 0.2 s in place of 1.5. It is off because others see
   * totals that no write has meant. Choose it for bulk loads, and for streams of separate events.
   * See journal/whole-versions.md and journal/whole-posts.md.
   */
  WRITE_MODE("write_mode", "whole", oneOf("whole", "parts")),
  BATCH_INSERTS("batch_inserts", "on", onOrOff("batch_inserts")),
  APPLICATION_NAME("application_name", "", Setting::shortened),
  STATEMENT_TIMEOUT("statement_timeout", "0", Setting::duration),
  ERROR_SEARCH_TIMEOUT("error_search_timeout", "1s", Setting::duration),
  /** Nothing takes a lock, so every limit is kept. */
  LOCK_TIMEOUT("lock_timeout", "0", Setting::duration),
  IDLE_TIMEOUT("idle_in_transaction_session_timeout", "0", oneOf("0")),
  /** asyncpg turns it off before it looks a type up. It cannot be turned on. */
  JIT("jit", "off", oneOf("off")),
  MESSAGES_MIN("client_min_messages", "notice", oneOf("notice", "warning", "error")),
  CLIENT_ENCODING(
      "client_encoding", "UTF8", text -> Optional.of("UTF8").filter(_ -> Utf8.isNamedBy(text))),
  DATE_STYLE("DateStyle", "ISO, MDY", spellings("ISO, MDY", "iso(, *(mdy|us))?")),
  INTERVAL_STYLE("IntervalStyle", "postgres", oneOf("postgres")),
  TIME_ZONE("TimeZone", "UTC", Setting::zoneName),
  /** Any positive number asks for the shortest exact form. */
  FLOAT_DIGITS("extra_float_digits", "1", oneOf("1", "2", "3")),
  STANDARD_STRINGS("standard_conforming_strings", "on", spellings("on", "on|true")),
  SEARCH_PATH(
      "search_path",
      SearchPathSetting.INITIAL,
      text -> SearchPathSetting.parse(text).map(_ -> text)),
  // pg_dump and its output set these. They concern what Dunlin does not have.
  SYNCHRONIZE_SCANS("synchronize_seqscans", "off", onOrOff("synchronize_seqscans")),
  ROW_SECURITY("row_security", "on", onOrOff("row_security")),
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", onOrOff("check_function_bodies")),
  XML_OPTION("xmloption", "content", oneOf("content")),
  TABLESPACE("default_tablespace", "", oneOf("")),
  ACCESS_METHOD("default_table_access_method", "heap", oneOf("heap")),
  /**
   * Guards a session against its own writes, and gains no speed. It is off as in PostgreSQL. Turn
   * it on for a session that only reports. It has no journal entry.
   */
  READ_ONLY("default_transaction_read_only", "off", onOrOff("default_transaction_read_only")),
  DEFAULT_ISOLATION("default_transaction_isolation", "read committed", oneOf("read committed")),
  ISOLATION("transaction_isolation", "read committed", oneOf("read committed")),
  SERVER_VERSION("server_version", "15.0"),
  SERVER_VERSION_NUMBER("server_version_num", "150000"),
  SERVER_ENCODING("server_encoding", "UTF8"),
  INTEGER_DATETIMES("integer_datetimes", "on"),
  IN_HOT_STANDBY("in_hot_standby", "off"),
  IDENTIFIER_LENGTH_MAX("max_identifier_length", "63"),
  INDEX_KEYS_MAX("max_index_keys", "32"),
  /** psql's \password asks for it. */
  PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", oneOf("scram-sha-256")),
  COLLATION("lc_collate", "C");

  /** Those whose values a client is told, at start-up and after each change. */
  static final List<Setting> REPORTED =
      List.of(
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          INTERVAL_STYLE,
          TIME_ZONE,
          STANDARD_STRINGS,
          READ_ONLY,
          SERVER_VERSION,
          SERVER_ENCODING,
          INTEGER_DATETIMES,
          IN_HOT_STANDBY);

  private static final int NAME_LENGTH_MAX = 63;

  private final String label;
  private final String initial;

  @SuppressWarnings("ImmutableEnumChecker") // The readers capture only strings.
  private final Function<String, Optional<String>> reader;

  Setting(String label, String initial, Function<String, Optional<String>> reader) {
    this.label = label;
    this.initial = initial;
    this.reader = reader;
  }

  Setting(String label, String fixed) {
    this(
        label,
        fixed,
        _ -> {
          throw cannotChange(label);
        });
  }

  static SqlException cannotChange(String name) {
    return new SqlException("55P02", "parameter \"" + name + "\" cannot be changed");
  }

  static Setting named(String name) {
    return Arrays.stream(values())
        .filter(setting -> setting.label.equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() ->
            new SqlException("42704", "unrecognized configuration parameter \"" + name + "\""));
  }

  String label() {
    return label;
  }

  String initial() {
    return initial;
  }

  /** The usual spelling of a value, if it is one that we honour. */
  Optional<String> read(String text) {
    return reader.apply(text);
  }

  /** As in PostgreSQL, a longer one is cut. */
  private static Optional<String> shortened(String text) {
    return Optional.of(
        text.codePoints()
            .limit(NAME_LENGTH_MAX)
            .mapToObj(Character::toString)
            .collect(Collectors.joining()));
  }

  private static Optional<String> duration(String text) {
    return Optional.of(text).filter(_ -> Timeouts.millis(text) >= 0);
  }

  /** A bare number counts hours eastward, and is shown as the POSIX zone that it stands for. */
  private static Optional<String> zoneName(String text) {
    if (text.matches("[+-]?(1[0-4]|0?\\d)(\\.\\d+)?")) {
      int east = 60 * (int) Math.round(Double.parseDouble(text) * 60);
      return Optional.of("<" + offset(east) + ">" + (east == 0 ? "-00" : offset(-east)));
    }
    return Zones.ofSession(text)
        .map(zone -> zone instanceof ZoneOffset ? text.toUpperCase(Locale.ROOT) : zone.getId());
  }

  private static String offset(int seconds) {
    return ZoneOffset.ofTotalSeconds(seconds).getId().replace(":00", "").replace("Z", "+00");
  }

  static boolean isOn(String name, String text) {
    try {
      return TextFormat.parse(Type.BOOLEAN, text).equals(1L);
    } catch (SqlException _) {
      throw Settings.invalid(name, text, "Use 'on' or 'off'.");
    }
  }

  private static Function<String, Optional<String>> onOrOff(String name) {
    return text -> Optional.of(isOn(name, text) ? "on" : "off");
  }

  private static Function<String, Optional<String>> oneOf(String... choices) {
    return text -> Arrays.stream(choices).filter(text::equalsIgnoreCase).findAny();
  }

  private static Function<String, Optional<String>> spellings(String value, String pattern) {
    return text -> Optional.of(value).filter(_ -> text.toLowerCase(Locale.ROOT).matches(pattern));
  }
}
