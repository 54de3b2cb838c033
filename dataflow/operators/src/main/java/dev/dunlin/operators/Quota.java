package dev.dunlin.operators;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import java.util.function.LongSupplier;

/** What one run of a one-off query may use. Past it the query fails, and the node is unharmed. */
final class Quota {
  /**
   * Of rows and operator state together, where eight bytes of state count as a cell. A result is
   * copied a few times on its way out, so its cells may fill only an eighth of the heap.
   */
  static final long CELLS_MAX =
      Math.min(50_000_000, Runtime.getRuntime().maxMemory() / 8 / Long.BYTES);

  /** Of pairs of rows that joins try, which bounds the time that a cross join holds a thread. */
  static final long PAIRS_MAX = 1_000_000_000;

  /** Of rows that joins give, copies included, so that no later sum of weights overflows. */
  private static final long COPIES_MAX = 1_000_000_000_000_000_000L;

  private final long cellsMax;
  private final long pairsMax;
  private long cells;
  private long pairs;
  private long copies;

  Quota() {
    this(CELLS_MAX, PAIRS_MAX);
  }

  Quota(long cellsMax, long pairsMax) {
    this.cellsMax = cellsMax;
    this.pairsMax = pairsMax;
  }

  /** Counts rows that are kept. A row's weight is one of its cells. */
  void holdRows(long rowCount, int width) {
    hold(Math.min(rowCount, cellsMax + 1) * (width + 1));
  }

  /** A task that counts how much a state has grown since the task last ran. */
  Runnable meter(LongSupplier stateBytes) {
    long[] counted = {0};
    return () -> {
      long now = stateBytes.getAsLong() / Long.BYTES;
      hold(now - counted[0]);
      counted[0] = now;
    };
  }

  /** Tells the meter that all which was held is gone, or is counted by whoever has it now. */
  void release() {
    Meter.current().charge(-cells * Long.BYTES);
    cells = 0;
  }

  void tryPairs(long count) {
    Meter.current().check();
    pairs += count;
    if (pairs > pairsMax) {
      throw tooLarge("its joins try more than " + pairsMax + " pairs of rows");
    }
  }

  /** Counts rows that a series or a window function gives, each of which costs as a pair does. */
  void giveRows(long count) {
    pairs += count;
    if (pairs > pairsMax) {
      throw tooLarge("it makes more than " + pairsMax + " rows");
    }
  }

  void giveCopies(long[] weights) {
    for (long weight : weights) {
      copies += Math.abs(Math.clamp(weight, -COPIES_MAX, COPIES_MAX));
      if (copies >= COPIES_MAX) {
        throw tooLarge("its joins give " + COPIES_MAX + " rows or more");
      }
    }
  }

  private void hold(long count) {
    cells += count;
    if (cells > cellsMax) {
      throw tooLarge("it holds more than " + cellsMax + " cells");
    }
    Meter.current().charge(count * Long.BYTES);
  }

  private static SqlException tooLarge(String reason) {
    return new SqlException(SqlState.LIMIT_EXCEEDED, "the query is too large: " + reason)
        .withDetail("Narrow it with WHERE or LIMIT, or make it a materialized view.");
  }
}
