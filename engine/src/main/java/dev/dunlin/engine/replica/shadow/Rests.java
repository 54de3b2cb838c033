package dev.dunlin.engine.replica.shadow;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * Says when a node is to stop running its spare, which then falls behind and is only kept warm from
 * checkpoints. A spare costs as much CPU as an owner, and must not take that from the owners on its
 * machine, or from its own event loop, which follows the log. It affects only speed.
 *
 * <p>A shard with no running spare has nobody to hide its owner, and its owner's death stops all
 * results for seconds. So a shard's last spare bears far more than the first that rests.
 *
 * <p>All nodes of a machine see the same load. Each waits a random time before it acts on that, so
 * they stop and start one by one, and as many run as the machine has room for.
 */
final class Rests {
  /**
   * What a spare bears. Loads are parts of the machine, with what its host takes. Epochs grow and
   * builds slow down at a far lower load, so a cluster that is busy all over tries those first.
   *
   * @param crowdedLoad above this it rests
   * @param roomyLoad below this it starts again. It then needs more CPU, since its caches are cold
   * @param lateMillis it rests if all ticks of its event loop have been late for so long
   */
  private record Limits(double crowdedLoad, double roomyLoad, long lateMillis) {}

  private static final Limits OF_EITHER = new Limits(0.85, 0.75, 1_000);
  private static final Limits OF_LAST = new Limits(0.94, 0.88, 10_000);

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

  /** One pause makes one tick late. A loop that falls behind gets ever longer ones. */
  private static final int LATE_TICKS_MIN = 3;

  private static final double LATE_FACTOR = 1.5;

  /** Each rest is twice as long as the last, between these bounds. */
  private static final long REST_MILLIS_MIN = 15_000;

  private static final long REST_MILLIS_MAX = 120_000;

  /** A spare that has run for so long was not the cause of the next shortage. */
  private static final long RUN_LONG_MILLIS = 60_000;

  /**
   * How things stand with the spare's shard.
   *
   * @param isLast whether no other spare runs it
   * @param isAhead whether the spare has just been well ahead of its owner. It then hides that, and
   *     is worth more than its CPU
   * @param isBuilding whether some view is being built
   */
  record Standing(boolean isStandby, boolean isLast, boolean isAhead, boolean isBuilding) {}

  private final DoubleSupplier machineLoad;
  private final RandomGenerator random;
  private final long tickMillis;
  private final Consumer<String> log;
  private OptionalLong sampledAtMillis = OptionalLong.empty();
  private OptionalLong tickedAtMillis = OptionalLong.empty();
  private int lateTicks;
  private long onTimeAtMillis;

  /** How many samples in a row have called for a change, and the random wait for that one. */
  private int streak;

  private int randomSamples;
  private long restMillis;
  private long changedAtMillis;
  private boolean isResting;
  private boolean wasAhead;

  Rests(DoubleSupplier machineLoad, RandomGenerator random, long tickMillis, Consumer<String> log) {
    this.tickMillis = tickMillis;
    this.machineLoad = machineLoad;
    this.random = random;
    this.log = log;
  }

  boolean isResting() {
    return isResting;
  }

  /** Call at each tick, on a node that has a shard to run as a spare. */
  void review(Standing standing, long nowMillis) {
    wasAhead |= standing.isAhead();
    Limits limits = standing.isLast() ? OF_LAST : OF_EITHER;
    boolean isLate =
        nowMillis - tickedAtMillis.orElse(nowMillis) > LATE_FACTOR * (double) tickMillis;
    lateTicks = isLate ? lateTicks + 1 : 0;
    onTimeAtMillis = isLate ? onTimeAtMillis : nowMillis;
    tickedAtMillis = OptionalLong.of(nowMillis);
    if (lateTicks >= LATE_TICKS_MIN && nowMillis - onTimeAtMillis >= limits.lateMillis()) {
      begin("its event loop keeps being late", nowMillis);
    }
    if (sampledAtMillis.isEmpty() || nowMillis - sampledAtMillis.getAsLong() >= SAMPLE_MILLIS) {
      sampledAtMillis = OptionalLong.of(nowMillis);
      sample(standing, limits, nowMillis);
    }
  }

  private void sample(Standing standing, Limits limits, long nowMillis) {
    double load = machineLoad.getAsDouble();
    boolean callsForChange =
        isResting
            ? load < limits.roomyLoad()
                && lateTicks < LATE_TICKS_MIN
                && nowMillis - changedAtMillis >= restMillis
            : load > limits.crowdedLoad() && !wasAhead;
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
      log.accept("it runs its shard as a spare again");
      change(nowMillis);
    } else if (streak >= randomSamples + patience) {
      begin("its machine is %d%% busy".formatted(Math.round(100 * load)), nowMillis);
    }
  }

  /** The spare is to rest now. One that has long run well starts again with the shortest rest. */
  void begin(String why, long nowMillis) {
    if (!isResting) {
      log.accept("it only keeps its shard warm for a while, because " + why);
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
