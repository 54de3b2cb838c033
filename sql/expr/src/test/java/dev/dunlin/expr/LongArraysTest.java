package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.value.ArrayCells;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An array's elements are made one at a time, and only as far as they are needed. */
class LongArraysTest {
  private static final Type TEXTS = Type.arrayOf(Type.TEXT);
  private static final String WORDS = "ab,".repeat(300_000);
  private static final long MB = 1 << 20;

  @Test
  void aSplitStopsAtTheLimit() {
    String text = "0 ".repeat(8_000_000);
    Runnable split =
        () -> {
          Column words = call("string_to_array", Type.TEXT, text, new Expr.Literal(Type.TEXT, " "));
          assertThat(Marks.exception(words.mark(0)).state()).isEqualTo(SqlState.LIMIT_EXCEEDED);
        };
    assertThat(allocatedBy(split)).isLessThan(100 * MB);
  }

  @Test
  void aLiteralStopsAtTheLimit() {
    String text = "{" + "10,".repeat(5_000_000) + "10}";
    Runnable parse =
        () ->
            assertThatThrownBy(() -> TextFormat.parse(TEXTS, text)).hasMessageContaining("at most");
    assertThat(allocatedBy(parse)).isLessThan(100 * MB);
  }

  @Test
  void aCastStopsAtTheLimit() {
    String padded = " ".repeat(256);
    int[] count = {0};
    assertThatThrownBy(() ->
            ArrayCells.map(
                TEXTS,
                TEXTS,
                "{" + "a,".repeat(20_000) + "z}",
                _ -> {
                  count[0]++;
                  return padded;
                }))
        .hasMessageContaining("at most");
    assertThat(count[0]).isLessThan(5_000);
  }

  @Test
  void aSubscriptMakesOneElement() {
    String cell = "{" + WORDS + "\"y,\\\"z\",NULL}";
    assertThat(allocatedBy(() -> assertThat(subscript(cell, 300_001)).isEqualTo("y,\"z")))
        .isLessThan(2 * MB);
    assertThat(subscript(cell, 1)).isEqualTo("ab");
    assertThat(List.of(0L, 300_002L, 300_003L, Long.MAX_VALUE))
        .allMatch(place -> subscript(cell, place) == null);
  }

  @Test
  void aComparisonMakesOnlyTheElementsThatDiffer() {
    String low = "{" + WORDS + "\"b c\"," + WORDS + "z}";
    String high = "{" + WORDS + "bc}";
    Runnable compare = () -> assertThat(Ordering.compareObjects(TEXTS, low, high)).isNegative();
    assertThat(allocatedBy(compare)).isLessThan(MB);

    Type numbers = Type.arrayOf(Type.NUMERIC);
    assertThat(Ordering.compareObjects(numbers, "{1,2.0,9}", "{1,2.00,10}")).isNegative();
    assertThat(Ordering.compareObjects(numbers, "{1,2.0}", "{1,2}")).isZero();
    assertThat(Ordering.compareObjects(numbers, "{1,2}", "{1}")).isPositive();
    assertThat(Ordering.compareObjects(numbers, "{}", "{NULL}")).isNegative();
  }

  private static @Nullable Object subscript(String cell, long place) {
    return call(ArrayFunctions.ELEMENT, TEXTS, cell, new Expr.Literal(Type.BIGINT, place)).cell(0);
  }

  private static Column call(String function, Type type, String cell, Expr other) {
    BatchBuilder row = new BatchBuilder(List.of(type), 1);
    row.add(1, cell);
    return Evaluator.compile(Functions.call(function, List.of(new Expr.Input(0, type), other)))
        .evaluate(row.build());
  }

  /** The first run loads the classes. */
  private static long allocatedBy(Runnable work) {
    work.run();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
