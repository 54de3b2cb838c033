package dev.dunlin.dataflow.threshold;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.operators.state.KeyTable;
import java.util.List;
import java.util.function.Consumer;

/** Works out which rows a change of a cell gives to which members, or takes back from them. */
final class Releases {
  private final Bounds bounds;
  private final RowPool pool;

  // The rows that have been released.
  private final IntArrayList cells = new IntArrayList();
  private final IntArrayList rows = new IntArrayList();
  private final LongArrayList aggregates = new LongArrayList();
  private final LongArrayList weights = new LongArrayList();

  /** The rows of the cell that is looked at, the newest first. */
  private final IntArrayList chain = new IntArrayList();

  /** The places in that chain of one group's rows. */
  private final IntArrayList group = new IntArrayList();

  /** How a cell has changed. A large cell releases all its rows. */
  enum Change {
    STAYS_SMALL,
    BECOMES_LARGE,
    BECOMES_SMALL
  }

  Releases(Bounds bounds, RowPool pool) {
    this.bounds = bounds;
    this.pool = pool;
  }

  /** Gives a row to each member that takes it. */
  void releaseToAll(int cell, int row) {
    for (int word = 0; word < bounds.maskWords; word++) {
      for (long bits = pool.mask(row, word); bits != 0; bits &= bits - 1) {
        release(cell, row, word * Long.SIZE + Long.numberOfTrailingZeros(bits), 1);
      }
    }
  }

  /**
   * Compares the groups of a cell before and after a change. If the cell stays small, the rows from
   * {@code firstNew} on are that change. Otherwise the chain is the cell while it was or is small,
   * and the change itself goes to all members.
   */
  void review(int cell, long window, int head, int firstNew, Change change) {
    chain.elementsCount = 0;
    int newCount = 0;
    for (int row = head; row != RowPool.NONE; row = pool.next(row)) {
      chain.add(row);
      newCount += change == Change.STAYS_SMALL && row >= firstNew ? 1 : 0;
    }
    int triggerCount = change == Change.STAYS_SMALL ? newCount : chain.size();
    for (int trigger = 0; trigger < triggerCount; trigger++) {
      for (int word = 0; word < bounds.maskWords; word++) {
        for (long bits = pool.mask(chain.get(trigger), word); bits != 0; bits &= bits - 1) {
          int member = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          if (findGroup(member, window, trigger)) {
            reviewGroup(cell, member, newCount, change);
          }
        }
      }
    }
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
    cells.release();
    rows.release();
    aggregates.release();
    weights.release();
    out.accept(released);
  }

  /** Finds a member's group that has the row at a place. False if an earlier place has it too. */
  private boolean findGroup(int member, long window, int trigger) {
    long stride = bounds.members.get(member).strideMicros();
    long time = pool.value(chain.get(trigger), bounds.timeColumn());
    long start = time - (time - window) % stride;
    group.elementsCount = 0;
    for (int place = 0; place < chain.elementsCount; place++) {
      int row = chain.buffer[place];
      if ((pool.mask(row, member / Long.SIZE) & (1L << member)) != 0
          && Long.compareUnsigned(pool.value(row, bounds.timeColumn()) - start, stride) < 0) {
        if (place < trigger) {
          return false;
        }
        group.add(place);
      }
    }
    return true;
  }

  private void reviewGroup(int cell, int member, int newCount, Change change) {
    boolean before = change == Change.BECOMES_SMALL || reaches(member, newCount);
    boolean after = change == Change.BECOMES_LARGE || reaches(member, 0);
    for (int at = 0; (before || after) && at < group.size(); at++) {
      int place = group.get(at);
      int sign = (after ? 1 : 0) - (before && place >= newCount ? 1 : 0);
      if (sign != 0) {
        release(cell, chain.get(place), member, sign);
      }
    }
  }

  /** Whether the group's rows, from a place of the chain on, reach a bound of its member. */
  private boolean reaches(int member, int firstPlace) {
    for (GroupBound.Total total : bounds.members.get(member).totals()) {
      long sum = 0;
      for (int at = 0; at < group.elementsCount; at++) {
        if (group.buffer[at] >= firstPlace) {
          sum += addition(chain.buffer[group.buffer[at]], total.column());
        }
      }
      if (sum >= total.least()) {
        return true;
      }
    }
    return false;
  }

  /** What a row adds to a total. Sums may wrap, since they come right when the cell is small. */
  long addition(int row, int column) {
    return pool.weight(row)
        * (column == GroupBound.Total.ROWS ? 1 : Bounds.share(pool.value(row, column)));
  }

  private void release(int cell, int row, int member, int sign) {
    cells.add(cell);
    rows.add(row);
    aggregates.add(bounds.members.get(member).aggregate());
    weights.add(sign * pool.weight(row));
  }
}
