package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Inputs;
import dev.dunlin.client.Saved;
import java.time.Duration;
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

  /** The rows that got one position: how many were planned in each tick from the first. */
  private static final class Slice {
    private long firstTick;
    private int[] newEvents = new int[0];
    private int[] revisions = new int[0];

    Slice(long firstTick) {
      this.firstTick = firstTick;
    }

    long endTick() {
      return firstTick + newEvents.length;
    }

    /** Makes room for the ticks {@code from} up to {@code to - 1}. */
    void cover(long from, long to) {
      if (from < firstTick || to > endTick()) {
        int before = (int) Math.max(0, firstTick - from);
        int length = (int) (Math.max(to, endTick()) - firstTick) + before;
        newEvents = shifted(newEvents, before, length);
        revisions = shifted(revisions, before, length);
        firstTick -= before;
      }
    }

    private static int[] shifted(int[] counts, int by, int length) {
      int[] longer = new int[length];
      System.arraycopy(counts, 0, longer, by, counts.length);
      return longer;
    }
  }

  record Freshness(Waits revisions, Waits newEvents, double growthMillis) {}

  private final long startNanos;
  private final long warmUpNanos;
  private final Crew crew;
  private final Map<Long, Slice> byPosition = new HashMap<>();
  private final Histogram acknowledgments = Waits.newHistogram();
  private long lastTick;
  private long refused;

  /** Its waits are those of the whole crew, whose members must all ask for them alike. */
  Timeline(long startNanos, Duration warmUp, Crew crew) {
    this.crew = crew;
    this.startNanos = startNanos;
    warmUpNanos = warmUp.toNanos();
  }

  /** Any thread may call. */
  synchronized void add(Inputs inputs, Saved saved, long savedAtNanos) {
    long[] planned = inputs.plannedNanos().values();
    long[] positions = saved.positions().values();
    long firstTick = planned[0] / TICK_NANOS;
    long endTick = planned[planned.length - 1] / TICK_NANOS + 1;
    long savedTick = tickAfter(savedAtNanos);
    lastTick = Math.max(lastTick, endTick);
    Slice slice = sliceOf(positions[0], firstTick, endTick);
    for (int row = 0; row < planned.length; row++) {
      if (row > 0 && positions[row] != positions[row - 1]) {
        slice = sliceOf(positions[row], firstTick, endTick);
      }
      long tick = planned[row] / TICK_NANOS;
      int[] counts = inputs.revisions().get(row) ? slice.revisions : slice.newEvents;
      counts[(int) (tick - slice.firstTick)]++;
      if (planned[row] >= warmUpNanos) {
        record(acknowledgments, savedTick - tick, 1);
        refused += saved.refusals() > 0 ? 1 : 0;
      }
    }
  }

  /** Of the inputs after the warm-up. */
  synchronized Waits acknowledgments() {
    return Waits.of(acknowledgments, crew);
  }

  /** The inputs after the warm-up that were refused before they were saved. */
  synchronized long refused() {
    return refused;
  }

  /**
   * Of the inputs after the warm-up. A position that a subscriber never reached counts as reached
   * at {@code nowNanos}.
   */
  Freshness freshness(List<Arrivals> subscribers, long nowNanos) {
    return freshness(subscribers, nowNanos, warmUpNanos, Long.MAX_VALUE);
  }

  /** The same, of the inputs that were planned between two times since the start. */
  synchronized Freshness freshness(
      List<Arrivals> subscribers, long nowNanos, long fromNanos, long untilNanos) {
    Tally tally = new Tally(fromNanos / TICK_NANOS, Math.min(lastTick, untilNanos / TICK_NANOS));
    byPosition.forEach((position, slice) -> {
      if (Math.min(slice.endTick(), tally.endTick) <= Math.max(slice.firstTick, tally.firstTick)) {
        return;
      }
      long[] arrivals =
          subscribers.stream()
              .mapToLong(one -> tickAfter(one.reached(position, nowNanos)))
              .sorted()
              .toArray();
      int from = 0;
      for (int to = 1; to <= arrivals.length; to++) {
        if (to == arrivals.length || arrivals[to] != arrivals[from]) {
          tally.add(slice, arrivals[from], to - from);
          from = to;
        }
      }
    });
    return new Freshness(
        Waits.of(tally.revisions, crew),
        Waits.of(tally.newEvents, crew),
        (double) crew.max(Math.round(tally.growthMillis() * 1e6)) / 1e6);
  }

  private Slice sliceOf(long position, long firstTick, long endTick) {
    Slice slice = byPosition.computeIfAbsent(position, _ -> new Slice(firstTick));
    slice.cover(firstTick, endTick);
    return slice;
  }

  private long tickAfter(long nanos) {
    return Math.ceilDiv(nanos - startNanos, TICK_NANOS);
  }

  private static void record(Histogram histogram, long ticks, long count) {
    if (count > 0) {
      histogram.recordValueWithCount(Math.max(0, ticks), count);
    }
  }

  private static final class Tally {
    private final Histogram revisions = Waits.newHistogram();
    private final Histogram newEvents = Waits.newHistogram();
    private final double[] waitedTicks = new double[PARTS];
    private final double[] waiters = new double[PARTS];
    private final long firstTick;
    private final long endTick;

    Tally(long firstTick, long endTick) {
      this.firstTick = firstTick;
      this.endTick = endTick;
    }

    void add(Slice slice, long arrivalTick, long subscribers) {
      int first = (int) Math.max(0, firstTick - slice.firstTick);
      int end = (int) (Math.min(endTick, slice.endTick()) - slice.firstTick);
      int part =
          (int)
              ((slice.firstTick + (first + end) / 2 - firstTick)
                  * PARTS
                  / Math.max(1, endTick - firstTick));
      for (int tick = first; tick < end; tick++) {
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
