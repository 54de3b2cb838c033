package dev.dunlin.sql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.sql.Sql;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PredictionsTest {
  private static final List<String> SHAPES =
      List.of(
          "(%s + %s)",
          "f(%s, %s)",
          "(%s, %s)",
          "(SELECT %s FROM t WHERE %s)",
          "CASE WHEN %s THEN %s END",
          "(%s IN (%s))",
          "((SELECT %s) UNION (SELECT %s))");

  @Test
  void everNewShapesOfStatementDoNotGrowTheParserForEver() {
    Random random = new Random(1);
    Predictions first = Predictions.current();
    for (int count = 0; count < 5_000; count++) {
      assertThat(Sql.parse("SELECT " + expression(random, 4))).hasSize(1);
    }
    assertThat(Predictions.current()).isSameAs(first);
    assertThat(first.configurations()).isLessThan(Predictions.CONFIGURATIONS_MAX);
  }

  @Test
  void aFullStoreIsReplacedAndStatementsParseAsBefore() {
    String statement = "SELECT f(a, (SELECT a FROM t WHERE a))";
    assertThat(Sql.parse(statement)).hasSize(1);
    Predictions full = Predictions.current();
    Predictions fresh = Predictions.current(full.configurations() - 1);
    assertThat(fresh).isNotSameAs(full);
    assertThat(fresh.configurations()).isZero();
    assertThat(Sql.parse(statement)).hasSize(1);
    assertThat(fresh.configurations()).isPositive();
  }

  @Test
  void nestedParenthesesNeedNoLookingAhead() {
    String doubled = "a";
    for (int times = 0; times < 13; times++) {
      doubled = "(%1$s || %1$s)".formatted(doubled);
    }
    assertThat(Sql.parse("SELECT " + doubled)).hasSize(1);
  }

  @Test
  void aQualifiedNameNeedsNoLookingAhead() {
    Predictions fresh = Predictions.current(-1);
    Random random = new Random(1);
    String value =
        Stream.generate(() -> expression(random, 4))
            .limit(100)
            .collect(Collectors.joining(", "))
            .replaceAll("\\ba\\b", "t.a");
    assertThat(Sql.parse("SELECT " + value)).hasSize(1);
    assertThat(fresh.configurations()).isLessThan(Predictions.CONFIGURATIONS_MAX / 10);
  }

  private static String expression(Random random, int depth) {
    return depth == 0 || random.nextInt(5) == 0
        ? "a"
        : SHAPES
            .get(random.nextInt(SHAPES.size()))
            .formatted(expression(random, depth - 1), expression(random, depth - 1));
  }
}
