package dev.dunlin.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A trial's storms, each timed until the last subscriber holds all of it. */
final class StormWatch {
  private record Storm(long plannedAtNanos, boolean isGreat, List<AtomicLong> versions) {}

  private final List<Storm> storms = new ArrayList<>();

  /** {@code versions} are those of its writes, which are set once they are saved. */
  void add(long plannedAtNanos, boolean isGreat, List<AtomicLong> versions) {
    storms.add(new Storm(plannedAtNanos, isGreat, versions));
  }

  /** A storm that a subscriber never got counts as got at {@code nowNanos}. */
  Waits waits(boolean great, List<Arrivals> subscribers, long nowNanos) {
    List<Duration> waits = new ArrayList<>();
    for (Storm storm : storms) {
      if (storm.isGreat() == great) {
        long version = storm.versions().stream().mapToLong(AtomicLong::get).max().orElseThrow();
        subscribers.stream()
            .mapToLong(one -> one.reached(version, nowNanos))
            .max()
            .ifPresent(last -> waits.add(Duration.ofNanos(last - storm.plannedAtNanos())));
      }
    }
    return Waits.of(waits);
  }
}
