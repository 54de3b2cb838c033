package dev.dunlin.engine.replica.shadow;

import dev.dunlin.engine.replica.resident.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Puts the frames of one {@link Mirror}'s stream in order. */
final class FrameOrder {
  private final Map<Long, List<Step>> early = new HashMap<>();
  private long nextSequence;
  private long movedAtMillis;

  /** Gives {@code next} each step that has become the next, once. */
  void add(ReplicaMessage.Frame frame, long nowMillis, Consumer<Step> next) {
    if (early.isEmpty()) {
      movedAtMillis = nowMillis;
    }
    if (frame.sequence() >= nextSequence) {
      early.putIfAbsent(frame.sequence(), frame.steps());
    }
    for (List<Step> steps = early.remove(nextSequence);
        steps != null;
        steps = early.remove(nextSequence)) {
      nextSequence++;
      movedAtMillis = nowMillis;
      steps.forEach(next);
    }
  }

  /** How long later frames have waited for one that is missing. */
  long gapMillis(long nowMillis) {
    return early.isEmpty() ? 0 : nowMillis - movedAtMillis;
  }
}
