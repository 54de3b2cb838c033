package dev.dunlin.store;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.dunlin.core.Marks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the oldest rows of a {@link RowStore} without a scan. Their order of {@link Age} is cut
 * into small leaves, within which they lie in any order. A row whose time is NULL is left out.
 */
final class AgeIndex {
  private static final int LEAF_ROWS = 256;
  private static final int PIVOT_SAMPLES = 5;

  /** The rows from its own start up to the next leaf's. */
  private static final class Leaf {
    final Age start;
    final IntArrayList ids = new IntArrayList(0);
    int splitAtSize = LEAF_ROWS;

    Leaf(Age start) {
      this.start = start;
    }
  }

  private final RowStore rows;
  private final RowIndex keys;
  private final int cell;

  /** The first leaf also takes whatever comes before its start. */
  private final List<Leaf> leaves = new ArrayList<>(List.of(new Leaf(new Age(Long.MIN_VALUE, 0))));

  AgeIndex(RowStore rows, RowIndex keys, int cell) {
    this.rows = rows;
    this.keys = keys;
    this.cell = cell;
  }

  void add(int id) {
    if (rows.mark(id, cell) == Marks.VALUE) {
      int place = placeOf(id);
      Leaf leaf = leaves.get(place);
      leaf.ids.add(id);
      if (leaf.ids.size() >= leaf.splitAtSize) {
        split(place);
      }
    }
  }

  /** To be called while the row is still stored. */
  void remove(int id) {
    if (rows.mark(id, cell) == Marks.VALUE) {
      int place = placeOf(id);
      IntArrayList ids = leaves.get(place).ids;
      ids.set(ids.indexOf(id), ids.get(ids.size() - 1));
      ids.removeLast();
      if (ids.isEmpty() && leaves.size() > 1) {
        leaves.remove(place);
      }
    }
  }

  /** Takes out the rows that come before a point. */
  int[] takeBefore(Age end) {
    IntArrayList taken = new IntArrayList();
    int whole = 0;
    while (whole + 1 < leaves.size() && leaves.get(whole + 1).start.isBefore(end)) {
      taken.addAll(leaves.get(whole++).ids);
    }
    leaves.subList(0, whole).clear();
    IntArrayList rest = leaves.getFirst().ids;
    int[] ids = rest.toArray();
    rest.clear();
    for (int id : ids) {
      (isBefore(id, end) ? taken : rest).add(id);
    }
    if (rest.isEmpty() && leaves.size() > 1) {
      leaves.removeFirst();
    }
    return taken.toArray();
  }

  /** A point before which there are about this many rows, and at least one. */
  Age after(long rowCount) {
    long seen = 0;
    for (Leaf leaf : leaves) {
      if (seen >= rowCount) {
        return leaf.start;
      }
      seen += leaf.ids.size();
    }
    return Age.LAST;
  }

  /** The age of the row that has this many before it, or {@link Age#LAST}. */
  Age exactlyAfter(long rowCount) {
    long left = rowCount;
    for (Leaf leaf : leaves) {
      if (left < leaf.ids.size()) {
        int id = IndirectSort.mergesort(leaf.ids.toArray(), this::compare)[(int) left];
        return new Age(time(id), keys.hash(id));
      }
      left -= leaf.ids.size();
    }
    return Age.LAST;
  }

  /** Whether a row has a time, and comes before a point. */
  boolean hasBefore(int id, Age point) {
    return rows.mark(id, cell) == Marks.VALUE && isBefore(id, point);
  }

  /** The earliest time of any row, or the largest long. */
  long earliest() {
    return Arrays.stream(leaves.getFirst().ids.toArray())
        .mapToLong(this::time)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  long bytes() {
    return leaves.size() * (96L + Integer.BYTES * LEAF_ROWS);
  }

  private void split(int place) {
    Leaf leaf = leaves.get(place);
    int[] ids = leaf.ids.toArray();
    int[] samples = new int[PIVOT_SAMPLES];
    Arrays.setAll(samples, i -> ids[(2 * i + 1) * ids.length / (2 * PIVOT_SAMPLES)]);
    int pivot = IndirectSort.mergesort(samples, this::compare)[PIVOT_SAMPLES / 2];
    Leaf upper = new Leaf(new Age(time(pivot), keys.hash(pivot)));
    leaf.ids.clear();
    for (int id : ids) {
      (isBefore(id, upper.start) ? leaf : upper).ids.add(id);
    }
    if (leaf.ids.isEmpty()) {
      // Most of its rows tie, and trying again for each new one would take quadratic time.
      leaf.ids.add(ids);
      leaf.splitAtSize *= 2;
    } else {
      leaves.add(place + 1, upper);
    }
  }

  private int placeOf(int id) {
    int low = 0;
    int high = leaves.size() - 1;
    if (!isBefore(id, leaves.get(high).start)) {
      return high;
    }
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (isBefore(id, leaves.get(middle).start)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  private boolean isBefore(int id, Age point) {
    long time = time(id);
    return time < point.time() || (time == point.time() && keys.hash(id) < point.hash());
  }

  private int compare(int id, int other) {
    int byTime = Long.compare(time(id), time(other));
    return byTime != 0 ? byTime : Long.compare(keys.hash(id), keys.hash(other));
  }

  private long time(int id) {
    return rows.longCell(id, cell);
  }
}
