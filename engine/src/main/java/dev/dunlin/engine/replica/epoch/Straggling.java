package dev.dunlin.engine.replica.epoch;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Finds whether this node holds the cluster up by being slow. Every epoch waits for it then.
 *
 * <p>A node's <em>cost</em> is the time that its workers spend on a part of the ring, going by its
 * median worker, so that a hot key does not count. Barriers carry all nodes' costs. A node is slow
 * if it gets little CPU time, its workers are busy and its cost is far above the usual one.
 * Overload makes all nodes busy, and none slow.
 *
 * <p>A cluster with spares has better evidence, and goes by that instead.
 */
public final class Straggling {
  /** How long each measurement takes. */
  public static final long WINDOW_MILLIS = 1_000;

  /**
   * Costs are in steps of a logarithm, so that the trees fold those of many nodes to a few rows.
   */
  private static final double STEPS_PER_DOUBLING = 8;

  /** About 2.4 times the usual cost. Sound machines of one type differ by up to 1.8 times. */
  private static final long SLOW_STEPS_MIN = 10;

  /** On a sound machine that is short of cores, waits for one take this to about 0.75. */
  private static final double BUSY_PART_MIN = 0.9;

  private static final double SATURATED_PART_MIN = 0.95;

  /**
   * Doing without a node is dear, so one that is slow stays while it has time to spare and no epoch
   * is late.
   */
  private static final long LATE_MILLIS_MIN = 600;

  /**
   * A node that uses more of its cores is merely busy, as with a hot key, and the others would be
   * overloaded without it. One that gets less though it has work adds little that they could miss.
   */
  private static final double CPU_PART_MAX = 0.4;

  private static final int WINDOWS_TO_SLOW = 5;

  /** A node that has gained a shard is not judged yet, since its compiler may still be busy. */
  private static final long SETTLING_MILLIS = 30_000;

  /** It takes this many times as long while epochs are late, as they are after a cold start. */
  private static final int LATE_SETTLING_FACTOR = 4;

  /**
   * A slow node owns nothing, so nothing shows when it is quick again. Its mark just ends, and it
   * then gets only the shards that it keeps up with as a migration replica. Each mark lasts longer
   * than the last.
   */
  private static final long FIRST_MARK_MILLIS = 60_000;

  private static final int MARK_GROWTH = 4;
  private static final long MARK_MILLIS_MAX = 3_600_000;

  /** What a worker did in a window. {@code share} is its shards' part of the ring. */
  public record Work(long millis, double share) {}

  private final Consumer<Boolean> setSlow;
  private OptionalLong cost = OptionalLong.empty();
  private OptionalLong usualCost = OptionalLong.empty();
  private boolean isSlow;
  private int slowWindows;
  private double lastShare;
  private double busyPart;
  private long longestEpochMillis;

  private long markMillis = FIRST_MARK_MILLIS;

  /** How long it will stay as it is, whatever is measured. */
  private long restMillis;

  public Straggling(Consumer<Boolean> setSlow) {
    this.setSlow = setSlow;
  }

  /** Takes the work of each worker that has a shard, in a window of this length. */
  public void measured(List<Work> workers, long cpuMillisPerCore, long windowMillis) {
    double[] costs =
        workers.stream()
            .mapToDouble(work -> (double) Math.max(1, work.millis()) / work.share())
            .sorted()
            .toArray();
    cost =
        costs.length == 0
            ? OptionalLong.empty()
            : OptionalLong.of(steps(costs[(costs.length - 1) / 2] / (double) windowMillis));
    busyPart = workers.stream().mapToLong(Work::millis).average().orElse(0) / (double) windowMillis;
    double share = workers.stream().mapToDouble(Work::share).sum();
    boolean hasGained = share > lastShare * (1 + 1e-6);
    lastShare = share;
    boolean hasLateEpochs = longestEpochMillis >= LATE_MILLIS_MIN;

    longestEpochMillis = 0;

    restMillis =
        Math.max(
            hasGained ? SETTLING_MILLIS : 0,
            restMillis - (hasLateEpochs ? windowMillis / LATE_SETTLING_FACTOR : windowMillis));
    if (restMillis > 0) {
      slowWindows = 0;
      return;
    }
    long excess =
        cost.isPresent() && usualCost.isPresent() ? cost.getAsLong() - usualCost.getAsLong() : 0;
    boolean seemsSlow =
        busyPart >= (hasLateEpochs ? BUSY_PART_MIN : SATURATED_PART_MIN)
            && excess >= SLOW_STEPS_MIN
            && (double) cpuMillisPerCore <= CPU_PART_MAX * (double) windowMillis;
    // One odd window, as of a garbage collection, does not start the count again.
    slowWindows = seemsSlow ? slowWindows + 1 : Math.max(0, slowWindows - 1);
    if (isSlow) {
      isSlow = false;
      setSlow.accept(false);
    } else if (slowWindows >= WINDOWS_TO_SLOW) {
      isSlow = true;
      restMillis = markMillis;
      markMillis = Math.min(MARK_MILLIS_MAX, MARK_GROWTH * markMillis);
      setSlow.accept(true);
    }
  }

  /** Takes how long ago the oldest unfinished epoch closed. */
  void waited(long millis) {
    longestEpochMillis = Math.max(longestEpochMillis, millis);
  }

  /** The part of the last window in which the mean worker with a shard was busy. */
  double busyPart() {
    return busyPart;
  }

  /** What to tell the others, if it has been measured. */
  OptionalLong cost() {
    return cost;
  }

  /** Takes how many nodes have each cost. */
  void heard(NavigableMap<Long, Long> nodesByCost) {
    long count = nodesByCost.values().stream().mapToLong(Long::longValue).sum();
    long passed = 0;
    for (Map.Entry<Long, Long> entry : nodesByCost.entrySet()) {
      passed += entry.getValue();
      if (2 * passed > count) {
        usualCost = OptionalLong.of(entry.getKey());
        return;
      }
    }
  }

  private static long steps(double cost) {
    return Math.round(STEPS_PER_DOUBLING * StrictMath.log(cost) / StrictMath.log(2));
  }
}
