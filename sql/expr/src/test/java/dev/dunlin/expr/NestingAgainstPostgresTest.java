package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;

import dev.dunlin.core.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random trees, which reach the mixes of inferred scales and narrowed rows that lists miss. */
class NestingAgainstPostgresTest {
  private static final List<String> CONSTANTS =
      Samples.split("0|1|-3|16|100|1.0|0.00|2.5|58.07|0.001|99999.99");

  private final List<Term> numbers = new ArrayList<>();
  private final List<Term> texts = new ArrayList<>();

  @Test
  void randomExpressions() throws SQLException {
    try (Twin twin = new Twin()) {
      for (Type type :
          List.of(
              Type.numeric(12, 2),
              Type.numeric(12, 2),
              Type.numeric(5, 3),
              Type.numeric(17, 1),
              Type.numeric(3, 0),
              Type.NUMERIC)) {
        numbers.add(twin.column(type));
      }
      numbers.add(twin.column(Type.BIGINT, Samples.split("0|1|-1|2|3|7|16|100")));
      texts.add(twin.column(Type.TEXT, Samples.split("a|b|c")));
      texts.add(twin.column(Type.varchar(2), Samples.split("a|b|c")));
      for (int round = 0; round < 1200; round++) {
        twin.compare(round % 2 == 0 ? number(twin, 3) : condition(twin, 3));
      }
    }
  }

  /** No tree can fail: which of two errors is reported, or whether one is, is not defined. */
  private Term number(Twin twin, int depth) {
    if (depth == 0) {
      return twin.random.nextInt(4) == 0 ? Term.number(twin.pick(CONSTANTS)) : twin.pick(numbers);
    }
    Term a = number(twin, twin.random.nextInt(depth));
    Term b = number(twin, depth - 1);
    return switch (twin.random.nextInt(9)) {
      case 0, 1 -> call(twin.pick(List.of("+", "-")), a, b);
      case 2 -> call("*", a, call("*", b, Term.number("1.0")));
      case 3 -> call(twin.pick(List.of("/", "%")), a, call("nullif", b, Term.number("0")));
      case 4 -> call(twin.pick(List.of("-", "abs")), b);
      case 5 ->
          call(
              twin.pick(List.of("round", "trunc")),
              b,
              Term.number(String.valueOf(twin.random.nextInt(-2, 6))));
      case 6 -> call(twin.pick(List.of("coalesce", "greatest", "least", "nullif")), a, b);
      case 7 -> call("case", condition(twin, depth - 1), a, b);
      default -> call("case", condition(twin, depth - 1), a, condition(twin, 0), b);
    };
  }

  private Term condition(Twin twin, int depth) {
    String comparison = twin.pick(List.of("=", "<>", "<", "<=", ">", ">=", "is_not_distinct"));
    return switch (twin.random.nextInt(depth == 0 ? 4 : 9)) {
      case 0 -> call(comparison, number(twin, depth), number(twin, 0));
      case 1 ->
          call(
              comparison,
              twin.pick(texts),
              twin.random.nextBoolean() ? twin.pick(texts) : Term.quoted("b"));
      case 2 ->
          call(
              "in",
              number(twin, depth),
              number(twin, 0),
              Term.number(twin.pick(CONSTANTS)),
              Term.number("1"));
      case 3 -> call("is_null", number(twin, depth));
      case 4 -> call("not", condition(twin, depth - 1));
      case 5, 6 -> call("or", condition(twin, depth - 1), condition(twin, depth - 1));
      default ->
          call("and", condition(twin, depth - 1), condition(twin, 0), condition(twin, depth - 1));
    };
  }
}
