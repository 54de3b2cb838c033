package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.testkit.PostgresServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class FormatsAgainstPostgresTest {
  private static final String NUMBERS =
      "| |0|-0|+5| 42 |\t7\n|- 1|+|-|.|1.|.5|-.5|1.005|0.995|99.9995|1.2.3|1,5|1 2|007|1e2|1E+2|1.5e-3|1e|e1|1f|1d|٣|32767|32768|-32768|-32769|2147483648|-2147483648"
          + "|9223372036854775807|9223372036854775808|-9223372036854775808|-9223372036854775809|99999999999999999999|9999999999.99|9999999999.995|10000000000"
          + "|00000000000000000001.5|1e39|1e-46|1e309|1e-400|0e-400|1e131071|1e131072|1e-16383|1e-16384|1e9999999999";
  private static final String TIMES =
      "|x|2027-01-04|2027-1-4|20270104|2027/01/04| 2027-01-04  10:00 |2027-01-04T10:00:05|2027-01-04t10:00:05z|2027-01-04 10:00:05Z|20270104T100005Z|2027-01-04 +00|2027-01-04 -05"
          + "|2027-01-04 10:00:05+00|2027-01-04 10:00:05.123+05:30|2027-01-04 10:00:05 -0800|2027-01-04 10:00:05+01:02:03|2027-01-04 10:00:05+16|2027-01-04 10:00:05+1"
          + "|2027-01-04 10:00:05.1234565|2027-01-04 10:00:05.1234575|2027-01-04 23:59:59.9999999|2027-01-04 10:00:05.|2027-01-04 24:00:00|2027-01-04 24:00:01|2027-01-04 23:59:60"
          + "|2027-01-04 25:00|2027-01-04 10:60|2027-02-29|2028-02-29|2027-13-01|2027-00-10|2027-01-32|0000-01-01|0001-01-01 BC|0001-02-29 BC|0044-03-15 12:00:00+00 BC|4714-11-24 BC|4714-11-23 BC"
          + "|2027-01-04 AD|294246-12-31 23:59:59|294277-01-01|5874897-12-31|5874898-01-01|epoch|2027-07-04 10:00 America/New_York|2027-07-04 10:00 EST|2027-07-04 10:00 UTC|2027-07-04 10:00 Mars/Base"
          + "|2027-01-04 10:00 PM|2027-01-04 12:30 am|2027-01-04 13:00 pm|2027-01-04 10:00 junk|2027-01-04 10:00+01+02|2027-01|2027-01-04 10";
  private static final String INTERVALS =
      "|x|0|5|1.5|-5|5 minutes|5min|1h30m|1 hour 30|1 Day|1.5 days|1.5 weeks|1.75 months|1.55 years|-1.5 years|.5 sec|0.0000005 s|0.0000015 s|1.5 us|2 ms|1 decade 2 centuries 1 millennium"
          + "|@ 1 year 2 mons ago|1 day, 2 hours|1 day 1 day|1 quarter|1 fortnight|day|04:05|04:05:06|-04:05:06.5|100:00:00|1:60|1:59:61|3 04:05:06|-3 +04:05:06|-3 04:05|1-2|-1-2|1-12|1-2 3 04:05:06"
          + "|1 hour 04:05|+1 day -2 hours|- 1 day|0 years 1 mons 2 days 3 hours 4 mins 5.5 secs|P1Y2M3DT4H5M6.5S|PT90M|P2W|P-1.5D|P|PT|P1H|2147483647 days|2147483648 days|178956970 years|9223372036854775807 us|9223372036854775808 us";
  private static final String DOCUMENTS =
      "| |nul|null|TRUE| [ 1 , 2 ] |[1,]|[1|{|{\"a\"}|{\"a\":}|{a:1}|'a'|1 2|01|-0|-0.0|1.10|1e2|1.5E-3|+1|.5|1.|NaN|{\"b\":1,\"aa\":2,\"a\":3,\"b\":4}|{\"é\":1,\"zz\":2,\"z\":3}"
          + "|\"\\u00e9\\/\\b\\u001f\\u007f\"|\"\\ud83d\\ude00\"|\"\\ud83d\"|\"\\u0000\"|\"\\x\"|\"a\tb\"|\"😀\"|[[],{}]|/**/1|[1]]|1x";
  private static final String OTHERS =
      "|t|TRUE| yes |on|o|of|off|1|0|2|tr|truee|n|abc|abc  |abcd|😀😀😀|😀😀😀😀|A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11|{a0eebc999c0b4ef8bb6d6bb9bd380a11}"
          + "|a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1|a0eebc9-99c0b-4ef8-bb6d-6bb9bd380a11|{a0eebc999c0b4ef8bb6d6bb9bd380a11";

  @Test
  void textIsReadAndWrittenAlike() throws SQLException {
    try (Twin twin = new Twin()) {
      for (Type type : OperatorsAgainstPostgresTest.TYPES) {
        String texts =
            switch (type.kind()) {
              case SMALLINT, INTEGER, BIGINT, NUMERIC -> NUMBERS;
              case REAL, DOUBLE -> NUMBERS + "|nan|-inf|+Infinity|infinit";
              case DATE, TIMESTAMP, TIMESTAMPTZ -> TIMES;
              case INTERVAL -> INTERVALS;
              case JSON, JSONB -> DOCUMENTS;
              case TIME ->
                  "|4:05| 04:05:06.7894567 |040506|24:00|24:00:01|23:59:60|12:00 am|4:05 PM|04:05+03|10:61|2027-01-31 01:02:03|2027-02-30 01:02|2027-01-31|noon";
              case BYTEA -> OTHERS + "|\\x|\\x0A ff|\\x0|\\xzz|\\101\\\\|\\400|\\1|\\";
              default -> OTHERS;
            };
        for (String text : Samples.split(texts)) {
          twin.compare(Term.quoted(text).cast(type));
        }
      }
    }
  }

  @Test
  void floatsOfAnyBitsPrintAlike() throws SQLException {
    try (Twin twin = new Twin()) {
      for (int round = 0; round < 40; round++) {
        twin.compare(
            twin.column(
                Type.DOUBLE,
                twin.random
                    .longs(40)
                    .mapToObj(bits -> Double.longBitsToDouble(bits) + "")
                    .toList()));
        twin.compare(
            twin.column(
                Type.REAL,
                twin.random.ints(40).mapToObj(bits -> Float.intBitsToFloat(bits) + "").toList()));
        twin.compare(
            twin.column(Type.REAL, twin.random.ints(40).mapToObj(String::valueOf).toList()));
        twin.compare(
            twin.column(
                Type.DOUBLE, twin.random.longs(40).mapToObj(bits -> (bits >> 5) + "").toList()));
      }
    }
  }

  @Test
  void binaryIsReadAndWrittenAlike() throws SQLException, IOException {
    Random random = new Random(Twin.SEED);
    try (Connection connection = PostgresServer.shared().connect()) {
      for (Type type : OperatorsAgainstPostgresTest.TYPES) {
        for (String text : Samples.of(type, random)) {
          String sql = Term.quoted(text).cast(type).sql();
          byte[] theirs = binary(connection, sql);
          Object cell = TextFormat.parse(type, text);
          assertThat(BinaryFormat.format(type, cell))
              .as("%s with seed %d", sql, Twin.SEED)
              .isEqualTo(theirs);
          assertThat(BinaryFormat.parse(type, theirs))
              .as("%s with seed %d", sql, Twin.SEED)
              .isEqualTo(cell);
        }
      }
      for (Type type : List.of(Type.NUMERIC, Type.DATE, Type.TIMESTAMP)) {
        byte[] infinity = binary(connection, Term.quoted("-infinity").cast(type).sql());
        assertThatThrownBy(() -> BinaryFormat.parse(type, infinity))
            .hasMessageContaining("is not supported");
      }
    }
  }

  @Test
  void damagedInputGivesAValueOrASqlState() {
    Random random = new Random(Twin.SEED);
    for (Type type : OperatorsAgainstPostgresTest.TYPES) {
      for (String text : Samples.of(type, random)) {
        byte[] binary = BinaryFormat.format(type, TextFormat.parse(type, text));
        for (int round = 0; round < 20; round++) {
          checkSound(type, () -> BinaryFormat.parse(type, damage(binary, random)));
          checkSound(
              type,
              () ->
                  TextFormat.parse(
                      type,
                      new String(
                          damage(text.getBytes(StandardCharsets.UTF_8), random),
                          StandardCharsets.UTF_8)));
        }
      }
    }
  }

  private static void checkSound(Type type, Supplier<Object> parse) {
    Object cell;
    try {
      cell = parse.get();
    } catch (SqlException e) {
      assertThat(e.state()).as("seed %d", Twin.SEED).matches("22...|08P01|0A000|54000");
      return;
    }
    assertThat(TextFormat.parse(type, TextFormat.format(type, cell)))
        .as("seed %d", Twin.SEED)
        .isEqualTo(cell);
  }

  private static byte[] damage(byte[] bytes, Random random) {
    byte[] damaged = Arrays.copyOf(bytes, Math.max(1, bytes.length + random.nextInt(-1, 2)));
    damaged[random.nextInt(damaged.length)] =
        (byte) (random.nextBoolean() ? random.nextInt() : "0189 .-+:eT".charAt(random.nextInt(11)));
    return damaged;
  }

  /** The one field of a binary COPY, without the header, the counts and the trailer. */
  private static byte[] binary(Connection connection, String sql) throws SQLException, IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (SELECT " + sql + ") TO STDOUT (FORMAT binary)", out);
    return Arrays.copyOfRange(out.toByteArray(), 19 + 2 + 4, out.size() - 2);
  }
}
