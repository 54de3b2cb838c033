package dev.dunlin.connect.kafka;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.List;
import java.util.function.IntFunction;

/** How many stored rows a source reads at once, so that wide ones do not fill the heap. */
final class ReadPace {
  static final long BYTES = 4 << 20;

  private final int rowsMax;
  private int rows = 16;

  ReadPace(int rowsMax) {
    this.rowsMax = rowsMax;
  }

  /** {@code reader} reads at most the number of rows that it is given. */
  Batch read(IntFunction<Batch> reader) {
    while (true) {
      try {
        Batch found = reader.apply(rows);
        long rowBytes = 1 + RowBytes.of(found) / Math.max(1, found.size());
        rows = Math.clamp(BYTES / rowBytes, 1, Math.min(4 * rows, rowsMax));
        return found;
      } catch (SqlException error) {
        if (rows == 1
            || !List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
          throw error;
        }
        rows = 1;
      }
    }
  }
}
