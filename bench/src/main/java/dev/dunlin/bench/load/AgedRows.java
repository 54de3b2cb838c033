package dev.dunlin.bench.load;

import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Mends a write that waited for so long that one of its payments passed the retention. The cluster
 * refuses such a write whole, and a run should measure the delay, not end at it.
 */
final class AgedRows {
  private AgedRows() {}

  /**
   * What to send in place of a write that failed, if age explains the error. Each payment that is
   * out of {@code reach} becomes a delete, which leaves no doubt about its key even if part of the
   * first write was saved.
   */
  static Optional<Batch> mend(Table table, Batch rows, Throwable error, Duration reach) {
    String state = error instanceof SqlException refusal ? refusal.state() : "";
    if (table != Table.PAYMENTS) {
      return Optional.empty();
    }
    // The client gives up rows that have a key in common with such a write, and may save the rest.
    boolean wasHeldBack = String.valueOf(error.getMessage()).contains("the write was not sent");
    if (!wasHeldBack
        && !state.equals(SqlState.CHECK_VIOLATION)
        && !state.equals(SqlState.OUTCOME_UNKNOWN)) {
      return Optional.empty();
    }
    long oldestMicros = (System.currentTimeMillis() - reach.toMillis()) * 1000;
    BatchBuilder mended = new BatchBuilder(table.types(), rows.size());
    boolean hasAged = false;
    for (int row = 0; row < rows.size(); row++) {
      if (rows.columns().getLast().cell(row) instanceof Long micros && micros < oldestMicros) {
        @Nullable Object[] cells = new @Nullable Object[rows.width()];
        cells[0] = rows.column(0).cell(row);
        mended.add(-1, cells);
        hasAged = true;
      } else {
        mended.addFrom(rows, row, rows.weights()[row]);
      }
    }
    return hasAged || wasHeldBack ? Optional.of(mended.build()) : Optional.empty();
  }
}
