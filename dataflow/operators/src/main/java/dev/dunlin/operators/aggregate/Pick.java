package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.operators.state.KeyTable;
import org.jspecify.annotations.Nullable;

/**
 * Where each group holds a result that is taken from a bag, such as its highest value.
 *
 * @param state a number that is above zero for a value, zero for NULL, or an error's negated mark
 * @param place the number or object that holds the value
 */
record Pick(Type type, int state, int place) implements CallReader {
  @Override
  public Column read(KeyTable groups, int[] ids) {
    ColumnBuilder column = new ColumnBuilder(type, ids.length);
    for (int id : ids) {
      long known = groups.number(id, state);
      if (known <= 0) {
        column.addMark(known == 0 ? Marks.NULL : (byte) -known);
      } else if (type.heldAsLong()) {
        column.addLong(groups.number(id, place));
      } else {
        column.add(groups.object(id, place));
      }
    }
    return column.build();
  }

  /** The value of a pick of longs, or 0 if it has none. */
  long asLong(KeyTable groups, int id) {
    return groups.number(id, place);
  }

  /** Takes a cell that holds a value. */
  void set(KeyTable groups, int id, Column values, int row, long newState) {
    if (values instanceof LongColumn longs) {
      groups.setNumber(id, state, newState);
      groups.setNumber(id, place, longs.values()[row]);
    } else {
      set(groups, id, values.cell(row), newState);
    }
  }

  void set(KeyTable groups, int id, @Nullable Object value, long newState) {
    groups.setNumber(id, state, newState);
    if (type.heldAsLong()) {
      groups.setNumber(id, place, value == null ? 0 : (Long) value);
    } else {
      groups.setObject(id, place, value);
    }
  }
}
