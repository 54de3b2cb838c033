package dev.dunlin.connect.kafka;

import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.Field;
import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.ByteaText;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.json.StandIns;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads decimals, dates and times as Kafka Connect and Debezium write them. Where a value could
 * mean two things, and neither a schema nor an option says which, the record is bad: no guess is
 * made.
 */
final class ConnectValues {
  private static final int DIGITS_MAX = 20_000;

  /** No column's name has this, so a folded name is not taken for an exact one. */
  private static final String FOLDED = "\0";

  /** The text that an Avro duration gets, if it may be a time of day. */
  private static final Pattern AVRO_DURATION =
      Pattern.compile("0 months 0 days (\\d+) milliseconds");

  private ConnectValues() {}

  /**
   * A number is an instant, so an event time gets an offset, and is then converted to its table's
   * zone. A key or a revision has to match the stored ones, and stays in UTC unless it would then
   * expire early.
   */
  static JsonRow.Spelling ofPlainJson(Connector source, Relation.Table table) {
    JsonRow.Spelling inUtc = ofPlainJson(source);
    LocalEventTime time = LocalEventTime.of(table).orElse(null);
    if (time == null
        || (time.zone().offsetSeconds() <= 0
            && (time.isRevision()
                || table.primaryKey().contains(table.fields().indexOf(time.column()))))) {
      return inUtc;
    }
    TimeUnits units = new TimeUnits(source);
    return (column, token, given) ->
        token == JsonToken.VALUE_NUMBER_INT && column.equals(time.column())
            ? time(Type.TIMESTAMPTZ, whole(given), units.timestampUnit(column, whole(given)))
            : inUtc.text(column, token, given);
  }

  /** A number in a timestamp column is special only if the source has named its unit. */
  private static JsonRow.Spelling ofPlainJson(Connector source) {
    TimeUnits units = new TimeUnits(source);
    return (column, token, given) -> {
      if (column.type().kind() == Type.Kind.TIME) {
        Matcher duration = AVRO_DURATION.matcher(given);
        return duration.matches() ? span(whole(duration.group(1)), "millis") : null;
      }
      return token == JsonToken.VALUE_NUMBER_INT && isTimestamp(column)
          ? timestamp(given, units.timestampUnit(column, whole(given)))
          : null;
    };
  }

  /** By the column's type, and the source's options. */
  static JsonRow.Spelling withoutSchema(Connector source) {
    JsonRow.Spelling times = ofPlainJson(source);
    Optional<String> decimals = source.option(Option.DECIMALS);
    TimeUnits units = new TimeUnits(source);
    return (column, token, given) ->
        switch (column.type().kind()) {
          case NUMERIC ->
              switch (token) {
                case START_OBJECT -> variableDecimal(given);
                case VALUE_STRING -> decimalWithoutSchema(column, given, decimals);
                default -> null;
              };
          case DATE -> token == JsonToken.VALUE_NUMBER_INT ? date(given) : null;
          case BYTEA -> throw bytesInDoubt();
          case INTERVAL, TIME ->
              switch (token) {
                case VALUE_NUMBER_INT -> span(whole(given), units.spanUnit(column, whole(given)));
                case VALUE_NUMBER_FLOAT -> given + " microseconds";
                default -> null;
              };
          case JSON, JSONB -> given;
          default -> times.text(column, token, given);
        };
  }

  /** By the schema of a change event, or of a key. */
  static JsonRow.Spelling withSchema(JsonNode schema) {
    Map<String, JsonRow.Spelling> byName = new HashMap<>();
    for (JsonNode field : rowFields(schema)) {
      putByName(byName, field, of(field));
    }
    Map<String, JsonRow.Spelling> byColumn = new HashMap<>();
    Function<String, JsonRow.Spelling> find =
        name -> Objects.requireNonNullElse(ofColumn(byName, name), JsonRow.Spelling.PLAIN);
    return (column, token, given) ->
        byColumn.computeIfAbsent(column.name(), find).text(column, token, given);
  }

  /** The defaults that the schema of a change event or a key has, by name. */
  static Map<String, String> defaults(JsonNode schema) {
    Map<String, String> byName = new HashMap<>();
    for (JsonNode field : rowFields(schema)) {
      if (field.has("default")) {
        putByName(byName, field, ReplicaIdentity.text(field.path("default")));
      }
    }
    return byName;
  }

  /** The fields that may be NULL in the database, by the schema of a change event. */
  static Set<String> nullable(JsonNode schema) {
    return rowFields(schema)
        .valueStream()
        .filter(field -> field.path("optional").asBoolean(false))
        .map(field -> field.path("field").asString(""))
        .collect(Collectors.toSet());
  }

  private static <T> void putByName(Map<String, T> byName, JsonNode field, T value) {
    String name = field.path("field").asString("");
    byName.put(name, value);
    byName.putIfAbsent(name.toLowerCase(Locale.ROOT), value);
    byName.putIfAbsent(FOLDED + FieldNames.fold(name), value);
  }

  /** What a schema says of the field that goes to a column. */
  static <T> @Nullable T ofColumn(Map<String, T> byName, String column) {
    T exact = byName.get(column);
    return exact != null || byName.isEmpty() ? exact : byName.get(FOLDED + FieldNames.fold(column));
  }

  private static JsonNode rowFields(JsonNode schema) {
    for (JsonNode field : schema.path("fields")) {
      if (field.path("field").asString("").equals("after") && field.has("fields")) {
        return field.path("fields");
      }
    }
    return schema.path("fields");
  }

  static long micros(long count, String unit) {
    return Timestamps.checked(
        switch (unit) {
          case "seconds" ->
              Math.clamp(count, Long.MIN_VALUE / 1_000_000, Long.MAX_VALUE / 1_000_000) * 1_000_000;
          case "millis" -> Math.clamp(count, Long.MIN_VALUE / 1000, Long.MAX_VALUE / 1000) * 1000;
          case "nanos" -> Math.floorDiv(count, 1000);
          default -> count;
        });
  }

  private static JsonRow.Spelling of(JsonNode field) {
    if (field.has("items")) {
      JsonRow.Spelling ofElements = of(field.path("items"));
      return (column, token, given) ->
          token == JsonToken.START_ARRAY ? null : ofElements.text(column, token, given);
    }
    String name =
        field
            .path("name")
            .asString("")
            .replaceFirst(
                "^(org\\.apache\\.kafka\\.connect\\.data|io\\.debezium\\.(time|data))\\.", "");
    String scale = field.path("parameters").path("scale").asString("");
    return switch (name) {
      case "Decimal" ->
          (_, token, given) -> token.isNumeric() ? null : decimal(given, whole(scale));
      case "VariableScaleDecimal" -> (_, _, given) -> variableDecimal(given);
      case "Date" -> (_, _, given) -> date(given);
      case "Timestamp" -> (_, _, given) -> timestamp(given, "millis");
      case "MicroTimestamp" -> (_, _, given) -> timestamp(given, "micros");
      case "NanoTimestamp" -> (_, _, given) -> timestamp(given, "nanos");
      case "Time" -> (_, _, given) -> span(whole(given), "millis");
      case "MicroTime", "MicroDuration" -> (_, _, given) -> span(whole(given), "micros");
      case "NanoTime", "NanoDuration" -> (_, _, given) -> span(whole(given), "nanos");
      case "Json" -> (_, _, given) -> given;
      default -> {
        boolean isBytes = field.path("type").asString("").equals("bytes");
        yield (column, _, given) -> column.type().equals(Type.BYTEA) ? bytes(isBytes, given) : null;
      }
    };
  }

  private static String bytes(boolean isBase64, String given) {
    if (!isBase64) {
      throw bytesInDoubt();
    }
    return ByteaCells.of(ByteaText.decode(given, "base64"));
  }

  private static SqlException bytesInDoubt() {
    return new SqlException(
            SqlState.INVALID_TEXT, "the record has no schema that says how these bytes are written")
        .withDetail(
            "Have the connector send schemas, with binary.handling.mode = bytes, or use a TEXT column.");
  }

  /** 1234 is good base64 too, and base64 does not say its scale. A point settles it. */
  private static String decimalWithoutSchema(
      Field column, String given, Optional<String> decimals) {
    if (given.contains(".") || decimals.equals(Optional.of("text"))) {
      return given;
    }
    if (decimals.isEmpty() || column.type().scale() == Type.ANY) {
      throw new SqlException(
              SqlState.INVALID_TEXT, "the record has no schema to say how this decimal is written")
          .withDetail(
              "Set the source's option decimals: to 'base64' if the column has the scale that it has in the database, or to 'text'.");
    }
    return decimal(given, column.type().scale());
  }

  private static String variableDecimal(String given) {
    try {
      JsonNode parts = JsonMapper.shared().readTree(given);
      return decimal(parts.path("value").asString(""), whole(parts.path("scale").asString("")));
    } catch (JacksonException _) {
      throw bad("a decimal", given);
    }
  }

  private static String decimal(String base64, long scale) {
    if (base64.length() > DIGITS_MAX || scale > DIGITS_MAX || scale < -DIGITS_MAX) {
      throw bad("a decimal", base64);
    }
    try {
      return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), (int) scale)
          .toPlainString();
    } catch (IllegalArgumentException _) {
      throw bad("a decimal in base64", base64);
    }
  }

  private static String date(String days) {
    return TextFormat.format(Type.DATE, Timestamps.checkedDate(whole(days)));
  }

  private static String timestamp(String count, String unit) {
    return time(Type.TIMESTAMP, whole(count), unit);
  }

  private static String time(Type type, long count, String unit) {
    return marked(TextFormat.format(type, micros(count, unit)), count, unit);
  }

  private static String span(long count, String unit) {
    long micros = unit.equals("micros") ? count : micros(count, unit);
    return marked(TextFormat.format(Type.INTERVAL, new Interval(0, 0, micros)), count, unit);
  }

  private static String marked(String text, long count, String unit) {
    return unit.equals("nanos") ? StandIns.ofNanos(text, count) : text;
  }

  private static long whole(String given) {
    return (Long) TextFormat.parse(Type.BIGINT, given);
  }

  private static boolean isTimestamp(Field column) {
    return column.type().kind() == Type.Kind.TIMESTAMP
        || column.type().kind() == Type.Kind.TIMESTAMPTZ;
  }

  private static SqlException bad(String what, String given) {
    return new SqlException(
        SqlState.INVALID_TEXT, "invalid input syntax for %s: \"%s\"".formatted(what, given));
  }
}
