package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source makes of a value, alone and in both forms of an array. */
class RecordValuesTest {
  private static final Map<Option, String> EXACT =
      Map.of(Option.EXTRA_DECIMALS, "reject", Option.TIMESTAMPS, "millis");
  private static final Map<Option, String> ROUNDING = Map.of(Option.EXTRA_DECIMALS, "round");
  private static final Type SECONDS = new Type(Type.Kind.TIMESTAMP, 0, Type.ANY);

  @Test
  void noDigitOrOffsetIsDropped() {
    assertRejected(Type.numeric(5, 2), "1.005", "22003");
    assertRejected(SECONDS, "2026-01-01T10:00:00.5", "22023");
    assertRejected(Type.TIMESTAMP, "2026-12-31T23:59:59.9999999", "22023");
    assertRejected(Type.TIMESTAMPTZ, "2026-12-31T23:59:59.000000001Z", "22023");
    assertRejected(Type.TIME, "23:59:59.9999999", "22023");
    assertRejected(Type.TIME, "12:00:00+02", "22023");
    assertRejected(Type.TIME, "11:00 pm +02", "22023");
    assertRejected(Type.TIME, "12:00:00 Europe/Paris", "22023");
    assertRejected(Type.DATE, "2026-01-01T23:00:00-05:00", "22023");
    assertRejected(Type.INTERVAL, "00:00:01.0000001", "22023");
  }

  @Test
  void aValueThatFitsIsTaken() {
    assertRead(EXACT, Type.numeric(5, 2), "1.500", "1.50");
    assertRead(EXACT, Type.TIMESTAMP, "2026-01-01T10:00+02", "2026-01-01 08:00:00");
    assertRead(EXACT, Type.TIME, "12:00:00.123456000Z", "12:00:00.123456");
    assertRead(EXACT, Type.DATE, "2026-01-01T00:00:00+02:00", "2026-01-01");
    assertRead(ROUNDING, Type.numeric(5, 2), "1.005", "1.01");
    assertRead(ROUNDING, Type.TIME, "12:00:00.1234567", "12:00:00.123457");
  }

  @Test
  void aSourceOfAnEarlierReleaseRoundsNothingUnasked() {
    assertThat(inEachForm(Map.of(), Type.TIME, "12:00:00.1234567")).containsOnly("22023");
    assertThat(inEachForm(Map.of(), Type.DATE, "2026-01-01T10:00")).containsOnly("22023");
  }

  @Test
  void elementsAreSpelledAsValuesAre() {
    assertThat(read(EXACT, Type.arrayOf(Type.TIMESTAMP), "[1800000000000, null]"))
        .isEqualTo("{\"2027-01-15 08:00:00\",NULL}");
    assertThat(read(EXACT, Type.arrayOf(Type.BYTEA), "[\"\\\\x01\"]")).isEqualTo("{\"\\\\x01\"}");
    assertThat(read(EXACT, Type.arrayOf(Type.JSONB), "[\"1\", 1, [2]]"))
        .isEqualTo("{\"\\\"1\\\"\",1,[2]}");
  }

  @Test
  void anArrayOrObjectIsNotTakenForAnotherValue() {
    assertThat(read(EXACT, Type.BYTEA, "[1, 2]")).isEqualTo("22P02");
    assertThat(read(EXACT, Type.BYTEA, "{\"data\": [1]}")).isEqualTo("22P02");
    assertThat(read(EXACT, Type.arrayOf(Type.TEXT), "{}")).isEqualTo("22P02");
    assertThat(read(EXACT, Type.arrayOf(Type.TEXT), "[[\"a\"]]")).isEqualTo("22P02");
  }

  @Test
  void aNumberIsNoTimeOfDay() {
    assertThat(read(EXACT, Type.TIME, "123456")).isEqualTo("22007");
    assertThat(read(EXACT, Type.arrayOf(Type.TIME), "[123456]")).isEqualTo("22007");
    assertThat(read(EXACT, Type.TIME, "\"123456\"")).isEqualTo("12:34:56");
  }

  @Test
  void avrosDurationIsATimeOfDayIfItHasNoDays() {
    String duration = "\"0 months %d days 1500 milliseconds\"";
    assertThat(read(EXACT, Type.TIME, duration.formatted(0))).isEqualTo("00:00:01.5");
    assertThat(read(EXACT, Type.TIME, duration.formatted(1))).isEqualTo("22007");
  }

  @Test
  void aZeroInAnArrayKeepsItsSign() {
    assertThat(read(EXACT, Type.arrayOf(Type.DOUBLE), "[\"NaN\", -0, -0.0, 0, -0.5]"))
        .isEqualTo("{NaN,-0,-0,0,-0.5}");
    assertThat(read(EXACT, Type.arrayOf(Type.DOUBLE), "[-0e0, -0.0E+00]")).isEqualTo("{-0,-0}");
    assertThat(read(EXACT, Type.arrayOf(Type.INTEGER), "[-0]")).isEqualTo("{0}");
    assertThat(read(EXACT, Type.JSONB, "{\"a\": [-0, -0.0, {}], \"b\": 1.50}"))
        .isEqualTo("{\"a\": [0, 0.0, {}], \"b\": 1.50}");
  }

  @Test
  void aSinksJsonNullIsNoNull() {
    assertThat(read(EXACT, Type.JSONB, "null")).isEqualTo("NULL");
    assertThat(read(EXACT, Type.JSONB, "null, \"_json_null:v\": true")).isEqualTo("null");
    assertThat(read(EXACT, Type.arrayOf(Type.JSONB), "[null, null], \"_json_null:v[1]\": true"))
        .isEqualTo("{NULL,\"null\"}");
  }

  @Test
  void noSentTextPassesForAStandInOfAvro() {
    String text = "\"\\u0000the document null\\u0000\"";
    assertThat(read(EXACT, Type.TEXT, text)).isEqualTo("22P05");
    assertThat(read(EXACT, Type.JSONB, text)).isEqualTo("22P05");
    assertThat(read(EXACT, Type.JSONB, "[" + text + "]")).isEqualTo("22P05");
  }

  @Test
  void aRecordsTimestampHasItsColumnsPrecision() {
    assertThat(read(Map.of(Option.TIMESTAMP_COLUMN, "v"), SECONDS, "null"))
        .isEqualTo("2027-01-15 08:00:00");
  }

  @Test
  void noOptionLetsAKeyBeRounded() {
    assertThat(readKey(ROUNDING, Type.numeric(5, 2), "1.500")).isEqualTo("1.50");
    assertThat(readKey(ROUNDING, Type.numeric(5, 2), "1.005")).isEqualTo("22023");
    assertThat(readKey(ROUNDING, Type.DATE, "\"2027-01-01 10:00\"")).isEqualTo("22023");
    assertThat(readKey(Map.of(Option.TIMESTAMP_COLUMN, "v"), SECONDS, "null")).isEqualTo("22023");
  }

  @Test
  void nanosecondsAreCutOffButForThoseOfAKey() {
    Map<Option, String> nanos = Map.of(Option.TIMESTAMPS, "nanos");
    String time = "2027-01-15 08:00:00.000001";
    assertThat(read(nanos, Type.TIMESTAMP, "1800000000000001999")).isEqualTo(time);
    assertThat(read(nanos, Type.arrayOf(Type.TIMESTAMP), "[1800000000000001999]")).contains(time);
    assertThat(readKey(nanos, Type.TIMESTAMP, "1800000000000001000")).isEqualTo(time);
    assertThat(readKey(nanos, Type.TIMESTAMP, "1800000000000001999")).isEqualTo("22023");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NanoTimestamp", "NanoTime", "NanoDuration"})
  void soItIsWithConnectsSchemas(String name) {
    String event =
        "{'schema':{'fields':[{'field':'v','name':'io.debezium.time.%s'}]},'payload':{'op':'c','after':{'v':%d}}}"
            .replace('\'', '"');
    Decoder decoder = decoder(Map.of(Option.FORMAT, "debezium"), Type.TEXT, List.of(0));
    assertThat(decode(decoder, Type.TEXT, event.formatted(name, 1000))).endsWith(":00.000001");
    assertThat(decode(decoder, Type.TEXT, event.formatted(name, 1001))).isEqualTo("22023");
  }

  private static String readKey(Map<Option, String> options, Type type, String json) {
    return read(decoder(options, type, List.of(0)), type, json);
  }

  private static void assertRejected(Type type, String text, String state) {
    assertThat(inEachForm(EXACT, type, text)).as(text).containsOnly(state);
  }

  private static void assertRead(
      Map<Option, String> options, Type type, String text, String stored) {
    String array = (stored.contains(" ") ? "{\"%s\"}" : "{%s}").formatted(stored);
    assertThat(inEachForm(options, type, text)).containsExactly(stored, array, array);
  }

  private static List<String> inEachForm(Map<Option, String> options, Type type, String text) {
    return List.of(
        read(options, type, '"' + text + '"'),
        read(options, Type.arrayOf(type), "[\"" + text + "\"]"),
        read(options, Type.arrayOf(type), "\"{" + text + "}\""));
  }

  private static String read(Map<Option, String> options, Type type, String json) {
    return read(decoder(options, type), type, json);
  }

  private static Decoder decoder(Map<Option, String> options, Type type) {
    return decoder(options, type, List.of());
  }

  private static Decoder decoder(Map<Option, String> options, Type type, List<Integer> key) {
    Relation.Table table =
        new Relation.Table(
            new RelationId(1),
            "t",
            List.of(new Field("v", type, true)),
            key,
            List.of(new Expr.Literal(type, null)));
    Decoder decoder =
        new Decoder(new Connector(1, Connector.Kind.SOURCE, "s", "t", options), table);
    decoder.rows.renewDefaults(Instant.EPOCH);
    return decoder;
  }

  /** The cell's text, or the state of its error. */
  private static String read(Decoder decoder, Type type, String json) {
    return decode(decoder, type, "{\"v\": " + json + "}");
  }

  private static String decode(Decoder decoder, Type type, String json) {
    byte[] value = json.getBytes(UTF_8);
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>(
            "t",
            0,
            0,
            1_800_000_000_750L,
            TimestampType.CREATE_TIME,
            0,
            0,
            null,
            value,
            new RecordHeaders(),
            Optional.empty());
    try {
      Object cell = decoder.decode(record, 0).stored()[0];
      return cell == null ? "NULL" : TextFormat.format(type, cell);
    } catch (SqlException error) {
      return error.state();
    }
  }
}
