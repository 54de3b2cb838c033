package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.dataflow.TableHorizon;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Slice;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.ExpiryReadAhead;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One shard's tables, with their clock, remembered outcomes and source positions. It follows the
 * catalog, serves reads, and collects each epoch's changes, which {@link TableWrites} makes.
 */
final class Tables {
  final StagingTables stagingTables = new StagingTables();
  final SubscribedTables subscribedTables = new SubscribedTables();
  final DrainPace drainPace = new DrainPace();

  /** The tables whose {@link Command.Guard} has won the epoch that is closing. */
  final Set<RelationId> guarded = new HashSet<>();

  private final Map<RelationId, Table> tables = new TreeMap<>();

  /**
   * Only the tables whose rows may be over {@link WidestRow#NARROW_BYTES}. Any thread may read it.
   */
  private final Map<RelationId, Long> widestRowBytes = new ConcurrentHashMap<>();

  /** The tables whose stored rows have all been measured. Any thread may read it. */
  private final Set<RelationId> measured = ConcurrentHashMap.newKeySet();

  private final Shard shard;
  private final LsmTree state;
  private final SourcePlaces sourcePlaces;
  final RestoredPlaces restoredPlaces;

  /** The weights of its rows add up to the shard's clock. */
  private final RowSet clock;

  private DeduplicationStore deduplicationStore;
  private EpochDates dates;
  private CatalogVersion followed = CatalogVersion.EMPTY;
  private Horizons horizons = Horizons.NONE;
  private long clockMicros;

  /** The time that the node has last heard of. It is not logged, so it only advises. */
  private volatile long heardMicros;

  /** The last epoch in which the shard kept something that is to last for a set time. */
  private long lastToDate;

  private volatile ExpiryPlan expiryPlan = ExpiryPlan.NONE;

  /** The tree is empty so far. */
  Tables(Shard shard, LsmTree state) {
    this.shard = shard;
    this.state = state;
    deduplicationStore = new DeduplicationStore(state);
    dates = new EpochDates(state);
    sourcePlaces = new SourcePlaces(state);
    restoredPlaces = new RestoredPlaces(state);
    clock = state.open(Store.CLOCK.number(0), Store.SMALL).withoutPastVersions();
  }

  /** The tree now starts from a cut that has this catalog. Only a few small stores are read. */
  void opened(long cut, CatalogVersion catalog) {
    deduplicationStore = new DeduplicationStore(state);
    dates = new EpochDates(state);
    clockMicros = 0;
    clock.latest().scan(Arc.WHOLE, rows -> clockMicros += Arrays.stream(rows.weights()).sum());
    lastToDate = deduplicationStore.isEmpty() ? 0 : cut;
    tables.values().forEach(table -> table.release(cut));
    tables.clear();
    measured.clear();
    stagingTables.clear();
    followed = CatalogVersion.EMPTY;
    for (Relation relation : Lists.concat(catalog.relations(), List.copyOf(HiddenTables.ALL))) {
      if (relation instanceof Relation.Table) {
        Table table = table(relation.id(), catalog);
        table.written.openAt(cut);
        publishWidth(table);
        deduplicationStore.openAnswersOf(relation.id());
      }
    }
  }

  /** Takes the horizons of that cut. */
  void openAt(long cut, Horizons ofCut) {
    horizons = ofCut;
    tables.forEach((id, table) -> table.openAt(cut, ofCut.lastStepOf(id)));
  }

  /** To be called before each logged input of an epoch, and before its close. */
  void enter(long epoch, EpochCatalog epochCatalog) {
    if (!horizons.equals(epochCatalog.horizons())) {
      horizons = epochCatalog.horizons();
      CatalogVersion catalog = epochCatalog.catalog();
      follow(catalog);
      horizons.times().keySet().forEach(id -> table(id, catalog));
      tables.forEach((id, table) -> table.enter(epoch, horizons.lastStepOf(id)));
    }
  }

  /** Any thread may call. */
  void hearTime(long micros) {
    heardMicros = micros;
  }

  long clockMicros() {
    return clockMicros;
  }

  DeduplicationStore deduplicationStore() {
    return deduplicationStore;
  }

  Optional<Tagged> tombstones(Question.Tombstones question) {
    Batch all = question.keys().rows();
    Batch own = Hashing.within(all, all.columns(), shard::holds);
    return Optional.ofNullable(tables.get(question.table()))
        .map(table -> Tagged.of(0, table.tombstonesOf(own)));
  }

  /** Takes a source's piece, and gives the rows that are neither repeats nor outdated. */
  Mutation.Sourced sift(
      Mutation.Sourced piece, Relation.Table table, long epoch, long version, Level level) {
    Mutation.Sourced fresh = restoredPlaces.sift(sourcePlaces.sift(piece), table.primaryKey());
    return fresh.settledVersion().isEmpty()
        ? fresh
        : new KeyOrder(piece.source(), table, state)
            .sift(fresh, shard::holds, epoch, version, level);
  }

  void loadKeyOrder(Batch rows, Relation.Table table, long epoch) {
    Batch own =
        Hashing.within(rows, rows.columns().subList(0, table.primaryKey().size()), shard::holds);
    long[] sources = ((LongColumn) own.columns().getLast()).values();
    for (long source : Arrays.stream(sources).distinct().toArray()) {
      new KeyOrder((int) source, table, state)
          .load(own.where(row -> sources[row] == source).withColumns(0, own.width() - 1), epoch);
    }
  }

  List<Batch> anyTie(Question.SourceTie question) {
    Table table = tables.get(question.table());
    return table == null
        ? List.of()
        : new KeyOrder(question.source(), table.definition(), state).anyTie();
  }

  List<Batch> losers(Question.SourceLosers question) {
    Table table = tables.get(question.table());
    return table == null
        ? List.of()
        : new KeyOrder(question.source(), table.definition(), state).losers(question.firstPlaces());
  }

  boolean mayBeWritten(Question.Written question, long throughEpoch) {
    return question.tables().stream()
        .map(tables::get)
        .anyMatch(
            table -> table != null && table.written.mayHaveAny(question.after(), throughEpoch));
  }

  long nextPlace(Question.SourcePlace question) {
    return Math.max(sourcePlaces.next(question), restoredPlaces.next(question));
  }

  long widestRowBytes(RelationId table) {
    return widestRowBytes.getOrDefault(table, 0L);
  }

  /** Whether {@link #widestRowBytes} has the rows that an earlier release has saved too. */
  boolean isMeasured(RelationId table) {
    return measured.contains(table);
  }

  void measureSome(Table table) {
    boolean isDone = table.measureSome();
    publishWidth(table);
    if (isDone) {
      measured.add(table.definition().id());
    }
  }

  private void publishWidth(Table table) {
    if (table.widestRowBytes() > WidestRow.NARROW_BYTES) {
      widestRowBytes.put(table.definition().id(), table.widestRowBytes());
    }
  }

  void tick(Command.Tick tick, long epoch, CatalogVersion catalog) {
    follow(catalog);
    long stepMicros = tick.time().correct(clockMicros) - clockMicros;
    if (stepMicros != 0) {
      clock.add(epoch, new BatchBuilder(List.of(Type.BIGINT), 1).add(stepMicros, 0L).build());
      clockMicros += stepMicros;
    }
    dates.tick(epoch, tick.time());
    for (Slice slice : tick.slices()) {
      Table table = tables.get(slice.table());
      if (table != null && !catalog.isDropped(slice.table())) {
        table.expire(
            epoch,
            slice,
            clockMicros,
            tick.time(),
            rows -> stagingTables.unlisted(slice.table(), rows));
      }
    }
  }

  /** The shard has kept changes of an epoch for subscribers. */
  void needsDate(long epoch) {
    lastToDate = Math.max(lastToDate, epoch);
  }

  /** As of the last closed epoch. Any thread may call. */
  ExpiryPlan expiryPlan() {
    return expiryPlan;
  }

  /** Ends an epoch's inputs, and gives the changes of each table that had any. */
  Map<RelationId, Batch> close(long epoch, CatalogVersion catalog) {
    follow(catalog);

    sourcePlaces.close(epoch);
    if (deduplicationStore.close(epoch)) {
      needsDate(epoch);
    }
    Map<RelationId, Batch> changed = new TreeMap<>();
    tables.forEach((id, table) -> {
      Batch changes = table.close();
      if (changes != null) {
        changed.put(id, changes);
        publishWidth(table);
      }
    });
    return changed;
  }

  /**
   * Works out the {@link #expiryPlan} of an epoch that has just closed.
   *
   * @param isReady whether the shard could take the horizons to some times without a long read
   */
  void planExpiry(
      long epoch, CatalogVersion catalog, Predicate<Map<RelationId, TableHorizon>> isReady) {
    Map<RelationId, TableHorizon> next = new TreeMap<>();
    boolean hasBacklog = false;
    List<ExpiryPlan.Due> sweeps = new ArrayList<>();
    Map<RelationId, ExpiryPlan.Step> steps = new TreeMap<>();
    for (RelationId id : new TreeSet<>(catalog.tableDates().retainedFrom().keySet())) {
      ExpiryPlan.Step step =
          table(id, catalog)
              .planExpiry(epoch, heardMicros, horizons, drainPace.factor(), sweeps::add);
      steps.put(id, stagingTables.holdHorizonOf(id) ? ExpiryPlan.Step.HELD : step);
      TableOptions.Retention retention = Horizons.retentionOf(id, catalog).orElseThrow();
      next.put(id, horizons.roughlyAfter(id, retention, heardMicros, step.limit()));
      hasBacklog |= step.isDue() && step.limit() < horizons.roughTarget(id, retention, heardMicros);
    }
    drainPace.setBacklog(hasBacklog);
    if (!isReady.test(next)) {
      steps.replaceAll((_, step) -> step.held());
    }
    expiryPlan =
        new ExpiryPlan(
            epoch,
            steps,
            sweeps,
            deduplicationStore.sweepProgress(),
            deduplicationStore.earliestEpoch(),
            dates.dates(),
            lastToDate > dates.dates().lastEpoch());
  }

  /**
   * A table's changes as its subscribers see them.
   *
   * @param widened the tables whose prepared columns have been committed in this epoch
   */
  Batch shown(RelationId id, Batch stored, CatalogVersion catalog, List<RelationId> widened) {
    Batch rows = RowIds.hide(stored, requireNonNull(tables.get(id)).definition());
    return catalog.preparedTable(id).isEmpty() || widened.contains(id)
        ? rows
        : AddedColumns.first(rows, catalog.require(id).fields().size());
  }

  Map<RelationId, Long> sizes() {
    Map<RelationId, Long> sizes = new TreeMap<>();
    tables.forEach((id, table) -> sizes.put(id, table.rows().estimatedSize()));
    return sizes;
  }

  /** See {@link Table#bytesMax}. */
  Map<RelationId, Long> bytesMax() {
    Map<RelationId, Long> bytes = new TreeMap<>();
    tables.forEach((id, table) -> bytes.put(id, table.bytesMax()));
    return bytes;
  }

  /**
   * A table's rows at a version, with all the columns that it has by now. The operators of that
   * version may still read prepared columns that have since been rolled back.
   */
  void scan(
      RelationId id,
      long version,
      CatalogVersion catalogThen,
      Arc arc,
      ScanDemand demand,
      Consumer<Batch> out) {
    Table table = tables.get(id);
    if (table == null) {
      return;
    }

    Relation.Table wider = catalogThen.preparedTable(id).map(RowIds::stored).orElse(null);
    if (wider != null
        && !AddedColumns.startsWith(table.definition(), wider)
        && !AddedColumns.startsWith(
            table.definition(),
            RowIds.stored(withPreparedColumns(catalogThen.require(id), catalogThen)))) {
      int savedWidth = RowIds.widthIn(wider) + catalogThen.require(id).fields().size();
      table.scan(
          version,
          arc,
          ScanDemand.all(savedWidth),
          rows -> out.accept(AddedColumns.fit(AddedColumns.first(rows, savedWidth), wider)));
    } else {
      table.scan(version, arc, demand, out);
    }
  }

  void forEach(BiConsumer<RelationId, Table> out) {
    tables.forEach(out);
  }

  /** The rows of some distinct primary keys at a version. */
  void get(RelationId id, List<Column> keys, int size, long version, Consumer<Batch> out) {
    Table table = tables.get(id);
    if (table != null) {
      table.rows().read(version, (rows, to) -> rows.get(keys, size, to), out);
    }
  }

  void scan(Rel.Scan scan, long version, Optional<Probe> keys, Consumer<Batch> out) {
    Table table = tables.get(scan.relation());
    if (table != null) {
      table
          .rows()
          .read(
              version,
              (rows, to) ->
                  keys.ifPresentOrElse(
                      probe -> rows.getByHash(probe.hashes(), to), () -> rows.scan(Arc.WHOLE, to)),
              rows -> out.accept(RowIds.asScanned(rows, table.definition(), scan)));
    }
  }

  /** Empty if the shard has never had a row of it. */
  Optional<PinnedTable> pin(RelationId id, long version) {
    return Optional.ofNullable(tables.get(id)).map(table -> table.rows().pin(version));
  }

  /** Names the tables' rows that steps to these horizons would pass. */
  void expectExpiry(Map<RelationId, TableHorizon> next, ExpiryReadAhead.Expectations expectations) {
    next.forEach(
        (id, to) -> requireNonNull(tables.get(id)).expectExpiry(to.micros(), expectations));
  }

  void willReadExpired(RelationId id) {
    Optional.ofNullable(tables.get(id)).ifPresent(Table::willReadExpired);
  }

  /** The stored rows that a table's horizon has passed in an unfinished epoch. */
  LongRead.Slices expiredIn(RelationId id, long epoch) {
    Table table = tables.get(id);
    return table == null ? _ -> false : table.expiredIn(epoch);
  }

  OptionalLong oldUses(List<WriteId> names, EpochCatalog rules) {
    return deduplicationStore.oldUses(
        names, rules.endOfOldWrites(), rules.restored() == SavedCatalog.OldWrites.NONE);
  }

  long bytes() {
    return deduplicationStore.bytes();
  }

  void removeDropped(long finished, CatalogVersion catalog) {
    tables.forEach((id, table) -> {
      if (catalog.isDropped(id)) {
        table.release(finished);
      }
    });
    tables.keySet().removeIf(catalog::isDropped);
    widestRowBytes.keySet().removeIf(catalog::isDropped);
    measured.removeIf(catalog::isDropped);
    sourcePlaces.removeDropped(catalog.connectors());
    restoredPlaces.removeDropped(catalog.connectors());
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  void follow(CatalogVersion catalog) {
    if (catalog != followed) {
      if (catalog.changeSince(followed).come().stream()
          .anyMatch(each -> each.queryVersion() > 1 && followed.find(each.id()).isEmpty())) {
        // Subscribers may ask much later whether a rebuilt view has missed a write.
        tables.values().forEach(table -> table.written.keepGap());
      }
      followed = catalog;
      deduplicationStore.removeAnswersOf(catalog::isDropped);
      tables.forEach((id, table) ->
          catalog
              .find(id)
              .ifPresent(
                  now -> table.redefine(withPreparedColumns(now, catalog), catalog.level())));
      stagingTables.follow(catalog, id -> table(id, catalog), state);
      subscribedTables.follow(catalog);
    }
  }

  /** The table of a write. Throws if the write may not change it. */
  Table targetOf(Command.Write write, long epoch, CatalogVersion catalog) {
    requireReached(write.id(), epoch, catalog);
    Table table = table(write.table(), catalog);
    subscribedTables.checkMayWrite(write.id(), write.table());
    if (isStale(write.mutation().width(), table)) {
      throw StaleWrites.conflict(table.definition());
    }
    return table;
  }

  /** Whether a write of so many columns was made before a migration that has not seen it. */
  boolean isStale(int width, Table table) {
    return guarded.contains(table.definition().id())
        || StaleWrites.isFencedOff(width, table.definition());
  }

  static void requireReached(WriteId id, long epoch, CatalogVersion catalog) {
    if (id.isDatedAfter(catalog.numbering().versionOf(epoch))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "the producer %s is dated with a version that does not exist yet"
              .formatted(id.producer()));
    }
  }

  Table table(RelationId id, CatalogVersion catalog) {
    follow(catalog);
    Relation.Table definition = withPreparedColumns(catalog.require(id), catalog);
    return tables.computeIfAbsent(id, _ -> new Table(definition, catalog.level(), state));
  }

  private static Relation.Table withPreparedColumns(Relation declared, CatalogVersion catalog) {
    Relation.Table table = (Relation.Table) declared;
    return catalog
        .preparedTable(table.id())
        .map(wider ->
            catalog.level().isAtLeast(Level.V8)
                ? AddedColumns.widened(table, wider)
                : AddedColumns.widenedAsInFormat7(table, wider))
        .orElse(table);
  }
}
