package dev.dunlin.dataflow.prefilter;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.operators.state.KeyTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Works out which rows a change of a cell gives to which members, or takes back from them. */
final class Releases {
  private static final int KEPT_ROWS_MAX = 4_096;

  private final Bounds bounds;
  private final RowPool pool;
  private final GroupCounters counters;

  // The rows that have been released.
  private final IntArrayList cells = new IntArrayList();
  private final IntArrayList rows = new IntArrayList();
  private final LongArrayList aggregates = new LongArrayList();
  private final LongArrayList weights = new LongArrayList();

  // The rows of the cell that is looked at, the newest first, with their times, masks and weights.
  private int[] chain = new int[0];
  private long[] times = new long[0];
  private long[] masks = new long[0];
  private long[] chainWeights = new long[0];
  private int length;

  /** The places in that chain of one group's rows. */
  private int[] group = new int[0];

  private int groupSize;
  private long rowsWalked;

  // The values that its rows have in one column, each with the sum of their weights.
  private long[] seenValues = new long[0];
  private long[] seenWeights = new long[0];

  /** How a cell has changed. A large cell releases all its rows. */
  enum Change {
    STAYS_SMALL,
    BECOMES_LARGE,
    BECOMES_SMALL
  }

  Releases(Bounds bounds, RowPool pool, GroupCounters counters) {
    this.bounds = bounds;
    this.pool = pool;
    this.counters = counters;
  }

  /** Gives a row to each member that takes it, and says how many those are. */
  int releaseToAll(int cell, int row) {
    int before = rows.size();
    for (int word = 0; word < bounds.maskWords; word++) {
      for (long bits = pool.mask(row, word); bits != 0; bits &= bits - 1) {
        release(cell, row, word * Long.SIZE + Long.numberOfTrailingZeros(bits), 1);
      }
    }
    return rows.size() - before;
  }

  /**
   * For a cell that stays small, whose rows from {@code firstNew} on are new and have been counted.
   * Its counters are selected.
   */
  void review(int cell, long window, int head, int firstNew) {
    length = 0;
    int unread = readChain(head, firstNew);
    int newCount = length;
    for (int trigger = 0; trigger < newCount; trigger++) {
      for (int word = 0; word < bounds.maskWords; word++) {
        for (long bits = masks[trigger * bounds.maskWords + word]; bits != 0; bits &= bits - 1) {
          int member = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          int number = counters.groupOf(member, times[trigger]);
          int progress = counters.get(number);
          if (progress == GroupCounters.REACHED) {
            release(cell, chain[trigger], member, 1);
          } else if (progress == GroupCounters.UNSURE) {
            unread = readChain(unread, 0);
            takeGroup(member, window, trigger);
            counters.set(
                number,
                reviewGroup(cell, member, newCount, Change.STAYS_SMALL)
                    ? GroupCounters.REACHED
                    : exactProgress(member, counters.usualRow()));
          }
        }
      }
    }
  }

  /**
   * For a cell that has become large or small. The chain is the cell while it was or is small, and
   * the change itself goes to all members.
   */
  void reviewAll(int cell, long window, int head, Change change) {
    length = 0;
    var _ = readChain(head, 0);
    for (int trigger = 0; trigger < length; trigger++) {
      for (int word = 0; word < bounds.maskWords; word++) {
        for (long bits = masks[trigger * bounds.maskWords + word]; bits != 0; bits &= bits - 1) {
          int member = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          takeGroup(member, window, trigger);
          var _ = reviewGroup(cell, member, 0, change);
        }
      }
    }
  }

  /** The rows that it has looked at to find groups. */
  long rowsWalked() {
    return rowsWalked;
  }

  /** Gives what has been released, each row followed by its aggregate's number. */
  void flush(KeyTable keys, Consumer<Batch> out) {
    if (rows.isEmpty()) {
      return;
    }
    List<Column> columns = keys.keys(cells.toArray());
    columns.addAll(pool.columns(rows.toArray()));
    columns.add(new LongColumn(aggregates.toArray()));
    Batch released = new Batch(columns, weights.toArray());
    // An ordinary epoch's buffers serve the next, and those of a large correction go.
    if (rows.size() > KEPT_ROWS_MAX) {
      cells.release();
      rows.release();
      aggregates.release();
      weights.release();
    } else {
      cells.clear();
      rows.clear();
      aggregates.clear();
      weights.clear();
    }
    out.accept(released);
  }

  /** Appends a chain's rows down to some number, and gives the row that follows them. */
  private int readChain(int head, int lowest) {
    int row = head;
    for (; row >= lowest; row = pool.next(row)) {
      if (length == chain.length) {
        chain = Arrays.copyOf(chain, 2 * length + 1);
        times = Arrays.copyOf(times, chain.length);
        masks = Arrays.copyOf(masks, chain.length * bounds.maskWords);
        chainWeights = Arrays.copyOf(chainWeights, chain.length);
        group = new int[chain.length];
        seenValues = new long[chain.length];
        seenWeights = new long[chain.length];
      }
      chain[length] = row;
      chainWeights[length] = pool.weight(row);
      times[length] = pool.value(row, bounds.timeColumn());
      for (int word = 0; word < bounds.maskWords; word++) {
        masks[length * bounds.maskWords + word] = pool.mask(row, word);
      }
      length++;
    }
    return row;
  }

  /**
   * Takes in hand a member's group that has the row at a place. Its rows leave that member's mask,
   * so that no group is taken twice.
   */
  private void takeGroup(int member, long window, int trigger) {
    long stride = bounds.strides[member];
    long start = times[trigger] - (times[trigger] - window) % stride;
    int word = member / Long.SIZE;
    int size = 0;
    for (int place = 0; place < length; place++) {
      // There is no branch, since no processor could predict it.
      long offset = times[place] - start;
      long isInWindow = (~offset & (offset - stride)) >>> (Long.SIZE - 1);
      group[size] = place;
      size += (int) ((masks[place * bounds.maskWords + word] >>> member) & isInWindow);
    }
    groupSize = size;
    rowsWalked += length;
    for (int at = 0; at < size; at++) {
      masks[group[at] * bounds.maskWords + word] &= ~(1L << member);
    }
  }

  /** Says whether the group in hand is released after the change. */
  private boolean reviewGroup(int cell, int member, int newCount, Change change) {
    boolean before = change == Change.BECOMES_SMALL;
    boolean after = change == Change.BECOMES_LARGE;
    for (GroupBound.Total total : bounds.totals[member]) {
      before |= totalOf(total, newCount) >= total.least();
      after |= totalOf(total, 0) >= total.least();
    }
    for (int at = 0; (before || after) && at < groupSize; at++) {
      int sign = (after ? 1 : 0) - (before && group[at] >= newCount ? 1 : 0);
      if (sign != 0) {
        release(cell, chain[group[at]], member, sign);
      }
    }
    return after;
  }

  /** Of the group in hand. */
  private int exactProgress(int member, int usualRow) {
    int progress = 0;
    for (GroupBound.Total total : bounds.totals[member]) {
      long amount = totalOf(total, 0);
      if (total.isDistinct() && hasValue(total.column(), pool.value(usualRow, total.column()))) {
        amount--;
      }
      progress = Math.max(progress, GroupCounters.progressOf(total, (double) amount));
    }
    return progress;
  }

  private boolean hasValue(int column, long value) {
    long weight = 0;
    for (int at = 0; at < groupSize; at++) {
      weight += pool.value(chain[group[at]], column) == value ? chainWeights[group[at]] : 0;
    }
    return weight != 0;
  }

  /** Of the group in hand, without so many of the chain's newest rows. */
  private long totalOf(GroupBound.Total total, int skipped) {
    int first = 0;
    while (first < groupSize && group[first] < skipped) {
      first++;
    }
    if (total.isDistinct()) {
      return distinctCount(total.column(), first);
    }
    // A sum may wrap on the way, since it comes right when the cell is small.
    long sum = 0;
    for (int at = first; at < groupSize; at++) {
      long share =
          total.column() == GroupBound.Total.ROWS
              ? 1
              : Bounds.share(pool.value(chain[group[at]], total.column()));
      sum += chainWeights[group[at]] * share;
    }
    return sum;
  }

  /** A deleted row is in the chain twice, so a value counts only if its weights do not cancel. */
  private int distinctCount(int column, int first) {
    int seenCount = 0;
    for (int at = first; at < groupSize; at++) {
      long value = pool.value(chain[group[at]], column);
      int place = 0;
      while (place < seenCount && seenValues[place] != value) {
        place++;
      }
      if (place == seenCount) {
        seenValues[seenCount] = value;
        seenWeights[seenCount++] = 0;
      }
      seenWeights[place] += chainWeights[group[at]];
    }
    int count = 0;
    for (int place = 0; place < seenCount; place++) {
      count += seenWeights[place] == 0 ? 0 : 1;
    }
    return count;
  }

  private void release(int cell, int row, int member, int sign) {
    cells.add(cell);
    rows.add(row);
    aggregates.add(bounds.members.get(member).aggregate());
    weights.add(sign * pool.weight(row));
  }
}
