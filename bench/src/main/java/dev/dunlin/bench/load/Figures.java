package dev.dunlin.bench.load;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What one trial measured.
 *
 * @param seconds how long it was measured, which is less than planned if it was hopeless
 * @param events the inputs planned in that time that were saved
 * @param revisions the freshness of revisions, over all subscribers
 * @param byStorms by name: the freshness of new events in the views that storms touch and in the
 *     others, and the time from each kind of storm to its last result. With several writers, also
 *     how late the generator handed its writes to their clients
 * @param refusedShare the share of the inputs that were refused at least once
 * @param lagGrowthMillis how much higher mean freshness was in the last quarter than in the first
 * @param cpuSeconds the CPU time that all nodes used meanwhile
 * @param busiestOverMedian the ratio of two nodes' CPU times, or zero if it is not known
 * @param steadyState present in the hour-six scenario
 * @param misses why the rate was not sustained, or nothing if it was
 */
public record Figures(
    long rate,
    double seconds,
    long events,
    Waits revisions,
    Waits newEvents,
    Waits acknowledgments,
    Map<String, Waits> byStorms,
    double refusedShare,
    double lagGrowthMillis,
    double cpuSeconds,
    double eventsPerCpuSecond,
    double busiestOverMedian,
    long heapUsedBytes,
    Optional<SteadyState> steadyState,
    List<String> misses) {
  public boolean isSustained() {
    return misses.isEmpty();
  }
}
