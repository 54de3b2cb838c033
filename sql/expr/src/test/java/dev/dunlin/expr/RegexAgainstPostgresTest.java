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
