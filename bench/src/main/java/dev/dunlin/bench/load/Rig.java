package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Burst;
import java.time.Duration;

/**
 * How the load is put on.
 *
 * @param batch for how long a generator gathers inputs into one write
 * @param ramp how long to send at rising rates before the warm-up
 * @param expectsFaults whether somebody else will stop or cut off nodes, so that no lag ends the
 *     run
 * @param writers how many writers there are in all, each with its own batches and node. With 0,
 *     each generator is one writer that uses all its nodes
 */
public record Rig(
    Crew crew, Duration batch, Duration ramp, boolean expectsFaults, int writers, Burst burst) {
  public static final Rig DEFAULT =
      new Rig(Crew.ALONE, Duration.ofMillis(10), Duration.ZERO, false, 0, Burst.NONE);

  private static final long BATCH_MILLIS_MAX = 1_000;

  public Rig {
    if (batch.toMillis() < 1 || batch.toMillis() > BATCH_MILLIS_MAX) {
      throw new IllegalArgumentException("a batch must last from 1 ms to 1 s");
    }
  }

  public Rig with(Crew others) {
    return new Rig(others, batch, ramp, expectsFaults, writers, burst);
  }

  public Rig expectingFaults() {
    return new Rig(crew, batch, ramp, true, writers, burst);
  }

  /** The most rows in one generator's write. A longer batch may have more. */
  int batchRowsMax() {
    return Driver.BATCH_ROWS_MAX * Math.clamp(batch.dividedBy(DEFAULT.batch), 1, 8);
  }

  /** The inputs in one batch of all generators together. */
  long batchInputs(long rate) {
    return Math.clamp(
        rate * batch.toMillis() / 1000, 1, (long) batchRowsMax() * Math.max(writers, crew.size()));
  }
}
