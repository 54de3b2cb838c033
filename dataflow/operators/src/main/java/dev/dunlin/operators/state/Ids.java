package dev.dunlin.operators.state;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Lists of rows of a {@link KeyTable}. These run for each operator in each epoch, so no streams.
 */
public final class Ids {
  private Ids() {}

  public static int[] range(int from, int to) {
    int[] ids = new int[to - from];
    for (int at = 0; at < ids.length; at++) {
      ids[at] = from + at;
    }
    return ids;
  }

  public static int[] where(int[] ids, IntPredicate test) {
    int[] kept = new int[ids.length];
    int count = 0;
    for (int id : ids) {
      kept[count] = id;
      count += test.test(id) ? 1 : 0;
    }
    return first(kept, count);
  }

  public static int[] first(int[] ids, int count) {
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }
}
