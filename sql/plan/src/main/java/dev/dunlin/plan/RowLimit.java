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

  public static void check(Relation.Table table, Batch rows) {
    long[] lengths = new long[rows.size()];
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (int row = 0; row < lengths.length; row++) {
          lengths[row] += Lengths.of(objects.values()[row]);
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
