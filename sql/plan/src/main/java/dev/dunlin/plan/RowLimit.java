package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.value.Lengths;

/** How large one row of a table may be, however it is written. */
public final class RowLimit {
  public static final int CHARACTERS_MAX = 16 << 20;

  private RowLimit() {}

  /** Only short texts have codes. */
  private static boolean mayBeLong(Batch rows) {
    for (int c = 0; c < rows.width(); c++) {
      if (rows.column(c) instanceof ObjectColumn objects && objects.dictionary() == null) {
        return true;
      }
    }
    return false;
  }

  public static void check(Relation.Table table, Batch rows) {
    if (!mayBeLong(rows)) {
      return;
    }
    long[] lengths = new long[rows.size()];
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (int row = 0; row < lengths.length; row++) {
          lengths[row] += Lengths.of(objects.cell(row));
          if (lengths[row] > CHARACTERS_MAX) {
            throw new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "a row of \"%s\" is over the limit of %d characters"
                    .formatted(table.name(), CHARACTERS_MAX));
          }
        }
      }
    }
  }
}
