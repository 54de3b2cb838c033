package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static dev.dunlin.expr.Term.number;
import static dev.dunlin.expr.Term.quoted;

import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FunctionsAgainstPostgresTest {
  private static final List<Type> NUMBERS =
      List.of(
          Type.SMALLINT,
          Type.BIGINT,
          Type.numeric(12, 2),
          Type.numeric(5, 3),
          Type.NUMERIC,
          Type.REAL,
          Type.DOUBLE);
  private static final List<Type> TIMES =
      List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ, Type.INTERVAL);
  private static final List<String> COUNTS = Samples.split("-2147483648|-5|-2|-1|0|1|2|3|4|7|20");

  @Test
  void functionsOfOneArgumentOnEveryType() throws SQLException {
    String names =
        "-|+|not|is_null|abs|sign|round|trunc|ceil|ceiling|floor|scale|trim_scale|sqrt|lower|upper|initcap|reverse|length|char_length|octet_length|ascii|md5"
            + "|btrim|ltrim|rtrim|concat|jsonb_typeof|jsonb_array_length|chr";
    try (Twin twin = new Twin()) {
      for (Type type : OperatorsAgainstPostgresTest.TYPES) {
        Term column = twin.column(type);
        for (String name : Samples.split(names)) {
          twin.compare(call(name, column));
        }
      }
    }
  }

  @Test
  void roundingAndWholeDivision() throws SQLException {
    try (Twin twin = new Twin()) {
      Term places = twin.column(Type.INTEGER, COUNTS.subList(1, COUNTS.size()));
      for (Type type : NUMBERS) {
        Term value = twin.column(type);
        for (Term count :
            List.of(
                places,
                number("0"),
                number("1"),
                number("4"),
                number("-2"),
                number("-15"),
                number("25"))) {
          twin.compare(call("round", value, count));
          twin.compare(call("trunc", value, count));
        }
        for (Type other : NUMBERS) {
          Term divisor = twin.column(other);
          twin.compare(call("mod", value, divisor));
          twin.compare(call("div", value, divisor));
        }
      }
    }
  }

  @Test
  void roundedQuotients() throws SQLException {
    try (Twin twin = new Twin()) {
      List<Term> operands = new ArrayList<>();
      for (Type type :
          List.of(Type.INTEGER, Type.BIGINT, Type.numeric(12, 2), Type.numeric(18, 9))) {
        operands.add(twin.column(type));
      }
      // Rounded once, this is 0.1234. PostgreSQL's quotient is by then a tie, which goes up.
      Term top = twin.column(Type.BIGINT, List.of("1111050000000000448"));
      Term bottom = twin.column(Type.BIGINT, List.of("9000000000000003629"));
      twin.compare(call("round", call("/", call("*", number("1.0"), top), bottom), number("4")));
      operands.add(twin.column(Type.BIGINT, List.of("1", "5", "8", "20000", "-2469")));
      for (Term a : operands) {
        for (Term b : operands) {
          for (String places : List.of("0", "2", "4", "12")) {
            twin.compare(call("round", call("/", call("*", number("1.0"), a), b), number(places)));
            twin.compare(
                call(
                    "round",
                    call("/", a.cast(Type.NUMERIC), call("*", b, number("-0.25"))),
                    number(places)));
          }
        }
      }
    }
  }

  @Test
  void logarithmsPowersAndAngles() throws SQLException {
    try (Twin twin = new Twin()) {
      boolean otherPowerScale = twin.since(16);
      Term exponent =
          twin.column(
              Type.NUMERIC,
              Samples.split("0|1|-1|2|2.0|3|-3|10|0.5|-0.5|1.25|0.001|17.123456789|40"));
      for (Type type : NUMBERS) {
        Term value = twin.column(type);

        for (Term term :
            List.of(
                call("ln", value),
                call("log", value),
                call("exp", value),
                call("cbrt", value),
                call("log", exponent, value))) {
          twin.compare(term, (ours, theirs) -> isDouble(term) && isClose(ours, theirs));
        }
        for (Term term : List.of(call("power", value, exponent), call("^", value, number("2")))) {
          twin.compare(
              term,
              (ours, theirs) ->
                  isDouble(term)
                      ? isClose(ours, theirs)
                      : otherPowerScale && differInScale(ours, theirs));
        }
        for (String name : Samples.split("sin|cos|tan|asin|acos|atan|radians|degrees")) {
          twin.compare(call(name, value), FunctionsAgainstPostgresTest::isClose);
        }
        twin.compare(call("atan2", value, exponent), FunctionsAgainstPostgresTest::isClose);
      }
    }
  }

  @Test
  void textFunctions() throws SQLException {
    try (Twin twin = new Twin()) {
      for (int round = 0; round < 8; round++) {
        Term text = twin.column(Type.TEXT);
        Term part = twin.column(Type.varchar(2), Samples.split("|a|b|,| |😀|ab|aa|c"));
        Term other = twin.column(Type.TEXT);
        Term count = twin.column(Type.INTEGER, COUNTS.subList(1, COUNTS.size()));
        Term from = twin.column(Type.INTEGER);
        for (String name : Samples.split("strpos|starts_with|btrim|ltrim|rtrim|concat")) {
          twin.compare(call(name, text, part));
        }
        for (String name : Samples.split("left|right|substr|substring|repeat|lpad|rpad")) {
          twin.compare(call(name, text, count));
        }
        twin.compare(call("substr", text, from, count));
        twin.compare(call("substring", text, count, from));
        twin.compare(call("lpad", text, count, part));
        twin.compare(call("rpad", text, count, other));
        twin.compare(call("replace", text, part, other));
        twin.compare(call("translate", text, other, part));
        twin.compare(call("split_part", text, part, count));
        twin.compare(call("concat_ws", part, text, count, Term.NULL, call("is_null", other)));
      }
    }
  }

  @Test
  void patterns() throws SQLException {
    try (Twin twin = new Twin()) {
      Term text = twin.column(Type.TEXT);
      List<Term> likes = new ArrayList<>(Samples.LIKE_PATTERNS.stream().map(Term::quoted).toList());
      likes.add(twin.column(Type.TEXT, Samples.LIKE_PATTERNS));
      for (Term pattern : likes) {
        for (String name : List.of("like", "ilike", "!~~")) {
          twin.compare(call(name, text, pattern));
        }
        for (String escape : List.of("#", "", "##")) {
          twin.compare(
              call("like", text, pattern, quoted(escape)),
              (ours, theirs) -> ours.equals("NULL") && theirs.equals("!22025"));
        }
      }
      List<Term> regexes = new ArrayList<>(Samples.REGEXES.stream().map(Term::quoted).toList());
      regexes.add(twin.column(Type.TEXT, Samples.REGEXES));
      for (Term pattern : regexes) {
        for (String name : List.of("~", "~*", "!~", "!~*")) {
          twin.compare(call(name, text, pattern));
        }
      }
    }
  }

  @Test
  void fieldsOfTimes() throws SQLException {
    try (Twin twin = new Twin()) {
      for (Type type : TIMES) {
        List<String> names = new ArrayList<>(Samples.UNITS);
        if (type.equals(Type.INTERVAL) && twin.since(18)) {
          names.removeAll(List.of("week", "quarter"));
        }
        List<Term> units = new ArrayList<>(names.stream().map(Term::quoted).toList());
        units.add(twin.column(Type.TEXT, names));
        Term time = twin.column(type);
        for (Term unit : units) {
          twin.compare(call("date_trunc", unit, time));
          twin.compare(call("extract", unit, time));
          twin.compare(call("date_part", unit, time), FunctionsAgainstPostgresTest::isClose);
        }
      }
    }
  }

  @Test
  void binsAndZones() throws SQLException {
    try (Twin twin = new Twin()) {
      Term stride = twin.column(Type.INTERVAL);
      for (Type type : TIMES.subList(0, 3)) {
        Term time = twin.column(type);
        Term origin = twin.column(type);
        twin.compare(call("date_bin", stride, time, origin));
        for (String length :
            Samples.split("1 us|1 min|5 min|7 min|36 hours|1 week|100000 days|0|-1 hour|1 mon")) {
          twin.compare(call("date_bin", quoted(length), time, quoted("2000-01-01")));
          twin.compare(
              call("date_bin", quoted(length), time, quoted("2031-05-06 01:02:03.4").cast(type)));
        }
        twin.compare(call("timezone", stride, time));
        // Databases of zones differ over the local mean times of long ago.
        Term recent =
            twin.column(
                type,
                Samples.of(type, twin.random).stream()
                    .filter(text -> text.startsWith("20"))
                    .toList());
        for (String zone : Samples.ZONES) {
          twin.compare(call("timezone", quoted(zone), recent));
          for (String unit : List.of("hour", "day", "week", "month")) {
            twin.compare(call("date_trunc", quoted(unit), recent, quoted(zone)));
          }
        }
      }
      twin.compare(
          call("to_timestamp", twin.column(Type.DOUBLE)),
          (ours, theirs) -> ours.equals("!0A000") && theirs.endsWith("infinity"));
      twin.compare(call("to_timestamp", twin.column(Type.INTEGER)));
      twin.compare(
          call(
              "make_date",
              twin.column(Type.INTEGER),
              twin.column(Type.INTEGER, COUNTS),
              twin.column(Type.SMALLINT)));
    }
  }

  @Test
  void timesAsText() throws SQLException {
    String patterns =
        "|YYYY-MM-DD HH24:MI:SS.US|yy/mm/dd hh:mi am|IYYY-\"W\"IW-ID IDDD|Day, FMDD Month|FMDay FMMonth FMYYYY FMHH12 FMMS PM|DY Dy dy MON Mon mon MONTH day|Q DDD SSSS MS é|YYYYMMDDHH24MISS";
    try (Twin twin = new Twin()) {
      for (Type type : TIMES.subList(0, 3)) {
        Term time = twin.column(type);
        for (String pattern : Samples.split(patterns)) {
          twin.compare(call("to_char", time, quoted(pattern)));
        }
      }
    }
  }

  @Test
  void jsonPaths() throws SQLException {
    try (Twin twin = new Twin()) {
      Term json = twin.column(Type.JSONB);
      for (String part : Samples.of(Type.JSONB, twin.random)) {
        twin.compare(call("@>", json, quoted(part)));
        twin.compare(call("<@", json, quoted(part)));
      }
      for (String operator : List.of("->", "->>", "?", "-")) {
        for (Term key :
            List.of(
                quoted("a"),
                quoted("b"),
                quoted("abc"),
                quoted("0"),
                number("0"),
                number("1"),
                number("-1"),
                number("9"),
                twin.column(Type.TEXT))) {
          twin.compare(call(operator, json, key));
          twin.compare(call(operator, call("->", json, quoted("b")), key));
        }
      }
    }
  }

  private static boolean isDouble(Term term) {
    return term.bound().get().type().equals(Type.DOUBLE);
  }

  /** Whether two numbers agree as far as the shorter one goes. */
  private static boolean differInScale(String ours, String theirs) {
    if (!ours.startsWith("=") || !theirs.startsWith("=")) {
      return false;
    }
    BigDecimal a = new BigDecimal(ours.substring(1));
    BigDecimal b = new BigDecimal(theirs.substring(1));
    return a.subtract(b).abs().compareTo(a.ulp().max(b.ulp())) <= 0;
  }

  /** Functions of doubles may differ in their last bits between one library and another. */
  private static boolean isClose(String ours, String theirs) {
    if (!ours.startsWith("=") || !theirs.startsWith("=")) {
      return false;
    }
    double expected = Double.parseDouble(theirs.substring(1));
    return Math.abs(Double.parseDouble(ours.substring(1)) - expected) <= 4 * Math.ulp(expected);
  }
}
