package dev.dunlin.operators.aggregate;

import static dev.dunlin.operators.aggregate.AggregateLayout.ROW_COUNT;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.operators.state.KeyTable;
import dev.dunlin.plan.Reading;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Computes percentiles and {@code string_agg}. Any change may move those anywhere, so a group that
 * is in use has its whole bag in memory, sorted. Only {@link AggregateLayout}'s constructor adds
 * calls.
 */
final class OrderedValues implements Picker {
  private record Call(Reading reading, boolean isDistinct, Pick pick) {}

  private final Type type;
  private final Comparator<Object> order;

  /** The object that holds a group's values, once they have been read. */
  private final int sorted;

  private final List<Call> calls = new ArrayList<>();

  OrderedValues(Type type, int sorted) {
    order = (first, second) -> RowOrder.compareExactly(type, first, second);
    this.type = type;
    this.sorted = sorted;
  }

  void addCall(Reading reading, boolean isDistinct, Pick pick) {
    calls.add(new Call(reading, isDistinct, pick));
  }

  @Override
  public void change(KeyTable groups, int[] ids, Column values, long[] weights) {
    for (int id : ids) {
      if (groups.object(id, sorted) == null && groups.number(id, ROW_COUNT) == 0) {
        beginReading(groups, id, true);
      }
    }
    read(groups, ids, values, weights);
  }

  @Override
  public boolean settle(KeyTable groups, int id) {
    if (!(groups.object(id, sorted) instanceof SortedValues values)) {
      return false;
    }
    for (Call call : calls) {
      if (values.weight() <= 0) {
        call.pick.set(groups, id, null, 0);
      } else if (call.reading.form() == Reading.Form.JOINED) {
        String joined = join(values, call);
        call.pick.set(
            groups, id, joined, joined == null ? -Marks.error(SqlState.LIMIT_EXCEEDED) : 1);
      } else if (call.reading.form() == Reading.Form.MOST_FREQUENT) {
        call.pick.set(groups, id, new Mode(call.reading.descending()).of(values), 1);
      } else {
        call.pick.set(groups, id, values.at(call.reading.place(values.weight())), 1);
      }
    }
    return true;
  }

  @Override
  public void beginReading(KeyTable groups, int id, boolean isLasting) {
    groups.setObject(id, sorted, new SortedValues(order));
  }

  @Override
  public void read(KeyTable groups, int[] ids, Column values, long[] weights) {
    for (int row = 0; row < ids.length; row++) {
      if (groups.object(ids[row], sorted) instanceof SortedValues known) {
        groups.noteBytes(known.add(requireNonNull(values.cell(row)), weights[row]));
      }
    }
  }

  /** Finds the longest run of equal values. */
  private final class Mode {
    private final boolean prefersLast;
    private @Nullable Object best;
    private @Nullable Object current;
    private long bestCount;
    private long count;

    Mode(boolean prefersLast) {
      this.prefersLast = prefersLast;
    }

    @Nullable Object of(SortedValues values) {
      var _ = values.allMatch(this::add);
      return best;
    }

    private boolean add(Object value, long weight) {
      if (current == null || Ordering.compareObjects(type, current, value) != 0) {
        current = value;
        count = 0;
      }
      count += weight;
      if (count > bestCount || (count == bestCount && prefersLast)) {
        best = current;
        bestCount = count;
      }
      return true;
    }
  }

  /** Null if the text would be too long. */
  private @Nullable String join(SortedValues values, Call call) {
    StringJoiner joined = new StringJoiner(call.reading.separator());
    long[] count = {0};
    String[] previous = {""};
    boolean fits =
        values.allMatch(
            call.reading.descending(),
            (value, weight) -> {
              String keyed = (String) value;
              if (call.isDistinct && count[0] > 0 && repeats(previous[0], keyed)) {
                return true;
              }
              previous[0] = keyed;
              String text =
                  type.equals(Type.JSONB)
                      ? keyed.substring(keyed.indexOf(' ') + 1, keyed.length() - 1)
                      : keyed.substring(keyed.indexOf(Reading.KEY_END) + 1);
              for (long left = call.isDistinct ? 1 : weight; left > 0; left--) {
                if (Math.max(++count[0], joined.add(text).length()) > Texts.MADE_LENGTH_MAX) {
                  return false;
                }
              }
              return true;
            });
    return fits ? joined.toString() : null;
  }

  /** A text with a key is told apart by that, since 1.5 equals 1.50. */
  private boolean repeats(String previous, String keyed) {
    int keyLength = keyed.indexOf(Reading.KEY_END) + 1;
    return type.equals(Type.JSONB)
        ? Ordering.compareObjects(type, previous, keyed) == 0
        : keyLength > 1 && previous.regionMatches(0, keyed, 0, keyLength);
  }
}
