package dev.dunlin.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class HashSlotsTest {
  @Test
  void findsEveryIdThroughSplitsAndDeletes() {
    // The masks give even hashes, many equal ones, and ones that all fall in one segment.
    for (int mask : new int[] {-1, 0xFF001FF0, 0x1FFF}) {
      Random random = new Random(mask);
      int[] hashes = random.ints(mask == -1 ? 200_000 : 20_000).map(hash -> hash & mask).toArray();
      HashSlots slots = new HashSlots();
      boolean[] present = new boolean[hashes.length];
      for (int percent : new int[] {90, 5, 60, 0}) {
        for (int id = 0; id < hashes.length; id++) {
          boolean wanted = random.nextInt(100) < percent;
          if (wanted && !present[id]) {
            slots.add(hashes[id], id);
          } else if (!wanted && present[id]) {
            slots.remove(hashes[id], id);
          }
          present[id] = wanted;
        }
        boolean[] found = new boolean[hashes.length];
        for (int id = 0; id < hashes.length; id++) {
          int candidate = slots.first(hashes[id]);
          while (candidate != RowStore.NONE && candidate != id) {
            candidate = slots.next(hashes[id], candidate);
          }
          found[id] = candidate == id;
        }
        assertThat(found).as("mask and seed %d", mask).isEqualTo(present);
      }
      assertThat(slots.size()).isZero();
    }
  }
}
