package dev.dunlin.serve.monitor;

import dev.dunlin.core.LongColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * What a node tells the others of its load.
 *
 * @param cpuPercent of all its cores, in the last step
 * @param steps its last few minutes, the newest first
 */
record Vitals(
    long version,
    long cores,
    long cpuPercent,
    long heapBytes,
    long heapBytesMax,
    long subscriptions,
    List<Step> steps) {
  static final Duration STEP = Duration.ofSeconds(2);
  static final int STEPS_MAX = 150;

  private static final int FIXED_NUMBERS = 6;
  private static final int STEP_NUMBERS = 3;

  /** {@code stalestMillis} is negative if the node took no write. */
  record Step(long rowsPerMinute, long refusalsPerMinute, long stalestMillis) {
    static final Step IDLE = new Step(0, 0, -1);

    /** Of two nodes together. */
    Step plus(Step other) {
      return new Step(
          rowsPerMinute + other.rowsPerMinute,
          refusalsPerMinute + other.refusalsPerMinute,
          Math.max(stalestMillis, other.stalestMillis));
    }
  }

  LongColumn toNote() {
    return new LongColumn(
        LongStream.concat(
                LongStream.of(version, cores, cpuPercent, heapBytes, heapBytesMax, subscriptions),
                steps.stream()
                    .flatMapToLong(step ->
                        LongStream.of(
                            step.rowsPerMinute, step.refusalsPerMinute, step.stalestMillis)))
            .toArray());
  }

  /** Empty if the node has posted nothing yet. */
  static Optional<Vitals> ofNote(LongColumn note) {
    long[] n = note.values();
    if (n.length < FIXED_NUMBERS) {
      return Optional.empty();
    }
    List<Step> steps = new ArrayList<>();
    for (int at = FIXED_NUMBERS; at + STEP_NUMBERS <= n.length; at += STEP_NUMBERS) {
      steps.add(new Step(n[at], n[at + 1], n[at + 2]));
    }
    return Optional.of(new Vitals(n[0], n[1], n[2], n[3], n[4], n[5], steps));
  }
}
