package dev.dunlin.engine.shard;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import java.util.function.Supplier;

/**
 * Refuses a piece of a write whose expressions would hold the worker for long. Once logged, it must
 * be applied on every replay, so its trial is the last chance.
 */
final class TrialMeter extends Meter {
  private static final long NANOS_MAX = 100_000_000;

  /** A function call may always take this long for a row. */
  private static final long ROW_NANOS = 20_000;

  /** What the long values of one piece may always take. */
  private static final long ALWAYS_BYTES = 16 << 20;

  private final MeterHost host = MeterHost.current();
  private long spentNanos;
  private long madeBytes;

  static Outcome tryOut(Supplier<Outcome> trial) {
    return new TrialMeter().during(trial);
  }

  @Override
  public long nanos() {
    return host.cpuNanos();
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    madeBytes += grownBytes;
    if (madeBytes > Math.max(ALWAYS_BYTES, host.viewBytesMax())) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "the write's expressions make too much text for so many rows")
          .withDetail("Write fewer rows at a time.");
    }
    // Plain arithmetic is slow only before the JVM has compiled it, or on huge numbers.
    spentNanos = Math.max(0, spentNanos + nanos - ROW_NANOS * rowCount);
    if (spentNanos > NANOS_MAX && (spentNanos > 10 * NANOS_MAX || OpenEnded.isIn((Expr) call))) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, "the write's expressions take too long for so many rows")
          .withDetail("Simplify them, or write fewer rows at a time.");
    }
  }
}
