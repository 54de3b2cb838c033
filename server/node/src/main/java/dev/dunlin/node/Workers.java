package dev.dunlin.node;

import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import dev.dunlin.engine.api.Environment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A node's threads for computing: one for each shard, up to three for each core, and a pool for
 * one-off queries.
 */
final class Workers implements AutoCloseable {

  private static final int VIEW_PART = 32;

  /** An operator is a suspect once it has allocated this part of a heap that is this full. */
  private static final int GLUTTON_PART = 8;

  private static final double CROWDED_SHARE = 0.5;
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final Guard guard;
  private final SpareTime spareTime;
  private final Background background;
  private final Suspects suspects;
  private final FailedStarts failedStarts;
  private final List<WorkerHost> hosts = new CopyOnWriteArrayList<>();
  private final Watcher watcher;
  private final List<ExecutorService> forShards;
  private final ExecutorService forChores;
  private final AgeingPool chores;
  private final ExecutorService forQueries;

  /** {@code directory} keeps what its next start should know of how it has ended. */
  Workers(int cores, Path directory, MemoryAccount queries, Guard guard) {
    suspects = new Suspects(directory.resolve("suspects"));
    failedStarts = new FailedStarts(directory, suspects.barsAny());
    this.guard = guard;
    Priority.CHECKPOINTS.giveToCompiler();
    long heapBytes = Runtime.getRuntime().maxMemory();
    StatementMemory memory = new StatementMemory(queries);
    spareTime = new SpareTime(cores);
    background = new Background(Math.ceilDiv(cores, 2), spareTime, memory, guard);
    AtomicReference<List<Object>> stops = new AtomicReference<>(List.of());
    ThreadFactory threads =
        hosted(
            Priority.EPOCHS.threads("worker-"),
            () -> {
              WorkerHost host =
                  new WorkerHost(
                      memory,
                      background,
                      heapBytes / VIEW_PART / cores,
                      suspects,
                      failedStarts,
                      stops);
              hosts.add(host);
              return host;
            });
    forShards =
        Stream.generate(() -> Executors.newSingleThreadExecutor(threads))
            .limit((long) Environment.WORKERS_FOR_EACH_CORE * cores)
            .toList();
    forChores = Executors.newFixedThreadPool(cores, Priority.CHECKPOINTS.threads("helper-"));
    chores =
        new AgeingPool(
            guard.over(forChores), cores, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    forQueries =
        Executors.newFixedThreadPool(
            cores,
            hosted(
                Thread.ofPlatform().daemon().name("query-", 0).factory(),
                () -> new ThreadHost(memory, background)));
    watcher = new Watcher("suspects", guard, this::nameSuspects);
  }

  private Duration nameSuspects() {
    Runtime runtime = Runtime.getRuntime();
    Set<Integer> gluttons = new TreeSet<>();
    hosts.forEach(
        host -> host.glutton(runtime.maxMemory() / GLUTTON_PART).ifPresent(gluttons::add));
    suspects.suspect(
        !gluttons.isEmpty() && HeapWatch.usedShare() > CROWDED_SHARE ? gluttons : Set.of());
    return PAUSE;
  }

  private static Executor blaming(Executor thread) {
    return task ->
        thread.execute(() -> {
          try {
            task.run();
          } catch (RuntimeException | Error failure) {
            ((WorkerHost) MeterHost.current()).failed(failure);
            throw failure;
          }
        });
  }

  private static ThreadFactory hosted(ThreadFactory threads, Supplier<MeterHost> hosts) {
    return work -> threads.newThread(() -> hosts.get().during(work));
  }

  List<Executor> forShards() {
    return forShards.stream().map(guard::over).map(Workers::blaming).map(spareTime::after).toList();
  }

  Executor forChores() {
    return chores;
  }

  Executor inSpareTime() {
    return task -> background.run(Background.LONG_TURNS, task);
  }

  Executor forQueries() {
    return guard.over(forQueries);
  }

  @Override
  public void close() {
    forShards.forEach(ExecutorService::shutdown);
    forChores.shutdown();
    forQueries.shutdown();
    background.close();
    watcher.close();
    failedStarts.close();
  }
}
