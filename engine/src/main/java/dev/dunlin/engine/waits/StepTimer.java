package dev.dunlin.engine.waits;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.VersionWaits.Step;
import dev.dunlin.engine.api.VersionWaits.Wait;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.InputLog;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Times the steps of each epoch on one node, in one routing term. It runs on the event loop, and
 * reads only this node's clock. Time in which the node waits for another is in none of its own
 * steps.
 */
public final class StepTimer {
  /** Timers are late by less than this on a healthy machine. */
  private static final long PAUSE_MILLIS_MIN = 5;

  private static final long NEVER = Long.MIN_VALUE;
  private static final int LAST_STAGE = -1;

  /** Hears of each epoch that this node has finished, in order. */
  public interface Listener {
    void finished(long epoch, long millis, Wait longest);
  }

  private static final class Epoch {
    long closingSinceMillis = NEVER;
    long heardAtAwakeMillis = NEVER;

    long lastEventAwakeMillis = NEVER;
    long pauseMillis;
    long workMillis;
    long longestWorkMillis;
    int longestWorkRoute = LAST_STAGE;
    boolean isWorkDone;
    Wait longest;

    Epoch(Wait none) {
      longest = none;
    }

    void worked(int route, long millis) {
      workMillis += millis;
      if (millis > longestWorkMillis) {
        longestWorkMillis = millis;
        longestWorkRoute = route;
      }
    }
  }

  private record Lag(InputLog.Laggard laggard, long sinceAwakeMillis) {}

  private final NodeId self;
  private final Loop clock;
  private final LongSupplier awakeMillis;
  private final LocalShards localShards;
  private final InputLog log;
  private final Listener listener;
  private final NavigableMap<Long, Epoch> unfinished = new TreeMap<>();
  private final IntLongHashMap closedByShard = new IntLongHashMap();
  private final Map<ShardId, Lag> lags = new HashMap<>();

  /** Nothing is timed until the first {@link #advance}. */
  private long finished = Long.MAX_VALUE;

  private long current;
  private long open;
  private long currentSinceAwakeMillis;
  private long asleepMillis;

  /**
   * {@code awakeMillis} stands still while the event loop is paused, so no other step has that
   * time.
   */
  public StepTimer(
      NodeId self,
      Loop clock,
      LongSupplier awakeMillis,
      LocalShards localShards,
      InputLog log,
      Listener listener) {
    this.self = self;
    this.clock = clock;
    this.awakeMillis = awakeMillis;
    this.localShards = localShards;
    this.log = log;
    this.listener = listener;
  }

  /** A sync of the log has ended, for shards that this node owns or follows. */
  public void synced(long millis) {
    note(current, self, Step.LOG_SYNC, millis);
  }

  /** Another node has closed this epoch. */
  public void heardOf(long epoch) {
    if (epoch > finished) {
      closing(epoch).heardAtAwakeMillis = awakeMillis.getAsLong();
    }
  }

  /** A guest took so long to get to a barrier. No version waited for it, but its clients did. */
  public void guestHeard(NodeId guest, long millis) {
    note(current, guest, Step.CLOSE, millis);
  }

  public long awakeMillis() {
    return awakeMillis.getAsLong();
  }

  /** A node's exchange message came this long after all others of its first hop. */
  public void cameLast(NodeId sender, int route, long epoch, long millis) {
    note(epoch, new Wait(sender, Step.EXCHANGE, WaitReport.route(route), millis));
  }

  /** The workers have been given input for this epoch. */
  public void tookInput(long epoch) {
    if (epoch > finished) {
      epoch(epoch).lastEventAwakeMillis = awakeMillis.getAsLong();
    }
  }

  /**
   * The workers have given output. That needed no later input than the last of this epoch or an
   * earlier one, so the time since then is their own. Later epochs that have input wait with it.
   */
  public void gaveOutput(int route, long epoch) {
    if (epoch <= finished) {
      return;
    }
    long now = awakeMillis.getAsLong();
    Epoch timed = epoch(epoch);
    long since = NEVER;
    for (Epoch earlier : unfinished.headMap(epoch, true).values()) {
      since = Math.max(since, earlier.lastEventAwakeMillis);
    }
    long millis = timed.lastEventAwakeMillis == NEVER ? 0 : now - since;
    timed.lastEventAwakeMillis = now;
    if (millis == 0) {
      return;
    }
    timed.worked(route, millis);
    for (Epoch queued : unfinished.tailMap(epoch, false).values()) {
      if (queued.lastEventAwakeMillis != NEVER) {
        queued.worked(route, Math.min(millis, now - queued.lastEventAwakeMillis));
      }
    }
  }

  /** Call in each turn once the node has caught up, with its last finished and its open epoch. */
  public void advance(long nowFinished, long nowOpen) {
    long now = awakeMillis.getAsLong();
    long asleep = clock.nowMillis() - now;
    if (finished == Long.MAX_VALUE) {
      // Epochs that began during the recovery would be timed only in part.
      finished = nowOpen - 1;
      open = nowOpen;
    } else if (asleep - asleepMillis >= PAUSE_MILLIS_MIN) {
      for (long epoch = finished + 1; epoch <= open; epoch++) {
        epoch(epoch).pauseMillis += asleep - asleepMillis;
      }
    }
    asleepMillis = asleep;
    for (LocalShard localShard : localShards.owned()) {
      timeFollowers(localShard.id(), now);
      long fed = closedByShard.put(localShard.id().number(), localShard.closed());
      for (long epoch = localShard.closed(); epoch > Math.max(fed, finished); epoch--) {
        tookInput(epoch);
      }
    }
    if (current != localShards.catalogHistory().current()) {
      current = localShards.catalogHistory().current();
      currentSinceAwakeMillis = now;
    }
    for (; open < nowOpen; open++) {

      long heardAt = closing(open).heardAtAwakeMillis;
      if (heardAt != NEVER) {
        note(open, self, Step.CLOSE, now - Math.max(heardAt, currentSinceAwakeMillis));
      }
    }
    // The barrier comes last if the plan has no routes. Its wait is not the workers'.
    long done = Math.min(localShards.finished(), nowFinished + 1);
    if (done > nowFinished && unfinished.containsKey(done)) {
      endWork(done);
    }
    while (finished < nowFinished) {
      finish(finished + 1);
    }
  }

  private void timeFollowers(ShardId shard, long now) {
    Optional<InputLog.Laggard> laggard = log.laggard(shard);
    Lag last = lags.get(shard);
    if (last != null && laggard.filter(last.laggard()::equals).isEmpty()) {
      note(current, last.laggard().node(), Step.REPLICATION, now - last.sinceAwakeMillis());
      lags.remove(shard);
    }
    laggard.ifPresent(one -> lags.putIfAbsent(shard, new Lag(one, now)));
  }

  private void endWork(long epoch) {
    Epoch timed = epoch(epoch);
    if (!timed.isWorkDone) {
      gaveOutput(LAST_STAGE, epoch);
      timed.isWorkDone = true;
    }
  }

  private void finish(long epoch) {
    endWork(epoch);
    Epoch timed = closing(epoch);
    note(epoch, self, Step.PAUSE, timed.pauseMillis);
    note(
        epoch,
        new Wait(self, Step.WORKERS, WaitReport.route(timed.longestWorkRoute), timed.workMillis));
    unfinished.remove(epoch);
    finished = epoch;
    // The next epoch's workers may have waited for this one's input.
    Epoch next = unfinished.get(epoch + 1);
    if (next != null && next.lastEventAwakeMillis != NEVER) {
      next.lastEventAwakeMillis = Math.max(next.lastEventAwakeMillis, timed.lastEventAwakeMillis);
    }
    listener.finished(epoch, clock.nowMillis() - timed.closingSinceMillis, timed.longest);
  }

  private void note(long epoch, NodeId node, Step step, long millis) {
    note(epoch, new Wait(node, step, OptionalInt.empty(), millis));
  }

  private void note(long epoch, Wait wait) {
    if (epoch > finished && wait.millis() > 0) {
      Epoch timed = epoch(epoch);
      timed.longest = WaitReport.longer(timed.longest, wait);
    }
  }

  private Epoch closing(long epoch) {
    Epoch timed = epoch(epoch);
    if (timed.closingSinceMillis == NEVER) {
      timed.closingSinceMillis = clock.nowMillis();
    }
    return timed;
  }

  private Epoch epoch(long epoch) {
    return unfinished.computeIfAbsent(
        epoch, _ -> new Epoch(new Wait(self, Step.WORKERS, OptionalInt.empty(), 0)));
  }
}
