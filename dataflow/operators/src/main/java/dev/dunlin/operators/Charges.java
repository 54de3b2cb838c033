package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.kernel.Boxed;
import java.util.function.LongSupplier;

/** Tells the {@link Meter} what one run of a one-off query holds. The limits are the meter's. */
final class Charges {
  /** Of rows that joins give, copies included, so that no later sum of weights overflows. */
  private static final long COPIES_MAX = 1_000_000_000_000_000_000L;

  private long bytes;
  private long copies;

  /** The short values that expressions have made, and that no kept rows have been charged for. */
  private long madeBytes;

  /** Notes the results of a call. The meter has heard of the long ones. */
  void noteMade(Column results) {
    madeBytes += RowBytes.ownObjects(results, Boxed.SHORT_LENGTH_MAX);
  }

  /** Counts rows that are about to be kept. Values that were only read are counted elsewhere. */
  void holdRows(Batch rows) {
    holdRows(rows.size(), rows.width());
    for (int at = 0; at < rows.width() && madeBytes > 0; at++) {
      long keptBytes =
          Math.min(madeBytes, RowBytes.ownObjects(rows.column(at), Boxed.SHORT_LENGTH_MAX));
      madeBytes -= keptBytes;
      hold(keptBytes);
    }
  }

  /** Counts rows that are about to be kept, at eight bytes for each cell and for the weight. */
  void holdRows(long rowCount, int width) {
    if (rowCount >= Integer.MAX_VALUE) {
      throw tooLarge("it holds more rows than a batch can");
    }
    hold(rowCount * (width + 1) * Long.BYTES);
  }

  /** A task that counts how much a state has grown since the task last ran. */
  Runnable meter(LongSupplier stateBytes) {
    long[] counted = {0};
    return () -> {
      long now = stateBytes.getAsLong();
      hold(now - counted[0]);
      counted[0] = now;
    };
  }

  /** Tells the meter that all which was held is gone, or is counted by whoever has it now. */
  void release() {
    hold(-bytes);
  }

  void releaseCells(long count) {
    hold(-count * Long.BYTES);
  }

  void giveCopies(long[] weights) {
    for (long weight : weights) {
      copies += Math.abs(Math.clamp(weight, -COPIES_MAX, COPIES_MAX));
      if (copies >= COPIES_MAX) {
        throw tooLarge("its joins give " + COPIES_MAX + " rows or more");
      }
    }
  }

  void hold(long more) {
    bytes += more;
    Meter.current().charge(more);
  }

  private static SqlException tooLarge(String reason) {
    return new SqlException(SqlState.LIMIT_EXCEEDED, "the query is too large: " + reason)
        .withDetail("Narrow it with WHERE or LIMIT, or make it a materialized view.");
  }
}
