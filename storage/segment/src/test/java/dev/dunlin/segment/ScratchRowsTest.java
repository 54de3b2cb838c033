package dev.dunlin.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.disk.MemoryScratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ScratchRowsTest {
  private boolean isDiskFull;

  @Test
  void rowsAreKeptThroughSpillsMergesAndAFullDisk() {
    Set<Long> expected = new TreeSet<>();
    SplittableRandom random = new SplittableRandom(1);
    try (ScratchRows rows =
        new ScratchRows(Layout.keyed(List.of(0)), new MemoryScratch(() -> isDiskFull), 10_000)) {
      for (int round = 0; round < 60; round++) {
        BatchBuilder changes = new BatchBuilder(List.of(Type.BIGINT), 0);
        random
            .longs(2000, 0, 50_000)
            .forEach(key -> changes.add(expected.add(key) || !expected.remove(key) ? 1 : -1, key));
        rows.add(changes.build());
        isDiskFull = round % 7 >= 5;
        rows.spill();

        assertThat(rows.unsavedBytes() > 0).isEqualTo(isDiskFull);
        Set<Long> found = new TreeSet<>();
        rows.latest()
            .scan(
                Arc.WHOLE,
                some -> {
                  assertThat(some.weights()).containsOnly(1);
                  Arrays.stream(((LongColumn) some.column(0)).values()).forEach(found::add);
                });
        assertThat(found).isEqualTo(expected);
      }
    }
  }

  @Test
  void aStepOfAScanTakesFewWideRows() {
    List<Type> types = List.of(Type.BIGINT, Type.TEXT);
    try (ScratchRows rows =
        new ScratchRows(Layout.keyed(List.of(0)), new MemoryScratch(() -> false), 1 << 20)) {
      for (long key = 0; key < 150; key++) {
        rows.add(
            new BatchBuilder(types, 1).add(1, key, "%08d".formatted(key).repeat(100_000)).build());
        if (key % 5 == 4) {
          rows.spill();
        }
      }
      List<Integer> sizes = new ArrayList<>();
      rows.latest().scan(Arc.WHOLE, some -> sizes.add(some.size()));
      assertThat(sizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(150);
      assertThat(sizes).allMatch(size -> size <= 12);
    }
  }
}
