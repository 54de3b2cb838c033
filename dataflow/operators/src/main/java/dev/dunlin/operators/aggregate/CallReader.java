package dev.dunlin.operators.aggregate;

import static dev.dunlin.store.RowStore.NONE;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;
import java.math.BigDecimal;
import java.util.Optional;

/** Computes one call's result from what groups hold. */
interface CallReader {
  Column read(Groups groups, int[] ids);

  /** A test that every group passes whose result is at least this, if there is a cheap one. */
  default Optional<Floor> floor(BigDecimal least) {
    return Optional.empty();
  }

  static CallReader counter(int number) {
    return new Counter(number);
  }

  /** A count that a group holds as one number. */
  record Counter(int number) implements CallReader {
    @Override
    public Column read(Groups groups, int[] ids) {
      return new LongColumn(groups.store.numbers(ids, number));
    }

    @Override
    public Optional<Floor> floor(BigDecimal least) {
      return Optional.of(Floor.of(number, false, least, 0));
    }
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
  record UnlessError(CallReader reader, Bag errors) implements CallReader {
    @Override
    public Optional<Floor> floor(BigDecimal least) {
      return reader.floor(least);
    }

    @Override
    public Column read(Groups groups, int[] ids) {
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
    }
  }
}
