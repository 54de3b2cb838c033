package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.client.Saved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * A trial's saved inputs, counted by position and by planned time. Freshness then costs one step
 * for each such count and each distinct time of arrival, not one for each event and subscriber.
 */
final class Timeline {
  /** Planned times round down to a tick and arrivals up, so a wait is never understated. */
  static final long TICK_NANOS = 250_000;

  /** The lag is followed in so many equal parts of the trial. */
  private static final int PARTS = 40;

  /**
   * The rows of one write that got one position: how many were planned in each tick from the first.
   */
  private static final class Slice {
    private final long firstTick;
    private final int[] newEvents;
    private final int[] revisions;

    Slice(long firstTick, int ticks) {
      this.firstTick = firstTick;
      newEvents = new int[ticks];
      revisions = new int[ticks];
    }
  }

  record Freshness(Waits revisions, Waits newEvents, double growthMillis) {}

  private final long startNanos;
  private final long warmUpNanos;
  private final Crew crew;
  private final Map<Long, List<Slice>> byPosition = new HashMap<>();
  private final Histogram acknowledgments = Waits.newHistogram();
  private long lastTick;
  private long refused;

  /** Its waits are those of the whole crew, whose members must all ask for them alike. */
  Timeline(long startNanos, Duration warmUp, Crew crew) {
    this.crew = crew;
    this.startNanos = startNanos;
    warmUpNanos = warmUp.toNanos();
  }

  /** Counts those of a write's rows that were planned after the warm-up. Any thread may call. */
  void add(Inputs inputs, Saved saved, long savedAtNanos) {
    long[] planned = inputs.plannedNanos().values();
    long[] positions = saved.positions().values();
    long firstTick = planned[0] / TICK_NANOS;
    int ticks = (int) (planned[planned.length - 1] / TICK_NANOS - firstTick + 1);
    long[] distinct = distinct(positions);
    Slice[] slices = new Slice[distinct.length];
    Arrays.setAll(slices, _ -> new Slice(firstTick, ticks));
    for (int row = 0; row < planned.length; row++) {
      if (planned[row] >= warmUpNanos) {
        Slice slice = slices[Arrays.binarySearch(distinct, positions[row])];
        int[] counts = inputs.revisions().get(row) ? slice.revisions : slice.newEvents;
        counts[(int) (planned[row] / TICK_NANOS - firstTick)]++;
      }
    }
    for (int i = 0; i < slices.length; i++) {
      keep(distinct[i], slices[i], tickAfter(savedAtNanos), saved.refusals() > 0);
    }
  }

  synchronized Waits acknowledgments() {
    return Waits.of(acknowledgments, crew);
  }

  /** The inputs that were refused before they were saved. */
  synchronized long refused() {
    return refused;
  }

  /** A position that a subscriber never reached counts as reached at {@code nowNanos}. */
  synchronized Freshness freshness(List<Arrivals> subscribers, long nowNanos) {
    Tally tally = new Tally();
    byPosition.forEach((position, slices) -> {
      long[] arrivals =
          subscribers.stream()
              .mapToLong(one -> tickAfter(one.reached(position, nowNanos)))
              .sorted()
              .toArray();
      int from = 0;
      for (int to = 1; to <= arrivals.length; to++) {
        if (to == arrivals.length || arrivals[to] != arrivals[from]) {
          for (Slice slice : slices) {
            tally.add(slice, arrivals[from], to - from);
          }
          from = to;
        }
      }
    });
    return new Freshness(
        Waits.of(tally.revisions, crew),
        Waits.of(tally.newEvents, crew),
        (double) crew.max(Math.round(tally.growthMillis() * 1e6)) / 1e6);
  }

  private synchronized void keep(long position, Slice slice, long savedTick, boolean wasRefused) {
    byPosition.computeIfAbsent(position, _ -> new ArrayList<>()).add(slice);
    lastTick = Math.max(lastTick, slice.firstTick + slice.newEvents.length);
    for (int tick = 0; tick < slice.newEvents.length; tick++) {
      long count = (long) slice.newEvents[tick] + slice.revisions[tick];
      record(acknowledgments, savedTick - slice.firstTick - tick, count);
      refused += wasRefused ? count : 0;
    }
  }

  private long tickAfter(long nanos) {
    return Math.ceilDiv(nanos - startNanos, TICK_NANOS);
  }

  /** A write's rows have only a few positions among them. */
  private static long[] distinct(long[] positions) {
    long[] found = {positions[0]};
    for (long position : positions) {
      if (Arrays.binarySearch(found, position) < 0) {
        found = Arrays.copyOf(found, found.length + 1);
        found[found.length - 1] = position;
        Arrays.sort(found);
      }
    }
    return found;
  }

  private static void record(Histogram histogram, long ticks, long count) {
    if (count > 0) {
      histogram.recordValueWithCount(Math.max(0, ticks), count);
    }
  }

  private final class Tally {
    private final Histogram revisions = Waits.newHistogram();
    private final Histogram newEvents = Waits.newHistogram();
    private final double[] waitedTicks = new double[PARTS];
    private final double[] waiters = new double[PARTS];

    void add(Slice slice, long arrivalTick, long subscribers) {
      long firstTick = warmUpNanos / TICK_NANOS;
      int part =
          Math.clamp(
              (slice.firstTick - firstTick) * PARTS / Math.max(1, lastTick - firstTick),
              0,
              PARTS - 1);
      for (int tick = 0; tick < slice.newEvents.length; tick++) {
        long wait = arrivalTick - slice.firstTick - tick;
        record(revisions, wait, subscribers * slice.revisions[tick]);
        record(newEvents, wait, subscribers * slice.newEvents[tick]);
        double count = (double) subscribers * (slice.revisions[tick] + slice.newEvents[tick]);
        waitedTicks[part] += count * (double) wait;
        waiters[part] += count;
      }
    }

    /** Medians, so that one pause is not taken for a trend. */
    double growthMillis() {
      double[] means =
          IntStream.range(0, PARTS)
              .filter(part -> waiters[part] > 0)
              .mapToDouble(part -> waitedTicks[part] / waiters[part])
              .toArray();
      int quarter = means.length / 4;
      if (quarter == 0) {
        return 0;
      }
      Arrays.sort(means, 0, quarter);
      Arrays.sort(means, means.length - quarter, means.length);
      return (means[means.length - quarter + quarter / 2] - means[quarter / 2]) * TICK_NANOS / 1e6;
    }
  }
}
