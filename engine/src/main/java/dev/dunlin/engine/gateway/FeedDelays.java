package dev.dunlin.engine.gateway;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Tells the log when this node's subscribers have long been behind it, and what they waited for.
 */
final class FeedDelays {
  /** What a subscriber waits for. If several wait, the first of these counts. */
  enum Cause {
    CLUSTER("a host or the other shards"),
    WISH("a feed to begin"),
    GAP("a version of a feed"),
    FETCH("versions that they had missed");

    private final String label;

    Cause(String label) {
      this.label = label;
    }
  }

  private static final long NOTABLE_MILLIS = 1_000;

  private final Consumer<String> log;
  private final Map<Cause, Long> millis = new EnumMap<>(Cause.class);
  private Optional<Cause> last = Optional.empty();
  private long lastAtMillis;

  FeedDelays(Consumer<String> log) {
    this.log = log;
  }

  /** Call at each tick. */
  void note(Optional<Cause> cause, long nowMillis) {
    last.ifPresent(ended -> millis.merge(ended, nowMillis - lastAtMillis, Long::sum));
    last = cause;
    lastAtMillis = nowMillis;
    if (cause.isEmpty()) {
      if (millis.values().stream().mapToLong(each -> each).sum() >= NOTABLE_MILLIS) {
        log.accept(
            millis.entrySet().stream()
                .map(each -> each.getValue() + " ms for " + each.getKey().label)
                .collect(Collectors.joining(", ", "its subscribers have waited ", "")));
      }
      millis.clear();
    }
  }
}
