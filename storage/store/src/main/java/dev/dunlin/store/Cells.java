package dev.dunlin.store;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows whose cells can be read one at a time, without boxing. */
public interface Cells {
  byte mark(int row, int cell);

  long longCell(int row, int cell);

  @Nullable Object objectCell(int row, int cell);

  /** Two sets of rows as one. Row {@code r} of the second is {@code ~r}, which is below zero. */
  static Cells beside(Cells first, Cells second) {
    return new Cells() {
      @Override
      public byte mark(int row, int cell) {
        return row >= 0 ? first.mark(row, cell) : second.mark(~row, cell);
      }

      @Override
      public long longCell(int row, int cell) {
        return row >= 0 ? first.longCell(row, cell) : second.longCell(~row, cell);
      }

      @Override
      public @Nullable Object objectCell(int row, int cell) {
        return row >= 0 ? first.objectCell(row, cell) : second.objectCell(~row, cell);
      }
    };
  }

  /** Columns, seen as rows. */
  static Cells of(List<Column> list) {
    Column[] columns = list.toArray(new Column[0]);
    return new Cells() {
      @Override
      public byte mark(int row, int cell) {
        return columns[cell].mark(row);
      }

      @Override
      public long longCell(int row, int cell) {
        return ((LongColumn) columns[cell]).values()[row];
      }

      @Override
      public @Nullable Object objectCell(int row, int cell) {
        return columns[cell].cell(row);
      }
    };
  }
}
