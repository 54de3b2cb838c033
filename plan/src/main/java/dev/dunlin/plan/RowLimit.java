package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** How large one row of a table may be, however it is written. */
public final class RowLimit {
  public static final int CHARACTERS_MAX = 16 << 20;

  private RowLimit() {}

  /**
   * The length of a text, or about that of a number. Other cells have a fixed size, and count as
   * none.
   */
  public static int characters(@Nullable Object cell) {
    return switch (cell) {
      case String text -> text.length();
      // Ten bits make three digits. Counting the digits themselves is slow.
      case BigDecimal number -> number.unscaledValue().bitLength() * 3 / 10;
      case null, default -> 0;
    };
  }

  static void check(Relation.Table table, Batch rows) {
    long[] lengths = new long[rows.size()];
    for (Column column : rows.columns()) {
      if (column instanceof ObjectColumn objects) {
        for (int row = 0; row < lengths.length; row++) {
          lengths[row] += characters(objects.values()[row]);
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
