package dev.dunlin.expr;

import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Irregular values of each type, as text: limits, ties, signs, odd scales and odd calendars. */
final class Samples {
  static final List<String> UNITS =
      split(
          "microseconds|milliseconds|second|minute|MINUTES|hour|day|week|month|quarter|year|decade|century|millennium|epoch|dow|isodow|doy|isoyear|timezone|fortnight");
  static final List<String> ZONES =
      split(
          "UTC|America/New_York|europe/london|Asia/Kolkata|Australia/Lord_Howe|America/Sao_Paulo|EST|CET|pdt|UTC+3|-02:30|Etc/GMT-5|Mars/Olympus");
  static final List<String> LIKE_PATTERNS =
      split("%||a%|%c|%b%|_|___|a_c|%_%_|A%C|x50\\%|%\\_%|%a%a%b|%😀_|é%|%%a|\\a%|a#%");
  static final List<String> REGEXES =
      List.of(
          "",
          "^a",
          "c$",
          "a.c",
          "^[a-c]+$",
          "[^a-z]",
          "\\d+",
          "^\\s*\\w+\\s*$",
          "(a|B)+c?",
          "a{2,}",
          "^(a*)*b$",
          "[[:upper:]]",
          "\\yb\\y",
          "^.{3}$",
          "[]%]",
          "(?i)abc",
          "(?:ab)+\\Z",
          "e.t",
          "(",
          "[a",
          "a{2,1}",
          "*a",
          "a{300}");

  private static final List<String> TEXTS =
      split(
          "| |a|abc|ABC|aBc dEf|  padded  |a,b,,c|,|aaaab|a b c|x50%|a_c|12|-7|1.50|true|é|Éclair|😀x|\uFFFD|x😀y😀|it's|line\ntwo|b|2027-01-05");
  private static final List<String> TIMES =
      split(
          "2027-01-04 10:00:05|2027-01-04 10:59:59.999999|2000-01-01|1999-12-31 23:59:59.5|1969-12-31 23:59:59.999999|1970-01-01|2024-02-29 12:00|2026-01-31 08:15"
              + "|2026-03-08 02:30|2026-03-08 07:00|2026-11-01 01:30|2026-11-01 05:30|2026-11-01 06:30|2018-11-04 12:00|2021-01-03|2024-12-30|1900-03-01|0001-01-01|0001-12-31 BC|0101-06-15 03:04:05 BC|9999-12-31 23:59:59|12345-06-07");

  private Samples() {}

  static List<String> of(Type type, RandomGenerator random) {
    List<String> texts = new ArrayList<>(edges(type));
    for (int i = 0; i < 12; i++) {
      switch (type.kind()) {
        case SMALLINT, INTEGER, BIGINT -> texts.add(String.valueOf(random.nextInt(-40, 40)));
        case NUMERIC -> texts.add(decimal(type, random));
        case REAL, DOUBLE -> texts.add(random.nextGaussian() * 100 + "");
        case TIMESTAMP, TIMESTAMPTZ ->
            texts.add(
                Instant.ofEpochMilli(random.nextLong(1_000_000_000_000L, 1_700_000_000_000L))
                    .toString());
        case INTERVAL ->
            texts.add(
                random.nextInt(-30, 30)
                    + " mons "
                    + random.nextInt(-50, 50)
                    + " days "
                    + random.nextInt()
                    + " ms");
        default -> {}
      }
    }
    return texts;
  }

  private static List<String> edges(Type type) {
    return switch (type.kind()) {
      case ARRAY, INET, CIDR -> throw new IllegalArgumentException("no samples of " + type);
      case BOOLEAN -> split("t|f");
      case SMALLINT -> split("0|1|-1|2|3|32767|-32768|181|200");
      case INTEGER -> split("0|1|-1|2|3|2147483647|-2147483648|46341|16777217|10000");
      case BIGINT ->
          split(
              "0|1|-1|2|9223372036854775807|-9223372036854775808|3037000500|9007199254740993|99999999999999");
      case NUMERIC -> {
        if (type.precision() == Type.ANY) {
          yield split(
              "0|0.000|1|1.0|1.00|-1|2.5|-2.5|0.5|3.50|9999|10000|0.0001|0.00009999|1e-20|1.0000000001|0.99|123456789012345678901234567890.123|9223372036854775807.5|1e40");
        }
        BigDecimal largest =
            new BigDecimal(
                BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        yield split("0|1|-1|2.5|-0.5|0.01|58.07|" + largest + "|-" + largest);
      }
      case REAL ->
          split(
              "0|-0|1|-1|0.1|0.5|2.5|3.5|NaN|Infinity|-Infinity|3.4028235e38|1e-45|16777216|1e6|999999|1e-5|2147483648");
      case DOUBLE ->
          split(
              "0|-0|1|-1|0.1|0.5|2.5|-3.5|NaN|Infinity|-Infinity|1.7976931348623157e308|5e-324|1e15|1e23|0.0001|9223372036854775808|1798761600.123456");
      case TEXT, UNKNOWN -> TEXTS;
      case VARCHAR -> TEXTS.stream().filter(text -> text.length() <= type.precision()).toList();
      case CHAR -> split("| |a|a |ab| a|a\t|12|é|😀x");
      case TIME -> split("00:00|24:00|10:00:05|23:59:59.999999|12:30:00.5|01:00");
      case BYTEA -> split("|a|abc|é|\\x00|\\x00ff|\\x7f80|\\\\|\\x61");
      case JSON ->
          split(
              "null| true |1.0|1e3|\"a\\u0062\"|[ ]|[1, \"a\" ,null, [ 2.50 ]]|{\"a\": 1, \"a\" : {\"b\" :[true]}, \"b\":\"x\\\"\"}");
      case UUID ->
          split(
              "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|7fffffff-0000-0000-8000-000000000000|7fffffff-0000-0000-7000-000000000000");
      case DATE, TIMESTAMP, TIMESTAMPTZ -> TIMES;
      case INTERVAL ->
          split(
              "0|1 day|24 hours|1 mon|30 days|-1 mon|5 minutes|7 minutes|1 year 2 mons 3 days 04:05:06.789|-1 day +2 hours|1 mon -1 sec|1 us|-90 min|1234 years|1 week");
      case JSONB ->
          split(
              "null|true|false|1|1.0|-2.50|1e3|\"a\"|\"\"|[]|{}|[1,\"a\",null]|[1.0,\"a\",null]|[[]]|[2]|{\"a\":1,\"b\":{\"a\":[true]}}|{\"abc\":\"x\\ny\",\"b\":null,\"é\":2}|{\"a\":2}|{\"b\":1}");
    };
  }

  private static String decimal(Type type, RandomGenerator random) {
    int digits = random.nextInt(1, (type.precision() == Type.ANY ? 24 : type.precision()) + 1);
    int scale = type.scale() == Type.ANY ? random.nextInt(12) : type.scale();
    StringBuilder text = new StringBuilder(random.nextInt(4) == 0 ? "-" : "");
    random.ints(digits, 0, 10).forEach(text::append);
    return new BigDecimal(new BigInteger(text.toString()), scale).toPlainString();
  }

  static List<String> split(String texts) {
    return List.of(texts.split("\\|", -1));
  }
}
