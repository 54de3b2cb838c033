package dev.dunlin.engine.gateway;

import dev.dunlin.engine.machine.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** What trials have found each row of a write to weigh on its shard. For the event loop. */
final class RowWeights {
  private final int rowCount;
  private int @Nullable [] bytes;
  private long total;
  private long returnedBytes;

  RowWeights(int rowCount) {
    this.rowCount = rowCount;
  }

  long total() {
    return total;
  }

  /** About how much the write's answer will hold, going by its latest trial. */
  long returnedBytes() {
    return returnedBytes;
  }

  void forgetReturned() {
    returnedBytes = 0;
  }

  /**
   * Spreads a trial's bytes evenly over the rows that it has passed, which start at {@code from}.
   */
  void note(int[] rows, int from, Outcome.Passed passed) {
    if (bytes == null) {
      bytes = new int[rowCount];
    }
    returnedBytes += passed.returnedBytes();
    int each = Math.toIntExact(Math.ceilDiv(passed.bytes(), Math.max(1, passed.rowCount())));
    for (int i = from; i < from + passed.rowCount(); i++) {
      total += each - bytes[rows[i]];
      bytes[rows[i]] = each;
    }
  }

  long of(int[] rows, int from, int to) {
    long sum = 0;
    for (int i = from; bytes != null && i < to; i++) {
      sum += bytes[rows[i]];
    }
    return sum;
  }

  /** Where the rows first reach what one piece may weigh, or {@code to}. */
  int endOfPiece(int[] rows, int from, int to) {
    long sum = 0;
    for (int i = from; bytes != null && i < to; i++) {
      if (sum >= Outcome.Passed.BYTES_MAX) {
        return i;
      }
      sum += bytes[rows[i]];
    }
    return to;
  }
}
