package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The rows that one step of a build has read of a table. The new readers get them over many turns,
 * so lookups and writes need not wait for the step. Nobody knows yet what those readers'
 * expressions cost, so the pieces start small, and grow while they are quick.
 */
final class ScannedRows {
  private static final int FIRST_PIECE_ROWS = 1_024;
  private static final int PIECE_ROWS_MAX = 1 << 16;
  private static final long QUICK_NANOS = 2_000_000;

  /** Each reader costs this much for a piece of any size, which small pieces would multiply. */
  private static final long READER_NANOS = 20_000;

  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Consumer<Batch> readers;
  private final long quickNanos;
  private long roomBytes;
  private int pieceRows = FIRST_PIECE_ROWS;
  private int given;

  /** Past {@code bytesMax}, the readers get the rows as they are added. */
  ScannedRows(Consumer<Batch> readers, int readerCount, long bytesMax) {
    this.readers = readers;
    quickNanos = QUICK_NANOS + READER_NANOS * readerCount;
    roomBytes = bytesMax;
  }

  void add(Batch rows) {
    roomBytes -= RowBytes.onHeap(rows);
    if (roomBytes < 0) {
      readers.accept(rows);
    } else {
      batches.add(rows);
    }
  }

  /** Gives the next piece, and says whether more are left. */
  boolean advance() {
    Batch first = batches.peekFirst();
    if (first != null) {
      int from = given;
      int to = Math.min(first.size(), from + pieceRows);
      given = to == first.size() ? 0 : to;
      if (given == 0) {
        batches.removeFirst();
      }
      long startNanos = MeterHost.current().cpuNanos();
      readers.accept(to - from == first.size() ? first : first.slice(from, to));
      if (to - from == pieceRows && MeterHost.current().cpuNanos() - startNanos < quickNanos) {
        pieceRows = Math.min(PIECE_ROWS_MAX, 2 * pieceRows);
      }
    }
    return !batches.isEmpty();
  }
}
