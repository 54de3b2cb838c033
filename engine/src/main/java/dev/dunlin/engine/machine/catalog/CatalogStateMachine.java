package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.RestoreStep;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.OpenedRelations;
import dev.dunlin.plan.connect.FedColumns;
import dev.dunlin.plan.legacy.OldChecks;
import dev.dunlin.plan.legacy.OldDefaults;
import dev.dunlin.plan.legacy.ReopenedViews;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Applies each epoch's notices. Every node has one and gives it the same notices in the same order,
 * so the loser of a race fails in the same way everywhere.
 */
public final class CatalogStateMachine {
  /** Hears how each notice ended. {@code version} is the first that the notice governs. */
  public interface Listener {
    void defined(long ticket, long version, boolean changed);

    void rejected(long ticket, SqlException error);

    /** An epoch's notices have thrown, and some are about to be refused for that. */
    default void failed(RuntimeException failure) {}

    /** These are the rules from now on. {@link #applied} follows. */
    default void published(EpochCatalog epochCatalog) {}

    /** The rules now hold all of these notices. */
    void applied(List<Command.ControlRecord> controlRecords, long version);
  }

  /** A notice, and the version from which it governs. */
  record Dated(long version, Command.ControlRecord controlRecord) {}

  /**
   * A gateway sends a definition again only until it has applied it, so a second copy comes within
   * a few epochs of the first.
   */
  static final long TICKET_EPOCHS = 100_000;

  /**
   * Starts a catalog snapshot that names its level. One of level 5 starts with no number as low as
   * this.
   */
  private static final int HAS_LEVEL = Integer.MIN_VALUE;

  private final TicketOutcomes listener;

  private final Interests interests = new Interests();
  private final Set<Long> tableChanges = new HashSet<>();

  // Of the epoch that is being applied. They wait for its definitions.
  private final List<Command.Horizon> horizonSteps = new ArrayList<>();
  private final List<Command.Horizon> restoredHorizons = new ArrayList<>();
  private final ViewWindows viewWindows = new ViewWindows();
  private final Set<RelationId> restarted = new HashSet<>();
  private final Set<RelationId> hidden = new HashSet<>();

  /** With the version at which each came, the oldest first. */
  private final SequencedMap<Long, Long> ticketsSeen = new LinkedHashMap<>();

  private final UnaryOperator<Planner> planners;
  private Planner planner = new SharedPlanner();
  private ViewChanges viewChanges;
  private long recapped;
  private long upgraded;
  private SavedCatalog.OldWrites restored = SavedCatalog.OldWrites.NONE;

  /** The backup whose restore has finished and is not confirmed, or 0. */
  private long unconfirmedRestore;

  private CatalogVersion catalog = CatalogVersion.EMPTY;
  private PartialVersions partialVersions = PartialVersions.NONE;
  private VersionClock clock = VersionClock.NONE;
  private Horizons horizons = Horizons.NONE;
  private ShareWaits shareWaits = ShareWaits.NONE;
  private EpochCatalog epochCatalog =
      new EpochCatalog(
          catalog,
          planner.plan(),
          Watches.NONE,
          List.of(),
          Map.of(),
          0,
          0,
          restored,
          partialVersions,
          clock,
          horizons,
          shareWaits);

  CatalogStateMachine(Listener listener) {
    this(listener, UnaryOperator.identity());
  }

  CatalogStateMachine(Listener listener, UnaryOperator<Planner> planners) {
    this.planners = planners;
    planner = planners.apply(planner);
    this.listener = new TicketOutcomes(listener);
    viewChanges = new ViewChanges(planner, this.listener);
  }

  EpochCatalog epochCatalog() {
    return epochCatalog;
  }

  /** To be called before the notices of an epoch are applied. */
  void planUnder(PlannedHorizons planned) {
    planner.setHorizons(planned.byTable());
  }

  /**
   * Applies the notices that govern from {@code version}. Gives the tickets of those that have
   * changed tables, on which commits may depend.
   */
  Set<Long> apply(List<Command.ControlRecord> controlRecords, long version) {
    tableChanges.clear();
    hidden.clear();
    CatalogVersion before = catalog;
    controlRecords.forEach(controlRecord -> take(controlRecord, version));
    if (!catalog.equals(before)) {
      viewChanges.stopUnmasked(catalog, version);
    }
    if (!catalog.equals(before) || !restarted.isEmpty()) {
      horizons = horizons.after(before, catalog, restarted);
      planRetentions(this::plannedViews, version);
    }
    // A node that starts from a checkpoint skips the epochs that have only passing notices.
    if (!catalog.level().isAtLeast(Level.V8)
        || controlRecords.stream().anyMatch(CatalogStateMachine::isLasting)) {
      catalog = viewChanges.endEpoch(catalog, version);
    }
    if (catalog.level().isAtLeast(Level.V7)) {
      catalog = catalog.rememberingRetentionsOf(before, version);
    }
    if (!catalog.equals(before) && catalog.level().isAtLeast(Level.V6)) {
      catalog =
          catalog.with(
              catalog.level().isAtLeast(Level.V8)
                  ? OpenedRelations.dated(before, catalog, version)
                  : ReopenedViews.dated(before, catalog, version));
    }
    if (!catalog.equals(before) && catalog.level().isAtLeast(Level.V8)) {
      catalog = catalog.rememberingNamesOf(before, version);
    }
    if (!catalog.equals(before)) {
      partialVersions = partialVersions.after(before, catalog, hidden, version);
      clock = clock.after(before, catalog, version);
    }
    moveHorizons(before, version);
    publish(controlRecords, version);
    return Set.copyOf(tableChanges);
  }

  /**
   * Whether checkpoints keep a notice until the next catalog snapshot. The others are
   * <em>passing</em>: only their {@link #standing} is kept, so what a lasting notice does must not
   * depend on them, except by the {@link PlannedHorizons}.
   */
  static boolean isLasting(Command.ControlRecord controlRecord) {
    return !(controlRecord instanceof Command.Watch
        || controlRecord instanceof Command.Clock
        || controlRecord instanceof Command.Horizon);
  }

  /** Gives false for a beginning that repeats a finished restore. */
  private boolean restore(RestoreStep step, long version) {
    boolean isRepeat = unconfirmedRestore != 0 && unconfirmedRestore == step.backup();
    if (step instanceof RestoreStep.Begin && isRepeat) {
      return false;
    }
    if (step instanceof RestoreStep.Confirm) {
      unconfirmedRestore = isRepeat ? 0 : unconfirmedRestore;
      return true;
    }
    catalog = Restores.apply(step, catalog, planner, version);
    if (step instanceof RestoreStep.Finish finish) {
      restoredHorizons.addAll(Restores.horizonsAfter(finish));
      listener.forgetThrough(version);
      if (catalog.level().isAtLeast(Level.V8)) {
        restored = step.catalog().oldWrites();
        upgraded = restored == SavedCatalog.OldWrites.NONE ? upgraded : version;
        unconfirmedRestore = step.backup();
      }
    }
    return true;
  }

  /** All that the lasting notices so far have come to. */
  Bytes catalogSnapshot() {
    WireWriter out = new WireWriter();
    if (catalog.level() != Level.V5) {
      catalog.level().write(out.writeInt(HAS_LEVEL));
      catalog.numbering().write(out.writeLong(upgraded));
    }
    if (catalog.level().isAtLeast(Level.V8)) {
      restored.write(out);
      out.writeLong(unconfirmedRestore);
    }
    planner.write(out);
    viewChanges.write(out);
    if (catalog.level() != Level.V5) {
      viewChanges.postponed.write(out);
    }
    catalog.write(out);
    out.writeMap(
        ticketsSeen, (ticket, to) -> to.writeLong(ticket), (version, to) -> to.writeLong(version));
    if (catalog.level() != Level.V5) {
      listener.write(out);
    }
    if (catalog.level().isAtLeast(Level.V7)) {
      partialVersions.write(out);
      clock.write(out);
      viewChanges.prepared.write(out);
    }
    if (catalog.level().isAtLeast(Level.V9)) {
      shareWaits.write(out);
    }
    return new Bytes(out.toBytes());
  }

  /** Goes on from the {@link #catalogSnapshot} of rules that govern from {@code version}. */
  void resume(Bytes catalogSnapshot, long version) {
    WireReader in = new WireReader(catalogSnapshot.array());
    Level level = Level.V5;
    Numbering numbering = Numbering.PLAIN;
    if (in.fork().readInt() == HAS_LEVEL) {
      var _ = in.readInt();
      level = Level.read(in);
      upgraded = in.readLong();
      numbering = Numbering.read(in);
    }
    restored =
        level.isAtLeast(Level.V8) ? SavedCatalog.OldWrites.read(in) : SavedCatalog.OldWrites.NONE;
    unconfirmedRestore = level.isAtLeast(Level.V8) ? in.readLong() : 0;
    planner = planners.apply(SharedPlanner.read(in));
    viewChanges = new ViewChanges(planner, listener);
    viewChanges.read(in);
    if (level != Level.V5) {
      viewChanges.postponed.read(in);
    }
    catalog = CatalogVersion.read(in, level, numbering);
    ticketsSeen.clear();
    ticketsSeen.putAll(in.readMap(WireReader::readLong, WireReader::readLong));
    if (level != Level.V5) {
      listener.read(in);
    }
    partialVersions = level.isAtLeast(Level.V7) ? PartialVersions.read(in) : PartialVersions.NONE;
    clock = level.isAtLeast(Level.V7) ? clock.read(in) : clock;
    if (level.isAtLeast(Level.V7)) {
      viewChanges.prepared.read(in);
    }
    shareWaits = level.isAtLeast(Level.V9) ? ShareWaits.read(in) : ShareWaits.NONE;
    planRetentions(List::of, version);
    recapped = version;

    SqlException unknown =
        new SqlException(
            SqlState.OUTCOME_UNKNOWN, "this node was cut off, and missed how the definition ended");
    ticketsSeen.keySet().stream()
        .filter(ticket -> !viewChanges.isWaiting(ticket))
        .forEach(ticket -> listener.rejected(ticket, unknown));
    publish(List.of(), version);
  }

  /** Notices that, in any order, have the same effect as all the passing ones so far. */
  List<Dated> standing() {
    return Lists.concat(interests.standing(), Lists.concat(clock.standing(), horizons.standing()));
  }

  /** Puts the standing at {@code version} in place of the effect of all passing notices. */
  void restore(List<Dated> standing, long version) {
    interests.clear();
    horizons = Horizons.NONE;
    for (Dated dated : standing) {
      if (dated.controlRecord() instanceof Command.Clock time) {
        clock = clock.set(time.micros(), dated.version());
      } else if (dated.controlRecord() instanceof Command.Horizon step) {
        horizons = horizons.after(step, dated.version());
      } else {
        take(dated.controlRecord(), dated.version());
      }
    }
    publish(standing.stream().map(Dated::controlRecord).toList(), version);
  }

  private void take(Command.ControlRecord controlRecord, long version) {
    switch (controlRecord) {
      case Command.Define define -> define(define, version);
      case Command.Build(BuildOrder.OverShare over) -> suspendForShare(over, version);
      case Command.Build(BuildOrder order) -> {
        // A definition that comes after its cancel is taken for a repeat.
        if (order instanceof BuildOrder.Cancel(long ticket)) {
          if (isNew(ticket, version)) {
            listener.rejected(ticket, ViewChanges.canceled());
          } else {
            tellAgain(ticket);
          }
        }
        viewChanges.obey(order, version);
      }
      case Command.Settle settle -> settle(settle, version);
      case Command.CatalogSnapshot _ -> {
        catalog = Authorship.withoutOldSignatures(catalog.trimmed(), viewChanges.waiting());
        if (!catalog.level().isAtLeast(Level.V6)) {
          // Other nodes may start from the catalog snapshot that format 5 has saved of this notice.
          catalog = catalog.with(catalog.access().forgettingDropped());
        }
        recapped = version;
      }
      case Command.Upgrade(Level level) -> upgrade(level, version);
      case Command.Renumber renumber -> renumber(renumber, version);
      case Command.Horizon step -> horizonSteps.add(step);
      case Command.RestartHorizon(RelationId table) -> restarted.add(table);
      case Command.Clock time -> clock = clock.after(time, version, catalog.level());
      case Command.Watch watch ->
          interests.set(watch.relation(), watch.node(), watch.interest(), version);
    }
  }

  /**
   * The view may have been protected or dropped since it was weighed, and several nodes may say so.
   */
  private void suspendForShare(BuildOrder.OverShare over, long version) {
    if (planner.suspension(over.view()).isPresent()
        || Shares.protectedViews(catalog).contains(over.view())) {
      return;
    }
    plannedViews().stream()
        .filter(view -> view.id().equals(over.view()))
        .findAny()
        .ifPresent(view -> {
          viewChanges.obey(over, version);
          shareWaits = shareWaits.suspending(view.origin(), version, over.atMillis());
        });
  }

  /**
   * It is a catalog snapshot too, so that no start after the next cut runs the older level's
   * notices.
   */
  private void upgrade(Level level, long version) {
    if (catalog.level().isAtLeast(level)) {
      return;
    }
    if (!catalog.level().trustsViews()) {
      upgradeFromBefore8(level, version);
    }
    catalog = catalog.with(level);
    viewChanges.stopDamaged(catalog, version);
    recapped = version;
  }

  /** Formats 4 to 7 lose their views' state, and have their stored definitions mended. */
  private void upgradeFromBefore8(Level level, long version) {
    boolean isFromLevel5 = catalog.level() == Level.V5;
    boolean reachesLevel7 = Level.V7.isReachedBy(catalog.level(), level);
    catalog = viewChanges.distrustAll(catalog.withoutPastVersions(), level, version).with(level);
    if (level.isAtLeast(Level.V8)) {
      catalog = catalog.with(FedColumns.upgraded(catalog.connectors(), catalog.relations()));
      catalog = SinkRules.upgraded(catalog, version);
    }
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.Table table) {
        Relation.Table kept =
            isFromLevel5 || level.isAtLeast(Level.V8) ? OldChecks.keptWorking(table, level) : table;
        kept = isFromLevel5 ? OldDefaults.keptWhole(kept) : kept;
        kept = reachesLevel7 ? OldChecks.keptInC(kept) : kept;
        catalog = kept.equals(table) ? catalog : catalog.altered(kept, version);
      }
    }
    if (isFromLevel5) {
      upgraded = catalog.isUnused() ? 0 : version;
    }
  }

  private void renumber(Command.Renumber notice, long epoch) {
    if (notice.roster() > catalog.numbering().roster()) {
      long firstInDoubt = Math.min(epoch - 1, notice.lastSharedEpoch()) + 1;
      catalog =
          catalog.with(
              catalog
                  .numbering()
                  .skipping(notice.roster(), epoch, notice.firstVersion(), firstInDoubt));
    }
  }

  /**
   * Rows expire only in a version that has no other change, or a subscriber could not tell their
   * expiry from a replace of its view, or from a large write.
   */
  private void moveHorizons(CatalogVersion before, long version) {
    for (Command.Horizon step : horizonSteps) {
      if (catalog.equals(before)
          && restarted.isEmpty()
          && catalog.tableDates().isForExpiry(version)
          && catalog.tableDates().retainedFrom().containsKey(step.table())
          && Horizons.runningRetentionOf(step.table(), catalog).isPresent()
          && !partialVersions.holdsExpiryOf(step.table(), version)) {
        horizons = horizons.after(step, version);
      }
    }
    restoredHorizons.forEach(step -> horizons = horizons.after(step, version));
    restoredHorizons.clear();
    horizonSteps.clear();
    restarted.clear();
  }

  /** Before level 7, each shard took back its old rows like any delete. */
  private void planRetentions(Supplier<List<Relation.View>> views, long version) {
    if (catalog.level().isAtLeast(Level.V7)) {
      planner.setRetentions(
          catalog.tableDates().retainedFrom().keySet().stream()
              .map(id -> (Relation.Table) catalog.require(id))
              .toList(),
          restarted,
          views,
          new Suspension(Suspension.RETENTION, version - 1, version, true));
    }
  }

  private List<Relation.View> plannedViews() {
    return Stream.concat(
            catalog.relations().stream()
                .filter(Relation.View.class::isInstance)
                .map(Relation.View.class::cast),
            viewChanges.waiting().stream().flatMap(change -> change.views().stream()))
        .toList();
  }

  private void publish(List<Command.ControlRecord> controlRecords, long version) {
    Plan plan = planner.endEpoch();
    horizons = horizons.with(viewWindows.in(catalog, viewChanges.waiting()));
    epochCatalog =
        new EpochCatalog(
            catalog,
            plan,
            interests.watches(catalog, plan),
            viewChanges.waiting(),
            viewChanges.postponed.all(),
            recapped,
            upgraded,
            restored,
            partialVersions,
            clock,
            horizons,
            shareWaits);
    listener.published(epochCatalog);
    listener.applied(controlRecords, version);
  }

  private boolean isNew(long ticket, long version) {
    while (!ticketsSeen.isEmpty()
        && ticketsSeen.firstEntry().getValue() < version - TICKET_EPOCHS) {
      ticketsSeen.pollFirstEntry();
    }
    return ticketsSeen.putIfAbsent(ticket, version) == null && !viewChanges.isWaiting(ticket);
  }

  private void settle(Command.Settle settle, long version) {
    long ticket = settle.ticket();
    var _ = isNew(ticket, version);
    if (catalog.level().isAtLeast(Level.V8)) {
      viewChanges.giveUpPostponed(ticket);
    }
    boolean mayBeForgotten =
        !listener.isMade(ticket)
            && !viewChanges.isWaiting(ticket)
            && listener.forgottenThrough() > 0
            && catalog.numbering().versionOf(listener.forgottenThrough()) > settle.sinceVersion();
    if (mayBeForgotten) {
      listener.rejected(
          ticket, new SqlException(SqlState.OUTCOME_UNKNOWN, "the catalog no longer remembers it"));
    } else {
      tellAgain(ticket);
    }
  }

  /** Its sender may still wait, if another has used the ticket up. A build tells when it ends. */
  private void tellAgain(long ticket) {
    if (Ticket.isDrawn(ticket) && !viewChanges.isWaiting(ticket)) {
      listener.tellAgain(ticket);
    }
  }

  private void define(Command.Define define, long version) {
    if (!isNew(define.ticket(), version)) {
      tellAgain(define.ticket());
      return;
    }
    try {
      if (!(define.definition() instanceof Definition.Restore)) {
        RestoreMarker.requireNone(catalog);
      }
      catalog = CatalogEdit.withoutStaleNames(catalog, viewChanges);
      CatalogVersion before = catalog;
      make(define.ticket(), define.definition(), define.author(), version);
      catalog = Authorship.signed(define, before, catalog);
    } catch (SqlException error) {
      listener.rejected(define.ticket(), error);
    }
  }

  private void make(long ticket, Definition definition, long author, long version) {
    Optional<String> name = definition.definedName();
    name.ifPresent(catalog.access().schemas()::checkIsNotInDropped);
    if (name.filter(catalog::isHeld).isPresent()) {
      // Its author tries again until the other transaction has ended.
      throw Violations.heldUp();
    }
    if (definition instanceof Definition.Uncommitted(Definition creation, StagedName holder)) {
      boolean isNew = catalog.find(name.orElseThrow()).isEmpty();
      if (!isNew && !(creation instanceof Definition.Create)) {
        // No rollback could bring back what it would replace.
        throw Violations.replaced(name.get());
      }
      make(ticket, creation, author, version);
      catalog = isNew ? catalog.holding(name.get(), holder) : catalog;
    } else if (definition instanceof Definition.Restore(RestoreStep step)) {
      Authorship.check(definition, author, catalog);
      listener.defined(ticket, version, restore(step, version));
    } else if (definition instanceof Definition.Prepare || definition.viewsToBuild().isEmpty()) {
      edit(ticket, definition, author, version);
    } else if (definition.needsPreparedCommit()) {
      throw SqlException.notSupported("a change under rebuilt views, outside a prepared commit");
    } else {
      build(ticket, definition, author, version);
    }
  }

  private void build(long ticket, Definition definition, long author, long version) {
    Authorship.checkWithLimits(definition, author, catalog);
    if (definition instanceof Definition.Create create && !CatalogEdit.isWanted(create, catalog)) {
      listener.defined(ticket, version, false);
      return;
    }
    if (definition instanceof Definition.Replace replace) {
      PlainViews.checkAllFit(replace, catalog);
    }
    catalog =
        Authorship.withOwner(
            definition,
            author,
            catalog,
            viewChanges.begin(ticket, definition.viewsToBuild(), catalog));
  }

  private void edit(long ticket, Definition definition, long author, long version) {
    // A new view may read what its own transaction has created, of which it names no holder.
    boolean seesAll =
        catalog.holders().isEmpty()
            || definition instanceof Definition.Rollback
            || definition.definedName().isPresent();
    if (!seesAll && !tryWithoutOthers(definition, author, version)) {
      listener.defined(ticket, version, false);
      return;
    }
    CatalogEdit edit = new CatalogEdit(catalog, viewChanges, version);
    boolean isChanged;
    try {
      isChanged = edit.apply(definition, author);
    } catch (SqlException error) {
      throw isOnlyHeldUp(definition, author, version) ? Violations.heldUp() : error;
    }
    edit.checkLeavesPreparedColumns();
    followPreparation(ticket, definition, edit, version);
    edit.unbuilt.forEach(
        definition instanceof Definition.Rollback
            ? name -> viewChanges.cancel(name, ViewChanges.rolledBack())
            : viewChanges::cancel);
    release(edit.dropped);
    edit.replacedPlainViews.forEach(viewChanges::abandonAllThatNeed);
    catalog = edit.catalog();
    if (definition instanceof Definition.ChangeTables || definition instanceof Definition.Batch) {
      tableChanges.add(ticket);
      hidden.addAll(edit.hidden);
    }
    if (!viewChanges.isWaiting(ticket)) {
      listener.defined(ticket, version, isChanged);
    }
  }

  /**
   * Starts, switches on or gives up the views of a prepared commit. If it throws, it has changed
   * nothing.
   */
  private void followPreparation(
      long ticket, Definition definition, CatalogEdit edit, long version) {
    if (definition instanceof Definition.Prepare(Definition.Batch batch)) {
      edit.toPrepare.ifPresent(change ->
          viewChanges.prepare(ticket, batch.preparation().orElseThrow(), change, edit.catalog()));
    } else if (definition instanceof Definition.Batch batch) {
      edit.newViews()
          .ifPresent(change ->
              viewChanges.commit(
                  batch.preparation().orElseThrow(CatalogEdit::outdatedPreparation),
                  change,
                  epochCatalog.plan(),
                  catalog.relations().stream()
                      .filter(old ->
                          old instanceof Relation.View && edit.catalog().find(old.id()).isEmpty())
                      .toList(),
                  version));
    } else if (definition instanceof Definition.Rollback rollback) {
      rollback.holders().forEach(viewChanges::rollBack);
    }
  }

  /** Whether only the uncommitted relations of other transactions stand in a definition's way. */
  private boolean isOnlyHeldUp(Definition definition, long author, long version) {
    if (catalog.holders().isEmpty()) {
      return false;
    }
    try {
      return tryWithoutOthers(definition, author, version);
    } catch (SqlException _) {
      return false;
    }
  }

  /** Whether it would change the catalog that its author sees. Throws if it would fail there. */
  private boolean tryWithoutOthers(Definition definition, long author, long version) {
    List<StagedName> own =
        switch (definition) {
          case Definition.Batch batch -> batch.kept();
          case Definition.Prepare(Definition.Batch batch) -> batch.kept();
          default -> List.of();
        };
    return new CatalogEdit(catalog.committedOrHeldBy(Set.copyOf(own)), viewChanges, version)
        .apply(definition, author);
  }

  /** Ends the builds and the operators of relations that are dropped. */
  private void release(List<Relation> dropped) {
    dropped.forEach(relation -> viewChanges.cancel(relation.name()));
    dropped.forEach(viewChanges::abandonAllThatNeed);
    if (catalog.level().isAtLeast(Level.V8)) {
      dropped.forEach(viewChanges::abandonAllThatName);
    }
    for (Relation relation : dropped) {
      if (relation instanceof Relation.View && planner.has(relation.id())) {
        planner.remove(relation.id());
      }
    }
  }
}
