package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.overlay.Roster;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Decides when a node would like to close an epoch, or to call for a checkpoint. No answer depends
 * on it.
 */
public final class Pace {
  /** An epoch closes after this long even if nobody needs it, so that subscribers see progress. */
  private static final long IDLE_EPOCH_MILLIS = 1_000;

  private static final int IDLE_SLACK_FACTOR = 12;

  /** Even empty epochs make the log grow. */
  private static final long IDLE_CUT_MILLIS = 60_000;

  /** Until a cut is safe, shards hold all that they have sent in memory. */
  private static final long UNSAFE_MILLIS_MAX = 20_000;

  private static final int HURRY_FACTOR = 4;
  private static final double STRETCH = 1.5;

  /** About how many epochs the usual length is an average of. */
  private static final int USUAL_EPOCHS = 8;

  /** What an epoch's length may grow by, under a load of many writes. */
  private static final long SLOW_PLAN_MILLIS_MAX = 80;

  /**
   * Such an epoch stays open for a multiple of the time that the last ones took to finish. Every
   * epoch has a fixed cost, so the multiple is low only while all nodes have CPU time to spare. See
   * journal/epochs-paced-by-spare-cpu.md.
   */
  private static final double LENGTH_OVER_WORK_MIN = 2.0 / 3;

  private static final double LENGTH_OVER_WORK_MAX = 3;

  /**
   * An input waits for half of its epoch, and then for that to finish. A shorter wait than this is
   * not worth CPU time, so a plan that finishes sooner gets longer epochs, up to the next multiple.
   */
  private static final long FRESH_ENOUGH_MILLIS = 35;

  private static final long FRESH_LENGTH_OVER_WORK_MAX = 2;

  /**
   * The time to finish is the median of so many. A checkpoint or a storm slows only a few, and
   * longer epochs after those would help nothing.
   */
  private static final int TIMED_EPOCHS = 15;

  /** The multiple rises far faster than it falls, since an overload costs more than a wait. */
  private static final double RISE_PER_MILLI = 0.0025;

  private static final double FALL_PER_MILLI = 0.0005;

  /** An epoch that takes longer to finish is late. A large cluster gets more. */
  private static final long PROMPT_MILLIS = 400;

  private static final int PROMPT_SLACK_FACTOR = 8;

  /** For this long after a late epoch, the node counts as having no time to spare. */
  private static final long WARY_MILLIS = 500;

  private static final int HOLDS_IN_EPOCH = 10;

  private record Closing(long epoch, long atMillis) {}

  private final long epochMillis;
  private final long longestMillis;

  /** How much longer still an epoch gets while CPU time is short. A large cluster's costs more. */
  private final long shortageMillis;

  private final Deque<Closing> unfinished = new ArrayDeque<>();

  /**
   * Even an epoch that others wait for lasts this long, or builds would have a large cluster do
   * little else.
   */
  private final long hurriedMillis;

  private final long idleMillis;
  private final long promptMillis;
  private final long cutMillis;
  private boolean isCutAwaited;
  private final Loop clock;
  private final CpuLoad cpuLoad;
  private double lengthOverWork = LENGTH_OVER_WORK_MAX;
  private long adjustedAtMillis;
  private long closedAtMillis;
  private long lastClosed;
  private double usualMillis;
  private final long[] finishMillis = new long[TIMED_EPOCHS];
  private long finishedCount;
  private long workMillis;
  private long cutAtMillis;
  private long waryUntilMillis = Long.MIN_VALUE;
  private boolean hasInputSinceCut;
  private boolean isHurried;
  private long wanted;
  private long wantedInTime;
  private long wantedAtOnce;

  public Pace(Settings settings, Roster roster, Loop clock, CpuLoad cpuLoad) {
    epochMillis =
        settings.epochMillis() == Settings.BY_SIZE
            ? Sizing.epochMillis(roster)
            : settings.epochMillis();
    longestMillis =
        epochMillis + (settings.epochMillis() == Settings.BY_SIZE ? SLOW_PLAN_MILLIS_MAX : 0);
    shortageMillis = settings.epochMillis() == Settings.BY_SIZE ? Sizing.slackMillis(roster) : 0;
    idleMillis = IDLE_EPOCH_MILLIS + IDLE_SLACK_FACTOR * Sizing.slackMillis(roster);
    hurriedMillis = Math.min(epochMillis, Sizing.slackMillis(roster)) / 2;
    promptMillis = PROMPT_MILLIS + PROMPT_SLACK_FACTOR * Sizing.slackMillis(roster);
    cutMillis = settings.checkpointMillis();
    this.clock = clock;
    this.cpuLoad = cpuLoad;
    adjustedAtMillis = clock.nowMillis();
    closedAtMillis = clock.nowMillis();
    // Rosters can follow each other faster than cuts, so a new one does not start the wait again.
    cutAtMillis = closedAtMillis - cutMillis;
  }

  /** The same sender, which may hold messages back for a small part of an epoch. */
  ShardWorker.ExchangeSender batching(ShardWorker.ExchangeSender sender) {
    return new BatchingSender(sender, clock, epochMillis / HOLDS_IN_EPOCH);
  }

  /** The epoch has inputs, or a reader waits for it. */
  void want(long epoch) {
    wanted = Math.max(wanted, epoch);
  }

  /**
   * The epoch has inputs, and more keep coming. Much of what a plan does in an epoch does not
   * depend on the number of rows, so a plan that takes long gets longer epochs.
   */
  void wantInTime(long epoch) {
    wantedInTime = Math.max(wantedInTime, epoch);
  }

  /** Whether this node's next barrier should ask for longer epochs. */
  boolean isShortOfCpu() {
    return cpuLoad.isHigh(clock.nowMillis());
  }

  /** Takes that from each barrier. The first node to close an epoch closes it for all. */
  void adjust(boolean isAnyShortOfCpu) {
    long millis = Math.max(0, clock.nowMillis() - adjustedAtMillis);
    adjustedAtMillis = clock.nowMillis();
    double change = (double) millis * (isAnyShortOfCpu ? RISE_PER_MILLI : -FALL_PER_MILLI);
    lengthOverWork =
        Math.clamp(lengthOverWork + change, LENGTH_OVER_WORK_MIN, LENGTH_OVER_WORK_MAX);
  }

  /** This node's shards have finished this epoch. */
  void finished(long epoch) {
    if (unfinishedMillis() > promptMillis) {
      waryUntilMillis = clock.nowMillis() + WARY_MILLIS;
    }
    while (!unfinished.isEmpty() && unfinished.getFirst().epoch() <= epoch) {
      finishMillis[(int) (finishedCount++ % TIMED_EPOCHS)] =
          Math.max(0, clock.nowMillis() - unfinished.removeFirst().atMillis());
      long[] sorted = Arrays.copyOf(finishMillis, (int) Math.min(finishedCount, TIMED_EPOCHS));
      Arrays.sort(sorted);
      workMillis = sorted[sorted.length / 2];
    }
  }

  /** How long ago the oldest unfinished epoch closed. */
  long unfinishedMillis() {
    return unfinished.isEmpty() ? 0 : clock.nowMillis() - unfinished.getFirst().atMillis();
  }

  /** Whether epochs finish in good time. In an overload they grow longer, so few are unfinished. */
  boolean isPrompt() {
    return clock.nowMillis() >= waryUntilMillis;
  }

  /** Others wait for the epoch, so keeping it open would gather nothing. */
  void wantAtOnce(long epoch) {
    wantedAtOnce = Math.max(wantedAtOnce, epoch);
  }

  /**
   * While the node {@code isBehind}, each epoch is longer than those before. A storm in some routes
   * then barely delays the others, and if all routes are slow, epochs grow until they keep up.
   */
  long dueAtMillis(long epoch, boolean isBehind) {
    long millis = idleMillis;
    if (epoch <= wantedAtOnce) {
      millis = hurriedMillis;
    } else if (epoch <= wantedInTime) {
      double shortage =
          (lengthOverWork - LENGTH_OVER_WORK_MIN) / (LENGTH_OVER_WORK_MAX - LENGTH_OVER_WORK_MIN);
      long millisMax = longestMillis + Math.round(shortage * (double) shortageMillis);
      long freshMillis =
          Math.min(FRESH_LENGTH_OVER_WORK_MAX * workMillis, 2 * (FRESH_ENOUGH_MILLIS - workMillis));
      long pacedMillis = Math.round(lengthOverWork * (double) workMillis);
      millis = Math.clamp(Math.max(freshMillis, pacedMillis), epochMillis, millisMax);
    } else if (epoch <= wanted || isCutAwaited) {
      millis = epochMillis;
    }
    long stretched = (long) Math.ceil(STRETCH * Math.max(usualMillis, (double) epochMillis));
    return closedAtMillis + (isBehind ? Math.max(millis, stretched) : millis);
  }

  long closedAtMillis() {
    return closedAtMillis;
  }

  void closed(long epoch) {
    if (epoch > lastClosed) {
      usualMillis += (clock.nowMillis() - closedAtMillis - usualMillis) / USUAL_EPOCHS;
      unfinished.addLast(new Closing(epoch, clock.nowMillis()));
    }
    lastClosed = epoch;
    closedAtMillis = clock.nowMillis();
  }

  long nowMillis() {
    return clock.nowMillis();
  }

  /**
   * A new migration replica opens at the next safe cut, which then comes sooner, even with no
   * input.
   */
  void setCutAwaited(boolean awaited) {
    isCutAwaited = awaited;
  }

  void setHurried(boolean hurried) {
    isHurried = hurried;
  }

  void tookInput() {
    hasInputSinceCut = true;
  }

  /**
   * Any node may call for a cut. Each waits longer by its {@code turn}, from 0 to 1, so that few
   * do.
   */
  boolean isCutDue(double turn) {
    long waitMillis =
        isHurried || isCutAwaited
            ? cutMillis / HURRY_FACTOR
            : hasInputSinceCut ? cutMillis : IDLE_CUT_MILLIS;
    return clock.nowMillis() - cutAtMillis >= waitMillis * (1 + turn);
  }

  boolean isLastCutOld() {
    return clock.nowMillis() - cutAtMillis > UNSAFE_MILLIS_MAX + cutMillis;
  }

  void cutCalled() {
    cutAtMillis = clock.nowMillis();
    hasInputSinceCut = false;
  }
}
