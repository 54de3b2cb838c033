package dev.dunlin.serve.monitor;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts and times what one node's clients ask for. Any thread may call. */
final class Traffic {
  private static final Duration[] BUCKETS =
      LongStream.of(2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000, 10_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private static final long PROBE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PROBE_NANOS_MAX = TimeUnit.MINUTES.toNanos(1);
  static final long NONE = -1;

  /** Since when a sampled write has waited for its version, or since when none has. */
  private record Probe(boolean isWaiting, long sinceNanos) {}

  /** How a request ended. */
  private enum Ending {
    OK,
    INVALID,
    OVERLOAD,
    MEMORY,
    DISK,
    UNAVAILABLE,
    UNKNOWN;

    static Ending of(@Nullable Throwable failure) {
      if (!(failure instanceof SqlException error)) {
        return failure == null ? OK : UNKNOWN;
      }
      return switch (error.state()) {
        case SqlState.OVERLOADED -> OVERLOAD;
        case SqlState.OUT_OF_MEMORY -> MEMORY;
        case SqlState.DISK_FULL -> DISK;
        case SqlState.UNAVAILABLE -> UNAVAILABLE;
        case SqlState.OUTCOME_UNKNOWN, SqlState.INTERNAL_ERROR -> UNKNOWN;
        default -> INVALID;
      };
    }
  }

  final LongAdder rowsSaved = new LongAdder();

  /** The writes that failed through no fault of their own. */
  final LongAdder refusals = new LongAdder();

  final LongAdder subscriptions = new LongAdder();

  private final Database database;
  private final Map<Ending, Counter> writes;
  private final Map<Ending, Counter> reads;
  private final Timer writeTime;
  private final Timer readTime;
  private final Timer freshness;
  private final AtomicReference<Probe> probe =
      new AtomicReference<>(new Probe(false, System.nanoTime() - PROBE_PAUSE_NANOS));
  private final AtomicLong stalestNanos = new AtomicLong(NONE);

  Traffic(Database database, MeterRegistry registry) {
    this.database = database;
    writes = byEnding("dunlin.writes", "Writes sent to this node, by how they ended", registry);
    reads = byEnding("dunlin.reads", "Reads sent to this node, by how they ended", registry);
    writeTime = timer("dunlin.write", "From taking a write to its being on three disks", registry);
    readTime = timer("dunlin.read", "From taking a read to having its answer", registry);
    freshness =
        timer(
            "dunlin.freshness",
            "From taking a sampled write to finishing its version on this node",
            registry);
    FunctionCounter.builder("dunlin.rows.saved", rowsSaved, LongAdder::sum)
        .description("Rows of the writes that were saved through this node")
        .register(registry);
    Gauge.builder("dunlin.subscriptions", subscriptions, LongAdder::sum)
        .description("Subscriptions that are open on this node")
        .register(registry);
  }

  CompletableFuture<Database.Saved> write(Supplier<CompletableFuture<Database.Saved>> start) {
    long startNanos = System.nanoTime();
    CompletableFuture<Database.Saved> saving = start.get();
    var _ =
        saving.whenComplete((saved, failure) -> {
          wrote(failure);
          if (failure == null) {
            rowsSaved.add(saved.rowCount());
            writeTime.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
          }
        });
    probeIfDue(saving, startNanos);
    return saving;
  }

  void wrote(@Nullable Throwable failure) {
    Ending ending = Ending.of(failure);
    requireNonNull(writes.get(ending)).increment();
    if (ending != Ending.OK && ending != Ending.INVALID) {
      refusals.increment();
    }
  }

  CompletableFuture<Database.Answer> read(Supplier<CompletableFuture<Database.Answer>> start) {
    long startNanos = System.nanoTime();
    CompletableFuture<Database.Answer> reading = start.get();
    var _ =
        reading.whenComplete((_, failure) -> {
          requireNonNull(reads.get(Ending.of(failure))).increment();
          readTime.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        });
    return reading;
  }

  /**
   * The worst freshness since the last call, also of a write that still waits, or {@link #NONE}.
   */
  long takeStalestNanos() {
    Probe last = probe.get();
    long waitedNanos = System.nanoTime() - last.sinceNanos();
    return Math.max(
        stalestNanos.getAndSet(NONE),
        last.isWaiting() && waitedNanos < PROBE_NANOS_MAX ? waitedNanos : NONE);
  }

  /** Follows one write at a time, so that the cost does not grow with the load. */
  private void probeIfDue(CompletableFuture<Database.Saved> saving, long startNanos) {
    Probe last = probe.get();
    if (startNanos - last.sinceNanos() < (last.isWaiting() ? PROBE_NANOS_MAX : PROBE_PAUSE_NANOS)) {
      return;
    }
    Probe next = new Probe(true, startNanos);
    if (probe.compareAndSet(last, next)) {
      var _ =
          saving.whenComplete((saved, failure) -> {
            if (failure == null) {
              follow(next, saved.version());
            } else {
              probe.compareAndSet(next, new Probe(false, startNanos));
            }
          });
    }
  }

  private void follow(Probe waiting, long version) {
    // Asked for first, so that no version can pass unnoticed between the two calls.
    CompletableFuture<?> nextVersion = database.nextVersion();
    if (database.status().version() < version) {
      var _ = nextVersion.thenRun(() -> follow(waiting, version));
      return;
    }
    long now = System.nanoTime();
    stalestNanos.accumulateAndGet(now - waiting.sinceNanos(), Math::max);
    freshness.record(now - waiting.sinceNanos(), TimeUnit.NANOSECONDS);
    probe.compareAndSet(waiting, new Probe(false, now));
  }

  private static Map<Ending, Counter> byEnding(String name, String help, MeterRegistry registry) {
    return Stream.of(Ending.values())
        .collect(
            Collectors.toMap(
                ending -> ending,
                ending ->
                    Counter.builder(name)
                        .description(help)
                        .tag("outcome", ending.name().toLowerCase(Locale.ROOT))
                        .register(registry)));
  }

  private static Timer timer(String name, String help, MeterRegistry registry) {
    return Timer.builder(name).description(help).serviceLevelObjectives(BUCKETS).register(registry);
  }
}
