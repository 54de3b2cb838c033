package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static dev.dunlin.expr.Term.number;
import static dev.dunlin.expr.Term.quoted;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.TimePattern;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The functions that clean up, read, bucket and lay out values. */
class ReportingAgainstPostgresTest {
  @Test
  void findingAndReplacing() throws SQLException {
    try (Twin twin = new Twin()) {
      Term text =
          twin.column(
              Type.TEXT,
              Samples.split("|ab|abcd|Ann@Shop.com| a  b |+1 (555) 01-99|é😀é|aaa|a\\b"));
      for (String pattern :
          List.of(
              "",
              "a*",
              "a|ab|abc",
              "[^0-9]",
              "\\s+",
              "^.",
              ".$",
              "@(.*)$",
              "(a)(x)?(.)",
              "(?i)A",
              "(?:a)(b)",
              "\\y",
              "a{2}",
              "(")) {
        twin.compare(call("regexp_substr", text, quoted(pattern)));
        twin.compare(call("regexp_like", text, quoted(pattern)));
        twin.compare(call("substring", text, quoted(pattern)));
        twin.compare(call("regexp_replace", text, quoted(pattern), quoted("")));
        for (String flags : List.of("g", "i", "gi")) {
          twin.compare(
              call(
                  "regexp_replace",
                  text,
                  quoted(pattern),
                  quoted("<\\1\\&\\2\\\\\\x>"),
                  quoted(flags)));
        }
      }
    }
  }

  @Test
  void layingOutNumbersAndText() throws SQLException {
    try (Twin twin = new Twin()) {
      Term amount =
          twin.column(
              Type.NUMERIC,
              Samples.split("0|0.004|-0.004|0.5|-0.5|1|-12.345|99.995|1000|1234567.891|-98765.4"));
      for (String pattern :
          List.of(
              "9",
              "999",
              "000",
              "9909",
              "999.99",
              "990.00",
              "9,999,999.99",
              "9G999D00",
              "0,000",
              "$9,999.00",
              "990.9%",
              "99.09")) {
        twin.compare(call("to_char", amount, quoted(pattern)));
        twin.compare(call("to_char", amount, quoted("FM" + pattern)));
      }
      twin.compare(call("to_char", twin.column(Type.BIGINT), quoted("FM999,999")));
      for (Type type : OperatorsAgainstPostgresTest.TYPES) {
        twin.compare(call("format", quoted("%s is 100%% of %s"), twin.column(type), quoted("it")));
      }
      twin.compare(call("format", quoted("%s and %s"), amount));
    }
  }

  @Test
  void readingTimes() throws SQLException {
    String[][] cases = {
      {"YYYY-MM-DD", "2027-01-31|2027/1/5| 2027-02-30|2027-13-01|2027|x|"},
      {"YYYYMMDD", "20270131|202701|2027013|20271"},
      {"DD Mon YY", "05 Jan 27|5 DEC 1999|31  mar 70|1 Foo 27"},
      {
        "Month DD, YYYY HH12:MI AM",
        "March 8, 2026 2:30 pm|May 1, 2026 12:00 AM|May 1, 2026 13:00 PM"
      },
      {
        "MM/DD/YYYY\"T\"HH24:MI:SS.US",
        "01/31/2027T23:59:59.5|01/31/2027T24:00:00|1/2/2027T1:2:3.000004"
      },
    };
    try (Twin twin = new Twin()) {
      for (String[] each : cases) {
        Term text = twin.column(Type.TEXT, Samples.split(each[1]));
        twin.compare(call("to_date", text, quoted(each[0])));
        twin.compare(call("to_timestamp", text, quoted(each[0])));
      }
    }
  }

  /** What stands between the fields of a text need not be what the pattern has there. */
  @Test
  void timesByRandomPatterns() throws SQLException {
    List<String> fields = Samples.split("YYYY|YY|MM|Mon|DD|HH24|HH12|MI|SS|MS|US|AM|FMDD|FMMonth");
    List<String> gaps =
        Samples.split("| |  |-|, |:|é|\"T\"|\"\"|\" \"|\" at \"|\"h\" | \"of\" |\"0\"|\"😀-\"");
    List<String> given = Samples.split("|| |  |-|, |:|é|T| at |h | of |0|😀-|\t");
    try (Twin twin = new Twin()) {
      Term time = twin.column(Type.TIMESTAMP);
      for (int round = 0; round < 150; round++) {
        StringBuilder pattern = new StringBuilder();
        List<String> texts = new ArrayList<>(Collections.nCopies(40, ""));
        for (int left = 1 + twin.random.nextInt(4); left >= 0; left--) {
          String gap = twin.pick(gaps);
          String field = left == 0 ? "" : twin.pick(fields);
          pattern.append(gap).append(field);
          texts.replaceAll(text ->
              text
                  + (twin.random.nextInt(4) == 0 ? twin.pick(given) : gap.replace("\"", ""))
                  + (field.isEmpty() || twin.random.nextInt(20) == 0
                      ? ""
                      : TimePattern.format(1_794_392_712_345_678L, field)));
        }
        Term text = twin.column(Type.TEXT, texts);
        for (String function : List.of("to_date", "to_timestamp")) {
          twin.compare(
              call(function, text, quoted(pattern.toString())),
              // PostgreSQL has later dates, and may name another of a text's mistakes.
              (ours, theirs) ->
                  ours.equals("!0A000")
                      || (ours.startsWith("!22") && theirs.matches("!22.*|=\\d{6,}-.*")));
        }
        twin.compare(
            call("to_char", time, quoted(pattern.toString())), (ours, _) -> ours.equals("!0A000"));
      }
    }
  }

  @Test
  void timesFromTheirParts() throws SQLException {
    try (Twin twin = new Twin()) {
      Term small = twin.column(Type.INTEGER, Samples.split("-1|0|1|2|12|24|31|59|60"));
      Term other = twin.column(Type.INTEGER, Samples.split("0|1|3|11"));
      Term seconds = twin.column(Type.DOUBLE, Samples.split("0|1.5|59.9999999|60|61|-1"));
      Term year = number("2026");
      twin.compare(call("make_timestamp", year, other, small, other, small, seconds));
      twin.compare(call("make_timestamptz", year, other, other, small, other, seconds));
      twin.compare(
          call(
              "make_timestamptz",
              year,
              other,
              other,
              other,
              other,
              seconds,
              quoted("America/New_York")));
      twin.compare(call("make_interval", small, other));
      twin.compare(call("make_interval", other, small, other, small, other, small, seconds));
      twin.compare(
          call(
              "justify_interval",
              twin.column(
                  Type.INTERVAL,
                  Samples.split("35 days|1 mon -1 hour|-49 hours|-1 mon 40 days|0"))));
      for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
        twin.compare(call("age", twin.column(type), twin.column(type)));
      }
    }
  }

  @Test
  void buckets() throws SQLException {
    try (Twin twin = new Twin()) {
      List<String> bounds = Samples.split("-10|0|0.5|2.5|7|10|100");
      Term count = twin.column(Type.INTEGER, Samples.split("0|1|4|10"));
      for (Type type : List.of(Type.NUMERIC, Type.numeric(12, 2), Type.DOUBLE)) {
        twin.compare(
            call(
                "width_bucket",
                twin.column(type, bounds),
                twin.column(type, bounds),
                twin.column(type, bounds),
                count));
      }
    }
  }

  @Test
  void jsonPathsAndBuilders() throws SQLException {
    try (Twin twin = new Twin()) {
      Term json = twin.column(Type.JSONB);
      for (String path : List.of("{}", "{a}", "{0}", "{-1}", "{a,b}", "{a,0}", "{NULL}")) {
        twin.compare(call("#>", json, quoted(path)));
        twin.compare(call("#>>", json, quoted(path)));
      }
      twin.compare(call("jsonb_extract_path", json, quoted("a")));
      twin.compare(call("jsonb_extract_path_text", json, quoted("a"), quoted("1")));
      for (Type type : OperatorsAgainstPostgresTest.TYPES) {
        Term value = twin.column(type);
        twin.compare(call("to_jsonb", value));
        twin.compare(call("jsonb_build_array", value, number("1")));
        twin.compare(call("jsonb_build_object", quoted("bb"), value, quoted("c"), Term.NULL));
      }
    }
  }
}
