package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The times and widths of the earliest of some rows. */
final class EarliestRows {
  static final int SIZE_MAX = 1 << 14;

  private record Row(long time, long bytes) {}

  private final List<Row> rows = new ArrayList<>();
  private boolean isSorted = true;
  private long end;

  /** It takes the rows before {@code end}. */
  EarliestRows(long end) {
    this.end = end;
  }

  /**
   * Takes the stored rows that are wider than {@code overBytes}, each as no more than {@code
   * bytesMax}.
   */
  void add(Batch some, int timeColumn, long overBytes, long bytesMax) {
    LongColumn times = (LongColumn) some.column(timeColumn);
    for (int row = 0; row < some.size(); row++) {
      if (times.values()[row] < end && times.mark(row) == Marks.VALUE && some.weights()[row] > 0) {
        long bytes = RowBytes.ofRow(some, row);
        if (bytes > overBytes) {
          rows.add(new Row(times.values()[row], Math.min(bytes, bytesMax)));
          isSorted = false;
        }
      }
    }
    if (rows.size() > 4 * SIZE_MAX) {
      sort();
    }
  }

  /** It has all the rows before this time. */
  long end() {
    sort();
    return end;
  }

  boolean isFull() {
    return rows.size() >= SIZE_MAX;
  }

  int countAt(long time) {
    return countBefore(time + 1) - countBefore(time);
  }

  long bytesAt(long time) {
    return rows.subList(countBefore(time), countBefore(time + 1)).stream()
        .mapToLong(Row::bytes)
        .sum();
  }

  /** The time of the first row from {@code start} on that is past either limit, or else its end. */
  long timeAfter(long start, long rowsMax, long bytesMax) {
    long bytes = 0;
    int first = countBefore(start);
    for (int place = first; place < rows.size(); place++) {
      bytes += rows.get(place).bytes();
      if (place - first >= rowsMax || bytes > bytesMax) {
        return rows.get(place).time();
      }
    }
    return end;
  }

  boolean hasRowBetween(long start, long before) {
    return countBefore(before) > countBefore(start);
  }

  private int countBefore(long time) {
    sort();
    int low = 0;
    for (int high = rows.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (rows.get(middle).time() < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void sort() {
    if (isSorted) {
      return;
    }
    isSorted = true;
    rows.sort(Comparator.comparingLong(Row::time));
    if (isFull()) {
      rows.subList(SIZE_MAX, rows.size()).clear();
      // It may lack rows of its last time, unless those are a crowd anyway.
      end = Math.max(rows.getFirst().time() + 1, rows.getLast().time());
    }
  }
}
