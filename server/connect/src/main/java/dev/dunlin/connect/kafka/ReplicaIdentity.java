package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * PostgreSQL sends only a deleted row's replica identity, which may be an index in place of the
 * primary key. Debezium puts a <em>filler</em> in each column that was not sent, even in the key:
 * null, the column's default, or its type's zero. So a key with a filler may name the wrong row.
 * But such an index has only NOT NULL columns, so a value in any other shows that all were sent.
 */
final class ReplicaIdentity {
  private static final String KEY_NOT_SENT =
      "the database may not have sent the key of the deleted row";
  private static final Pattern ZERO =
      Pattern.compile(
          "|false|0(\\.0*)?|AA==|\\{}|\\[]|\\{\"scale\":0,\"value\":\"AA==\"}|0{8}(-0{4}){3}-0{12}"
              + "|1970-01-01(T00:00:00(\\.0+)?)?Z|00:00:00Z|P0Y0M0DT0H0M0S");

  /**
   * The well-known binary of PostGIS's filler, and a point's, a segment's, a polygon's and a box's.
   */
  private static final String BLANK_SHAPES =
      "AQcA{9}|AQEA{25}|AQIAAAACA{33}PA/A{11}="
          + "|AQMAAAABAAAABA{33}DwPwA{28}DwPwA{21}="
          + "|AQMAAAABAAAABQA{43}PA/A{8}8D8A{7}DwPwA{7}PA/A{32}";

  /**
   * The fillers of types that come in parts: shapes, and times in the mode {@code structured}. Each
   * has a part that a user's own JSON is unlikely to.
   */
  private static final Pattern BLANK_PARTS =
      Pattern.compile(
          """
          \\{(?=.*"(?:srid":|precision":|specialValue":|b":1\\.0,"c":))(?:(?:
            "(?:x|y|a|c|radius|years|months|days|hours?|minutes?|seconds?|nanos|offsetSeconds)":0(?:\\.0)?
            | "(?:srid|zoneId|specialValue)":null | "year":1970 | "(?:month|day)":1 | "b":1\\.0
            | "precision":\\d | "wkb":"(?:%s)" | "extensions":\\{"type":"\\w+" | "center":\\{
          )}*,?){1,12}
          """
              .formatted(BLANK_SHAPES),
          Pattern.COMMENTS);

  private ReplicaIdentity() {}

  /** {@code defaults} are the schema's, by name. */
  static boolean isFiller(String name, String text, Map<String, String> defaults) {
    return text.equals(ConnectValues.ofColumn(defaults, name)) || isZero(text);
  }

  private static boolean isZero(String text) {
    return ZERO.matcher(text).matches() || BLANK_PARTS.matcher(text).matches();
  }

  /** The fields of a row that the database must have sent. Only NOT NULL ones get a zero. */
  static List<String> sentFields(JsonNode row, Map<String, String> defaults, Set<String> nullable) {
    return row.properties().stream()
        .filter(field -> !field.getValue().isNull())
        .filter(field -> !text(field.getValue()).equals(defaults.get(field.getKey())))
        .filter(field -> nullable.contains(field.getKey()) || !isZero(text(field.getValue())))
        .filter(field -> !Placeholder.is(text(field.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  static String text(JsonNode value) {
    return value.isString() ? value.asString() : value.toString();
  }

  static SqlException keyNotSent() {
    return new SqlException(SqlState.INVALID_TEXT, KEY_NOT_SENT)
        .withDetail("Give its table REPLICA IDENTITY DEFAULT or FULL.");
  }

  static boolean isKeyNotSent(SqlException error) {
    return KEY_NOT_SENT.equals(error.getMessage());
  }
}
