package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;

import dev.dunlin.core.Type;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random regular expressions, to find what RE2 reads in another way. */
class RegexAgainstPostgresTest {
  private static final List<String> ATOMS =
      Samples.split(
          "a|b|A|B|é|É|-|1|.|\\.|\\d|\\w|\\W|\\s|[Aa]|[ab]|[A-B]|[^a]|[^A-Z]|[]a]|[-A]|[B-]|[a^]|[^^B]|[[:upper:]]|[^[:lower:]]|[\\dA]|{|}|]");
  private static final List<String> ANCHORS = Samples.split("^|$|\\y|\\Y|\\A|\\Z");
  private static final List<String> REPEATS = Samples.split("||||||*|+|?|*?|{2}|{0,1}|{01,}");

  @Test
  void randomPatternsMatchAlike() throws SQLException {
    try (Twin twin = new Twin()) {
      List<String> letters = Samples.split("a|a|b|A|B|é|É|-|1| |\n|]|^");
      Term text =
          twin.column(
              Type.TEXT,
              IntStream.range(0, 40)
                  .mapToObj(row ->
                      Stream.generate(() -> twin.pick(letters))
                          .limit(row % 5)
                          .collect(Collectors.joining()))
                  .toList());
      for (int round = 0; round < 3000; round++) {
        twin.compare(call(round % 3 == 0 ? "~*" : "~", text, Term.quoted(choices(twin, 2))));
      }
    }
  }

  @Test
  void groupsDivideAMatchAlikeOrAreRefused() throws SQLException {
    try (Twin twin = new Twin()) {
      Term text =
          twin.column(
              Type.TEXT,
              IntStream.range(0, 40)
                  .mapToObj(row ->
                      Stream.generate(() -> twin.pick(List.of("a", "a", "b", "b", "-")))
                          .limit(row % 8)
                          .collect(Collectors.joining()))
                  .toList());
      for (int round = 0; round < Integer.getInteger("rounds", 2000); round++) {
        twin.compare(showGroups(text, grouped(twin, 2)), (ours, _) -> ours.equals("!0A000"));
      }
    }
  }

  @Test
  void everydayGroupsAreNotRefused() throws SQLException {
    try (Twin twin = new Twin()) {
      Term text =
          twin.column(
              Type.TEXT,
              Samples.split("https://www.shop.com/a|http://b.org|GET /a/b|12.50|7|ann@shop.com"));
      for (String pattern :
          List.of(
              "^https?://(?:www\\.)?([^/]+)",
              "(GET|POST) (.*)/(.*)",
              "(\\d+)(\\.\\d+)?",
              "^(\\w+)@(\\w+\\.\\w{2,3})$",
              "(\\d+|none)")) {
        twin.compare(showGroups(text, pattern));
      }
    }
  }

  private static Term showGroups(Term text, String pattern) {
    return call("regexp_replace", text, Term.quoted(pattern), Term.quoted("<\\1,\\2,\\3,\\4>"));
  }

  /** Few letters, so that the parts of a pattern often compete for them. */
  private static String grouped(Twin twin, int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int atoms = twin.random.nextInt(1, 4); atoms > 0; atoms--) {
      if (depth > 0 && twin.random.nextInt(3) < depth) {
        pattern
            .append(twin.pick(List.of("(", "(", "(?:")))
            .append(grouped(twin, depth - 1))
            .append(twin.random.nextInt(4) == 0 ? "|" + grouped(twin, 0) : "")
            .append(twin.pick(List.of(")", ")", ")", ")", ")?", ")?", ")*", "){1,2}")));
      } else {
        pattern
            .append(twin.pick(List.of("a", "b", "ab", "-", ".", "[ab]", "\\ya")))
            .append(twin.pick(List.of("", "", "", "?", "*", "+", "{2}", "{0,2}")));
      }
    }
    return pattern.toString();
  }

  private static String choices(Twin twin, int depth) {
    StringJoiner choices = new StringJoiner("|");
    for (int left = twin.random.nextInt(1, 4); left > 0; left--) {
      StringBuilder sequence = new StringBuilder();
      for (int atoms = twin.random.nextInt(1, 4); atoms > 0; atoms--) {
        sequence.append(
            switch (twin.random.nextInt(depth == 0 ? 1 : 0, 10)) {
              case 0 -> "(" + choices(twin, depth - 1) + ")" + twin.pick(REPEATS);
              case 1 -> twin.pick(ANCHORS);
              case 2, 3, 4 -> twin.pick(List.of("A", "a", "[Aa]"));
              default -> twin.pick(ATOMS) + twin.pick(REPEATS);
            });
      }
      choices.add(sequence);
    }
    return choices.toString();
  }
}
