package dev.dunlin.engine.gateway;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Says when builds will end, by how far this node has seen them get in the last seconds. */
final class BuildForecasts {
  private static final long GAP_MILLIS = 1_000;

  /** Steps start small, so older sightings would make a build seem slow. */
  private static final int SIGHTINGS_MAX = 6;

  private record Sighting(long atMillis, double progress) {}

  private volatile Map<RelationId, List<Sighting>> byView = Map.of();
  private long nextMillis = Long.MIN_VALUE;

  /** To be called on the event loop whenever the plan may have changed. */
  void observe(long nowMillis, Supplier<Map<RelationId, Double>> progressByView) {
    if (nowMillis < nextMillis) {
      return;
    }
    Map<RelationId, List<Sighting>> next = new HashMap<>();
    progressByView
        .get()
        .forEach((view, progress) -> {
          // A build that has flooded starts over.
          List<Sighting> earlier =
              byView.getOrDefault(view, List.of()).stream()
                  .filter(sighting -> sighting.progress() <= progress)
                  .toList();
          next.put(
              view,
              Lists.concat(
                  earlier.subList(Math.max(0, earlier.size() + 1 - SIGHTINGS_MAX), earlier.size()),
                  List.of(new Sighting(nowMillis, progress))));
        });
    byView = next;
    nextMillis = next.isEmpty() ? nowMillis : nowMillis + GAP_MILLIS;
  }

  /** Empty until it has seen the build move. Any thread may ask. */
  Optional<Duration> timeLeft(RelationId view, double progress) {
    List<Sighting> seen = byView.getOrDefault(view, List.of());
    if (seen.isEmpty() || seen.getLast().progress() <= seen.getFirst().progress()) {
      return Optional.empty();
    }
    double millisForAll =
        (double) (seen.getLast().atMillis() - seen.getFirst().atMillis())
            / (seen.getLast().progress() - seen.getFirst().progress());
    return Optional.of(Duration.ofMillis((long) ((1 - progress) * millisForAll)));
  }
}
