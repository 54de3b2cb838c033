package dev.dunlin.bench.load;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Storms;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.core.Batch;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Loads the initial data, and then runs trials, each going on from the one before. */
public final class Driver {
  static final int BATCH_ROWS_MAX = 8192;
  static final Duration REPORT_GAP = Duration.ofSeconds(10);

  /** Loading is not timed, so it keeps few enough writes in flight not to be refused much. */
  private static final int LOAD_WRITES_MAX = 24;

  /**
   * The true size begins at the customer's rate, for this long. The planner places some operators
   * by the first rows, and the customer's has done that long before the sixth hour. After a bulk
   * load it would move all stored rows for hours. See journal/bugs/moves-hold-up-builds.md.
   */
  private static final Duration GENTLE_START = Duration.ofSeconds(30);

  private static final long ORDINALS_FOR_EACH_STEP = 1L << 40;

  private final Workload workload;
  private final Rig rig;
  private final Crew crew;
  private final Sender sender;
  private final Consumer<String> log;
  private final Storms storms;
  private final Trace trace = new Trace();
  private final long historyEndMicros;
  private @Nullable Stretch lastStretch;
  private long nextSlot;
  private long steps = 1;

  public Driver(Workload workload, Rig rig, Sender sender, Consumer<String> log) {
    this.rig = rig;
    crew = rig.crew();
    historyEndMicros = crew.max(nowMicros());
    this.workload = workload;
    this.sender = sender;
    this.log = log;
    storms = new Storms(workload.seed());
    nextSlot = workload.scale().history();
  }

  /** The writes of all trials so far. */
  public Trace trace() {
    return trace;
  }

  /** How long ago the history ends. */
  public Duration historyAge() {
    return Duration.of(nowMicros() - historyEndMicros, ChronoUnit.MICROS);
  }

  public Generator newGenerator() {
    return new Generator(workload, historyEndMicros);
  }

  /** Loads one table's initial rows, and returns once they are saved. */
  public void load(Table table) throws InterruptedException {
    long rows = workload.scale().initialRows(table);
    long first = rows * crew.place() / crew.size();
    long end = rows * (crew.place() + 1) / crew.size();
    int size = rig.batchRowsMax();
    beginStep();
    long startNanos = System.nanoTime();
    long reportAtNanos = startNanos + REPORT_GAP.toNanos();
    long sentRows = 0;
    long savedBefore = sender.rowsSaved();
    try (Lookahead<Batch> batches =
        new Lookahead<>(
            Math.ceilDiv(end - first, size),
            number ->
                newGenerator()
                    .initial(
                        table,
                        first + number * size,
                        Math.min(end, first + (number + 1) * size)))) {
      while (batches.hasNext() && sender.failure().isEmpty()) {
        if (sender.writesUnanswered() < LOAD_WRITES_MAX
            && !isAheadOfGentleStart(table, sentRows, System.nanoTime() - startNanos)) {
          sender.send(table, batches.next(), _ -> {});
          sentRows += size;
        } else {
          Thread.sleep(1);
        }
        if (System.nanoTime() - reportAtNanos > 0) {
          log.accept(
              String.format(
                  Locale.ROOT,
                  "  %,d of %,d %s",
                  sender.rowsSaved() - savedBefore,
                  end - first,
                  table.sqlName()));
          sender.takeRefusals().forEach(log);
          reportAtNanos += REPORT_GAP.toNanos();
        }
      }
    }
    Optional<String> failure = sender.drain();
    sender.takeRefusals().forEach(log);
    if (failure.isPresent()) {
      throw new BenchException("could not load " + table.sqlName() + ": " + failure.get());
    }
    crew.meet();
  }

  /** Offers a trial's load, and returns once the cluster has caught up with it or never will. */
  public Figures run(Trial trial, Audience audience, Predicate<Duration> isOver)
      throws InterruptedException {
    beginStep();
    Stretch stretch =
        new Stretch(
            crew.max(nextSlot), trial.rate(), crew.max(nowMicros()), lastStretch, rig.burst());
    lastStretch = stretch;
    OpenLoop loop = new OpenLoop(trial, workload.scale(), rig, sender, audience, trace, log);
    nextSlot =
        loop.offer(
            stretch,
            this::newGenerator,
            workload.scenario() == Scenario.STORM && crew.isFirst() ? storms : null,
            isOver);
    return loop.finish();
  }

  /** A history of a few writes is sent at once, since moving it takes no time. */
  private boolean isAheadOfGentleStart(Table table, long sentRows, long nanos) {
    return workload
        .scale()
        .trueSize()
        .filter(size ->
            table == Table.PAYMENTS
                && nanos < GENTLE_START.toNanos()
                && size.payments() > size.fullRate() * GENTLE_START.toSeconds()
                && (double) sentRows > (double) (size.fullRate() * nanos) / 1e9)
        .isPresent();
  }

  /** A key has one writer in each step, so its inputs' ordinals rise in the order of sending. */
  private void beginStep() {
    sender.skipTo((steps++ * crew.size() + crew.place()) * ORDINALS_FOR_EACH_STEP);
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
