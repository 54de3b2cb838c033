package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a batch that one aggregate takes, with nothing copied.
 *
 * @param columns the aggregate's input: its key, and then its operands
 * @param weights those of all the batch's rows
 * @param rows places in the batch, ascending
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the arrays.
public record Selection(int operator, SharedColumn[] columns, SharedColumn weights, int[] rows) {
  Batch toBatch() {
    List<Column> own = new ArrayList<>(columns.length);
    for (SharedColumn shared : columns) {
      own.add(shared.isWhole ? shared.column.gather(rows, 0, rows.length) : shared.column);
    }
    return new Batch(own, ((LongColumn) weights.column).gather(rows, 0, rows.length).values());
  }

  /** Where its rows' cells are in one of its columns. {@code counting} is 0, 1, 2 and so on. */
  int[] placesIn(SharedColumn column, int[] counting) {
    return column.isWhole ? rows : counting;
  }
}
