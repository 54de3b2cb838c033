package dev.dunlin.node;

import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node's threads for computing: one for each core's shards, and a pool for one-off queries. */
final class Workers implements AutoCloseable {
  /** Just over the longest that Linux gives a thread by default. */
  private static final Duration TIME_SLICE = Duration.ofMillis(4);

  /** The parts of the heap that one-off queries share, and that a view may fill in a burst. */
  private static final int STATEMENT_PART = 4;

  private static final int VIEW_PART = 16;

  private final Guard guard;
  private final Background background;
  private final List<ExecutorService> forShards;
  private final ExecutorService forQueries;

  Workers(int cores, Guard guard) {
    this.guard = guard;
    long heapBytes = Runtime.getRuntime().maxMemory();
    StatementMemory memory = new StatementMemory(heapBytes / STATEMENT_PART);
    background = new Background(Math.ceilDiv(cores, 2), memory, guard);
    ThreadFactory threads =
        hosted(
            patient("worker-"),
            () -> new WorkerHost(memory, background, heapBytes / VIEW_PART / cores));
    forShards =
        Stream.generate(() -> Executors.newSingleThreadExecutor(threads)).limit(cores).toList();
    forQueries =
        Executors.newFixedThreadPool(
            cores,
            hosted(
                Thread.ofPlatform().daemon().name("query-", 0).factory(),
                () -> new ThreadHost(memory, background)));
  }

  private static ThreadFactory hosted(ThreadFactory threads, Supplier<MeterHost> hosts) {
    return work -> threads.newThread(() -> hosts.get().during(work));
  }

  /** All workers start on an epoch at once, and the hub, the disks and the clients must get by. */
  private static ThreadFactory patient(String name) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name(name, 0).factory();
    return work ->
        threads.newThread(() -> {
          Linux.setTimeSlice(TIME_SLICE);
          work.run();
        });
  }

  List<Executor> forShards() {
    return forShards.stream().map(guard::over).toList();
  }

  Executor forQueries() {
    return guard.over(forQueries);
  }

  @Override
  public void close() {
    forShards.forEach(ExecutorService::shutdown);
    forQueries.shutdown();
    background.close();
  }
}
