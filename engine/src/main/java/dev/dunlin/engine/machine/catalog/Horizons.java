package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.TableHorizon;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The horizon of each table that has one. The table holds its rows from that time on. It moves only
 * by a {@link Command.Horizon} record, so every shard has the same one for an epoch, also in a
 * replay. Immutable.
 */
public final class Horizons {
  public static final Horizons NONE = new Horizons(new TreeMap<>(), Map.of());

  /**
   * While no row is due, a horizon moves only once it lags by this, or by this part of the
   * retention.
   */
  private static final long IDLE_LAG_MICROS_MAX = 60 * Timestamps.SECOND;

  private static final int IDLE_LAG_PART = 16;

  /** The record that has set a horizon, and the first epoch that has it. */
  private record Entry(Command.Horizon step, long since) {}

  private final SortedMap<RelationId, Entry> byTable;
  private final Map<RelationId, ShortWindows> windows;
  private final Map<RelationId, Long> times = new TreeMap<>();
  private final Map<RelationId, TableHorizon> forViews = new TreeMap<>();

  private Horizons(SortedMap<RelationId, Entry> byTable, Map<RelationId, ShortWindows> windows) {
    this.windows = windows;
    this.byTable = byTable;
    byTable.forEach((table, entry) -> {
      Command.Horizon step = entry.step();
      if (step.micros() != Command.Horizon.NO_TIME) {
        times.put(table, step.micros());
      }
      forViews.put(
          table,
          new TableHorizon(
              step.micros(),
              step.cutoffMicros(),
              step.retentionMicros(),
              step.startMicros(),
              step.leftMicros()));
    });
  }

  /** A table's retention, if it is in the catalog and has one. */
  public static Optional<TableOptions.Retention> retentionOf(
      RelationId id, CatalogVersion catalog) {
    return catalog.find(id).orElse(null) instanceof Relation.Table table
        ? table.options().retention()
        : Optional.empty();
  }

  /** A table's retention, unless its expiry is paused. */
  public static Optional<TableOptions.Retention> runningRetentionOf(
      RelationId id, CatalogVersion catalog) {
    return retentionOf(id, catalog).filter(kept -> !kept.isPaused());
  }

  public ShortWindows windowsOf(RelationId table) {
    return windows.getOrDefault(table, ShortWindows.NONE);
  }

  /** About where the clock would have a table's horizon. No answer may rest on it. */
  public long roughTarget(RelationId table, TableOptions.Retention retention, long nowMicros) {
    return windowsOf(table).roughHorizonFor(retention.horizon(nowMicros));
  }

  /** About what the next step would make of a table's horizon. No answer may rest on it. */
  public TableHorizon roughlyAfter(
      RelationId table, TableOptions.Retention retention, long nowMicros, long limitMicros) {
    long micros =
        Math.max(
            times.getOrDefault(table, Long.MIN_VALUE),
            Math.min(limitMicros, roughTarget(table, retention, nowMicros)));
    return new TableHorizon(
        micros,
        micros,
        retention.micros(),
        Math.max(micros, retention.horizon(nowMicros)),
        Command.Horizon.NO_TIME);
  }

  /** Whether a horizon lags so far that it is to move even if no row is due. */
  public boolean isStale(RelationId table, TableOptions.Retention retention, long nowMicros) {
    return times.getOrDefault(table, Long.MIN_VALUE)
        < roughTarget(table, retention, nowMicros) - slackMicros(retention);
  }

  /** How far a horizon may be from where the clock would have it. */
  static long slackMicros(TableOptions.Retention retention) {
    return Math.min(IDLE_LAG_MICROS_MAX, retention.micros() / IDLE_LAG_PART);
  }

  /** Not to be changed. */
  public Map<RelationId, Long> times() {
    return times;
  }

  /** Not to be changed. */
  public Map<RelationId, TableHorizon> forViews() {
    return forViews;
  }

  /**
   * The time by which to judge the age of a table's new rows. It is ahead of the clock while the
   * horizon is, as after the retention was made longer, or while the clock is unknown.
   */
  public long clockFor(Relation.Table table, long clockMicros) {
    TableHorizon horizon = forViews.get(table.id());
    Optional<TableOptions.Retention> retention = table.options().retention();
    return horizon == null || retention.isEmpty()
        ? clockMicros
        : Math.max(clockMicros, horizon.startMicros() + retention.get().lagMicros());
  }

  public Optional<Command.Horizon> lastStepOf(RelationId table) {
    return lastRecordOf(table).filter(_ -> times.containsKey(table));
  }

  /** It may only say which windows have left. */
  public Optional<Command.Horizon> lastRecordOf(RelationId table) {
    return Optional.ofNullable(byTable.get(table)).map(Entry::step);
  }

  /** A table's horizon in an epoch up to the one that these are of, if that is still known. */
  public Optional<TableHorizon> at(RelationId table, long epoch) {
    return Optional.ofNullable(byTable.get(table))
        .filter(entry -> entry.since() <= epoch)
        .map(_ -> forViews.get(table));
  }

  Horizons with(Map<RelationId, ShortWindows> others) {
    return others.equals(windows) ? this : new Horizons(byTable, others);
  }

  Horizons after(Command.Horizon step, long epoch) {
    Command.Horizon last = lastStepOf(step.table()).orElse(null);
    if (last != null
        && step.micros() <= last.micros()
        && step.cutoffMicros() <= last.cutoffMicros()) {
      return this;
    }
    SortedMap<RelationId, Entry> next = new TreeMap<>(byTable);
    next.put(step.table(), new Entry(step, epoch));
    return new Horizons(next, windows);
  }

  /** A longer retention leaves a horizon where it is. None, or another event time, ends it. */
  Horizons after(CatalogVersion before, CatalogVersion catalog, Set<RelationId> restarted) {
    SortedMap<RelationId, Entry> next = new TreeMap<>(byTable);
    next.keySet()
        .removeIf(table ->
            restarted.contains(table) || !columnOf(table, before).equals(columnOf(table, catalog)));
    return next.size() == byTable.size() ? this : new Horizons(next, windows);
  }

  /** Records with the effect of all so far, which checkpoints keep in their place. */
  List<CatalogStateMachine.Dated> standing() {
    return byTable.values().stream()
        .map(entry -> new CatalogStateMachine.Dated(entry.since(), entry.step()))
        .toList();
  }

  private static Optional<Integer> columnOf(RelationId table, CatalogVersion catalog) {
    return retentionOf(table, catalog).map(TableOptions.Retention::column);
  }
}
