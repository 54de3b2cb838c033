package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.epoch.LogAppender.Request;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Writes a node's logs: puts each input in an epoch, and closes the epochs as they fall due. */
public final class Closer {
  /** While a storm or a replay holds up some routes, this many epochs close at a falling pace. */
  private static final int OVERLAPPING_MAX = 32;

  /** A long correction holds up only its own routes, so the others go on slowly up to this many. */
  private static final int TRICKLING_MAX = 256;

  private static final long TRICKLE_MILLIS = 500;

  private static final long LULL_SETTLED_EPOCHS = 10;

  private final Ring ring;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final InputLog log;
  private final Pace pace;
  private final ResourcePressure resourcePressure;
  private final Expiry expiry;
  private final LogAppender appender;
  private final ClockTicks ticks;
  private final WriteRoute writeRoute;
  private final Gateways gateways;
  final HorizonSteps horizons;
  private Reservations reservations = new Reservations();

  private int piecesSinceClose;

  Closer(
      WriteRoute writeRoute,
      Gateways gateways,
      Ring ring,
      LocalShards localShards,
      InputLog log,
      Pace pace,
      ResourcePressure resourcePressure,
      Expiry expiry) {
    this.writeRoute = writeRoute;
    this.gateways = gateways;
    this.ring = ring;
    this.localShards = localShards;
    this.log = log;
    this.pace = pace;
    this.resourcePressure = resourcePressure;
    this.expiry = expiry;
    catalogHistory = localShards.catalogHistory();
    appender = new LogAppender(catalogHistory, log, expiry);
    boolean ownsFirstShard =
        localShards.owned().stream().anyMatch(localShard -> ring.shard(localShard.id()).holds(0));
    ticks = new ClockTicks(catalogHistory, ownsFirstShard);
    horizons = new HorizonSteps(localShards, ownsFirstShard);
  }

  /** The nodes' clocks have come with a barrier. */
  void setTime(ClusterTime time) {
    expiry.setTime(time);
    ticks.setTime(time, localShards.reachedMicros(time));
  }

  /** Logs a piece of a write or a control record, unless it {@code isVoid} by the time it can. */
  public void append(ShardId shard, byte[] command, BooleanSupplier isVoid) {
    if (Command.isOfPiece(command)) {
      appendIn(
          shard, reservations.firstFor(shard, log.openEpoch(shard)), new Request(command, isVoid));
    } else if (ticks.holds(shard, command)) {
      pace.want(log.openEpoch(shard));
    } else {
      appender.appendControlRecord(
          shard, new Request(ControlRecords.toLog(ring.shard(shard), command), isVoid));
      pace.wantAtOnce(log.openEpoch(shard));
    }
  }

  public void appendIn(Message.AppendIn append, BooleanSupplier isVoid) {
    reservations.moveTo(append.reservation(), append.epoch(), pace.nowMillis());
    appendIn(
        append.reservation().shard(),
        append.epoch(),
        new Request(append.command().array(), isVoid));
  }

  /** Logs a piece of a write in this epoch, or at once if that has closed. */
  private void appendIn(ShardId shard, long epoch, Request piece) {
    if (epoch > log.openEpoch(shard)) {
      reservations.keepUntil(shard, epoch, piece);
      pace.wantAtOnce(epoch - 1);
      pace.want(epoch);
    } else {
      appender.appendPiece(shard, piece);
      pace.want(log.openEpoch(shard));
      // One write has a piece for each shard at most. Its sender may be waiting for the result.
      if (++piecesSinceClose > localShards.owned().size()) {
        pace.wantInTime(log.openEpoch(shard));
      }
    }
  }

  /** Whether this node leads a shard's log, and so can keep its epochs open. */
  public boolean leads(ShardId shard) {
    return appender.isOpen(shard);
  }

  /** Another replica has begun to take a shard's log over. */
  public void deposed(ShardId shard) {
    appender.deposed(shard);
  }

  /** Takes a shard's next committed entry, whoever appended it. */
  void committed(ShardId shard, Entry entry) {
    appender.committed(shard, entry);
    writeRoute.committed(shard, entry);
    if (entry instanceof Entry.Close close && !leads(shard)) {
      pace.closedInLog(close.epoch());
    }
  }

  /** Appends what has waited for the log. Call once every committed entry has been taken. */
  void appendWaiting() {
    for (LocalShard localShard : localShards.running()) {
      ShardId id = localShard.id();
      if (appender.reopens(id)) {
        expiry.forgetLogged(id);
        openEpochIn(id);
      } else if (appender.hasWaiting(id)) {
        appender.appendWaiting(id);
      }
    }
  }

  /** Lets the pieces in that have waited for the epoch which is now open. */
  private void openEpochIn(ShardId shard) {
    long epoch = log.openEpoch(shard);
    if (appender.hasWaiting(shard)) {
      pace.want(epoch);
      appender.appendWaiting(shard);
    }
    reservations.opened(shard, epoch, piece -> appender.appendPiece(shard, piece));
  }

  /** Gives an epoch from which on none closes here, until the ticket is released. */
  public long reserve(Message.Reserve request) {
    long first = reservations.firstToPromise(request.shard(), log.openEpoch(request.shard()));
    long epoch = appender.isSetAside(first) ? first + 1 : first;
    reservations.promise(request, epoch, pace.nowMillis());
    return epoch;
  }

  public void release(Message.Release release) {
    reservations.release(release);
  }

  /** A guest has left, and will release nothing. */
  public void forget(NodeId gateway) {
    reservations.forget(gateway);
  }

  /** All commits start over, and some of their gateways may be gone. */
  public void forgetReservations() {
    reservations = new Reservations();
  }

  void callForCutIfDue() {
    Shard first = ring.shard(localShards.owned().getFirst().id());
    double turn = (double) ring.indexOf(first.first()) / ring.roster().shards().size();
    if (leads(first.id()) && !catalogHistory.hasUnsafeCut() && pace.isCutDue(turn)) {
      pace.cutCalled();
      if (isDueForCatalogSnapshot()) {
        log.append(first.id(), ControlRecords.toLog(first, new Command.CatalogSnapshot().encode()));
      }
      log.append(first.id(), ControlRecords.toLog(first, new Command.Cut().encode()));
    }
  }

  /**
   * No epoch closes while the nodes write one, and in a large cluster the slowest needs seconds. So
   * there one that can wait is taken in a lull. See journal/stalls-among-800-nodes.md.
   */
  private boolean isDueForCatalogSnapshot() {
    return ring.roster().hasGuests()
        ? catalogHistory.isDueForCatalogSnapshot(
            writeRoute.isBusyIn(catalogHistory.current()) ? Long.MAX_VALUE : LULL_SETTLED_EPOCHS)
        : catalogHistory.isDueForCatalogSnapshot();
  }

  /** Short epochs are of no use if even the tables cannot keep up with them. */
  private long lagBesideStorm(long current, long unfinished) {
    long lag = unfinished - pace.stormEpochs();
    CatalogVersion catalog = catalogHistory.epochCatalog().catalog();
    for (ShardWorker worker : localShards.runningWorkers()) {
      lag = Math.max(lag, current - worker.reads().finishedFor(List.of(), catalog));
    }
    return Math.min(lag, unfinished);
  }

  /** Closes the current epoch if it is due, and says when to call again if nothing else happens. */
  long closeIfDue(long finished) {
    long current = catalogHistory.current();
    pace.finished(finished);
    long unfinished = current - finished;
    long lag = pace.stormEpochs() == 0 ? unfinished : lagBesideStorm(current, unfinished);
    ticks.release().forEach(held -> append(held.shard(), held.command().array(), () -> false));
    boolean isSetAside = appender.isSetAside(current);
    // Writes wait while an epoch that is set aside is open, and a longer one would gather nothing.
    boolean isBehind = pace.isBehind(resourcePressure.isTight() ? unfinished : lag) && !isSetAside;
    if (lag > TRICKLING_MAX) {
      return Long.MAX_VALUE;
    }
    if (isSetAside) {
      pace.wantAtOnce(current);
    } else if (expiry.isDue() || ticks.isDue()) {
      pace.want(current);
    }
    int waitingWrites = gateways.waitingCount();
    if (waitingWrites > 1 || writeRoute.isBusyIn(current)) {
      pace.wantInTime(current);
    } else if (waitingWrites == 1) {
      pace.want(current);
    }
    long dueAtMillis = pace.dueAtMillis(current, isBehind);
    if (isBehind) {
      long trickleAtMillis =
          Math.max(pace.closedAtMillis() + TRICKLE_MILLIS, pace.dueAtMillis(current, false));
      boolean isFarBehind = resourcePressure.isTight() || lag > OVERLAPPING_MAX;
      dueAtMillis = isFarBehind ? trickleAtMillis : Math.min(dueAtMillis, trickleAtMillis);
    }
    boolean due = dueAtMillis <= pace.nowMillis();
    for (LocalShard localShard : localShards.running()) {
      ShardId id = localShard.id();
      if (leads(id) && log.openEpoch(id) == current) {
        if (!due) {
          return dueAtMillis;
        }
        long nowMillis = pace.nowMillis();
        long closableAtMillis = reservations.closableAtMillis(current, nowMillis);
        if (closableAtMillis > nowMillis) {
          return closableAtMillis;
        }
        ticks
            .takeNotice()
            .ifPresent(notice -> log.append(id, ControlRecords.toLog(ring.shard(id), notice)));
        horizons
            .takeRecords()
            .forEach(step -> log.append(id, ControlRecords.toLog(ring.shard(id), step)));
        if (!isSetAside) {
          writeRoute
              .takeRecords(id, current, expiry.time())
              .forEach(record ->
                  appender.appendNow(id, record.encode(), () -> writeRoute.cutOff(current)));
          writeRoute
              .decline(id, current, reservations.holdsBackWrites(id))
              .ifPresent(record -> log.append(id, record.encode()));
        }
        if (localShards.owns(id)) {
          expiry.beforeClose(id, unfinished);
        }
        log.closeEpoch(id);
        openEpochIn(id);
        pace.closed(current);
        piecesSinceClose = 0;
      }
    }
    return Long.MAX_VALUE;
  }
}
