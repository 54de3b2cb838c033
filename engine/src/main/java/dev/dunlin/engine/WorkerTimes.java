package dev.dunlin.engine;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.replica.epoch.Straggling;
import dev.dunlin.overlay.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Times the workers by the clock, so that waits for a core count, and tells {@link Straggling}. */
final class WorkerTimes {
  private final class Timed implements Executor {
    private final Executor worker;
    private final AtomicLong busyMillis = new AtomicLong();

    Timed(Executor worker) {
      this.worker = worker;
    }

    /** Most tasks take less than the clock's step, but their readings add up to the right sum. */
    @Override
    public void execute(Runnable task) {
      worker.execute(() -> {
        long startMillis = clock.nowMillis();
        task.run();
        busyMillis.addAndGet(clock.nowMillis() - startMillis);
      });
    }
  }

  private final Loop clock;
  private final List<Timed> workers;
  private final Straggling straggling;
  private final LongSupplier cpuMillis;
  private long windowStartMillis;
  private long windowStartCpuMillis;

  WorkerTimes(List<Executor> workers, Loop clock, LongSupplier cpuMillis, Straggling straggling) {
    this.cpuMillis = cpuMillis;
    this.clock = clock;
    this.workers = workers.stream().map(Timed::new).toList();
    this.straggling = straggling;
    windowStartMillis = clock.nowMillis();
  }

  /** The same workers, with their tasks timed. */
  List<Executor> workers() {
    return List.copyOf(workers);
  }

  /** Shards are spread evenly over the workers, so the busiest have about equal parts of them. */
  void tick(List<Shard> owned) {
    long windowMillis = clock.nowMillis() - windowStartMillis;
    if (windowMillis < Straggling.WINDOW_MILLIS) {
      return;
    }
    windowStartMillis += windowMillis;
    long usedMillis = cpuMillis.getAsLong() - windowStartCpuMillis;
    windowStartCpuMillis += usedMillis;
    int count = Math.min(owned.size(), workers.size());
    double share = owned.stream().mapToDouble(Shard::share).sum() / Math.max(1, count);
    List<Long> millis = workers.stream().map(worker -> worker.busyMillis.getAndSet(0)).toList();
    straggling.measured(
        millis.stream()
            .sorted(Comparator.reverseOrder())
            .limit(count)
            .map(each -> new Straggling.Work(each, share))
            .toList(),
        usedMillis,
        windowMillis);
  }
}
