package dev.dunlin.serve.monitor;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.VersionWaits.Wait;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * How much the last half minute's versions waited for one node.
 *
 * @param share its part of the time of all versions' longest steps, from 0 to 1
 * @param versions of how many it had the longest step
 * @param step the kind on which it spent most of that time
 */
public record Holdup(double share, int versions, long meanMillis, String step) {
  private static final Duration WINDOW = Duration.ofSeconds(30);

  static Map<NodeId, Holdup> byNode(VersionWaits all, Instant now) {
    List<Wait> waits =
        all.recent().stream()
            .filter(version -> version.finishedAt().isAfter(now.minus(WINDOW)))
            .map(VersionWaits.Version::longest)
            .filter(wait -> wait.millis() > 0)
            .toList();
    long totalMillis = millis(waits);
    return waits.stream()
        .collect(groupingBy(Wait::node, collectingAndThen(toList(), own -> of(own, totalMillis))));
  }

  private static Holdup of(List<Wait> own, long totalMillis) {
    Map<VersionWaits.Step, Long> bySteps =
        own.stream().collect(groupingBy(Wait::step, summingLong(Wait::millis)));
    return new Holdup(
        (double) millis(own) / (double) totalMillis,
        own.size(),
        millis(own) / own.size(),
        Collections.max(bySteps.entrySet(), Map.Entry.comparingByValue()).getKey().label());
  }

  private static long millis(List<Wait> waits) {
    return waits.stream().mapToLong(Wait::millis).sum();
  }
}
