package dev.dunlin.operators.aggregate;

import static dev.dunlin.store.RowStore.NONE;
import static dev.dunlin.store.SortedRows.HIGHER;
import static dev.dunlin.store.SortedRows.LOWER;
import static dev.dunlin.store.SortedRows.WEIGHT;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.plan.Reading;
import dev.dunlin.store.RowStore;
import dev.dunlin.store.SortedRows;
import java.util.StringJoiner;

/** Computes percentiles and {@code string_agg} from a sorted bag. */
record OrderedReader(Bag bag, Reading reading, boolean distinct) implements CallReader {
  /** The number in which a value keeps its subtree's weight plus one, or 0 if that has changed. */
  static final int SIZE = WEIGHT + 1;

  @Override
  public Column read(Groups groups, int[] ids) {
    SortedRows values = groups.sorted(bag);
    ColumnBuilder column = new ColumnBuilder(bag.type, ids.length);
    for (int id : ids) {
      int root = groups.store.link(id, bag.rootNumber);
      if (values == null || size(values.rows(), root) == 0) {
        column.addMark(Marks.NULL);
      } else if (reading.form() == Reading.Form.JOINED) {
        join(values, id, column);
      } else {
        RowStore rows = values.rows();
        CallReader.addValue(bag, rows, find(rows, root, reading.place(size(rows, root))), column);
      }
    }
    return column.build();
  }

  private void join(SortedRows values, int id, ColumnBuilder column) {
    StringJoiner joined = new StringJoiner(reading.separator());
    long count = 0;
    for (int node = values.startWalk(id); node != NONE; node = values.walkOn(node)) {
      String keyed = (String) requireNonNull(values.rows().objectCell(node, 0));
      String text = keyed.substring(keyed.indexOf(Reading.KEY_END) + 1);
      for (long left = distinct ? 1 : values.rows().number(node, WEIGHT); left > 0; left--) {
        if (Math.max(++count, joined.add(text).length()) > Texts.MADE_LENGTH_MAX) {
          column.addMark(Marks.error(SqlState.LIMIT_EXCEEDED));
          return;
        }
      }
    }
    column.add(joined.toString());
  }

  private static int find(RowStore rows, int node, long place) {
    long start = size(rows, rows.link(node, LOWER));
    long end = start + copies(rows, node);
    if (place < start) {
      return find(rows, rows.link(node, LOWER), place);
    }
    return place < end ? node : find(rows, rows.link(node, HIGHER), place - end);
  }

  private static long size(RowStore rows, int node) {
    if (node == NONE) {
      return 0;
    }
    if (rows.number(node, SIZE) == 0) {
      long below = size(rows, rows.link(node, LOWER)) + size(rows, rows.link(node, HIGHER));
      rows.setNumber(node, SIZE, below + copies(rows, node) + 1);
    }
    return rows.number(node, SIZE) - 1;
  }

  private static long copies(RowStore rows, int node) {
    return Math.max(0, rows.number(node, WEIGHT));
  }
}
