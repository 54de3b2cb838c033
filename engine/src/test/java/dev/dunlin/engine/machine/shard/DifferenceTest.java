package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DifferenceTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT);
  private static final int ROWS = 100_000;

  @Test
  void onlyWhatDiffersIsLeftOfLargeResults() {
    Batch left = between(key -> key % 40_000 == 1 ? "new" : "old").take(0, 1);
    assertThat(
            IntStream.range(0, left.size())
                .mapToObj(row -> left.row(row) + " x " + left.weights()[row]))
        .containsExactlyInAnyOrder(
            "[1, old] x -1",
            "[1, new] x 1",
            "[40001, old] x -1",
            "[40001, new] x 1",
            "[80001, old] x -1",
            "[80001, new] x 1");
  }

  @Test
  void aLargeOneComesInEvenParts() {
    Difference difference = between(_ -> "new");
    int[] sizes = IntStream.range(0, 16).map(part -> difference.take(part, 16).size()).toArray();
    assertThat(IntStream.of(sizes).sum()).isEqualTo(2 * ROWS);
    assertThat(IntStream.of(sizes).max().orElseThrow()).isLessThan(2 * ROWS / 15);
  }

  /** The two results come in batches of different sizes. */
  private static Difference between(LongFunction<String> newValue) {
    Difference difference = new Difference(TYPES);
    add(difference, -1, 1_000, _ -> "old");
    add(difference, 1, 50_000, newValue);
    return difference;
  }

  private static void add(
      Difference difference, long weight, int batchRows, LongFunction<String> value) {
    for (long first = 0; first < ROWS; first += batchRows) {
      BatchBuilder rows = new BatchBuilder(TYPES, batchRows);
      LongStream.range(first, first + batchRows)
          .forEach(key -> rows.add(weight, key, value.apply(key)));
      difference.add(rows.build());
    }
  }
}
