package dev.dunlin.operators.aggregate;

import static dev.dunlin.store.RowStore.NONE;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;

/** Computes one call's result from what groups hold. */
interface CallReader {
  Column read(Groups groups, int[] ids);

  static CallReader counter(int number) {
    return (groups, ids) -> new LongColumn(groups.store.numbers(ids, number));
  }

  /** The highest or lowest value of a sorted bag, or NULL. */
  static CallReader extreme(Bag bag, boolean highest) {
    return (groups, ids) -> {
      SortedRows values = groups.sorted(bag);
      ColumnBuilder column = new ColumnBuilder(bag.type, ids.length);
      for (int id : ids) {
        int node = values == null ? NONE : highest ? values.last(id) : values.first(id);
        if (values == null || node == NONE) {
          column.addMark(Marks.NULL);
        } else {
          addValue(bag, values.rows(), node, column);
        }
      }
      return column.build();
    };
  }

  static void addValue(Bag bag, RowStore values, int node, ColumnBuilder column) {
    if (bag.type.heldAsLong()) {
      column.addLong(values.longCell(node, 0));
    } else {
      column.add(values.objectCell(node, 0));
    }
  }

  /** Another reader's result, except in a group that has errors. */
  static CallReader unlessError(CallReader reader, Bag errors) {
    return (groups, ids) -> {
      Column values = reader.read(groups, ids);
      SortedRows marks = groups.sorted(errors);
      if (marks == null || marks.rows().size() == 0) {
        return values;
      }
      ColumnBuilder column = new ColumnBuilder(values instanceof LongColumn, ids.length);
      for (int row = 0; row < ids.length; row++) {
        int worst = marks.last(ids[row]);
        if (worst == NONE) {
          column.addFrom(values, row);
        } else {
          column.addMark((byte) marks.rows().longCell(worst, 0));
        }
      }
      return column.build();
    };
  }
}
