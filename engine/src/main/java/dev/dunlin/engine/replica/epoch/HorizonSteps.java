package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.catalog.ShortWindows;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.shard.ExpiryPlan;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.TableOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Moves the tables' horizons, under one roster.
 *
 * <p>Two epochs before each one that is set aside for expiry, every owner says in its barrier how
 * far its shards can take each horizon. In the next epoch the owner of the first shard logs the
 * least of those times, and that record governs the epoch for expiry on every node.
 */
final class HorizonSteps {
  static final int LANE = 5;

  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT);

  /**
   * A step's length is rounded to so many bits, so that the trees fold the nodes' limits to a few.
   */
  private static final int STEP_BITS = 4;

  /** The {@link ExpiryPlan.Step steps} of many shards, taken together. */
  record Limit(long micros, boolean isDue, boolean isCrowded) {
    Limit and(Limit other) {
      return new Limit(
          Math.min(micros, other.micros), isDue || other.isDue, isCrowded || other.isCrowded);
    }
  }

  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final boolean ownsFirstShard;

  /** The records for the current epoch. */
  private final List<byte[]> toLog = new ArrayList<>();

  HorizonSteps(LocalShards localShards, boolean ownsFirstShard) {
    this.localShards = localShards;
    this.ownsFirstShard = ownsFirstShard;
    catalogHistory = localShards.catalogHistory();
  }

  static void addLimits(Batch rows, Map<RelationId, Limit> into) {
    long[] tables = ((LongColumn) rows.column(0)).values();
    long[] limits = ((LongColumn) rows.column(1)).values();
    long[] areDue = ((LongColumn) rows.column(2)).values();
    long[] areCrowded = ((LongColumn) rows.column(3)).values();
    for (int row = 0; row < rows.size(); row++) {
      into.merge(
          new RelationId((int) tables[row]),
          new Limit(limits[row], areDue[row] != 0, areCrowded[row] != 0),
          Limit::and);
    }
  }

  /** This node's part of an epoch's barrier. With no room on its disk, it holds every horizon. */
  Optional<Section> report(long epoch, ClusterTime time, boolean hasRoom) {
    EpochCatalog epochCatalog = catalogHistory.epochCatalog();
    CatalogVersion catalog = epochCatalog.catalog();
    if (!catalog.tableDates().isForExpiry(epoch + 2)
        || !catalog.tableDates().hasRetention()
        || !catalog.level().isAtLeast(Level.V7)) {
      return Optional.empty();
    }
    BatchBuilder rows = new BatchBuilder(TYPES, 1);
    for (RelationId table : new TreeSet<>(catalog.tableDates().retainedFrom().keySet())) {
      long target =
          Math.max(
              epochCatalog
                  .horizons()
                  .roughTarget(
                      table,
                      Horizons.retentionOf(table, catalog).orElseThrow(),
                      time.earliestMicros()),
              epochCatalog.horizons().times().getOrDefault(table, Long.MIN_VALUE));
      Limit limit = new Limit(hasRoom ? target : Long.MIN_VALUE, false, false);
      long lastStaging = lastStagingOn(table, catalog);
      for (ShardWorker worker : localShards.runningWorkers()) {
        ExpiryPlan plan = worker.writes().expiryPlan();
        ExpiryPlan.Step step =
            plan.epoch() < lastStaging
                ? ExpiryPlan.Step.HELD
                : plan.steps().getOrDefault(table, ExpiryPlan.Step.HELD);
        limit = limit.and(new Limit(step.limit(), step.isDue(), step.isCrowded()));
      }
      Command.Horizon last = epochCatalog.horizons().lastStepOf(table).orElse(null);
      long micros =
          last == null || limit.micros() == target
              ? limit.micros()
              : rounded(limit.micros(), last.cutoffMicros());
      rows.add(
          1, (long) table.number(), micros, limit.isDue() ? 1L : 0L, limit.isCrowded() ? 1L : 0L);
    }
    return Optional.of(new Section(LANE, new Section.EveryNode(), 0, rows.build()));
  }

  /**
   * A barrier has come with these limits, which {@code before} governed. The next epoch is current.
   */
  void heard(Map<RelationId, Limit> limits, CatalogVersion before, ClusterTime time) {
    toLog.clear();
    if (ownsFirstShard
        && !time.equals(ClusterTime.UNKNOWN)
        && !limits.isEmpty()
        && knowsAllWindows()) {
      limits.forEach((table, limit) ->
          recordFor(table, limit, before, time).ifPresent(step -> toLog.add(step.encode())));
    }
  }

  /** The records to log in the current epoch, which is about to close. They come only once. */
  List<byte[]> takeRecords() {
    List<byte[]> records = List.copyOf(toLog);
    toLog.clear();
    return records;
  }

  private Optional<Command> recordFor(
      RelationId table, Limit limit, CatalogVersion before, ClusterTime time) {
    EpochCatalog epochCatalog = catalogHistory.epochCatalog();
    CatalogVersion catalog = epochCatalog.catalog();
    TableOptions.Retention retention = Horizons.runningRetentionOf(table, catalog).orElse(null);
    // No shard has had its say on a large write that has only just begun.
    if (retention == null
        || (!catalog.equals(before) && lastStagingOn(table, catalog) == catalogHistory.current())) {
      return Optional.empty();
    }
    Horizons horizons = epochCatalog.horizons();
    Command.Horizon last = horizons.lastStepOf(table).orElse(null);
    long horizon = last == null ? Long.MIN_VALUE : last.micros();
    long lastStart = last == null ? Long.MIN_VALUE : last.startMicros();
    if (!time.isInDoubt()
        && lastStart > retention.horizon(time.latestMicros()) + retention.micros()) {
      return Optional.of(new Command.RestartHorizon(table));
    }
    ShortWindows windows = horizons.windowsOf(table);
    long passed = retention.horizon(time.earliestMicros());
    long next = horizon;
    if (last != null && last.isDraining()) {
      // The step hides the rows that no sweep has taken, so a window that has become short since
      // the last one must leave with it.
      if (limit.isCrowded()
          || limit.micros() < horizon
          || !windows.haveEnded(horizon, Math.max(passed, lastStart))) {
        return Optional.empty();
      }
    } else {
      if (limit.isDue() || horizons.isStale(table, retention, time.earliestMicros())) {
        next = Math.min(limit.micros(), windows.horizonFor(passed));
      }
      if (next <= horizon) {
        return Optional.empty();
      }
    }
    long start = Math.max(lastStart, Math.min(passed, windows.endAfter(next)));
    long left =
        horizons
            .lastRecordOf(table)
            .map(Command.Horizon::leftMicros)
            .orElse(Command.Horizon.NO_TIME);
    return Optional.of(
        new Command.Horizon(
            table,
            next,
            retention.micros(),
            time,
            limit.isCrowded(),
            start,
            next < left ? left : Command.Horizon.NO_TIME));
  }

  /** An earlier release's view names its windows only once it has been bound again. */
  private boolean knowsAllWindows() {
    EpochCatalog now = catalogHistory.epochCatalog();
    return now.catalog().level().isAtLeast(Level.V8)
        && now.suspendedViews().stream()
            .noneMatch(view ->
                view.planVersion() < Relation.View.FIRST_KEPT_PLAN_VERSION
                    && now.plan().suspension(view.id()).filter(Suspension::isPassing).isPresent()
                    && now.building().stream().noneMatch(change -> change.replaces(view.id())));
  }

  /** The first epoch of a table's newest staging table, or 0. */
  private static long lastStagingOn(RelationId table, CatalogVersion catalog) {
    return StagingTable.allIn(catalog).stream()
        .filter(staging -> staging.target().equals(table))
        .mapToLong(staging -> catalog.firstVersion(staging.id()))
        .max()
        .orElse(0);
  }

  private static long rounded(long limit, long horizon) {
    if (limit <= horizon) {
      return horizon;
    }
    long length = limit - horizon;
    return horizon + (length & -Math.max(1, Long.highestOneBit(length) >>> (STEP_BITS - 1)));
  }
}
