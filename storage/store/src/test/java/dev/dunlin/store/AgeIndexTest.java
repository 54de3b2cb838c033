package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgeIndexTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TIMESTAMP);

  /** With one time for all rows, only their hashes can cut them into slices. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1_000_000})
  void slicesAreSmallAndTakeJustTheOldestRows(int timeCount) {
    Random random = new Random(timeCount);
    KeyedRows rows = new KeyedRows(TYPES, List.of(0));
    Map<Long, Long> timeByKey = new HashMap<>();
    for (int round = 0; round < 60; round++) {
      if (round == 10) {
        rows.ageBy(OptionalInt.of(1));
      }
      BatchBuilder puts = new BatchBuilder(TYPES, 0);
      for (int put = 0; put < 2000; put++) {
        long key = random.nextInt(30_000);
        Long time = random.nextInt(20) == 0 ? null : (long) random.nextInt(timeCount);
        boolean deletes = random.nextInt(5) == 0;
        puts.add(deletes ? -1 : 1, key, time);
        timeByKey.compute(key, (_, _) -> deletes ? null : time);
      }
      rows.apply(puts.build());
      if (round >= 10) {
        assertThat(rows.earliest()).isEqualTo(Collections.min(timeByKey.values()));
        Age end = rows.ageAfter(1000).atMost(random.nextInt(timeCount + 1));
        List<Long> due =
            timeByKey.keySet().stream()
                .filter(key -> new Age(timeByKey.get(key), Hashing.combine(0, key)).isBefore(end))
                .sorted()
                .toList();
        long[] removed = ((LongColumn) rows.removeBefore(end).column(0)).values();
        assertThat(Arrays.stream(removed).sorted().boxed().toList())
            .isEqualTo(due)
            .hasSizeLessThan(1600);
        due.forEach(timeByKey::remove);
      }
    }
    assertThat(rows.removeBefore(Age.LAST).size()).isEqualTo(timeByKey.size());
  }
}
