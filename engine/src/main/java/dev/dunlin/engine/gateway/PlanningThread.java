package dev.dunlin.engine.gateway;

import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMeter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Where one read is planned. A brief plan is made at once on the event loop. Any other is made in
 * the background, under a meter that stops it once the read has ended.
 */
record PlanningThread(GatewayContext context, boolean isBrief, CompletableFuture<?> read) {
  /** Called on the event loop, and completes there. */
  <T> CompletableFuture<T> compute(Supplier<T> work) {
    return run(() -> CompletableFuture.completedFuture(work.get()));
  }

  /** The same, for work that waits in between. */
  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> work) {
    return visit(this::inBackground, work, context.eventLoop);
  }

  /** Called by such work, which goes on where it is planned. */
  <T> CompletableFuture<T> onEventLoop(Supplier<CompletableFuture<T>> work) {
    return visit(context.eventLoop, work, this::inBackground);
  }

  private <T> CompletableFuture<T> visit(
      Executor there, Supplier<CompletableFuture<T>> work, Executor back) {
    return isBrief
        ? work.get()
        : CompletableFuture.completedFuture(work)
            .thenComposeAsync(Supplier::get, there)
            .whenCompleteAsync((_, _) -> {}, back);
  }

  private void inBackground(Runnable task) {
    context.queries.execute(() -> MeterHost.current().runInBackground(1, () -> runMetered(task)));
  }

  private void runMetered(Runnable task) {
    try (StatementMeter meter = new StatementMeter(read::isDone, new AtomicLong())) {
      var _ =
          meter.step(() -> {
            task.run();
            return true;
          });
    }
  }
}
