package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Case and classes beyond ASCII are those of PostgreSQL under C.UTF-8. */
class UnicodeAgainstPostgresTest {
  private static final List<String> LETTERS =
      Samples.split("a|A|s|k|i|é|É|ß|ẞ|ſ|K|İ|ı|ǅ|Σ|ς|σ|ж|Ж|中|٣|𐐀|𐐨|😀|_|1| |\u2003|\u00a0|-");

  @Test
  void everyCharacterHasItsCases() throws SQLException {
    try (Connection postgres = PostgresServer.shared().connect();
        ResultSet rows =
            postgres
                .createStatement()
                .executeQuery(
                    "SELECT c, lower(c), upper(c) FROM (SELECT chr(i) AS c FROM generate_series(1, 131071) i"
                        + " WHERE i NOT BETWEEN 55296 AND 57343 OFFSET 0) s WHERE lower(c) <> c OR upper(c) <> c")) {
      int count = 0;
      for (; rows.next(); count++) {
        assertThat(Ctype.UNICODE.lower(rows.getString(1))).isEqualTo(rows.getString(2));
        assertThat(Ctype.UNICODE.upper(rows.getString(1))).isEqualTo(rows.getString(3));
      }
      assertThat(count).isGreaterThan(2000);
    }
  }

  @Test
  void functionsAndPatternsTreatLettersAlike() throws SQLException {
    List<String> atoms = new ArrayList<>(LETTERS);
    atoms.addAll(
        Samples.split(".|\\w|\\W|\\s|\\S|\\d|[à-ÿ]|[А-Я]|[^é]|[^\\w-]|[a-z]|[σ😀]|[^À-Þ]"));
    for (String name :
        Samples.split("alpha|alnum|upper|lower|space|blank|punct|graph|print|word|digit")) {
      atoms.add("[[:" + name + ":]]");
    }
    try (Twin twin = new Twin()) {
      List<String> texts = new ArrayList<>(LETTERS);
      IntStream.range(0, 50).forEach(row -> texts.add(some(twin, LETTERS, 2 + row % 4)));
      Term text = twin.column(Type.TEXT, texts);
      for (String function : List.of("lower", "upper", "initcap")) {
        twin.compare(call(function, text));
      }
      for (int round = 0; round < 500; round++) {
        String like = "%" + some(twin, LETTERS, 1) + twin.pick(List.of("", "%", "_"));
        twin.compare(call("~~*", text, Term.quoted(like)));
        String edge = twin.pick(List.of("", "", "\\y", "\\Y", "^"));
        Term regex =
            Term.quoted(
                edge + some(twin, atoms, 1 + round % 2) + twin.pick(List.of("", "+", "\\y")));
        twin.compare(call(round % 3 == 0 ? "~" : "~*", text, regex));
        Term flags = Term.quoted(twin.pick(List.of("g", "gi", "i")));
        twin.compare(call("regexp_replace", text, regex, Term.quoted("<\\&>"), flags));
      }
    }
  }

  private static String some(Twin twin, List<String> parts, int count) {
    return Stream.generate(() -> twin.pick(parts)).limit(count).collect(Collectors.joining());
  }
}
