package dev.dunlin.expr;

import static dev.dunlin.expr.Term.call;
import static dev.dunlin.expr.Term.number;
import static dev.dunlin.expr.Term.quoted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Integers;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An error is a cell like any other: it belongs to its row, and stops nothing else. */
class ErrorMarksTest {
  private static final String FAILED = "division by zero";
  private static final Batch ROWS =
      new BatchBuilder(List.of(Type.INTEGER), 3)
          .add(1, 0L)
          .add(-1, 5L)
          .add(2, (Object) null)
          .build();
  private static final Term X = new Term("x", () -> new Expr.Input(0, Type.INTEGER));
  private static final Term RATIO = call("/", number("10"), X);
  private static final Term LARGE = call(">", RATIO, number("1"));
  private static final Term ZERO = call("=", X, number("0"));

  @Test
  void strictFunctionsPassAnErrorOn() {
    assertThat(outcomes(call("+", RATIO, Term.NULL))).containsExactly(FAILED, "NULL", "NULL");
    assertThat(outcomes(call("is_null", RATIO))).containsExactly(FAILED, "f", "t");
    assertThat(outcomes(call("not", LARGE))).containsExactly(FAILED, "f", "NULL");
    assertThat(outcomes(call("concat", RATIO, quoted("!")))).containsExactly(FAILED, "2!", "!");
    assertThat(outcomes(call("greatest", X, RATIO))).containsExactly(FAILED, "5", "NULL");
    assertThat(outcomes(call("is_not_distinct", RATIO, Term.NULL)))
        .containsExactly(FAILED, "f", "t");
    assertThat(outcomes(call("*", X, number("999999999"))))
        .containsExactly("0", "integer out of range", "NULL");
  }

  @Test
  void aDecidingPartWinsOverAnErrorInEitherOrder() {
    assertThat(outcomes(call("and", LARGE, call("not", ZERO)))).containsExactly("f", "t", "NULL");
    assertThat(outcomes(call("and", ZERO, LARGE))).containsExactly(FAILED, "f", "NULL");
    assertThat(outcomes(call("or", LARGE, ZERO))).containsExactly("t", "t", "NULL");
    assertThat(outcomes(call("or", Term.NULL, LARGE))).containsExactly(FAILED, "t", "NULL");
    assertThat(outcomes(call("in", X, RATIO, number("0")))).containsExactly("t", "f", "NULL");
  }

  @Test
  void arithmeticWithAConstantEqualsThatWithAColumn() {
    for (Type type : List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT)) {
      long most = Integers.largest(type);
      List<Long> edges =
          List.of(
              ~most,
              -most,
              -most / 2,
              -7L,
              -1L,
              0L,
              1L,
              2L,
              7L,
              most / 4,
              most / 2,
              most / 2 + 1,
              most - 1,
              most);
      for (String operator : List.of("+", "-", "*", "%")) {
        for (long left : edges) {
          edges.forEach(right -> compareWithColumn(operator, type, left, right));
        }
      }
    }
  }

  private static void compareWithColumn(String operator, Type type, long left, long right) {
    Batch rows =
        new BatchBuilder(List.of(type, type), 2).add(1, left, right).add(1, null, right).build();
    List<Expr> calls =
        Stream.of(new Expr.Literal(type, right), new Expr.Input(1, type))
            .<Expr>map(
                second -> new Expr.Call(operator, List.of(new Expr.Input(0, type), second), type))
            .toList();
    Batch both = Projection.compile(calls).apply(rows);
    for (int row = 0; row < rows.size(); row++) {
      assertThat(both.column(0).sameCell(row, both.column(1), row))
          .as("%d %s %d", left, operator, right)
          .isTrue();
    }
  }

  @Test
  void aBranchThatIsNotTakenGivesNoError() {
    assertThat(outcomes(call("case", ZERO, number("-1"), RATIO)))
        .containsExactly("-1", "2", "NULL");
    assertThat(outcomes(call("case", LARGE, number("1"), number("0"))))
        .containsExactly(FAILED, "1", "0");
    assertThat(outcomes(call("case", quoted("false"), call("/", number("1"), number("0")))))
        .containsOnly("NULL");
    assertThat(outcomes(call("coalesce", X, call("/", number("1"), number("0")))))
        .containsExactly("0", "5", FAILED);
    assertThat(outcomes(call("coalesce", RATIO, number("7")))).containsExactly(FAILED, "2", "7");
  }

  @Test
  void plannersCanFindAndCarryErrors() {
    assertThat(outcomes(call("is_error", RATIO))).containsExactly("t", "f", "f");
    assertThat(outcomes(call("unless_error", quoted("a").cast(Type.TEXT), X, RATIO)))
        .containsExactly(FAILED, "a", "a");
  }

  @Test
  void aFilterKeepsTheTrueRowsWithTheirWeights() {
    Batch kept = Evaluator.compile(LARGE.bound().get()).filter(ROWS);
    assertThat(kept).hasToString("{[5] x -1}");
    assertThat(Projection.compile(List.of(RATIO.bound().get(), X.bound().get())).apply(kept))
        .hasToString("{[2, 5] x -1}");
    assertThat(Evaluator.compile(X.bound().get()).evaluate(ROWS)).isSameAs(ROWS.column(0));
  }

  @Test
  void batchesOfAnySizeAreNarrowed() {
    Evaluator test =
        Evaluator.compile(
            call(
                    "and",
                    call(">", X, number("2")),
                    call("=", call("%", X, number("3")), number("1")))
                .bound()
                .get());
    for (int size : new int[] {0, 1, 5, 50_000}) {
      Batch batch =
          Batch.inserts(
              List.of(new LongColumn(IntStream.range(0, size).asLongStream().toArray())), size);
      assertThat(test.select(batch))
          .isEqualTo(IntStream.range(0, size).filter(x -> x > 2 && x % 3 == 1).toArray());
    }
  }

  private static List<String> outcomes(Term term) {
    Expr expression = term.bound().get();
    Column column = Evaluator.compile(expression).evaluate(ROWS);
    return IntStream.range(0, ROWS.size())
        .mapToObj(row ->
            switch (column.mark(row)) {
              case Marks.VALUE -> TextFormat.format(expression.type(), column.cell(row));
              case Marks.NULL -> "NULL";
              default -> Marks.exception(column.mark(row)).getMessage();
            })
        .toList();
  }
}
