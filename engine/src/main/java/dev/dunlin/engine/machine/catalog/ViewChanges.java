package dev.dunlin.engine.machine.catalog;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.UnmaskedRead;
import dev.dunlin.plan.ViewFix;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.OpenedRelations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The views that are logged and not live yet. Of two changes that conflict, the one that was logged
 * first goes on, and the other is rejected, so nothing but a DROP can make a waiting change out of
 * date.
 */
final class ViewChanges implements CatalogEdit.Builds {
  private final Planner planner;
  private final CatalogStateMachine.Listener listener;
  private final RowCopies copies;
  final PostponedReplaces postponed = new PostponedReplaces();
  private final SequencedMap<Long, ViewChange> byTicket = new LinkedHashMap<>();
  final PreparedBuilds prepared = new PreparedBuilds();
  private final List<BuildOrder.Move> moves = new ArrayList<>();

  /**
   * The orders of this epoch that add views or need the catalog. They wait until its suspensions
   * are all in.
   */
  private final List<BuildOrder> repairs = new ArrayList<>();

  /** Whether this epoch's notices have suspended views for a large correction, as in format 5. */
  private boolean isRebuildDue;

  /** No live view of this catalog runs without a mask that it needs. */
  private CatalogVersion masksChecked = CatalogVersion.EMPTY;

  ViewChanges(Planner planner, CatalogStateMachine.Listener listener) {
    this.planner = planner;
    this.listener = listener;
    copies = new RowCopies(planner);
  }

  static SqlException canceled() {
    return new SqlException(SqlState.CANCELED, "the build of the materialized view was canceled");
  }

  /** Only an author whose node seemed gone still waits for a build that is rolled back. */
  static SqlException rolledBack() {
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the transaction was rolled back while its node was out of touch, and nothing was saved");
  }

  /** Between two epochs. */
  void write(WireWriter out) {
    out.writeMap(
        byTicket,
        (ticket, to) -> to.writeLong(ticket),
        (change, to) ->
            to.writeList(change.views(), DefinitionCodec::writeRelation)
                .writeList(change.replaced(), DefinitionCodec::writeRelation));
  }

  void read(WireReader in) {
    Function<WireReader, Relation.View> view =
        from -> (Relation.View) DefinitionCodec.readRelation(from);
    byTicket.putAll(
        in.readMap(
            WireReader::readLong,
            from -> new ViewChange(from.readList(view), from.readList(view))));
  }

  @Override
  public List<ViewChange> waiting() {
    return List.copyOf(byTicket.values());
  }

  boolean isWaiting(long ticket) {
    return byTicket.containsKey(ticket);
  }

  /** A replace that an upgrade has postponed must not start once it is said not to be made. */
  void giveUpPostponed(long ticket) {
    postponed.giveUp(ticket);
  }

  /** Whether a view of this name is waiting, and has no live version. */
  @Override
  public boolean creates(String name) {
    return byTicket.entrySet().stream()
        .filter(entry -> !prepared.has(entry.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(change -> change.replaced().isEmpty() && change.defines(name));
  }

  /** Throws if a waiting change is about to take this name. */
  @Override
  public void checkNameIsFree(String name, Optional<StagedName> own) {
    Optional<Long> ownTicket = own.flatMap(prepared::ticketOf);
    if (byTicket.entrySet().stream()
        .filter(entry -> !ownTicket.equals(Optional.of(entry.getKey())))
        .map(Map.Entry::getValue)
        .anyMatch(change -> change.defines(name))) {
      throw Violations.replaced(name);
    }
  }

  @Override
  public void checkNoneMentions(Relation relation, Optional<StagedName> own) {
    Optional<Long> ownTicket = own.flatMap(prepared::ticketOf);
    if (!postponed.all().isEmpty()
        || byTicket.entrySet().stream()
            .filter(entry -> !ownTicket.equals(Optional.of(entry.getKey())))
            .flatMap(entry -> entry.getValue().views().stream())
            .anyMatch(view -> MigrationRules.mentions(view, relation))) {
      throw Violations.replaced(relation.name());
    }
  }

  /** Starts to build some views, and returns the catalog with their numbers taken. */
  CatalogVersion begin(long ticket, List<Relation.View> bound, CatalogVersion catalog) {
    ViewChange change = ViewChange.of(bound, catalog);
    checkMayStart(change, catalog, false);
    postponed.supersede(change.name());
    return start(ticket, change, catalog);
  }

  /** Starts to build the views of a commit. They go live only by {@link #commit}. */
  void prepare(long ticket, StagedName holder, ViewChange change, CatalogVersion catalog) {
    boolean isIsolated =
        catalog.preparedBy(holder).orElseThrow().tables().stream().anyMatch(change::needs);
    checkMayStart(change, catalog, isIsolated);
    prepared.add(ticket, holder, isIsolated);
    var _ = start(ticket, change, catalog);
  }

  /**
   * Switches to the views of a commit, or throws if those are not the ones that stand ready.
   *
   * @param gone the views that it drops or replaces
   */
  void commit(
      StagedName holder, ViewChange change, Plan published, List<Relation> gone, long version) {
    long ticket = prepared.ticketOf(holder).orElseThrow(CatalogEdit::outdatedPreparation);
    if (!change.hasIdsOf(requireNonNull(byTicket.get(ticket)))
        || !change.isBuilt(published)
        || change.views().stream().anyMatch(view -> planner.suspension(view.id()).isPresent())) {
      throw CatalogEdit.outdatedPreparation();
    }
    byTicket.remove(ticket);
    prepared.remove(ticket);
    change.views().forEach(view -> postponed.supersede(view.name()));
    planner.retire(
        gone.stream().map(Relation::id).sorted().toList(), change.replacedInPlace(), version);
  }

  void rollBack(StagedName holder) {
    prepared.ticketOf(holder).ifPresent(ticket -> abandon(ticket, rolledBack()));
  }

  private void checkMayStart(ViewChange change, CatalogVersion catalog, boolean isIsolated) {
    if (!byTicket.isEmpty() && (isIsolated || prepared.isAnyIsolated())) {
      throw Violations.replaced(byTicket.firstEntry().getValue().name());
    }
    change.checkFitsWith(byTicket.values());
    for (Relation.View view : change.views()) {
      for (RelationId input : Rels.relations(view.query())) {
        Optional<Suspension> suspension = planner.suspension(input);
        if (suspension.isPresent()) {
          throw suspension.get().error(catalog.require(input).name());
        }
      }
    }
  }

  private CatalogVersion start(long ticket, ViewChange change, CatalogVersion catalog) {
    byTicket.put(ticket, change);
    addAll(change, catalog, planner::add);
    return catalog.reserving(change.views().getLast());
  }

  private void addAll(ViewChange change, CatalogVersion catalog, Consumer<Relation.View> add) {
    Runnable adding =
        () -> change.views().forEach(view -> add.accept(change.prepare(view, catalog, planner)));
    if (prepared.isAnyIsolated()) {
      planner.withoutExtending(adding);
    } else {
      adding.run();
    }
  }

  void obey(BuildOrder order, long version) {
    switch (order) {
      case BuildOrder.Large large -> planner.markLarge(large.table());
      case BuildOrder.Uncopyable large -> planner.markUncopyable(large.table());
      case BuildOrder.Move move -> moves.add(move);
      case BuildOrder.Spread spread -> planner.spread(spread.operator());
      case BuildOrder.MovePrefilter _ when prepared.isAnyIsolated() -> {}
      case BuildOrder.MovePrefilter move -> planner.moveThreshold(move.operator(), move.order());
      case BuildOrder.Gather gather -> planner.gather(gather.operator());
      case BuildOrder.SuspendView one when one.cause() == BuildOrder.Cause.FAILED_PLANNING ->
          repairs.addFirst(order);
      case BuildOrder.SuspendView one ->
          planner.suspendView(
              one.view(), new Suspension(one.cause().reason, version - 1, version, false));
      case BuildOrder.OverShare over ->
          planner.suspendView(
              over.view(), new Suspension(Suspension.OVER_SHARE, version - 1, version, false));
      case BuildOrder.Rebuild _,
          BuildOrder.Rebind _,
          BuildOrder.Retry _,
          BuildOrder.GiveUp _,
          BuildOrder.ForgetRows _ ->
          repairs.add(order);
      case BuildOrder.Resume _ -> repairs.add(order);
      case BuildOrder.KeepRows(RelationId build, List<RelationId> views) ->
          copies.want(build, views);
      case BuildOrder.Refuse(RelationId build, String state, String message, String detail) ->
          ticketOf(build)
              .ifPresent(
                  ticket -> abandon(ticket, new SqlException(state, message).withDetail(detail)));
      case BuildOrder.Pass pass -> planner.pass(pass.view());
      case BuildOrder.Cancel cancel -> {
        postponed.giveUp(cancel.ticket());
        if (isWaiting(cancel.ticket())) {
          abandon(cancel.ticket(), canceled());
        }
      }
      case BuildOrder.Starve _ ->
          List.copyOf(byTicket.keySet())
              .forEach(ticket ->
                  abandon(
                      ticket,
                      new SqlException(
                          SqlState.OUT_OF_MEMORY,
                          "a node ran short of memory, and the view was not built")));
      case BuildOrder.Suspend(int operator, long haltedAt, BuildOrder.Cause cause) -> {
        isRebuildDue |= cause == BuildOrder.Cause.LARGE_CORRECTION;
        planner.suspend(
            operator,
            new Suspension(
                cause.reason, Math.min(haltedAt, version) - 1, version, cause.keepsRows));
      }
    }
  }

  /**
   * Follows an epoch's last notice, and returns the catalog with the changes that are built. Over
   * small tables that is in the very epoch of their definition.
   */
  CatalogVersion endEpoch(CatalogVersion catalog, long version) {
    CatalogVersion next = catalog;
    for (BuildOrder order : repairs) {
      if (order instanceof BuildOrder.Rebuild(List<RelationId> views)) {
        next = rebuild(views, next);
      } else if (order instanceof BuildOrder.Rebind(List<Rebinder.Rebound> views)) {
        next = rebind(views, next, version);
      } else if (order instanceof BuildOrder.Resume(long ticket, Definition.Replace replace)) {
        next = resume(ticket, replace, next);
      } else if (order instanceof BuildOrder.Retry(RelationId view)) {
        retry(view, next);
      } else if (order instanceof BuildOrder.GiveUp(RelationId view, BuildOrder.Cause cause)) {
        giveUp(view, cause, version);
      } else if (order instanceof BuildOrder.ForgetRows(List<RelationId> views)) {
        forgetRows(views, next);
      } else if (order instanceof BuildOrder.SuspendView(RelationId id, BuildOrder.Cause cause)
          && next.find(id).orElse(null) instanceof Relation.View view) {
        Suspension why = new Suspension(cause.reason, version - 1, version, false);
        planner.suspendView(id, why);
        // One that waits for a rebuild must wait no more.
        planner.addSuspended(view, why);
      }
    }
    repairs.clear();
    byTicket.values().forEach(copies::obey);
    next = settle(next, version);
    copies.endEpoch();
    if (isRebuildDue) {
      isRebuildDue = false;
      next = settle(rebuildAsInFormat5(next, version), version);
    }
    return next;
  }

  /**
   * Builds views again, as a replace with the same queries would. Those over them that are
   * suspended for good stay so.
   */
  private CatalogVersion rebuild(List<RelationId> views, CatalogVersion catalog) {
    List<Relation.View> due = RebuildScope.of(views, catalog, planner::suspension);
    return due.isEmpty() ? catalog : rebuild(ViewChange.again(due, catalog), catalog);
  }

  /** It does nothing if a view has come or gone since they were bound. Another order follows. */
  private CatalogVersion rebind(
      List<Rebinder.Rebound> views, CatalogVersion catalog, long version) {
    List<Relation.View> bound = views.stream().map(Rebinder.Rebound::view).toList();
    List<RelationId> ids = bound.stream().map(Relation::id).toList();
    List<Relation.View> due = RebuildScope.of(ids, catalog, planner::suspension);
    if (!due.stream().map(Relation::id).toList().equals(ids)
        || !bound.stream().allMatch(view -> MigrationRules.hasLiveNames(view, catalog))) {
      return catalog;
    }
    for (int place = 0; place < due.size(); place++) {
      Relation.View last = due.get(place);
      views
          .get(place)
          .refusal()
          .filter(_ -> !hasRowsToKeep(last, catalog))
          .map(why ->
              new Suspension("its text is no longer accepted: " + why, version - 1, version, false))
          .ifPresent(suspension -> planner.addSuspended(last, suspension));
    }
    return rebuild(ViewChange.numbered(bound, due, catalog), catalog);
  }

  /** It does nothing if the order is late, or the catalog has changed. Another order follows. */
  private CatalogVersion resume(long ticket, Definition.Replace replace, CatalogVersion catalog) {
    try {
      PlainViews.checkAllFit(replace, catalog);
      return ticket < 0 || postponed.has(ticket)
          ? begin(ticket, replace.views(), catalog)
          : catalog;
    } catch (SqlException outdated) {
      return catalog;
    }
  }

  /**
   * Takes all state from the views of formats 4 to 7, whose faults left no mark on the views that
   * they damaged. Each is then built again from its text, unless its own query has suspended it.
   * Such a view keeps its last rows, which nothing could compute again.
   */
  CatalogVersion distrustAll(CatalogVersion catalog, Level reached, long version) {
    CatalogVersion next = catalog;
    for (long ticket : List.copyOf(byTicket.keySet())) {
      ViewChange change = requireNonNull(byTicket.get(ticket));
      if (prepared.has(ticket)) {
        // Its session ended with the old release, so its commit will be rolled back.
        abandon(ticket, canceled());
      } else if (ticket < 0 || change.replaced().isEmpty()) {
        // The tickets below zero are those of rebuilds. No subscriber crosses an upgrade, so the
        // replaced versions leave no rows for one.
        next = switchOn(ticket, Set.of(), next, version);
        if (ticket >= 0 && reached.isAtLeast(Level.V8)) {
          listener.defined(ticket, version, true);
        }
      } else {
        abandon(ticket, Violations.replaced(change.name()));
        postponed.add(ticket, change.views().getFirst());
      }
    }
    moves.clear();
    for (Relation relation : next.relations()) {
      if (relation instanceof Relation.View view && !planner.hasIntactLastRows(view.id())) {
        planner.addSuspended(
            view,
            planner
                .suspension(view.id())
                .filter(why -> !why.isDeferred())
                .orElseGet(() -> new Suspension(Suspension.UPGRADE, version - 1, version, false)));
      }
    }
    return next;
  }

  /** Stops the views whose plans rest on a right that is gone. They are bound again. */
  void stopUnmasked(CatalogVersion catalog, long version) {
    List<Relation> touched =
        OpenedRelations.touched(masksChecked, catalog).stream()
            .flatMap(name -> catalog.find(name).stream())
            .sorted(catalog.inOrder())
            .toList();
    masksChecked = catalog;
    stopAll(view -> UnmaskedRead.lacksMask(view, catalog), Suspension.REVOKE, touched, version);
  }

  /** The same for those that a bug of an earlier level may have damaged. */
  void stopDamaged(CatalogVersion catalog, long version) {
    stopAll(
        view -> ViewFix.mayBeWrong(view, catalog.level()),
        Suspension.UPGRADE,
        catalog.relations(),
        version);
  }

  private void stopAll(
      Predicate<Relation.View> isMeant, String reason, List<Relation> suspects, long version) {
    Predicate<Relation.View> mustStop =
        isMeant.and(view -> planner.suspension(view.id()).isEmpty());
    new LinkedHashMap<>(byTicket)
        .forEach((ticket, change) -> {
          // A prepared view rests on the rights after its commit, and is checked then.
          if (!prepared.has(ticket) && change.views().stream().anyMatch(mustStop)) {
            abandon(ticket, Violations.replaced(change.name()));
          }
        });
    for (Relation relation : suspects) {
      if (relation instanceof Relation.View view && mustStop.test(view)) {
        planner.suspendView(view.id(), new Suspension(reason, version - 1, version, false));
      }
    }
  }

  private CatalogVersion rebuild(ViewChange change, CatalogVersion catalog) {
    if (prepared.isAnyIsolated() || byTicket.values().stream().anyMatch(change::conflictsWith)) {
      return catalog;
    }
    byTicket.put(rebuildTicket(change), change);
    addAgain(change, catalog, planner::add);
    change.views().forEach(view -> planner.putOnTrial(view.id()));
    return catalog.reserving(change.views().getLast());
  }

  /** No statement has a ticket below zero. */
  private static long rebuildTicket(ViewChange change) {
    return -1L - change.views().getFirst().id().number();
  }

  /** Plans a change's views. A rebuild leaves out those that cannot run, which stay suspended. */
  private void addAgain(ViewChange change, CatalogVersion catalog, Consumer<Relation.View> add) {
    if (!isWaiting(rebuildTicket(change))) {
      addAll(change, catalog, add);
      return;
    }
    for (int place = 0; place < change.views().size(); place++) {
      Relation.View view = change.views().get(place);
      Relation.View last = change.replaced().get(place);
      if (view.origin().equals(last.origin()) && hasRowsToKeep(last, catalog)) {
        planner.addWithLastRows(view, last.id());
        continue;
      }
      Stream.concat(
              planner.suspension(last.id()).stream()
                  .filter(why -> !why.isPassing() && !why.isDeferred()),
              Rels.relations(view.query()).stream()
                  .flatMap(input -> planner.suspension(input).stream()))
          .findFirst()
          .ifPresentOrElse(
              why -> planner.addSuspended(view, why),
              () -> {
                try {
                  add.accept(change.prepare(view, catalog, planner));
                } catch (RuntimeException failure) {
                  throw new PlanningFailure(last, failure);
                }
              });
    }
  }

  /** Whether a view is suspended for good, with last rows that can be read. */
  private boolean hasRowsToKeep(Relation.View view, CatalogVersion catalog) {
    return planner
        .suspension(view.id())
        .filter(why -> why.keepsRows() && !why.isPassing() && !why.isDeferred())
        .filter(why -> why.hasLastVersionFor(catalog.firstVersion(view.id())))
        .isPresent();
  }

  /** The ticket of the change that begins with this view, if a passing suspension holds it up. */
  private Optional<Long> heldUp(RelationId first) {
    return ticketOf(first)
        .filter(ticket ->
            requireNonNull(byTicket.get(ticket)).views().stream()
                .anyMatch(this::isPassinglySuspended));
  }

  private Optional<Long> ticketOf(RelationId first) {
    return byTicket.entrySet().stream()
        .filter(entry -> entry.getValue().id().equals(first))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean isPassinglySuspended(Relation.View view) {
    return planner.suspension(view.id()).filter(Suspension::isPassing).isPresent();
  }

  private void retry(RelationId first, CatalogVersion catalog) {
    Long ticket = heldUp(first).orElse(null);
    if (ticket == null) {
      return;
    }
    ViewChange change = requireNonNull(byTicket.get(ticket));
    List<RelationId> ids = change.views().stream().map(Relation::id).toList();
    boolean isRebuild = ticket == rebuildTicket(change);
    if (change.views().stream()
        .flatMap(view -> Rels.relations(view.query()).stream())
        .filter(input -> !ids.contains(input))
        .flatMap(input -> planner.suspension(input).stream())
        .anyMatch(why -> !isRebuild || why.isPassing())) {
      // It stands in the way of its input's rebuild. Its author binds it again.
      abandon(ticket, Violations.replaced(change.name()));
      return;
    }
    Consumer<Relation.View> add =
        ids.stream()
                .flatMap(id -> planner.suspension(id).stream())
                .anyMatch(why -> why.reason().equals(Suspension.FLOOD))
            ? planner::addInSlices
            : planner::add;
    ids.reversed().forEach(planner::remove);
    addAgain(change, catalog, add);
    ids.forEach(planner::putOnTrial);
  }

  private void giveUp(RelationId first, BuildOrder.Cause cause, long version) {
    heldUp(first).map(byTicket::get).stream()
        .flatMap(change -> change.views().stream())
        .filter(this::isPassinglySuspended)
        .toList()
        .forEach(view ->
            planner.addSuspended(view, new Suspension(cause.reason, version - 1, version, false)));
  }

  /** A flooded view stays suspended until it is built again, and a past query version goes. */
  private void forgetRows(List<RelationId> views, CatalogVersion catalog) {
    for (RelationId id : views) {
      planner
          .suspension(id)
          .ifPresent(why -> {
            if (catalog.find(id).orElse(null) instanceof Relation.View view) {
              planner.addSuspended(view, why);
            } else {
              planner.remove(id);
            }
          });
    }
  }

  /** What the logs of format 5 take to follow from a large correction, with no order. */
  private CatalogVersion rebuildAsInFormat5(CatalogVersion catalog, long version) {
    SortedMap<RelationId, Relation.View> due = new TreeMap<>();
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View view
          && planner.suspension(view.id()).filter(Suspension::isForCorrection).isPresent()
          && byTicket.values().stream().noneMatch(change -> change.replaces(view.id()))) {
        Readers.withAllOver(view, catalog).forEach(reader -> due.put(reader.id(), reader));
      }
    }
    boolean readsSuspended =
        due.values().stream()
            .flatMap(view -> Rels.relations(view.query()).stream())
            .anyMatch(input -> !due.containsKey(input) && planner.suspension(input).isPresent());
    if (due.isEmpty() || readsSuspended) {
      return catalog;
    }
    ViewChange change = ViewChange.again(List.copyOf(due.values()), catalog);
    return byTicket.values().stream().anyMatch(change::conflictsWith)
        ? catalog
        : start(Long.MIN_VALUE + version, change, catalog);
  }

  private CatalogVersion settle(CatalogVersion catalog, long version) {
    byTicket.values().forEach(change -> retryIfRanAway(change, catalog));
    for (BuildOrder.Move move : moves) {
      if (move.feeds().isEmpty()) {
        planner.moveCursor(move.operator(), move.cursor());
      } else {
        planner.moveFeeds(move.operator(), move.feeds(), move.cursor());
      }
    }
    moves.clear();
    Plan plan = planner.plan();
    CatalogVersion next = catalog;
    for (Map.Entry<Long, ViewChange> entry : new LinkedHashMap<>(byTicket).entrySet()) {
      long ticket = entry.getKey();
      ViewChange change = entry.getValue();
      switch (stateOf(ticket, change, plan, catalog)) {
        case ChangeState.Building _, ChangeState.HeldUp _, ChangeState.Copying _ -> {}
        case ChangeState.Rebuilt _ -> next = switchOn(ticket, next, version);
        case ChangeState.Ready _ -> {
          next = prepared.has(ticket) ? next : switchOn(ticket, next, version);
          listener.defined(ticket, version, true);
        }
        case ChangeState.LacksCopy(Suspension why) ->
            abandon(ticket, lacksCopy(change.name(), why));
        case ChangeState.RanAway(Relation.View view, Suspension why) when prepared.has(ticket) ->
            abandon(ticket, ranAway(view.name(), why, "Nothing of the transaction was saved."));
        case ChangeState.RanAway(_, Suspension why) when !change.replaced().isEmpty() ->
            abandon(ticket, ranAway(change.name(), why, "The last query version goes on."));
        case ChangeState.RanAway(_, Suspension why) -> {
          next = switchOn(ticket, next, version);
          listener.rejected(
              ticket, ranAway(change.name(), why, "The view is suspended. Replace it or drop it."));
        }
      }
    }
    if (catalog.level().isAtLeast(Level.V6)) {
      // A build's last step may halt it like any other, so it must not go live in that epoch.
      byTicket.values().stream()
          .flatMap(change -> change.views().stream())
          .map(Relation::id)
          .filter(view -> !plan.isBuilt(view))
          .forEach(planner::putOnTrial);
    }
    return next;
  }

  private ChangeState stateOf(long ticket, ViewChange change, Plan plan, CatalogVersion catalog) {
    if (change.views().stream().anyMatch(this::isPassinglySuspended)) {
      return new ChangeState.HeldUp();
    }
    if (ticket == rebuildTicket(change)) {
      return change.views().stream()
              .allMatch(view -> plan.suspension(view.id()).isPresent() || plan.isBuilt(view.id()))
          ? new ChangeState.Rebuilt()
          : new ChangeState.Building();
    }
    for (Relation.View view : change.views()) {
      Optional<Suspension> why = plan.suspension(view.id());
      if (why.isPresent()) {
        return new ChangeState.RanAway(view, why.get());
      }
    }
    Optional<Suspension> halt = copies.halt(change);
    if (halt.isPresent() && catalog.level().isAtLeast(Level.V9)) {
      return new ChangeState.LacksCopy(halt.get());
    }
    if (!change.isBuilt(plan)) {
      return new ChangeState.Building();
    }
    return !catalog.level().isAtLeast(Level.V6) || copies.areReady(change, plan, catalog)
        ? new ChangeState.Ready()
        : new ChangeState.Copying();
  }

  /** A join that is shared by leaving its filters till later may be small once they come first. */
  private void retryIfRanAway(ViewChange change, CatalogVersion catalog) {
    List<RelationId> ids = change.views().stream().map(Relation::id).toList();
    boolean inputsLive =
        change.views().stream()
            .flatMap(view -> Rels.relations(view.query()).stream())
            .allMatch(input -> ids.contains(input) || planner.suspension(input).isEmpty());
    if (inputsLive
        && change.views().stream().noneMatch(this::isPassinglySuspended)
        && ids.stream()
            .anyMatch(id -> planner.filtersLate(id) && planner.suspension(id).isPresent())) {
      ids.reversed().forEach(planner::remove);
      addAgain(change, catalog, planner::addFilteringFirst);
    }
  }

  /** Gives up the change whose statement gave this name, if there is one. */
  void cancel(String name) {
    cancel(name, canceled().withDetail("The view was dropped."));
  }

  void cancel(String name, SqlException why) {
    byTicket.keySet().stream()
        .filter(ticket -> requireNonNull(byTicket.get(ticket)).name().equals(name))
        .findFirst()
        .ifPresent(ticket -> abandon(ticket, why));
  }

  private static SqlException ranAway(String name, Suspension suspension, String outcome) {
    return new SqlException(SqlState.LIMIT_EXCEEDED, cannotBeBuilt(name, suspension.reason()))
        .withDetail(outcome);
  }

  private static SqlException lacksCopy(String name, Suspension why) {
    return new SqlException(
            SqlState.LIMIT_EXCEEDED,
            cannotBeBuilt(name, "the copy of its rows that its subscribers need has stopped"))
        .withDetail(
            "The cause is that %s. The last query version goes on. Make room, and replace it again."
                .formatted(why.reason()));
  }

  static String cannotBeBuilt(String name, String reason) {
    return "materialized view \"%s\" cannot be built: %s".formatted(name, reason);
  }

  /** Makes a change live from {@code version}, and returns the catalog that has it. */
  private CatalogVersion switchOn(long ticket, CatalogVersion catalog, long version) {
    Set<RelationId> mayStay =
        catalog.level().isAtLeast(Level.V6)
            ? requireNonNull(byTicket.get(ticket)).replacedInPlace()
            : Set.of();
    return switchOn(ticket, mayStay, catalog, version);
  }

  /** The replaced versions in {@code mayStay} can keep their last rows for subscribers. */
  private CatalogVersion switchOn(
      long ticket, Set<RelationId> mayStay, CatalogVersion catalog, long version) {
    ViewChange change = requireNonNull(byTicket.remove(ticket));
    planner.retire(change.replaced().stream().map(Relation::id).toList(), mayStay, version);
    CatalogVersion next = catalog;
    for (Relation.View view : change.views()) {
      next = next.with(view, version);
    }
    return next;
  }

  /**
   * Gives up the changes that need a relation which is about to go. Their authors bind them again.
   */
  void abandonAllThatNeed(Relation relation) {
    postponed.giveUpAllThatNeed(relation);
    abandonAll(change -> change.needs(relation));
  }

  /** The same for those whose texts name it, though their plans may not read it. */
  void abandonAllThatName(Relation relation) {
    abandonAll(change ->
        change.views().stream()
            .flatMap(view -> view.text().inputs().stream())
            .anyMatch(input -> input.name().equals(relation.name())));
  }

  private void abandonAll(Predicate<ViewChange> isOutdated) {
    new LinkedHashMap<>(byTicket)
        .forEach((ticket, change) -> {
          if (isOutdated.test(change)) {
            abandon(ticket, Violations.replaced(change.name()));
          }
        });
  }

  private void abandon(long ticket, SqlException reason) {
    ViewChange change = requireNonNull(byTicket.remove(ticket));
    prepared.remove(ticket);
    change.replaced().forEach(view -> planner.removeCopy(view.id()));
    change.views().reversed().forEach(view -> planner.remove(view.id()));
    listener.rejected(ticket, reason);
  }
}
