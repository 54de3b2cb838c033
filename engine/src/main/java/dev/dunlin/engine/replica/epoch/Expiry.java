package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Arc;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.engine.machine.catalog.SinkRules;
import dev.dunlin.engine.machine.catalog.TableDates;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Slice;
import dev.dunlin.engine.machine.shard.ExpiryPlan;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.machine.shard.SweepPace;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.InputLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Logs the time, and what expires or is forgotten, in a node's shards, under one roster.
 *
 * <p>The time is the cluster's: the median of the clocks that the nodes report with each word, so
 * no minority of wrong clocks can move it. Shards know only the time in their logs, so a replay
 * expires and refuses the same rows.
 *
 * <p>Rows expire in {@link TableDates#isForExpiry epochs of their own}.
 */
final class Expiry {
  /** A worker weighs its recent changes a little after it has finished their epoch. */
  private static final int COUNT_LAG_EPOCHS = 2;

  /** A shard's kept changes that take less than this part of the reserve fill no disk. */
  private static final int RESERVE_PART_WEIGHTY = 64;

  /** One of the sweeps that go round a shard's stores. */
  private record Swept(Optional<RelationId> table, boolean isOfTombstones) {
    static final Swept OUTCOMES = new Swept(Optional.empty(), false);
  }

  /** What has been logged for a shard. Its worker may be several epochs behind that. */
  private static final class Logged {
    final Map<Swept, SweepPace> paces = new HashMap<>();
    ClusterTime time = ClusterTime.UNKNOWN;
    long changesThrough;
    long expendedThrough;

    SweepPace pace(Swept swept, ExpiryPlan.Progress progress) {
      return paces.computeIfAbsent(swept, _ -> new SweepPace(progress));
    }

    /** The next arc of a sweep, which may be empty. */
    Arc next(
        Swept swept, ExpiryPlan.Progress progress, boolean isDue, boolean isBehind, long bytesMax) {
      SweepPace pace = pace(swept, progress);
      if (isDue) {
        return pace.next(progress, isBehind, bytesMax);
      }
      pace.rest(progress);
      return Arc.EMPTY;
    }
  }

  private final LocalShards localShards;
  private final InputLog log;
  private final KeptChanges keptChanges;
  private final long weightyBytes;
  private final Map<ShardId, Logged> logged = new HashMap<>();
  private ClusterTime time = ClusterTime.UNKNOWN;

  /** The most that the slices of each epoch may take, until the memory's count has them. */
  private final NavigableMap<Long, Long> uncountedBytes = new TreeMap<>();

  private long roomBytes = Long.MAX_VALUE;

  Expiry(LocalShards localShards, InputLog log, KeptChanges keptChanges, long reserveBytes) {
    weightyBytes = reserveBytes / RESERVE_PART_WEIGHTY;
    this.keptChanges = keptChanges;
    this.localShards = localShards;
    this.log = log;
  }

  long clockMicros() {
    return time.earliestMicros();
  }

  void setTime(ClusterTime heard) {
    time = heard;
    if (dates().hasRetention()) {
      localShards.runningWorkers().forEach(worker -> worker.writes().hearTime(clockMicros()));
    }
  }

  ClusterTime time() {
    return time;
  }

  boolean hasRoom() {
    return freeBytes() > 0;
  }

  /** A row that expires first takes more room, as a deleted one does. */
  void setRoom(long bytes) {
    roomBytes = bytes;
    uncountedBytes.headMap(localShards.finished() - COUNT_LAG_EPOCHS).clear();
  }

  /** Whether some shard has rows to expire, or writes to forget. */
  boolean isDue() {
    for (ShardWorker worker : localShards.ownedWorkers()) {
      ExpiryPlan plan = worker.writes().expiryPlan();
      if (hasOldOutcomes(plan)
          || (dates().hasRetention()
              && (plan.tables().stream().anyMatch(this::isDue)
                  || (hasRoom() && plan.hasDueStep())))) {
        return true;
      }
    }
    return false;
  }

  /** Whether some shard has rows to expire, with or without room for that. */
  boolean hasOldRows() {
    return dates().hasRetention()
        && localShards.ownedWorkers().stream()
            .map(worker -> worker.writes().expiryPlan())
            .anyMatch(plan ->
                plan.hasDueStep()
                    || plan.tables().stream().anyMatch(due -> clockMicros() > due.afterMicros()));
  }

  /** Another replica has led the shard's log, so what this node logged last may be gone. */
  void forgetLogged(ShardId shard) {
    logged.remove(shard);
  }

  /** Logs the time by which the shard's next write is judged, if that has moved. */
  void beforeWrite(ShardId shard) {
    if (dates().hasRetention() && !time.equals(logged(shard).time)) {
      tick(shard, List.of());
    }
  }

  /**
   * Logs what expires or is forgotten in a shard's open epoch, which is about to close.
   *
   * @param unfinished how many epochs this node has yet to finish, with this one
   */
  void beforeClose(ShardId shard, long unfinished) {
    boolean isBehind = unfinished > TableDates.EXPIRY_PERIOD_EPOCHS + 1;
    ExpiryPlan plan = localShards.worker(shard).writes().expiryPlan();
    List<Slice.OnArc> slices =
        dates().isForExpiry(log.openEpoch(shard)) && !hasNewCatalog(log.openEpoch(shard))
            ? dueSlices(shard, plan, isBehind)
            : List.of();
    if (!slices.isEmpty()
        || (plan.wantsDate() && !time.isInDoubt() && !time.equals(logged(shard).time))) {
      tick(shard, slices);
    }
    if (log.openEpoch(shard) % TableDates.EXPIRY_PERIOD_EPOCHS == 0) {
      forgetIfDue(shard, plan, isBehind);
    }
  }

  /**
   * A view may be replaced in such an epoch. Its subscribers could then not tell the rows that
   * expire from those that the new query leaves out.
   */
  private boolean hasNewCatalog(long epoch) {
    CatalogHistory catalogHistory = localShards.catalogHistory();
    return !catalogHistory
        .rulesAt(epoch - 1)
        .map(EpochCatalog::catalog)
        .equals(catalogHistory.rulesAt(epoch).map(EpochCatalog::catalog));
  }

  private List<Slice.OnArc> dueSlices(ShardId shard, ExpiryPlan plan, boolean isBehind) {
    Logged before = logged(shard);
    List<Slice.OnArc> slices = new ArrayList<>();
    PartialVersions partial = localShards.catalogHistory().epochCatalog().partialVersions();
    for (ExpiryPlan.Due due : plan.tables()) {
      Swept swept = new Swept(Optional.of(due.table()), due.isOfTombstones());
      if (partial.holdsExpiryOf(due.table(), log.openEpoch(shard))) {
        before.pace(swept, due.progress()).hold(due.progress());
        continue;
      }
      Arc arc =
          before.next(
              swept,
              due.progress(),
              isDue(due),
              isBehind,
              freeBytes() / localShards.owned().size() / plan.tables().size());
      if (!arc.isEmpty()) {
        uncountedBytes.merge(
            log.openEpoch(shard), SweepPace.bytesOn(arc, due.progress()), Long::sum);
        slices.add(new Slice.OnArc(due.table(), due.isOfTombstones(), arc));
      }
    }
    return slices;
  }

  private long freeBytes() {
    return roomBytes - uncountedBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean isDue(ExpiryPlan.Due due) {
    return freeBytes() > 0 && clockMicros() > due.afterMicros();
  }

  private void forgetIfDue(ShardId shard, ExpiryPlan plan, boolean isBehind) {
    Logged before = logged(shard);
    Arc arc =
        before.next(
            Swept.OUTCOMES, plan.outcomes(), hasOldOutcomes(plan), isBehind, Long.MAX_VALUE);
    if (!arc.isEmpty()) {
      long through = lastOlderThan(localShards.lifetimes().writes(), plan);
      log.append(shard, new Command.Forget(through, localShards.producersMax(), arc).encode());
    }

    // No result depends on the changes that are kept, so this is not logged.
    long changesThrough = lastOlderThan(localShards.lifetimes().changes(), plan);
    if (changesThrough > before.changesThrough
        && SinkRules.mayForgetThrough(
            changesThrough, localShards.catalogHistory().epochCatalog().catalog())) {
      before.changesThrough = changesThrough;
      localShards.worker(shard).forgetChanges(changesThrough, 0);
    }
    if (keptChanges.expendableThrough() > before.expendedThrough) {
      before.expendedThrough = keptChanges.expendableThrough();
      localShards.worker(shard).forgetChanges(before.expendedThrough, weightyBytes);
    }
  }

  private boolean hasOldOutcomes(ExpiryPlan plan) {
    return lastOlderThan(localShards.lifetimes().writes(), plan)
        >= Math.max(1, plan.earliestOutcome());
  }

  private long lastOlderThan(Duration age, ExpiryPlan plan) {
    return plan.dates().lastClosedBy(clockMicros() - TimeUnit.MICROSECONDS.convert(age));
  }

  private Logged logged(ShardId shard) {
    return logged.computeIfAbsent(shard, _ -> new Logged());
  }

  private void tick(ShardId shard, List<Slice.OnArc> slices) {
    logged(shard).time = time;
    log.append(shard, new Command.Tick(time, slices).encode());
  }

  private TableDates dates() {
    return localShards.catalogHistory().epochCatalog().catalog().tableDates();
  }
}
