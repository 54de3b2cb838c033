package dev.dunlin.chaos.check;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * How the service looked from outside, over time. It follows the batches of payments, since each
 * needs most shards, and a single row might miss the broken ones.
 */
public final class Timeline {
  /** For something that had not happened by the end of the run. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long STALL_MICROS = 500_000;
  private static final long FRESH_MICROS = 2_000_000;

  /**
   * How long after a moment acknowledgments resumed, and the last late write was shown. Zero means
   * that acknowledgments never stopped for half a second, or that no write took over 2 s to show.
   */
  public record Recovery(
      String after, long at, long acknowledgedMicros, long freshMicros, long longestGapMicros) {}

  private record Batch(long sent, long answered, long shown) {}

  private record Moment(String what, long at) {}

  private final List<Batch> batches = new ArrayList<>();
  private final List<Event.Fault> faults;
  private final long end;

  public Timeline(History history) {
    faults = history.all(Event.Fault.class);
    NavigableMap<Long, Long> shown = new TreeMap<>();
    history.all(Event.Received.class).stream()
        .filter(received -> received.query() == Query.TOTALS)
        .forEach(received -> shown.merge(received.version(), received.at(), Math::min));
    // A version has been shown once any later one has.
    long earliest = NEVER;
    for (Map.Entry<Long, Long> entry : shown.descendingMap().entrySet()) {
      earliest = Math.min(earliest, entry.getValue());
      entry.setValue(earliest);
    }
    for (Event.Write write : history.saved()) {
      if (isBatch(write)) {
        Map.Entry<Long, Long> arrival = shown.ceilingEntry(write.version());
        batches.add(
            new Batch(
                write.sent(), write.answered(), arrival == null ? NEVER : arrival.getValue()));
      }
    }
    end =
        history.all(Event.Write.class).stream()
            .filter(Timeline::isBatch)
            .mapToLong(Event.Write::sent)
            .max()
            .orElse(0);
  }

  /**
   * One for the start and one for the end of each fault. If the faults came from outside, one for
   * each stall.
   */
  public List<Recovery> recoveries() {
    List<Moment> moments = new ArrayList<>();
    for (Event.Fault fault : faults) {
      moments.add(new Moment(fault.what(), fault.start()));
      if (fault.end() - fault.start() >= STALL_MICROS) {
        moments.add(new Moment("  its end", fault.end()));
      }
    }
    for (int i = 0; faults.isEmpty() && i < batches.size(); i++) {
      if (isStallAfter(i)) {
        moments.add(new Moment("a stall", batches.get(i).answered()));
      }
    }
    List<Recovery> recoveries = new ArrayList<>();
    for (int i = 0; i < moments.size(); i++) {
      recoveries.add(
          recovery(moments.get(i), i + 1 < moments.size() ? moments.get(i + 1).at() : NEVER));
    }
    return recoveries;
  }

  /** The 99th percentile from sending to showing, for the batches of the 2 s before each fault. */
  public OptionalLong calmFreshnessMicros() {
    long[] waits =
        batches.stream()
            .filter(batch ->
                faults.isEmpty()
                    || faults.stream()
                        .anyMatch(fault ->
                            batch.sent() > fault.start() - FRESH_MICROS
                                && batch.sent() < fault.start() - STALL_MICROS))
            .mapToLong(batch -> batch.shown() == NEVER ? NEVER : batch.shown() - batch.sent())
            .sorted()
            .toArray();
    return waits.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(waits[waits.length * 99 / 100]);
  }

  boolean servedBetween(long from, long until) {
    return batches.stream()
        .anyMatch(
            batch -> batch.sent() >= from && batch.answered() <= until && batch.shown() <= until);
  }

  private static boolean isBatch(Event.Write write) {
    return write.table() == Query.PAYMENTS && write.rows().size() > 2;
  }

  private boolean isStallAfter(int batch) {
    return gapAfter(batch) >= STALL_MICROS;
  }

  private long gapAfter(int batch) {
    long next = batch + 1 < batches.size() ? batches.get(batch + 1).answered() : end;
    return next - batches.get(batch).answered();
  }

  private Recovery recovery(Moment moment, long until) {
    long acknowledged = moment.at();
    long fresh = moment.at();
    long longestGap = 0;
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      // What goes wrong just before the next moment is that moment's doing.
      if (batch.answered() < until - STALL_MICROS && isStallAfter(i)) {
        acknowledged =
            Math.max(acknowledged, i + 1 < batches.size() ? batches.get(i + 1).answered() : NEVER);
      }
      if (batch.answered() < until - STALL_MICROS && batch.answered() + gapAfter(i) > moment.at()) {
        longestGap = Math.max(longestGap, gapAfter(i));
      }
      if (batch.sent() < until - STALL_MICROS && batch.shown() - batch.sent() > FRESH_MICROS) {
        fresh = Math.max(fresh, batch.shown());
      }
    }
    return new Recovery(
        moment.what(),
        moment.at(),
        since(moment, acknowledged),
        since(moment, acknowledged == NEVER ? NEVER : fresh),
        longestGap);
  }

  private static long since(Moment moment, long time) {
    return time == NEVER ? NEVER : time - moment.at();
  }
}
