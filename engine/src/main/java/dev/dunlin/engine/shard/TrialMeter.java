package dev.dunlin.engine.shard;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.message.Outcome;
import java.util.function.Supplier;

/**
 * Refuses a piece of a write whose expressions would hold the worker for long. Once logged, it must
 * be applied on every replay, so its trial is the last chance.
 */
final class TrialMeter extends Meter {
  private static final long NANOS_MAX = 300_000_000;

  private final MeterHost host = MeterHost.current();
  private long spentNanos;

  static Outcome tryOut(Supplier<Outcome> trial) {
    return new TrialMeter().during(trial);
  }

  @Override
  public long nanos() {
    return host.cpuNanos();
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    spentNanos += nanos;
    if (spentNanos > NANOS_MAX) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, "the write's expressions take too long for so many rows")
          .withDetail("Simplify them, or write fewer rows at a time.");
    }
  }
}
