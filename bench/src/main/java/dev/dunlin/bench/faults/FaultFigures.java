package dev.dunlin.bench.faults;

import dev.dunlin.bench.load.Trace;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * What clients saw of one kind of event. Each figure is the worst of all the times that it came.
 *
 * @param acknowledgedMillis the longest wait for an acknowledgment
 * @param freshMillis from the event until the last late write reached its last subscriber, or 0
 * @param refused the inputs that were refused at least once
 * @param p99Millis freshness at the last subscriber, over all inputs
 * @param drainRate the inputs saved each second until the last late write was, or 0 if none was
 *     late
 * @param busiestOverMean the CPU time of the busiest node, or 0 if it was not measured
 */
public record FaultFigures(
    String event,
    int times,
    long acknowledgedMillis,
    long freshMillis,
    long refused,
    long p99Millis,
    long drainRate,
    double busiestOverMean) {

  /**
   * One for each name, in the order of first use. A write is late if it took over {@code limit}.
   */
  public static List<FaultFigures> of(
      List<FaultSource.Mark> marks, List<Trace.Times> writes, Duration limit) {
    Map<String, FaultFigures> byEvent = new LinkedHashMap<>();
    for (int index = 0; index < marks.size(); index++) {
      FaultSource.Mark mark = marks.get(index);
      long untilMillis =
          index + 1 < marks.size() ? marks.get(index + 1).atMillis() : Long.MAX_VALUE;
      // A write that is on its way at an event counts for that. It counts for the last only if it
      // is late, or has waited for half of the time between them.
      long patienceMillis = Math.min(limit.toMillis(), (untilMillis - mark.atMillis()) / 2);
      List<Trace.Times> met =
          writes.stream()
              .filter(write ->
                  write.shownMillis() >= mark.atMillis()
                      && Math.min(write.shownMillis(), write.plannedMillis() + patienceMillis)
                          < untilMillis)
              .sorted(Comparator.comparingLong(Trace.Times::waitMillis))
              .toList();
      if (!met.isEmpty()) {
        byEvent.merge(mark.event(), of(mark, met, limit.toMillis()), FaultFigures::worse);
      }
    }
    return List.copyOf(byEvent.values());
  }

  private static FaultFigures of(FaultSource.Mark mark, List<Trace.Times> met, long limitMillis) {
    long start = mark.atMillis();
    List<Trace.Times> late =
        met.stream().filter(write -> write.waitMillis() > limitMillis).toList();
    long drained = late.stream().mapToLong(Trace.Times::savedMillis).reduce(start, Math::max);
    long saved = rows(met, write -> write.savedMillis() >= start && write.savedMillis() <= drained);
    return new FaultFigures(
        mark.event(),
        1,
        met.stream()
            .mapToLong(write -> write.savedMillis() - write.plannedMillis())
            .max()
            .orElseThrow(),
        late.stream().mapToLong(Trace.Times::shownMillis).reduce(start, Math::max) - start,
        rows(met, write -> write.refusals() > 0),
        p99(met),
        drained == start ? 0 : 1000 * saved / (drained - start),
        mark.busiestOverMean());
  }

  private static long rows(List<Trace.Times> writes, Predicate<Trace.Times> counts) {
    return writes.stream().filter(counts).mapToLong(Trace.Times::rows).sum();
  }

  private static long p99(List<Trace.Times> byWait) {
    long slower = rows(byWait, _ -> true) / 100;
    int index = byWait.size() - 1;
    while (index > 0 && slower >= byWait.get(index).rows()) {
      slower -= byWait.get(index--).rows();
    }
    return byWait.get(index).waitMillis();
  }

  private FaultFigures worse(FaultFigures other) {
    return new FaultFigures(
        event,
        times + other.times,
        Math.max(acknowledgedMillis, other.acknowledgedMillis),
        Math.max(freshMillis, other.freshMillis),
        Math.max(refused, other.refused),
        Math.max(p99Millis, other.p99Millis),
        LongStream.of(drainRate, other.drainRate).filter(rate -> rate > 0).min().orElse(0),
        Math.max(busiestOverMean, other.busiestOverMean));
  }
}
