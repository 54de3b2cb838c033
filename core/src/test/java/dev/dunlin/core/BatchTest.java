package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void gatheredColumnsShareNoArrayEvenIfTheirSourcesDo() {
    Column zeros = new LongColumn(new long[1]);
    Batch copy = Batch.inserts(List.of(zeros, zeros), 1).gather(new int[] {0}, 0, 1);
    ((LongColumn) copy.column(0)).values()[0] = 7;
    assertThat(copy.row(0)).containsExactly(7L, 0L);
  }

  @Test
  void bucketsHoldEachRowOnceInItsFirstOrder() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      Batch batch = RandomBatches.batch(RandomBatches.types(random), random);
      List<List<Object>> rows = RandomBatches.rows(batch);
      int count = random.nextInt(1, 6);
      int[] bucketOfRow = random.ints(batch.size(), 0, count).toArray();
      Buckets buckets = new Buckets(bucketOfRow, count);
      for (int bucket : IntStream.range(0, count).toArray()) {
        int[] expected =
            IntStream.range(0, batch.size()).filter(row -> bucketOfRow[row] == bucket).toArray();
        assertThat(buckets.rows(bucket)).as("seed %d", seed).isEqualTo(expected);
        assertThat(buckets.size(bucket)).as("seed %d", seed).isEqualTo(expected.length);
        assertThat(RandomBatches.rows(buckets.take(batch, bucket)))
            .as("seed %d", seed)
            .isEqualTo(Arrays.stream(expected).mapToObj(rows::get).toList());
      }
    }
  }

  @Test
  void groupingFindsTheFirstRowWithTheSameCellsAndMarks() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      Batch batch = RandomBatches.batch(RandomBatches.types(random), random);
      List<List<Object>> keys =
          IntStream.range(0, batch.size())
              .mapToObj(row -> RandomBatches.key(batch, row, batch.width()))
              .toList();
      assertThat(Grouping.firstRows(batch.columns(), batch.size()))
          .as("seed %d", seed)
          .isEqualTo(keys.stream().mapToInt(keys::indexOf).toArray());
    }
  }

  @Test
  void slicesUndoConcatenationAndNegationCancels() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      List<Type> types = RandomBatches.types(random);
      Batch first = RandomBatches.batch(types, random);
      Batch second = RandomBatches.batch(types, random);
      Batch both = Batch.concat(List.of(first, second));
      assertThat(RandomBatches.rows(both.slice(0, first.size())))
          .as("seed %d", seed)
          .isEqualTo(RandomBatches.rows(first));
      assertThat(RandomBatches.rows(both.slice(first.size(), both.size())))
          .as("seed %d", seed)
          .isEqualTo(RandomBatches.rows(second));
      assertThat(
              Folding.consolidate(Batch.concat(List.of(both, second.negate(), first.negate())))
                  .size())
          .as("seed %d", seed)
          .isZero();
    }
  }

  @Test
  void aBuiltBatchDoesNotChangeWhenItsBuilderGoesOn() {
    BatchBuilder builder = new BatchBuilder(List.of(Type.BIGINT, Type.TEXT), 1).add(1, 7L, null);
    Batch early = builder.build();
    assertThat(builder.add(-1, null, "x").build()).hasToString("{[7, null] x 1, [null, x] x -1}");
    assertThat(early).hasToString("{[7, null] x 1}");
  }
}
