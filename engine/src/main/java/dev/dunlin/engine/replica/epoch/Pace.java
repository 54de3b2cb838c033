package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.overlay.Roster;
import java.util.ArrayDeque;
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

  /** An epoch that takes longer to finish is late. A large cluster gets more. */
  private static final long PROMPT_MILLIS = 400;

  private static final int PROMPT_SLACK_FACTOR = 8;

  /** For this long after a late epoch, the node counts as having no time to spare. */
  private static final long WARY_MILLIS = 500;

  private static final int HOLDS_IN_EPOCH = 10;

  private record Closing(long epoch, long atMillis) {}

  private final long epochMillis;
  private final EpochLength length;
  private final int unfinishedMax;
  private final StormAllowance storm;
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
  private long adjustedAtMillis;
  private long closedAtMillis;
  private long lastClosed;
  private double usualMillis;
  private long cutAtMillis;
  private long waryUntilMillis = Long.MIN_VALUE;
  private boolean hasInputSinceCut;
  private boolean isHurried;

  private long wanted;
  private long wantedForReader;
  private long wantedInTime;
  private long wantedAtOnce;
  private long closedElsewhere;

  public Pace(Settings settings, Roster roster, Loop clock, CpuLoad cpuLoad) {
    length = EpochLength.of(settings, roster);
    epochMillis = length.leastMillis();
    unfinishedMax = Sizing.unfinishedMax(roster);
    storm = new StormAllowance(unfinishedMax);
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

  /** The epoch has inputs. */
  void want(long epoch) {
    wanted = Math.max(wanted, epoch);
  }

  void wantForReader(long epoch) {
    wantedForReader = Math.max(wantedForReader, epoch);
  }

  /**
   * The epoch has inputs, and more keep coming. Much of what a plan does in an epoch does not
   * depend on the number of rows, so a plan that takes long gets longer epochs.
   */
  void wantInTime(long epoch) {
    wantedInTime = Math.max(wantedInTime, epoch);
  }

  /** The bit by which this node's next barrier says whether it is short of CPU time. */
  long cpuShortage(double workersBusyPart) {
    boolean isShort = length.isShortOfCpu(cpuLoad.busyPart(clock.nowMillis()), workersBusyPart);
    return (isShort ? Shortage.CPU : Shortage.ENOUGH_CPU).bit();
  }

  /** Takes that from each barrier. The first node to close an epoch closes it for all. */
  void adjust(long shortages) {
    length.adjust(shortages, Math.max(0, clock.nowMillis() - adjustedAtMillis));
    adjustedAtMillis = clock.nowMillis();
  }

  /** Whether so many closed and unfinished epochs are more than is usual. */
  boolean isBehind(long unfinishedCount) {
    return unfinishedCount > unfinishedMax;
  }

  /** This node's shards have finished this epoch. */
  void finished(long epoch) {
    if (unfinishedMillis() > promptMillis) {
      waryUntilMillis = clock.nowMillis() + WARY_MILLIS;
    }
    while (!unfinished.isEmpty() && unfinished.getFirst().epoch() <= epoch) {
      long millis = Math.max(0, clock.nowMillis() - unfinished.removeFirst().atMillis());
      if (storm.epochs() == 0) {
        length.finishedIn(millis);
      }
    }
    storm.finished(epoch, unfinished.size());
  }

  /** How many of the unfinished epochs have only piled up behind one long version. */
  long stormEpochs() {
    return storm.epochs();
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

  /** Another node has closed the epoch. One that was late with the last must not be so again. */
  void closedElsewhere(long epoch) {
    closedElsewhere = Math.max(closedElsewhere, epoch);
  }

  /**
   * While the node {@code isBehind}, each epoch is longer than those before. A storm in some routes
   * then barely delays the others, and if all routes are slow, epochs grow until they keep up.
   */
  long dueAtMillis(long epoch, boolean isBehind) {
    long millis = idleMillis;
    if (epoch <= closedElsewhere) {
      millis = 0;
    } else if (epoch <= wantedAtOnce) {
      millis = hurriedMillis;
    } else if (epoch <= wantedInTime) {
      millis = dev.dunlin.core.Trials.has("long") ? 500 : length.millis();
    } else if (epoch <= wantedForReader) {
      millis = length.millisForReader();
    } else if (epoch <= wanted || isCutAwaited) {
      millis = dev.dunlin.core.Trials.has("long") ? 500 : epochMillis;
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
      storm.closed();
    }
    lastClosed = epoch;
    closedAtMillis = clock.nowMillis();
  }

  /** A log has this close, which another replica may have made. */
  void closedInLog(long epoch) {
    if (epoch > lastClosed) {
      closed(epoch);
    }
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
