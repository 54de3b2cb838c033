package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Slice;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.Cutoff;
import dev.dunlin.segment.ExpiryReadAhead;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StoreHorizon;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One table on one shard. It holds nothing but the open epoch's changes: its rows, of every version
 * that can be read, are in the LSM tree. It takes and gives them in their {@link RowIds#stored
 * stored} form.
 */
final class Table {
  private static final int MEASURED_ROWS = 4096;

  /** A sample of the times that expire next reaches this part of the retention ahead. */
  private static final int SAMPLED_PART = 32;

  /** A build reads a table ahead only if a scan of it takes more steps than this. */
  private static final int READ_AHEAD_STEPS_MIN = 4;

  private static final long NOT_DRAINING = Long.MAX_VALUE;

  /** The stage that asks for the rows of a step may be this many steps behind. */
  private static final int UNREAD_STEPS_MAX = 8;

  private final SegmentSettings settings;
  private final StoreHorizon horizon;
  private final @Nullable Tombstones tombstones;
  private final List<Batch> openChanges = new ArrayList<>();
  private Relation.Table definition;
  private TableRows rows;
  private TableBuilds builds;
  private KnownRows noTombstones;
  private Level level;

  final WrittenEpochs written = new WrittenEpochs();

  private final WidestRow widestRow;

  /** Formats 4 and 5 stored no widths. This is the widest row on the arc that has been measured. */
  private long measuredRowBytes;

  private long measuredTo;

  // Present while it has a retention.
  private @Nullable Sweep sweep;
  private @Nullable HorizonPace pace;

  /** While its horizon {@linkplain Command.Horizon#isDraining drains}, an epoch that had that. */
  private long drainsAfterEpoch = NOT_DRAINING;

  /** For so long after the horizon, rows have passed the retention, and stay for short windows. */
  private long graceMicros;

  /** How many steps its horizon has taken since anybody asked for the rows of one. */
  private int unreadSteps;

  Table(Relation.Table declared, Level level, LsmTree state) {
    this.level = level;
    settings = state.settings();
    horizon = state.newHorizon();
    definition = RowIds.stored(declared);
    rows = new TableRows(definition, horizon);
    builds = new TableBuilds(definition, rows, settings.stepRows());
    widestRow = new WidestRow(definition.id(), state, rows.scanCostRows() == 0);
    noTombstones = Tombstones.none(definition);
    tombstones =
        definition.options().revision().isPresent() ? new Tombstones(definition, state) : null;
    followRetention();
  }

  /** Follows an ALTER TABLE. To be called between epochs. */
  void redefine(Relation.Table declared, Level newLevel) {
    level = newLevel;
    Relation.Table stored = RowIds.stored(declared);
    if (!stored.equals(definition)) {
      definition = stored;
      rows = new TableRows(definition, horizon);
      builds = new TableBuilds(definition, rows, settings.stepRows());
      followRetention();
    }
  }

  Relation.Table definition() {
    return definition;
  }

  TableRows rows() {
    return rows;
  }

  TableBuilds builds() {
    return builds;
  }

  /** Not if its event time was added later, since its older rows then leave with no change. */
  boolean isWorthReadingAhead() {
    return (sweep == null || sweep.timeColumn() < AddedColumns.firstWidth(definition))
        && rows.scanCostRows() > (long) READ_AHEAD_STEPS_MIN * settings.stepRows();
  }

  /** Gives rows that add up to at least the demanded ones of an arc, at a version. */
  void scan(long version, Arc arc, ScanDemand demand, Consumer<Batch> out) {
    builds.scan(version, horizon.at(version), arc, demand, out);
  }

  /** Reads what the keys of some rows hold. The judge serves for each key until that is changed. */
  Judge judgeFor(Batch mutated) {
    return judgeFor(read(mutated, Long.MAX_VALUE));
  }

  TableRows.Read read(Batch mutated, long bytesMax) {
    return rows.of(KnownRows.distinctKeys(mutated, definition.primaryKey()), bytesMax);
  }

  Judge judgeOfEmpty() {
    return Judge.ofEmpty(definition, level);
  }

  Judge judgeFor(TableRows.Read read) {
    return new Judge(
        definition,
        rows.known(read),
        tombstones == null ? noTombstones : tombstones.of(read.keys()),
        level);
  }

  /** The tombstones of some distinct keys, as rows that delete them at their revisions. */
  Batch tombstonesOf(Batch keys) {
    return DryRun.deletes(requireNonNull(tombstones).found(keys), definition);
  }

  /** About the most that its rows take. With no texts or other objects, their width is known. */
  long bytesMax() {
    List<Type> types = definition.types();
    return rows.estimatedSize()
        * (types.stream().allMatch(Type::heldAsLong)
            ? Long.BYTES * (types.size() + 1L)
            : Math.min(widestRow.seenBytes(), widestRowBytes()));
  }

  long widestRowBytes() {
    return Math.max(widestRow.bytes(), measuredRowBytes);
  }

  /** Looks at the widths of some more stored rows, and says whether it has seen all by now. */
  boolean measureSome() {
    if (measuredTo < Arc.TURN) {
      long length = Arc.TURN * MEASURED_ROWS / Math.max(1, rows.scanCostRows());
      Arc arc = new Arc(measuredTo, Math.min(Arc.TURN, measuredTo + Math.max(1, length)));
      rows.scan(
          arc,
          TimeRange.ALL,
          some -> measuredRowBytes = Math.max(measuredRowBytes, RowBytes.widest(some)));
      measuredTo = arc.to();
    }
    return measuredTo == Arc.TURN;
  }

  void apply(long epoch, Judge judge, Effects effects) {
    Batch all = judge.rows().changesOf(effects.puts());
    // A source's or a large write's rows were judged earlier. One may have expired on its way.
    Batch changes = horizon.latest().kept(all);
    widestRow.note(epoch, changes);
    if (!changes.isEmpty()) {
      written.add(epoch);
    }
    change(epoch, changes);
    if (sweep != null && pace != null) {
      sweep.written(changes);
      pace.written(epoch, changes);
    }
    effects
        .tombstones()
        .ifPresent(
            puts -> requireNonNull(tombstones).add(epoch, judge.tombstones().changesOf(puts)));
    if (tombstones != null && changes.size() < all.size()) {
      tombstones.rememberExpired(
          epoch, horizon.latest().expired(all), definition, ClusterTime.UNKNOWN);
    }
  }

  /**
   * The time by which the age of a new row is judged. A longer retention leaves the horizon ahead.
   */
  long clockFor(long clockMicros) {
    Cutoff cutoff = horizon.latest();
    return definition
        .options()
        .retention()
        .filter(kept -> kept.column() == cutoff.column())
        .map(kept -> Math.max(clockMicros, cutoff.time() + graceMicros + kept.lagMicros()))
        .orElse(clockMicros);
  }

  /** Takes the horizon of the cut that the shard is opened at. */
  void openAt(long cut, Optional<Command.Horizon> step) {
    followStep(cut, step);
    horizon.moveTo(cut, cutoffOf(step));
  }

  /** Takes the horizon of an epoch, before any of its input. */
  void enter(long epoch, Optional<Command.Horizon> step) {
    followStep(epoch, step);
    Cutoff cutoff = cutoffOf(step);
    if (cutoff.equals(horizon.latest())) {
      return;
    }
    if (!cutoff.covers(horizon.latest())) {
      builds.readAheads().forEach(BuildReadAhead::clear);
    }
    builds.readAheads().forEach(ahead -> ahead.noteEpoch(epoch));
    horizon.moveTo(epoch, cutoff);
    if (step.isEmpty()) {
      followRetention();
      return;
    }
    requireNonNull(pace).stepped();
    unreadSteps++;
    if (tombstones != null) {
      Tombstones graves = tombstones;
      LongRead.Slices expired = expiredIn(epoch);
      for (boolean more = true; more; ) {
        more =
            expired.advance(
                old -> graves.rememberExpired(epoch, old, definition, step.get().now()));
      }
    }
    rows.removeFilled(epoch);
  }

  /** The rows that the horizon has passed in an unfinished epoch. */
  LongRead.Slices expiredIn(long epoch) {
    unreadSteps = horizon.risesIn(epoch) ? 0 : unreadSteps;
    return rows.expiredIn(epoch);
  }

  /** A view wants the rows of the next step, even if none has wanted those of the last ones. */
  void willReadExpired() {
    unreadSteps = 0;
  }

  /** Names the rows that a step to a time would pass, unless nobody seems to want those. */
  void expectExpiry(long to, ExpiryReadAhead.Expectations expectations) {
    if (sweep != null && unreadSteps <= UNREAD_STEPS_MAX) {
      rows.expectExpiry(sweep.timeColumn(), to, expectations);
    }
  }

  /** It has been dropped, and every epoch that had it has finished. */
  void release(long epoch) {
    horizon.close(epoch);
  }

  private void followStep(long epoch, Optional<Command.Horizon> step) {
    graceMicros = step.map(to -> to.startMicros() - to.micros()).orElse(0L);
    drainsAfterEpoch =
        step.filter(Command.Horizon::isDraining).isPresent()
            ? Math.min(drainsAfterEpoch, epoch)
            : NOT_DRAINING;
  }

  private Cutoff cutoffOf(Optional<Command.Horizon> step) {
    return step.map(to -> new Cutoff(requireNonNull(sweep).timeColumn(), to.cutoffMicros()))
        .orElse(Cutoff.NONE);
  }

  /** Adds those rows of a backup whose keys it does not have yet. */
  void load(long epoch, Batch saved) {
    Batch all = horizon.latest().kept(AddedColumns.fit(saved, definition));
    Batch keys = all.withColumns(all.columns(definition.primaryKey()));
    Batch fresh = rows.known(rows.of(keys, Long.MAX_VALUE)).lookup(all).missingOf(all);
    widestRow.note(epoch, fresh);
    change(epoch, fresh);
    if (pace != null) {
      pace.written(epoch, fresh);
    }
  }

  /** The same for tombstones, whose first columns are {@code keys}. */
  void loadTombstones(long epoch, Batch keys, Batch saved) {
    Tombstones graves = requireNonNull(tombstones);
    graves.add(epoch, graves.of(keys).lookup(saved).missingOf(saved));
  }

  /** The rows that a piece wrote or removed, with the columns that its client knows and reads. */
  Batch returned(Command.Write write, Batch puts) {
    Batch touched = Batch.inserts(puts.columns(), puts.size());
    Batch known = RowIds.hide(AddedColumns.first(touched, write.mutation().width()), definition);
    List<Column> cells = new ArrayList<>(known.columns());
    int ids = RowIds.widthIn(definition);
    for (int c : write.unreturned()) {
      cells.set(
          c, Batch.nulls(definition.types().subList(ids + c, ids + c + 1), puts.size()).getFirst());
    }
    return known.withColumns(cells);
  }

  /** Reports on its sweeps, and gives its horizon's next step. It has a retention. */
  ExpiryPlan.Step planExpiry(
      long epoch, long nowMicros, Horizons horizons, double factor, Consumer<ExpiryPlan.Due> out) {
    TableOptions.Retention retention = definition.options().retention().orElseThrow();
    if (retention.isPaused()) {
      // What is written meanwhile must not pay for one huge step after the pause.
      requireNonNull(pace).stepped();
      return ExpiryPlan.Step.HELD;
    }
    ExpiryPlan.Progress sizes =
        requireNonNull(sweep).progress(rows.estimatedSize(), rows.meanRowBytes());
    boolean isDraining = drainsAfterEpoch != NOT_DRAINING;
    ExpiryPlan.Step step =
        requireNonNull(pace)
            .next(
                epoch,
                horizon.latest().time(),
                horizons.roughTarget(definition.id(), retention, nowMicros),
                retention.micros() / SAMPLED_PART,
                rows,
                sizes,
                widestRowBytes(),
                factor);
    out.accept(
        new ExpiryPlan.Due(
            definition.id(), false, isDraining && step.isCrowded() ? 0 : Long.MAX_VALUE, sizes));
    if (tombstones != null) {
      long earliest =
          Math.clamp(tombstones.sweep.earliest(), Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);
      out.accept(
          new ExpiryPlan.Due(
              definition.id(),
              true,
              earliest + retention.tombstoneLagMicros(),
              tombstones.sweep.progress(tombstones.rowCount(), 0)));
    }
    return step;
  }

  /**
   * Removes what is both in a slice and past the retention. From level 7 on, those are only
   * tombstones, and the rows that a draining horizon has passed.
   *
   * @param unstaged gives those of some rows that no large write is about to change. The others
   *     must stay until it has, or it would bring them back
   */
  void expire(
      long epoch, Slice slice, long clockMicros, ClusterTime now, UnaryOperator<Batch> unstaged) {
    if (sweep == null || definition.options().isExpiryPaused()) {
      return;
    }
    TableOptions.Retention retention = definition.options().retention().orElseThrow();
    long earliestKept = retention.horizon(clockMicros);
    switch (slice) {
      case Slice.OnArc old when old.isOfTombstones() -> {
        if (tombstones != null && !now.isInDoubt()) {
          tombstones
              .sweep
              .take(
                  old.arc(),
                  level.isAtLeast(Level.V6)
                      ? clockMicros - retention.tombstoneLagMicros()
                      : earliestKept,
                  tombstones::scan)
              .forEach(taken -> tombstones.expire(epoch, taken, now));
        }
      }
      case Slice.OnArc old -> {
        if (level.isAtLeast(Level.V7)) {
          if (epoch <= drainsAfterEpoch) {
            return;
          }
          earliestKept = horizon.latest().time() + 1;
          requireNonNull(pace).swept(old.arc());
        }
        for (Batch due : sweep.take(old.arc(), earliestKept, rows::scan)) {
          Batch taken = level.isAtLeast(Level.V7) ? unstaged.apply(due) : due;
          if (taken.size() < due.size()) {
            sweep.stays(due);
          }
          change(epoch, taken.negate());
          if (tombstones != null) {
            tombstones.rememberExpired(epoch, taken, definition, now);
          }
        }
      }
      case Slice.Oldest oldest ->
          expireAsFormat4(epoch, oldest, sweep.timeColumn(), earliestKept, now);
    }
  }

  /** Runs some work, and says about how many bytes of changes that has made in this table. */
  long bytesChangedBy(Runnable work) {
    int before = openChanges.size();
    work.run();
    return openChanges.stream().skip(before).mapToLong(RowBytes::onHeap).sum();
  }

  /** Ends the open epoch, and gives its changes, if it had any. */
  @Nullable Batch close() {
    Batch changes = openChanges.isEmpty() ? null : Batch.concat(List.copyOf(openChanges));
    openChanges.clear();
    return changes;
  }

  /** Its rows left no tombstones, and a replay must give the versions that were seen. */
  private void expireAsFormat4(
      long epoch, Slice.Oldest slice, int timeColumn, long earliestKept, ClusterTime now) {
    for (Batch old : new Sweep(timeColumn).take(Arc.WHOLE, earliestKept, rows::scan)) {
      change(epoch, slice.rowsEnd().before(old, definition.primaryKey(), timeColumn).negate());
    }
    if (tombstones != null && !now.isInDoubt()) {
      Layout layout = Tombstones.layout(definition);
      for (Batch old :
          new Sweep(layout.timeColumn()).take(Arc.WHOLE, earliestKept, tombstones::scan)) {
        tombstones.expire(
            epoch, slice.tombstonesEnd().before(old, layout.key(), layout.timeColumn()), now);
      }
    }
  }

  private void change(long epoch, Batch changes) {
    if (!changes.isEmpty()) {
      rows.add(epoch, changes);
      builds.readAheads().forEach(ahead -> ahead.add(epoch, changes));
      openChanges.add(changes);
    }
  }

  private void followRetention() {
    sweep = definition.options().retention().map(kept -> new Sweep(kept.column())).orElse(null);
    unreadSteps = 0;
    pace = sweep == null ? null : new HorizonPace(sweep.timeColumn(), settings);
  }
}
