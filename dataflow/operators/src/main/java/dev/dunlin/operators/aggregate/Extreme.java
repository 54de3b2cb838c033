package dev.dunlin.operators.aggregate;

import static dev.dunlin.operators.aggregate.AggregateLayout.ROW_COUNT;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.operators.state.KeyTable;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The highest or lowest value of a bag. A group holds only that value and its number of copies,
 * which is the pick's state. When the last copy is deleted, the stored bag is read again. The group
 * then keeps some of its best values, so that deleting them one by one, as an expiry does, costs
 * few reads.
 */
final class Extreme implements Picker {
  /** In place of an object's place, for bags that never have many values. */
  static final int NO_RUNNERS_UP = -1;

  /** The state of a pick whose value is gone. No value of the bag lies beyond that one. */
  private static final long LOST = -1;

  private static final int ROWS_PER_RUNNER_UP = 16;
  private static final int RUNNERS_UP_MIN = 8;
  private static final int RUNNERS_UP_MAX = 1 << 16;

  final Pick pick;
  final boolean isHighest;

  /**
   * The object that may hold a group's best values, the extreme too, with none left out between.
   */
  private final int runnersUp;

  private final Comparator<Object> bestFirst;

  Extreme(Pick pick, boolean isHighest, int runnersUp) {
    this.pick = pick;
    this.isHighest = isHighest;
    this.runnersUp = runnersUp;
    Comparator<Object> rising =
        (first, second) -> RowOrder.compareExactly(pick.type(), first, second);
    bestFirst = isHighest ? rising.reversed() : rising;
  }

  @Override
  public void change(KeyTable groups, int[] ids, Column values, long[] weights) {
    // The inserts go first, so that no value is deleted before it has come.
    add(groups, ids, values, weights, 1, false);
    add(groups, ids, values, weights, -1, false);
  }

  @Override
  public boolean settle(KeyTable groups, int id) {
    SortedValues best = runnersUpOf(groups, id);
    if (best != null && best.size() == 0) {
      groups.setObject(id, runnersUp, null);
      best = null;
    }
    if (groups.number(id, pick.state()) != LOST) {
      return true;
    } else if (best != null) {
      pick.set(groups, id, best.first(), best.firstWeight());
      return true;
    }
    pick.set(groups, id, null, 0);
    return groups.number(id, ROW_COUNT) == 0;
  }

  @Override
  public void beginReading(KeyTable groups, int id, boolean isLasting) {
    pick.set(groups, id, null, 0);
    if (runnersUp != NO_RUNNERS_UP) {
      boolean isWorthIt = isLasting && groups.number(id, ROW_COUNT) > 1;
      groups.setObject(id, runnersUp, isWorthIt ? new SortedValues(bestFirst) : null);
    }
  }

  @Override
  public void read(KeyTable groups, int[] ids, Column values, long[] weights) {
    add(groups, ids, values, weights, 1, true);
    add(groups, ids, values, weights, -1, true);
  }

  /** Takes the rows whose weights have this sign. */
  private void add(
      KeyTable groups, int[] ids, Column values, long[] weights, int sign, boolean isReading) {
    for (int row = 0; row < ids.length; row++) {
      if (Long.signum(weights[row]) != sign) {
        continue;
      }
      int id = ids[row];
      long copies = groups.number(id, pick.state());
      int order = copies == 0 ? -1 : compare(values, row, groups, id);
      if (order < 0 && weights[row] > 0) {
        pick.set(groups, id, values, row, weights[row]);
      } else if (order == 0) {
        copies += weights[row];
        groups.setNumber(id, pick.state(), copies > 0 ? copies : LOST);
      }
      SortedValues best = runnersUpOf(groups, id);
      if (best != null) {
        offer(groups, id, best, requireNonNull(values.cell(row)), weights[row], isReading);
      }
    }
  }

  private void offer(
      KeyTable groups, int id, SortedValues best, Object value, long weight, boolean isReading) {
    int sizeMax =
        Math.clamp(
            groups.number(id, ROW_COUNT) / ROWS_PER_RUNNER_UP, RUNNERS_UP_MIN, RUNNERS_UP_MAX);
    // After a reading, a value past the last may lie behind others that only the store has.
    if ((isReading && best.size() < sizeMax)
        || (best.size() > 0 && bestFirst.compare(value, best.last()) <= 0)) {
      groups.noteBytes(best.add(value, weight));
      if (best.size() > sizeMax) {
        groups.noteBytes(best.removeLast());
      }
    }
  }

  /** Below zero if a value is better than its group's extreme. */
  private int compare(Column values, int row, KeyTable groups, int id) {
    if (values instanceof LongColumn longs) {
      int rising =
          RowOrder.compareExactly(pick.type(), longs.values()[row], pick.asLong(groups, id));
      return isHighest ? -rising : rising;
    }
    return bestFirst.compare(values.cell(row), groups.object(id, pick.place()));
  }

  private @Nullable SortedValues runnersUpOf(KeyTable groups, int id) {
    return runnersUp == NO_RUNNERS_UP ? null : (SortedValues) groups.object(id, runnersUp);
  }
}
