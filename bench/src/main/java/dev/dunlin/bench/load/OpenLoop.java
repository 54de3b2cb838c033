package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Storms;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.client.WriteCounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One trial. Inputs fall due at an even pace whatever the cluster does, and each batch leaves when
 * its last row is due. If sending falls behind, the plan does not move, so the delay is in every
 * figure.
 */
final class OpenLoop {

  private static final long WATCH_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /** The lag "grows" if it rises by more than this share of the limit for p99. */
  private static final double GROWTH_SHARE_MAX = 0.1;

  /** A write that not every subscriber has seen yet. */
  private record Unseen(long plannedNanos, AtomicLong version) {}

  private final Trial trial;
  private final Rig rig;
  private final Crew crew;
  private final Sender sender;
  private final Audience audience;
  private final Trace trace;
  private final Consumer<String> log;
  private final long startNanos = System.nanoTime();
  private final long rowsSavedBefore;
  private final Timeline timeline;
  private final Optional<MinuteWatch> minutes;
  private final Optional<ClockWatch> clock;
  private final StormWatch stormWatch = new StormWatch();
  private final Deque<Unseen> unseen = new ArrayDeque<>();
  private final List<String> misses = new ArrayList<>();
  private @Nullable CompletableFuture<Usage> usageAtStart;
  private long offeredNanos;
  private long watchAtNanos;
  private long reportAtNanos = Driver.REPORT_GAP.toNanos();

  /** In hour-six it also measures each minute from the start. */
  OpenLoop(
      Trial trial,
      Scale scale,
      Rig rig,
      Sender sender,
      Audience audience,
      Trace trace,
      Consumer<String> log) {
    this.trace = trace;
    this.trial = trial;
    this.rig = rig;
    crew = rig.crew();
    this.sender = sender;
    this.audience = audience;

    this.log = log;
    rowsSavedBefore = sender.rowsSaved();
    timeline = new Timeline(startNanos, trial.warmUp(), crew);
    minutes = scale.model().map(model -> new MinuteWatch(model.period(), this::measure));
    clock = scale.retention().map(_ -> new ClockWatch(System::currentTimeMillis, System::nanoTime));
  }

  /** Gives the first slot that was not sent. */
  long offer(
      Stretch stretch,
      Supplier<Generator> generators,
      @Nullable Storms storms,
      Predicate<Duration> isOver)
      throws InterruptedException {
    long first = stretch.firstSlot();
    long end =
        first
            + (long)
                Math.ceil(
                    (double) trial.rate()
                        * (double)
                            stretch
                                .burst()
                                .evenLength(trial.warmUp().plus(trial.length()))
                                .toMillis()
                        / 1000);
    Schedule schedule = new Schedule(rig, stretch, end);
    long stormAtNanos = Storms.GAP.toNanos();
    long slot = first;
    try (Lookahead<List<Schedule.Write>> parts =
        new Lookahead<>(schedule.parts(), part -> schedule.writes(part, generators.get()))) {
      for (long part = 0;
          parts.hasNext() && misses.isEmpty() && !isOver.test(Duration.ofNanos(offeredNanos));
          part++) {
        for (Schedule.Write write : parts.next()) {
          sleepUntil(write.dueNanos());
          if (write.dueNanos() >= trial.warmUp().toNanos()) {
            beginMeasuring();
          }
          var _ = send(write);
        }
        slot = schedule.endOf(part);
        sleepUntil(stretch.plannedNanos(slot - 1));
        offeredNanos = stretch.plannedNanos(slot);
        if (offeredNanos > trial.warmUp().toNanos()) {
          beginMeasuring();
        }
        minutes.ifPresent(watch -> watch.advanceTo(offeredNanos));
        if (storms != null && elapsedNanos() >= stormAtNanos) {
          List<AtomicLong> versions = new ArrayList<>();
          for (Inputs inputs : storms.next(stormAtNanos)) {
            versions.add(send(new Schedule.Write(stormAtNanos, Sender.SHARED, inputs)));
          }
          if (stormAtNanos >= trial.warmUp().toNanos()) {
            stormWatch.add(startNanos + stormAtNanos, storms.wasGreat(), versions);
          }
          stormAtNanos += Storms.GAP.toNanos();
        }
        watch();
      }
    }
    return slot;
  }

  /** Waits for the cluster to catch up, and works out the figures. */
  Figures finish() throws InterruptedException {
    CompletableFuture<Usage> usageAtEnd = measure();
    Optional<String> failure = sender.drain();
    sender.takeRefusals().forEach(log);
    if (failure.isEmpty()) {
      failure = audience.await(sender.lastVersion());
    }
    failure.filter(why -> !misses.contains(why)).ifPresent(misses::add);
    Timeline.Freshness freshness = timeline.freshness(audience.arrivals(), System.nanoTime());
    long refused = crew.sum(timeline.refused());
    clock.flatMap(ClockWatch::failure).ifPresent(misses::addFirst);
    judge(freshness, refused);
    Optional<SteadyState> steadyState =
        minutes.map(watch -> watch.finish(timeline, audience.arrivals()));
    steadyState.flatMap(SteadyState::worst).ifPresent(this::judge);
    Usage last = usageAtEnd.join();
    Usage first = usageAtStart == null ? last : usageAtStart.join();
    long longestNanos = crew.max(offeredNanos);
    // The first generator's measure of the nodes says nothing of what others sent after it gave up.
    double cpuSeconds = longestNanos == offeredNanos ? (double) last.cpuNanosSince(first) / 1e9 : 0;
    long saved = crew.sum(last.rowsSaved() - first.rowsSaved());
    double eventsPerCpuSecond = cpuSeconds > 0 ? (double) saved / cpuSeconds : 0;
    Waits acknowledgments = timeline.acknowledgments();
    return new Figures(
        trial.rate(),
        (double) Math.max(0, longestNanos - trial.warmUp().toNanos()) / 1e9,
        acknowledgments.count(),
        freshness.revisions(),
        freshness.newEvents(),
        acknowledgments,
        byStorms(System.nanoTime()),
        (double) refused / (double) Math.max(1, acknowledgments.count()),
        freshness.growthMillis(),
        cpuSeconds,
        eventsPerCpuSecond,
        last.busiestOverMedianSince(first),
        last.heapUsedBytes(),
        steadyState,
        crew.union(misses));
  }

  private void beginMeasuring() {
    if (usageAtStart == null) {
      usageAtStart = measure();
      sender.forgetDelays();
    }
  }

  /** The first generator asks all the nodes. */
  private CompletableFuture<Usage> measure() {
    return Usage.measure(crew.isFirst() ? sender.addresses() : List.of(), sender.rowsSaved());
  }

  private Map<String, Waits> byStorms(long nowNanos) {
    Map<String, Waits> waits = new LinkedHashMap<>();
    waits.put(
        "untouched views", timeline.freshness(audience.arrivals(false), nowNanos).newEvents());
    waits.put("touched views", timeline.freshness(audience.arrivals(true), nowNanos).newEvents());
    waits.put("storm of one card", stormWatch.waits(false, audience.arrivals(true), nowNanos));
    waits.put("great storm", stormWatch.waits(true, audience.arrivals(true), nowNanos));
    waits.put("delay in sending", sender.delays(crew));
    waits.values().removeIf(each -> each.count() == 0);
    return waits;
  }

  private void judge(Timeline.Freshness freshness, long refused) {
    double limitMillis = (double) trial.limit().toNanos() / 1e6;
    double p99 = Math.max(freshness.revisions().p99(), freshness.newEvents().p99());
    if (refused > 0) {
      misses.add(String.format(Locale.ROOT, "%,d inputs were refused", refused));
    }
    if (p99 > limitMillis) {
      misses.add(
          String.format(
              Locale.ROOT,
              "p99 freshness was %,.0f ms, over the limit of %,.0f ms",
              p99,
              limitMillis));
    }
    if (freshness.growthMillis() > GROWTH_SHARE_MAX * limitMillis) {
      misses.add(String.format(Locale.ROOT, "the lag grew by %,.0f ms", freshness.growthMillis()));
    }
  }

  private void judge(SteadyState.Span worst) {
    if (worst.p99() > (double) trial.limit().toNanos() / 1e6) {
      misses.add(
          String.format(
              Locale.ROOT,
              "p99 freshness was %,.0f ms from %d s to %d s",
              worst.p99(),
              worst.from().toSeconds(),
              worst.until().toSeconds()));
    }
  }

  /** Gives what will hold the write's version. */
  private AtomicLong send(Schedule.Write write) throws InterruptedException {
    Inputs inputs = write.inputs();
    AtomicLong version = new AtomicLong(Long.MAX_VALUE);
    long plannedNanos = inputs.plannedNanos().values()[0];
    unseen.add(new Unseen(plannedNanos, version));
    sender.send(
        write.writer(),
        startNanos + write.dueNanos(),
        inputs,
        saved -> {
          long savedNanos = System.nanoTime();
          timeline.add(inputs, saved, savedNanos);
          trace.add(startNanos + plannedNanos, savedNanos, inputs.rows().size(), saved);
          version.set(saved.version());
        });
    return version;
  }

  /** Reports progress, and notes a miss if going on is hopeless. */
  private void watch() {
    long now = elapsedNanos();
    if (now < watchAtNanos || unseen.isEmpty()) {
      return;
    }
    watchAtNanos = now + WATCH_GAP_NANOS;
    long slowest = audience.slowestVersion();
    while (unseen.size() > 1 && unseen.getFirst().version().get() <= slowest) {
      unseen.removeFirst();
    }
    Duration lag = Duration.ofNanos(now - unseen.getFirst().plannedNanos());
    if (now >= reportAtNanos) {
      reportAtNanos = now + Driver.REPORT_GAP.toNanos();
      WriteCounts counts = sender.counts();
      log.accept(
          String.format(
              Locale.ROOT,
              "  %3.0f s: version %,d, lag %,d ms; so far %,d writes saved, %,d rows held back, %,d refusals",
              (double) now / 1e9,
              slowest,
              lag.toMillis(),
              counts.saved(),
              counts.rowsHeldBack(),
              counts.refusals()));
      sender.takeRefusals().forEach(log);
    }
    sender.failure().or(audience::failure).ifPresent(misses::add);
    // A run that is measured by the minute may still show how it recovers.
    boolean mayRecover = minutes.filter(watch -> lag.compareTo(watch.minute()) <= 0).isPresent();
    if (lag.compareTo(trial.hopelessLag()) > 0 && !rig.expectsFaults() && !mayRecover) {
      misses.add(
          String.format(
              Locale.ROOT,
              "it was ended %s, %.1f s behind, having saved %,.0f events/s",
              offeredNanos > trial.warmUp().toNanos() ? "early" : "in the warm-up",
              (double) lag.toMillis() / 1000,
              (double) (sender.rowsSaved() - rowsSavedBefore) * crew.size() * 1e9 / (double) now));
    } else if (trial.isProbe() && timeline.refused() > 0) {
      misses.add("the probe was ended at the first refusal");
    }
  }

  private void sleepUntil(long plannedNanos) throws InterruptedException {
    do {
      LockSupport.parkNanos(plannedNanos - elapsedNanos());
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    } while (elapsedNanos() < plannedNanos);
  }

  private long elapsedNanos() {
    return System.nanoTime() - startNanos;
  }
}
