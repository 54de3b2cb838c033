package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import java.util.IdentityHashMap;
import java.util.function.LongSupplier;

/**
 * Refuses a piece of a write whose expressions would hold the worker for long. Once logged, it must
 * be applied on every replay, so its trial is the last chance.
 */
public final class TrialMeter extends Meter {
  private static final long NANOS_MAX = 100_000_000;

  /** All function calls together may always take this long for a row. */
  private static final long ROW_NANOS = 40_000;

  /**
   * A wide row has the time of one row for this many of its bytes. That is three times what the
   * JVM's interpreter takes to pass over them, and a full piece still has under a second.
   */
  private static final long ROW_BYTES = 96;

  /** What the long values of one piece may always take. */
  private static final long ALWAYS_BYTES = 16 << 20;

  private static final String REFUSED = "the write's expressions ";

  private final MeterHost host = MeterHost.current();

  /** On a session's thread, this one takes turns and stops at a cancel. */
  private final Meter outer = Meter.current();

  private final int pieceRows;
  private final LongSupplier pieceBytes;
  private final IdentityHashMap<Object, Integer> rowsByCall = new IdentityHashMap<>(4);

  /** The most rows that any call has computed. */
  private int creditedRows;

  /** The time of all calls, less that of the credited rows. */
  private long spentNanos;

  private long valueStartNanos = Long.MAX_VALUE;
  private long madeBytes;
  private long heldBytes;

  /** What the piece has in addition for the width of its rows, or -1 until that is needed. */
  private long widthNanos = -1;

  /**
   * @param bytes the size of the rows that the expressions read, asked only of a slow piece
   */
  public TrialMeter(int rowCount, LongSupplier bytes) {
    pieceRows = rowCount;
    pieceBytes = bytes;
  }

  public static boolean isRefusal(SqlException error) {
    return error.state().equals(SqlState.LIMIT_EXCEEDED)
        && String.valueOf(error.getMessage()).startsWith(REFUSED);
  }

  @Override
  public long nanos() {
    return host.cpuNanos();
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    outer.checkWithinValue();
    madeBytes += grownBytes;
    if (madeBytes > Math.max(ALWAYS_BYTES, host.viewBytesMax())) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, REFUSED + "make too much text for so many rows")
          .withDetail("Write fewer rows at a time.");
    }
    int reached =
        Math.clamp(rowsByCall.merge(call, rowCount, Integer::sum), creditedRows, pieceRows);
    spentNanos += nanos - ROW_NANOS * (reached - creditedRows);
    creditedRows = reached;
    valueStartNanos = Long.MAX_VALUE;
    // Plain arithmetic is slow only before the JVM has compiled it, or on huge numbers.
    checkTime(
        isOver(spentNanos, 10 * NANOS_MAX)
            || (isOver(spentNanos, NANOS_MAX) && OpenEnded.isIn((Expr) call)));
  }

  @Override
  public void computedLarge(Object call, int rowCount, long nanos) {
    checkTime(isOver(nanos - ROW_NANOS * rowCount, 10 * NANOS_MAX));
  }

  @Override
  public void checkWithinValue() {
    outer.checkWithinValue();
    long nanos = host.cpuNanos();
    valueStartNanos = Math.min(valueStartNanos, nanos);
    checkTime(isOver(spentNanos + nanos - valueStartNanos, NANOS_MAX));
  }

  @Override
  public void copied(long bytes) {
    charge(bytes);
  }

  /** A write may hold as much as a query. */
  @Override
  public void charge(long bytes) {
    heldBytes += bytes;
    if (bytes > 0 && heldBytes > host.statementMemory().statementBytesMax()) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, REFUSED + "copy too many long values")
          .withDetail("Simplify them, or write fewer rows at a time.");
    }
  }

  private boolean isOver(long nanos, long nanosMax) {
    if (nanos <= nanosMax) {
      return false;
    }
    if (widthNanos < 0) {
      long bytes = Math.min(pieceBytes.getAsLong(), Outcome.Passed.BYTES_MAX);
      widthNanos = ROW_NANOS * Math.max(0, bytes / ROW_BYTES - pieceRows);
    }
    return nanos - widthNanos * creditedRows / Math.max(1, pieceRows) > nanosMax;
  }

  private static void checkTime(boolean isOver) {
    if (isOver) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, REFUSED + "take too long for so many rows")
          .withDetail("Simplify them, or write fewer rows at a time.");
    }
  }
}
