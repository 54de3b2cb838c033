package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMeter;
import dev.dunlin.engine.machine.protocol.Tagged;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The part of a one-off query that runs on its gateway. Subscribers wait for the pool that it
 * starts on, so all but the briefest move to the background. It stops once its future is done.
 */
record LastStep<T>(List<Tagged> input, Supplier<T> work, CompletableFuture<T> result)
    implements Runnable {
  private static final long BRIEF_BYTES_MAX = 256 << 10;
  private static final long BRIEF_NANOS = 2_000_000;

  @Override
  public void run() {
    long bytes = input.stream().mapToLong(Tagged::heapBytes).sum();
    if (bytes <= BRIEF_BYTES_MAX) {
      attempt(true);
    }
    if (!result.isDone()) {
      MeterHost.current().runInBackground(bytes / BRIEF_BYTES_MAX, () -> attempt(false));
    }
  }

  /** A query changes no state, so even a bug in one only fails it. */
  private void attempt(boolean isBrief) {
    try (StatementMeter meter = new StatementMeter(result::isDone, new AtomicLong())) {
      (isBrief ? meter.stepWithin(BRIEF_NANOS, work) : Optional.of(meter.step(work)))
          .ifPresent(result::complete);
    } catch (RuntimeException failure) {
      result.completeExceptionally(SqlException.of(failure));
    }
  }
}
