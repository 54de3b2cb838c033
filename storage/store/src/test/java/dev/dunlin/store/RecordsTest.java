package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordsTest {
  @Test
  void fieldsKeepValuesOfEveryWidthAsRecordsComeAndGo() {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      Records records = new Records(4);
      Map<Integer, long[]> expected = new HashMap<>();
      List<Integer> ids = new ArrayList<>();
      for (int step = 0; step < 120_000; step++) {
        boolean growing = step / 30_000 % 2 == 0;
        if (ids.isEmpty() || random.nextInt(10) < (growing ? 8 : 2)) {
          ids.add(records.allocate());
          assertThat(expected.put(ids.getLast(), new long[4])).as("seed %d", seed).isNull();
        } else {
          Collections.swap(
              ids, seed % 2 == 0 ? random.nextInt(ids.size()) : ids.size() - 1, ids.size() - 1);
          assertHolds(records, ids.getLast(), expected.remove(ids.getLast()), seed);
          records.free(ids.removeLast());
        }
        if (!ids.isEmpty()) {
          int id = ids.get(random.nextInt(ids.size()));
          int field = random.nextInt(4);
          long value = random.nextLong() >> (63 - random.nextInt(Math.min(64, 1 + step / 1000)));
          expected.get(id)[field] = value;
          records.page(id).set(Records.slot(id), field, value);
        }
      }
      List<Integer> scanned = new ArrayList<>();
      records.scan(page -> Arrays.stream(page).forEach(scanned::add));
      assertThat(scanned).as("seed %d", seed).isEqualTo(ids.stream().sorted().toList());
    }
  }

  @Test
  void fieldsTakeOnlyTheBytesThatTheyNeedAndEmptyPagesAreFreed() {
    Records records = new Records(20);
    int count = 100 * Page.SLOTS;
    for (int i = 0; i < count; i++) {
      int id = records.allocate();
      records.page(id).set(Records.slot(id), 3, -300);
    }
    assertThat(records.bytes()).isBetween(2L * count, 5L * count / 2);
    for (int id = 0; id < count - 1; id++) {
      records.free(id);
    }
    assertThat(records.bytes()).isLessThan(3L * Page.SLOTS);
  }

  private static void assertHolds(Records records, int id, long[] expected, int seed) {
    long[] fields = new long[expected.length];
    Arrays.setAll(fields, field -> records.page(id).get(Records.slot(id), field));
    assertThat(fields).as("seed %d", seed).isEqualTo(expected);
  }
}
