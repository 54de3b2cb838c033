package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.BackupBlock;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.RoutedOutcome;
import dev.dunlin.engine.message.RoutedRows;
import dev.dunlin.engine.message.Slice;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.EpochCatalog;
import dev.dunlin.engine.rules.Horizons;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's tables: applies each logged write once, and collects each epoch's changes. */
final class Tables {
  final StagingTables stagingTables = new StagingTables();
  private final SubscribedTables subscribedTables = new SubscribedTables();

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
  private final RestoredPlaces restoredPlaces;

  /** The weights of its rows add up to the shard's clock. */
  private final RowSet clock;

  private PreparedPieces prepared = new PreparedPieces();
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
    for (Relation relation : Lists.concat(catalog.relations(), List.of(ConnectorTables.PROGRESS))) {
      if (relation instanceof Relation.Table) {
        publishWidth(table(relation.id(), catalog));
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

  /** Takes a piece from the log. If somebody waits for it, {@code answer} hears by the close. */
  void take(
      Command.OfPiece command,
      long epoch,
      CatalogVersion catalog,
      Optional<Consumer<Outcome>> answer) {
    if (command instanceof Command.Prepare prepare) {
      boolean isInTime = prepare.epoch() == epoch;
      if (isInTime) {
        prepared.add(prepare, answer.isPresent());
      }
      answer.ifPresent(to ->
          to.accept(
              isInTime && prepared.knowsAllKeys()
                  ? judge(prepare, catalog)
                  : new Outcome.Postponed()));
    } else {
      prepared.inTurn(
          command,
          () -> {
            Outcome outcome = apply(command, epoch, catalog);
            answer.ifPresent(to -> to.accept(outcome));
          });
    }
  }

  /** Takes the pieces of many writes. {@code answer} hears of the unusual outcomes by the close. */
  void take(
      Command.RoutedWrites routed,
      long epoch,
      CatalogVersion catalog,
      Consumer<List<RoutedOutcome>> answer) {
    prepared.inTurn(
        routed,
        () -> {
          List<RoutedOutcome> unusual = new ArrayList<>();
          for (RoutedRows rows : routed.tables()) {
            PieceBatch batch =
                new PieceBatch(
                    rows,
                    routed.shard(),
                    epoch,
                    piece -> apply(piece, epoch, catalog),
                    unusual::add);
            if (routed.shard().equals(shard.id()) && isPlain(rows.table(), catalog)) {
              batch.applyTo(
                  new PieceBatch.Target(
                      table(rows.table(), catalog),
                      deduplicationStore,
                      clockMicros,
                      catalog.numbering().versionOf(epoch)));
            } else {
              batch.applyOneByOne();
            }
          }
          answer.accept(unusual);
        });
  }

  /** Whether a table exists, and no large write, subscription or uncommitted column concerns it. */
  private boolean isPlain(RelationId id, CatalogVersion catalog) {
    return catalog.find(id).isPresent()
        && catalog.preparedTable(id).isEmpty()
        && StagingTable.of(table(id, catalog).definition()).isEmpty()
        && !stagingTables.isAnyOn(id)
        && !subscribedTables.contains(id);
  }

  /** Applies the prepared pieces of these attempts, and drops the others. Call before the close. */
  void commit(List<Long> winners, long epoch, CatalogVersion catalog) {
    if (prepared.isEmpty()) {
      return;
    }
    prepared.finish(
        winners,
        piece -> {
          if (piece instanceof Command.Seal seal) {
            seal(seal, epoch, catalog);
          } else if (!(piece instanceof Command.Register receipt)) {
            // Its gateway has had the outcome since it was prepared.
            var _ = apply(piece, epoch, catalog, false);
          } else if (deduplicationStore.earlier(receipt.id(), receipt.from()) == null) {
            deduplicationStore.remember(
                receipt.id(),
                receipt.from(),
                epoch,
                new Outcome.Committed(epoch, receipt.description()));
          }
        });
    prepared = new PreparedPieces();
  }

  Outcome apply(Command.OfPiece command, long epoch, CatalogVersion catalog) {
    return apply(command, epoch, catalog, true);
  }

  private Outcome apply(
      Command.OfPiece command, long epoch, CatalogVersion catalog, boolean isAwaited) {
    if (command instanceof Command.Load load) {
      return orRejected(() -> load(load, epoch, catalog));
    }
    Outcome outcome = earlier(command, command.from(), catalog);
    if (outcome != null) {
      return outcome;
    }
    if (command instanceof Command.StagedWrite staged) {
      return stage(staged, epoch, catalog);
    }
    if (command instanceof Command.Claim claim) {
      return orRejected(() -> {
        requireReached(claim.id(), epoch, catalog);
        deduplicationStore.claim(claim.id(), claim.token(), epoch);
        requireClaim(claim.id(), claim.token());
        return Outcome.Passed.NO_ROWS;
      });
    }
    outcome =
        switch (command) {
          case Command.Register register ->
              orRejected(() -> {
                requireReached(register.id(), epoch, catalog);
                return new Outcome.Registered(register.description());
              });
          case Command.Write write when write.report() == Command.Report.EARLIER_OUTCOME ->
              new Outcome.Rejected(neverSaved());
          case Command.Write write -> applyNew(write, epoch, catalog);
          case Command.Refusal refusal -> new Outcome.Rejected(refusal.error());
          case Command.Claim _,
              Command.Prepare _,
              Command.StagedWrite _,
              Command.Seal _,
              Command.Load _ ->
              throw new IllegalArgumentException("it settles no piece: " + command);
        };
    // Rejections are remembered too: a late copy must not succeed after the client was told no.
    if (!(command instanceof Command.Write write) || catalog.level() == Level.V5) {
      deduplicationStore.remember(command.id(), command.from(), epoch, outcome);
    } else if (write.id().isOfGateway()) {
      deduplicationStore.rememberUnnamed(write.id(), write.from(), epoch, outcome, isAwaited);
    } else {
      deduplicationStore.rememberNamed(write.id(), write.from(), epoch, outcome, write.table());
    }
    return outcome;
  }

  /** The answer for a piece that must not be applied now, or null if it is new. */
  private @Nullable Outcome earlier(Command.OfPiece command, int from, CatalogVersion catalog) {
    Command.OfPiece piece =
        command instanceof Command.StagedWrite staged ? staged.piece() : command;
    return deduplicationStore.earlier(
        piece.id(),
        from,
        restored ->
            piece instanceof Command.Write write && catalog.find(write.table()).isPresent()
                ? RestoredWrite.answer(
                    restored,
                    write,
                    new KeyByKey(table(write.table(), catalog), write, clockMicros).keyHashes())
                : RestoredWrite.IN_PART);
  }

  /** After a split, each half takes its own keys of the whole's block, and all else. */
  private Outcome load(Command.Load load, long epoch, CatalogVersion catalog) {
    RestoreMarker.requireRestoring(load.backup(), catalog);
    BackupBlock block = load.block();
    RelationId owner = new RelationId(block.owner());
    Batch rows = block.rows();
    switch (block.kind()) {
      case ROWS -> {
        Table table = table(owner, catalog);
        table.load(
            epoch,
            Hashing.within(rows, rows.columns(table.definition().primaryKey()), shard::holds));
      }
      case TOMBSTONES -> {
        int keyWidth = rows.width() - 2;
        Batch own = Hashing.within(rows, rows.columns().subList(0, keyWidth), shard::holds);
        table(owner, catalog).loadTombstones(epoch, own.withColumns(0, keyWidth), own);
      }
      case WRITES -> deduplicationStore.loadWrites(rows, epoch);
      case FORGOTTEN_WRITES -> deduplicationStore.loadTraces(rows, epoch);
      case SOURCE_POSITIONS -> restoredPlaces.load(block.owner(), rows, epoch);
    }
    return new Outcome.Applied(epoch, Command.Write.END, Optional.empty(), Optional.empty());
  }

  /** Says what a prepared piece will come to if its attempt wins, and changes no row. */
  private Outcome judge(Command.Prepare prepare, CatalogVersion catalog) {
    if (prepare.piece() instanceof Command.Seal seal) {
      return orRejected(() -> {
        checkSeal(seal, catalog);
        return new Outcome.Prepared(
            Outcome.Passed.NO_ROWS, prepared.rivalsOf(prepare, new long[0]));
      });
    }
    Outcome earlier = earlier(prepare.piece(), prepare.from(), catalog);
    if (earlier instanceof Outcome.Rejected) {
      return earlier;
    }
    return orRejected(() -> {
      requireReached(prepare.id(), prepare.epoch(), catalog);
      if (prepare.piece() instanceof Command.Write write) {
        KeyByKey piece = new KeyByKey(table(write.table(), catalog), write, clockMicros);
        if (earlier == null) {
          subscribedTables.checkMayWrite(write.id(), write.table());
        }
        if (earlier == null
            && stagingTables.on(write.table()).stream()
                .anyMatch(stage -> stage.hasAny(write.mutation().rows()))) {
          return new Outcome.Postponed();
        }
        return new Outcome.Prepared(
            earlier != null
                ? earlier
                : new TrialMeter(write.mutation().rows().size())
                    .during(() -> piece.foresee(prepare.epoch())),
            prepared.rivalsOf(prepare, piece.keyHashes()));
      }
      if (earlier != null) {
        throw Conflicts.takenOver();
      }
      prepare.token().ifPresent(token -> requireClaim(prepare.id(), token));
      return new Outcome.Prepared(Outcome.Passed.NO_ROWS, prepared.rivalsOf(prepare, new long[0]));
    });
  }

  /** Judges a piece as if it were applied, and keeps what it comes to in its stage. */
  private Outcome stage(Command.StagedWrite staged, long epoch, CatalogVersion catalog) {
    WriteId pending = StagingTables.pendingName(staged.stage(), staged.id());
    Outcome outcome = deduplicationStore.earlier(pending, staged.from());
    if (outcome == null) {
      outcome = stageNew(staged, epoch, catalog);
      RelationId table = staged.piece().table();
      if (outcome instanceof Outcome.Applied && staged.id().isOfGateway()) {
        Outcome conflict = new Outcome.Rejected(Conflicts.in(table(table, catalog).definition()));
        deduplicationStore.rememberUnnamedOr(conflict, pending, staged.from(), epoch, outcome);
      } else {
        deduplicationStore.rememberNamed(pending, staged.from(), epoch, outcome, table);
      }
    }
    return outcome;
  }

  private Outcome stageNew(Command.StagedWrite staged, long epoch, CatalogVersion catalog) {
    Command.Write write = staged.piece();
    Table table;
    try {
      requireReached(write.id(), epoch, catalog);
      table = table(write.table(), catalog);
      subscribedTables.checkMayWrite(write.id(), write.table());
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
    Outcome conflict = new Outcome.Rejected(Conflicts.in(table.definition()));
    StagedRows into = stagingTables.find(staged.stage()).filter(StagedRows::takesRows).orElse(null);
    if (into == null) {
      return conflict;
    }
    KeyByKey piece = new KeyByKey(table, write, clockMicros);
    Batch rows = piece.rowsOn(shard);
    Batch all = into.takenOf(rows);
    into.isBlind =
        write.mutation() instanceof Mutation.Insert
            || (write.mutation() instanceof Mutation.Put put && !put.isPartial());
    // Only the pieces of a Put may share a key. Each lies over the ones before it.
    ListedRows under =
        write.mutation() instanceof Mutation.Put && into instanceof ListedRows own ? own : null;
    Batch free = all;
    for (StagedRows stage : stagingTables.on(write.table())) {
      free = stage.equals(under) ? free : stage.freeFor(into, free);
    }
    Outcome outcome =
        under == null
            ? piece.apply(
                rows,
                free,
                epoch,
                table::judgeFor,
                (judge, effects) -> into.add(epoch, judge, effects))
            : piece.apply(
                rows,
                free,
                epoch,
                under::judgeFor,
                (judge, effects) -> under.replace(epoch, judge, effects));
    // Its rows have passed a trial, so only another write can have made one fail.
    return outcome instanceof Outcome.Applied applied && free.size() == all.size()
        ? applied.in(staged.stage())
        : conflict;
  }

  private void checkSeal(Command.Seal seal, CatalogVersion catalog) {
    for (int place = 0; place < seal.stages().size(); place++) {
      Table target = table(seal.targets().get(place), catalog);
      subscribedTables.checkMayWrite(seal.id(), seal.targets().get(place));
      RelationId id = seal.stages().get(place);
      if (stagingTables.find(id).map(StagedRows::isOvertaken).orElse(true)
          || !deduplicationStore.canCopy(StagingTables.pendingName(id, seal.id()), seal.id())) {
        throw Conflicts.in(target.definition());
      }
    }
  }

  private void seal(Command.Seal seal, long epoch, CatalogVersion catalog) {
    follow(catalog);
    for (RelationId id : seal.stages()) {
      stagingTables.find(id).ifPresent(stage -> stage.isCommitted = true);
      deduplicationStore.copy(StagingTables.pendingName(id, seal.id()), seal.id(), epoch);
    }
  }

  Optional<Tagged> tombstones(Question.Tombstones question) {
    Batch all = question.keys().rows();
    Batch own = Hashing.within(all, all.columns(), shard::holds);
    return Optional.ofNullable(tables.get(question.table()))
        .map(table -> Tagged.of(0, table.tombstonesOf(own)));
  }

  long nextPlace(Question.SourcePlace question) {
    return Math.max(sourcePlaces.next(question), restoredPlaces.next(question));
  }

  private void requireClaim(WriteId name, long token) {
    if (!deduplicationStore.isClaimedBy(name, token)) {
      throw Conflicts.takenOver();
    }
  }

  private static Outcome orRejected(Supplier<Outcome> work) {
    try {
      return work.get();
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
  }

  private static SqlException neverSaved() {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the first try of this write did not finish, and its query now gives other rows")
        .withDetail("To save those that are missing, use a new name.");
  }

  private Outcome applyNew(Command.Write write, long epoch, CatalogVersion catalog) {
    Table table;
    try {
      requireReached(write.id(), epoch, catalog);
      table = table(write.table(), catalog);
      subscribedTables.checkMayWrite(write.id(), write.table());
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
    KeyByKey piece = new KeyByKey(table, write, clockMicros);
    if (StagingTable.of(table.definition()).isPresent()) {
      // To delete a row from a committed stage is to move it to its table.
      stagingTables
          .find(write.table())
          .ifPresent(stage ->
              stage.move(
                  piece.rowsOn(shard), epoch, stagingTables.on(stage.stagingTable.target())));
      return piece.untouched(epoch);
    }
    if (!(write.mutation() instanceof Mutation.Sourced sourced)) {
      return applyAfterStages(piece, write.table(), epoch);
    }
    // Guards were judged as the piece was prepared. Its own earlier rows may break them by now.
    return catalog.connectors().isDropped(sourced.source())
        ? new Outcome.Rejected(Violations.dropped())
        : applyAfterStages(
            new KeyByKey(
                table,
                write.with(
                    restoredPlaces.sift(
                        sourcePlaces.sift(sourced.unguarded()), table.definition().primaryKey())),
                clockMicros),
            write.table(),
            epoch);
  }

  private Outcome applyAfterStages(KeyByKey piece, RelationId table, long epoch) {
    stagingTables.on(table).forEach(stage -> stage.giveWay(piece.rowsOn(shard), epoch));
    return piece.apply(shard, epoch);
  }

  private static void requireReached(WriteId id, long epoch, CatalogVersion catalog) {
    if (id.isDatedAfter(catalog.numbering().versionOf(epoch))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER,
          "the producer %s is dated with a version that does not exist yet"
              .formatted(id.producer()));
    }
  }

  /** Answers a {@link Message.Try}. */
  Outcome tryOut(
      Command.Write write,
      Message.Try.Aim aim,
      Optional<RelationId> stage,
      long atMicros,
      CatalogVersion catalog) {
    // Once its first piece is settled, a trial could only find the write's own rows in the way.
    Outcome earlier = earlier(write, 0, catalog);
    boolean judges = aim != Message.Try.Aim.WEIGH;
    if (judges && earlier instanceof Outcome.Rejected) {
      return earlier;
    }
    // Partial rows come to their trial in another order, and so at other places.
    if (judges
        && earlier != null
        && !(write.mutation() instanceof Mutation.Put put && put.isPartial())
        && earlier(write, write.from(), catalog) instanceof Outcome.Applied saved) {
      return new Outcome.Settled(saved.to(), saved.returned().map(RowBytes::of).orElse(0L));
    }
    OptionalLong judgedAtMicros =
        judges && earlier == null
            ? OptionalLong.of(Math.max(atMicros, clockMicros))
            : OptionalLong.empty();
    return orRejected(() -> {
      Table table = table(write.table(), catalog);
      Trials trials = new Trials(stagingTables, prepared);
      Optional<StagedRows> moved = stagingTables.find(write.table());
      if (moved.isPresent()) {
        return trials.weighMove(write, table, moved.get().target);
      }
      if (!judges) {
        measureSome(table);
      }
      // The stage in its way could be that of its own first try.
      return judges && earlier != null
          ? new Trial(table, write, judgedAtMicros).run()
          : trials.run(write, table, judgedAtMicros, stage);
    });
  }

  long widestRowBytes(RelationId table) {
    return widestRowBytes.getOrDefault(table, 0L);
  }

  /** Whether {@link #widestRowBytes} has the rows that an earlier release has saved too. */
  boolean isMeasured(RelationId table) {
    return measured.contains(table);
  }

  private void measureSome(Table table) {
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
    prepared.inTurn(tick, () -> applyTick(tick, epoch, catalog));
  }

  private void applyTick(Command.Tick tick, long epoch, CatalogVersion catalog) {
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

  void forgetOutcomes(Command.Forget forget, long epoch, CatalogVersion catalog, long upgraded) {
    follow(catalog);
    prepared.inTurn(
        forget, () -> deduplicationStore.forget(forget, epoch, catalog.numbering(), upgraded));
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
    List<ExpiryPlan.Due> sweeps = new ArrayList<>();
    Map<RelationId, ExpiryPlan.Step> steps = new TreeMap<>();
    for (RelationId id : new TreeSet<>(catalog.tableDates().retainedFrom().keySet())) {
      ExpiryPlan.Step step = table(id, catalog).planExpiry(epoch, heardMicros, sweeps::add);
      steps.put(id, stagingTables.holdHorizonOf(id) ? ExpiryPlan.Step.HELD : step);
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
    return changed;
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

  /**
   * A table's rows at a version, with all the columns that it has by now. The operators of that
   * version may still read prepared columns that have since been rolled back.
   */
  void scan(RelationId id, long version, CatalogVersion catalogThen, Arc arc, Consumer<Batch> out) {
    Table table = tables.get(id);
    if (table == null) {
      return;
    }
    Consumer<Batch> fitting = out;
    Relation.Table wider = catalogThen.preparedTable(id).map(RowIds::stored).orElse(null);
    if (wider != null && !AddedColumns.startsWith(table.definition(), wider)) {
      int savedWidth = RowIds.widthIn(wider) + catalogThen.require(id).fields().size();
      fitting = rows -> out.accept(AddedColumns.fit(AddedColumns.first(rows, savedWidth), wider));
    }
    table.rows().read(version, (rows, to) -> rows.scan(arc, to), fitting);
  }

  /** The same for some distinct primary keys. */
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

  LongRead.Slices scanInSlices(Rel.Scan scan, long version) {
    Table table = tables.get(scan.relation());
    if (table == null) {
      return _ -> false;
    }
    Relation.Table definition = table.definition();
    LongRead.Slices slices = table.rows().scanInSlices(version);
    return out -> {
      if (!tables.containsKey(scan.relation())) {
        throw Violations.dropped();
      }
      return slices.advance(rows -> out.accept(RowIds.asScanned(rows, definition, scan)));
    };
  }

  /** The stored rows that a table's horizon has passed in an unfinished epoch. */
  LongRead.Slices expiredIn(RelationId id, long epoch) {
    Table table = tables.get(id);
    return table == null ? _ -> false : table.rows().expiredIn(epoch);
  }

  OptionalLong oldUses(List<WriteId> names, long upgraded) {
    return deduplicationStore.oldUses(names, upgraded);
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
  private void follow(CatalogVersion catalog) {
    if (catalog != followed) {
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

  private Table table(RelationId id, CatalogVersion catalog) {
    follow(catalog);
    Relation.Table definition = withPreparedColumns(catalog.require(id), catalog);
    return tables.computeIfAbsent(id, _ -> new Table(definition, catalog.level(), state));
  }

  private static Relation.Table withPreparedColumns(Relation declared, CatalogVersion catalog) {
    Relation.Table table = (Relation.Table) declared;
    return catalog
        .preparedTable(table.id())
        .map(wider -> AddedColumns.widened(table, wider))
        .orElse(table);
  }
}
