package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.LikePattern;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.RegexPattern;
import dev.dunlin.expr.value.TimeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A corrected result must stay as it was for the replay of an earlier release's writes. */
class MeaningsTest {
  @Test
  void correctionsLeaveTheResultsOfFormat5() {
    assertThat(
            thenAndNow(
                () -> call("width_bucket", real(1e308), real(-1.7e308), real(1.7e308), three())))
        .containsExactly("1", "3");
    assertThat(thenAndNow(() -> call("jsonb_build_object", real(1e15), three())))
        .containsExactly("'{\"1000000000000000\": 3}'", "'{\"1e+15\": 3}'");
    assertThat(thenAndNow(() -> parsed(Type.TIMESTAMPTZ, "2024-02-29 10:00 Thu+05")))
        .containsExactly("'2024-02-29 15:00:00+00'", "0A000");
    assertThat(thenAndNow(() -> parsed(Type.INTERVAL, "1:00 0.5 days")))
        .containsExactly("'13:00:00'", "0A000");
    assertThat(thenAndNow(() -> read("March 5, -001", "Month DD, YYYY")))
        .containsExactly("'0001-03-05 00:00:00'", "0A000");
    assertThat(thenAndNow(() -> read("2027  12", "YYYY \"T\"MM")))
        .containsExactly("'2027-02-01 00:00:00'", "'2027-12-01 00:00:00'");
    assertThat(thenAndNow(() -> read("2027 600 500000", "YYYY MS US")))
        .containsExactly("'2027-01-01 00:00:01.1'", "22008");
    assertThat(thenAndNow(() -> call("to_char", real(0), text("FM9,.9"))))
        .containsExactly("'0,.'", "'0.'");
    assertThat(thenAndNow(() -> call("to_char", real(1e20), text("FM9.00%"))))
        .containsExactly("'#.%'", "'#.'");
  }

  @Test
  void correctionsLeaveTheResultsOfFormat6() {
    assertThat(thenAndNow(Meaning.FORMAT_6, () -> call("initcap", text("éLAN ÉLAN"))))
        .containsExactly("'éLan ÉLan'", "'Élan Élan'");
    for (String operator : List.of("ilike", "~*")) {
      assertThat(thenAndNow(Meaning.FORMAT_6, () -> call(operator, text("é"), text("É"))))
          .containsExactly("false", "true");
    }
    assertThat(thenAndNow(Meaning.FORMAT_6, () -> call("~", text("é"), text("\\w"))))
        .containsExactly("false", "true");
    assertThat(thenAndNow(Meaning.FORMAT_6, () -> parsed(Type.TIMESTAMPTZ, "2011-03-27 02:30 MSK")))
        .containsExactly("'2011-03-26 23:30:00+00'", "'2011-03-26 22:30:00+00'");
  }

  @Test
  void correctionsLeaveTheResultsOfFormat7() {
    assertThat(thenAndNow(Meaning.FORMAT_7, () -> parsed(Type.CIDR, "10.1")))
        .containsExactly("22P02", "'10.1.0.0/16'");
    assertThat(thenAndNow(Meaning.FORMAT_7, () -> parsed(Type.arrayOf(Type.TEXT), "{\\a}")))
        .containsExactly("22P02", "'{a}'");
    Expr twice = parsed(Type.JSON, "{\"a\": [1], \"a\": []}");
    assertThat(thenAndNow(Meaning.FORMAT_7, () -> call("#>>", twice, text("{a,0}"))))
        .containsExactly("NULL", "'1'");
    assertThat(
            thenAndNow(
                Meaning.FORMAT_7, () -> LikePattern.of("a!", "!").test("b") ? Ops.TRUE : Ops.FALSE))
        .containsExactly("22025", "false");
  }

  @Test
  void format7MisreadTheGroupsOfPatternsWithNonSpaces() {
    String unsure = "^(\\S+\\.(?:tar\\.gz)?)\\w*";
    assertThat(thenAndNow(Meaning.FORMAT_7, () -> firstGroup("app.tar.gz", unsure)))
        .containsExactly("'app.tar.'", "0A000");
    assertThat(thenAndNow(Meaning.FORMAT_7, () -> firstGroup("GET /a", "(\\w+) \\S")))
        .containsExactly("2201B", "'GET'");
  }

  private static Expr firstGroup(String text, String pattern) {
    return text(RegexPattern.finding(pattern, "", Ctype.UNICODE).firstGroup(text));
  }

  private static List<String> thenAndNow(Supplier<Expr> value) {
    return thenAndNow(Meaning.FORMAT_5, value);
  }

  private static List<String> thenAndNow(Meaning then, Supplier<Expr> value) {
    List<String> results = new ArrayList<>();
    for (Meaning meaning : List.of(then, Meaning.NEWEST)) {
      try {
        meaning.run(() -> results.add(ExprText.describe(value.get())));
      } catch (SqlException error) {
        results.add(error.state());
      }
    }
    return results;
  }

  private static Expr call(String function, Expr... arguments) {
    return Functions.call(function, Stream.of(arguments).toList());
  }

  private static Expr read(String text, String pattern) {
    return new Expr.Literal(Type.TIMESTAMP, TimeReader.read(text, pattern));
  }

  private static Expr real(double value) {
    return parsed(Type.DOUBLE, Double.toString(value));
  }

  private static Expr text(String value) {
    return parsed(Type.TEXT, value);
  }

  private static Expr three() {
    return parsed(Type.INTEGER, "3");
  }

  private static Expr parsed(Type type, String text) {
    return new Expr.Literal(type, TextFormat.parse(type, text));
  }
}
