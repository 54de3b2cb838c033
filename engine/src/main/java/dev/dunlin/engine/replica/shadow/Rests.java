package dev.dunlin.engine.replica.shadow;

import java.util.OptionalLong;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * Says when a node is to stop running its spare, which then falls behind and is only kept warm from
 * checkpoints. A spare costs as much CPU as an owner, and must not take that from the owners on its
 * machine, or from its own event loop, which follows the log. It affects only speed.
 *
 * <p>All nodes of a machine see the same load. Each waits a random time before it acts on that, so
 * they stop and start one by one, and as many run as the machine has room for.
 */
final class Rests {
  /**
   * Of the machine, with what its host takes. Epochs grow and builds slow down at a lower load of
   * the median machine, so a cluster that is busy all over tries those first. It is high, since a
   * spare that rests can take nothing over.
   */
  private static final double CROWDED_PART = 0.85;

  /** A spare that starts needs more CPU than one that runs, since its caches are cold. */
  private static final double ROOMY_PART = 0.75;

  private static final long SAMPLE_MILLIS = 1_000;

  /**
   * A spare is of most use in a brief shortage, so only one of this many samples stops it. The
   * random wait is up to as long, and a shard's standby waits as long again.
   */
  private static final int PATIENCE_SAMPLES = 4;

  /** So many times as long while views are built, since the build should give way first. */
  private static final int BUILDING_FACTOR = 4;

  /** Spares return within so many samples. */
  private static final int RETURN_SAMPLES = 10;

  /** An event loop that runs under this part of its ticks is starved, as on a busy host. */
  private static final double TICKS_PART_MIN = 0.8;

  /** One pause spoils two samples at most. */
  private static final int STARVED_SAMPLES = 3;

  /**
   * So many late ticks in a row show that sooner, if they span a sample. Nobody waits for this
   * node, so a loop that falls behind gets ever longer ticks, and ever fewer samples.
   */
  private static final int LATE_TICKS = 3;

  private static final double LATE_FACTOR = 1.5;

  /** Each rest is twice as long as the last, between these bounds. */
  private static final long REST_MILLIS_MIN = 15_000;

  private static final long REST_MILLIS_MAX = 600_000;

  /** A spare that has run for so long was not the cause of the next shortage. */
  private static final long RUN_LONG_MILLIS = 60_000;

  /**
   * How things stand with the spare's shard.
   *
   * @param isAhead whether the spare has just been well ahead of its owner. It then hides that, and
   *     is worth more than its CPU
   * @param isBuilding whether some view is being built
   */
  record Standing(boolean isStandby, boolean isAhead, boolean isBuilding) {}

  private final DoubleSupplier machineLoad;
  private final RandomGenerator random;
  private final long tickMillis;
  private OptionalLong sampledAtMillis = OptionalLong.empty();
  private int ticks;
  private int starvedSamples;
  private int lateTicks;
  private long onTimeAtMillis;
  private OptionalLong tickedAtMillis = OptionalLong.empty();

  /** How many samples in a row have called for a change, and the random wait for that one. */
  private int streak;

  private int randomSamples;
  private long restMillis;
  private long changedAtMillis;
  private boolean isResting;
  private boolean wasAhead;

  Rests(DoubleSupplier machineLoad, RandomGenerator random, long tickMillis) {
    this.tickMillis = tickMillis;
    this.machineLoad = machineLoad;
    this.random = random;
  }

  boolean isResting() {
    return isResting;
  }

  /** Call at each tick, on a node that has a shard to run as a spare. */
  void review(Standing standing, long nowMillis) {
    wasAhead |= standing.isAhead();
    boolean isLate =
        nowMillis - tickedAtMillis.orElse(nowMillis) > LATE_FACTOR * (double) tickMillis;
    lateTicks = isLate ? lateTicks + 1 : 0;
    onTimeAtMillis = isLate ? onTimeAtMillis : nowMillis;
    tickedAtMillis = OptionalLong.of(nowMillis);
    long millis = nowMillis - sampledAtMillis.orElse(nowMillis);
    ticks++;
    if (sampledAtMillis.isPresent() && millis < SAMPLE_MILLIS) {
      return;
    }
    boolean isStarved = ticks * tickMillis < TICKS_PART_MIN * (double) millis;
    starvedSamples = isStarved ? starvedSamples + 1 : 0;
    sampledAtMillis = OptionalLong.of(nowMillis);
    ticks = 0;
    double load = machineLoad.getAsDouble();
    boolean callsForChange =
        isResting
            ? load < ROOMY_PART && !isStarved && nowMillis - changedAtMillis >= restMillis
            : load > CROWDED_PART && !wasAhead;
    wasAhead = false;
    streak = callsForChange ? streak + 1 : 0;
    if (streak == 1) {
      randomSamples = random.nextInt(isResting ? RETURN_SAMPLES : PATIENCE_SAMPLES);
    }
    int patience =
        PATIENCE_SAMPLES
            * (standing.isStandby() ? 2 : 1)
            * (standing.isBuilding() ? BUILDING_FACTOR : 1);
    if (isResting && streak > randomSamples) {
      change(nowMillis);
    } else if (starvedSamples >= STARVED_SAMPLES
        || (lateTicks >= LATE_TICKS && nowMillis - onTimeAtMillis >= SAMPLE_MILLIS)
        || streak >= randomSamples + patience) {
      begin(nowMillis);
    }
  }

  /** The spare is to rest now. One that has long run well starts again with the shortest rest. */
  void begin(long nowMillis) {
    if (!isResting) {
      boolean hasRunLong = nowMillis - changedAtMillis > RUN_LONG_MILLIS;
      restMillis = Math.clamp(hasRunLong ? 0 : 2 * restMillis, REST_MILLIS_MIN, REST_MILLIS_MAX);
      change(nowMillis);
    }
  }

  private void change(long nowMillis) {
    isResting = !isResting;
    changedAtMillis = nowMillis;
    streak = 0;
  }
}
