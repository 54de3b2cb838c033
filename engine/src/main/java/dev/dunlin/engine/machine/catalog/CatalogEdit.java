package dev.dunlin.engine.machine.catalog;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.CommitScope;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Renaming;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.AccessChanges;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.HistoryTables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Works out what definitions make of a catalog, as if their views were built. It changes nothing
 * else, so several can be made together or not at all, and a session can try them out. Each method
 * throws an error for the client if it cannot be done, and the edit must then be given up.
 */
final class CatalogEdit {
  /** The materialized views that are logged, and not live yet. */
  interface Builds {
    boolean creates(String name);

    /** A draft leaves those to its commit. */
    default List<ViewChange> waiting() {
      return List.of();
    }

    /** Throws if one is about to take this name, other than those that {@code own} has prepared. */
    void checkNameIsFree(String name, Optional<StagedName> own);

    /** Throws if any other than those has this relation or its names in its definition. */
    void checkNoneMentions(Relation relation, Optional<StagedName> own);
  }

  /** The views that were dropped before they were built. */
  final List<String> unbuilt = new ArrayList<>();

  final List<Relation> dropped = new ArrayList<>();
  final List<Relation> replacedPlainViews = new ArrayList<>();

  /** The views that a {@link Definition.Prepare} wants built. */
  Optional<ViewChange> toPrepare = Optional.empty();

  /** See {@link CommitScope#tablesToHide}. */
  List<RelationId> hidden = List.of();

  private final Builds builds;
  private final long version;
  private final CatalogVersion start;
  private CatalogVersion catalog;

  /** The holder of the prepared commit that is being made. */
  private Optional<StagedName> preparation = Optional.empty();

  /** For each materialized view that this edit has made, the saved version that it follows. */
  private final Map<RelationId, Optional<Relation.View>> predecessors = new LinkedHashMap<>();

  CatalogEdit(CatalogVersion catalog, Builds builds, long version) {
    this.catalog = catalog;
    start = catalog;
    this.builds = builds;
    this.version = version;
  }

  CatalogVersion catalog() {
    return catalog;
  }

  /** The materialized views that it has made, and has not dropped or replaced again. */
  Optional<ViewChange> newViews() {
    List<Relation.View> views =
        predecessors.keySet().stream()
            .flatMap(id -> catalog.find(id).stream())
            .map(Relation.View.class::cast)
            .toList();
    List<Relation.View> replaced =
        views.stream()
            .flatMap(view ->
                requireNonNull(predecessors.get(view.id())).stream().map(old -> namedAs(view, old)))
            .toList();
    return views.isEmpty() ? Optional.empty() : Optional.of(new ViewChange(views, replaced));
  }

  /** Query versions are paired by name, and this edit may have renamed the view. */
  private static Relation.View namedAs(Relation.View view, Relation.View old) {
    return (Relation.View) new Renaming(old, view.name(), old.fields()).applyTo(old);
  }

  /** Rights and marks go by name, and must not pass to the next relation of that name. */
  static CatalogVersion withoutStaleNames(CatalogVersion catalog, Builds builds) {
    return catalog.keepingNames(builds::creates);
  }

  /** Returns whether it has changed anything. */
  boolean apply(Definition definition, long author) {
    catalog = withoutStaleNames(catalog, builds);
    Authorship.checkWithLimits(definition, author, catalog);
    CatalogVersion before = catalog;
    boolean isChanged = change(definition, author);
    HistoryTables.checkAllIntact(catalog);
    Schemas schemas = catalog.access().schemas();
    if (!schemas.dropped().isEmpty()) {
      catalog.relations().forEach(relation -> schemas.checkIsNotInDropped(relation.name()));
    }
    catalog = Authorship.withOwner(definition, author, before, catalog);
    return isChanged;
  }

  private boolean change(Definition definition, long author) {
    switch (definition) {
      case Definition.Create create -> {
        return create(create);
      }
      case Definition.Drop drop -> {
        return drop(drop, author);
      }
      case Definition.ChangeConnector(ConnectorChange change) -> {
        return connect(change);
      }
      case Definition.Migrate(Migration migration) -> {
        return migrate(migration);
      }
      case Definition.Alter alter -> {
        return alter(alter);
      }
      case Definition.ChangeAccess(AccessChange change) -> {
        if (change instanceof AccessChange.DropSchemas drop) {
          empty(drop);
        }
        catalog = catalog.with(AccessChanges.apply(change, version, seenBy(change)));
      }
      case Definition.ChangeTables change -> changeTables(change);
      case Definition.ReplacePlain replace -> replace(replace);
      case Definition.Replace replace -> {
        PlainViews.checkAllFit(replace, catalog);
        addViews(ViewChange.of(replace.views(), catalog));
      }
      case Definition.Prepare(Definition.Batch batch) -> prepare(batch, author);
      case Definition.Batch batch -> decide(batch, author);
      case Definition.Rollback(List<StagedName> holders) -> rollBack(Set.copyOf(holders));
      case Definition.Uncommitted _, Definition.Restore _ ->
          throw SqlException.notSupported("this definition as a step of a commit");
    }
    return true;
  }

  private void decide(Definition.Batch batch, long author) {
    List<RelationId> readyToHide =
        batch
            .preparation()
            .flatMap(catalog::preparedBy)
            .map(PreparedCommit::hidden)
            .orElse(List.of());
    if (batch.preparation().isPresent()) {
      commitPrepared(batch, author);
    } else {
      commit(batch, author);
    }
    if (!readyToHide.containsAll(hidden)) {
      throw outdatedPreparation();
    }
    for (RelationId id : new TreeSet<>(batch.scope().unchangedSince().keySet())) {
      if (catalog.find(id).orElse(null) instanceof Relation.Table table
          && (StaleWrites.isSuperseded(start.require(id), catalog)
              || !StaleWrites.supersededColumns(start.require(id), table).isEmpty())) {
        catalog = catalog.altered(StaleWrites.fenced(table), version);
      }
    }
  }

  private void commit(Definition.Batch batch, long author) {
    batch.scope().names().forEach(name -> name.check(catalog));
    keep(Set.copyOf(batch.kept()));
    DraftNumbers numbers = new DraftNumbers();
    for (int place = 0; place < batch.steps().size(); place++) {
      int firstNumber = catalog.lastNumber() + 1;
      if (catalog.level().isAtLeast(Level.V8)
          && catalog.migrations().count() > start.migrations().count()) {
        catalog.migrations().checkAllWereSeenBy(batch.steps().get(place));
      }
      apply(numbers.translate(batch.steps().get(place)), author);
      numbers.note(batch.draftNumbers().get(place), firstNumber, catalog.lastNumber());
    }
    hidden = batch.scope().tablesToHide(start, catalog);
    changeTables(new Definition.ChangeTables(List.of(), batch.stages()));
  }

  /** Makes a dry run of the commit, and keeps only what the shards must get ready for. */
  private void prepare(Definition.Batch batch, long author) {
    CatalogEdit dryRun = new CatalogEdit(catalog, builds, version);
    dryRun.commit(batch, author);
    dryRun.checkLeavesPreparedColumns();
    List<Relation.Table> tables = new ArrayList<>();
    for (Relation relation : dryRun.catalog.relations()) {
      if (relation instanceof Relation.Table table
          && catalog
              .find(table.id())
              .filter(old -> old.fields().size() == table.fields().size())
              .isEmpty()) {
        tables.add(table);
      }
    }
    toPrepare = dryRun.newViews();
    catalog =
        catalog.withPrepared(
            batch.preparation().orElseThrow(),
            new PreparedCommit(
                catalog.lastNumber() + 1,
                dryRun.catalog.lastNumber(),
                List.copyOf(tables),
                dryRun.hidden,
                batch.scope().hasCheckedViews()));
  }

  /** Its relations get the same numbers as in the dry run, under which its views were built. */
  private void commitPrepared(Definition.Batch batch, long author) {
    preparation = batch.preparation();
    StagedName holder = preparation.orElseThrow();
    PreparedCommit prepared =
        catalog.preparedBy(holder).orElseThrow(CatalogEdit::outdatedPreparation);
    int nextNumber = catalog.lastNumber() + 1;
    catalog = catalog.withoutPrepared(List.of(holder)).numberingFrom(prepared.firstNumber());
    commit(batch.withStages(List.of()), author);
    if (catalog.lastNumber() != prepared.lastNumber()) {
      throw outdatedPreparation();
    }
    catalog = catalog.numberingFrom(nextNumber);
    // Its staging tables are newer than the reserved numbers.
    changeTables(new Definition.ChangeTables(List.of(), batch.stages()));
  }

  static SqlException outdatedPreparation() {
    return new SqlException(
            SqlState.OUTDATED_PLAN,
            "the views or columns of this transaction were overtaken by another change")
        .withDetail("Nothing was saved. Run the transaction again.");
  }

  /** A new column waits while a prepared commit has one in that place. */
  void checkLeavesPreparedColumns() {
    for (Relation.Table table : catalog.preparedTables()) {
      if (catalog
          .find(table.id())
          .filter(now -> !now.fields().equals(start.require(now.id()).fields()))
          .isPresent()) {
        throw Violations.heldUp();
      }
    }
  }

  private void addViews(ViewChange change) {
    for (Relation.View numbered : change.views()) {
      Optional<Relation.View> last = catalog.find(numbered.name()).map(Relation.View.class::cast);
      if (last.isPresent() && predecessors.containsKey(last.get().id())) {
        // That version was never live, so subscribers go straight from the one before it.
        catalog = catalog.without(List.of(last.get()));
        last = requireNonNull(predecessors.get(last.get().id()));
        last.map(saved ->
                catalog.level().isAtLeast(Level.V8)
                    ? namedAs(numbered, saved)
                    : start.require(saved.id()))
            .ifPresent(saved -> catalog = catalog.withEntryOf(start, saved));
      }
      predecessors.put(numbered.id(), last);
      catalog =
          catalog.with(
              last.map(numbered::succeeding).orElseGet(() -> numbered.withId(numbered.id())),
              version);
    }
  }

  /**
   * A transaction lists its own relations for a grant on all, which so covers no uncommitted one.
   */
  private CatalogVersion seenBy(AccessChange change) {
    return change instanceof AccessChange.Grant grant && grant.relations().isEmpty()
        ? catalog.committed()
        : catalog;
  }

  /** Whether a CREATE has anything to do. Throws if its name is taken and that is an error. */
  static boolean isWanted(Definition.Create create, CatalogVersion catalog) {
    String name = create.relation().name();
    if (catalog.find(name).isEmpty()) {
      return true;
    }
    if (create.ifNotExists()) {
      return false;
    } else if (create.relation().kind() == Relation.Kind.FUNCTION) {
      throw new SqlException("42723", "function " + name + " already exists");
    }
    throw Violations.exists(name);
  }

  private boolean create(Definition.Create create) {
    if (!isWanted(create, catalog)) {
      return false;
    }
    if (create.relation() instanceof Relation.View view) {
      addViews(ViewChange.of(List.of(view), catalog));
      return true;
    }
    Relation relation = catalog.numbered(create.relation());
    builds.checkNameIsFree(relation.name(), preparation);
    if (relation instanceof Relation.PlainView view) {
      checkNoInputIsChanging(view);
      PlainViews.checkInputs(view, catalog);
    }
    StagingTable.of(relation).ifPresent(stagingTable -> stagingTable.checkMayBegin(catalog));
    catalog = catalog.with(relation, version);
    return true;
  }

  private void replace(Definition.ReplacePlain replace) {
    Relation.PlainView view = replace.view();
    builds.checkNameIsFree(view.name(), preparation);
    checkNoInputIsChanging(view);
    if (catalog.level().isAtLeast(Level.V9)
        && replace.readers().isEmpty()
        && catalog.find(view.name()).filter(view::meansTheSameAs).isPresent()) {
      // Tools send all definitions at each run, which must not rebuild the views over them.
      PlainViews.checkInputs(view, catalog);
      return;
    }
    CatalogVersion before = catalog;
    catalog = PlainViews.replace(view, catalog, version);
    Relation next = catalog.find(view.name()).orElseThrow();
    ViewChange readers = ViewChange.of(replace, before.reserving(next));
    before
        .find(view.name())
        .ifPresent(old -> {
          replacedPlainViews.add(old);
          addViews(readers.renumberingPlain(old.id(), next.id()));
        });
  }

  private void checkNoInputIsChanging(Relation.PlainView view) {
    view.inputs().forEach(input -> builds.checkNameIsFree(input.name(), preparation));
  }

  private boolean connect(ConnectorChange change) {
    Connectors next = catalog.connectors().after(change, catalog);
    if (next.equals(catalog.connectors())) {
      return false;
    }
    if (change instanceof ConnectorChange.Create(Connector source, boolean _)
        && source.kind() == Connector.Kind.SOURCE
        && catalog.find(source.rejects()).isEmpty()) {
      builds.checkNameIsFree(source.rejects(), preparation);
      catalog = catalog.with(catalog.numbered(ConnectorTables.rejects(source)), version);
    }
    if (change instanceof ConnectorChange.Create(Connector sink, boolean _)) {
      HistoryTables.missing(sink, catalog)
          .forEach(table -> create(new Definition.Create(table, false)));
    }
    catalog = SinkRules.withSkipFor(change, catalog.with(next), version);
    return true;
  }

  private boolean alter(Definition.Alter alter) {
    Relation relation = catalog.find(alter.table()).orElse(null);
    if (relation == null && alter.ifExists()) {
      return false;
    }
    Relation.Table table = Alteration.applyAll(alter, relation);
    if (table.options().retention().isPresent()
        && catalog.level().isAtLeast(Level.V8)
        && !HistoryTables.isHistory(table, catalog)
        && !alter.actions().stream().allMatch(Alteration.PauseExpiry.class::isInstance)) {
      // A retention deletes rows, as a write would.
      ConnectorTables.checkClientMayWrite(table, catalog);
    }
    if (!table.name().equals(alter.table())) {
      if (catalog.find(table.name()).isPresent()) {
        throw Violations.exists(table.name());
      }
      builds.checkNameIsFree(table.name(), preparation);
    }
    Relation before = catalog.require(table.id());
    catalog = catalog.altered(table, version);
    QuotedCalls.checkAllPass(before, alter.actions(), catalog, othersBuilding());
    return !table.equals(relation);
  }

  private boolean migrate(Migration migration) {
    Relation target = MigrationRules.target(migration, catalog).orElse(null);
    if (target == null) {
      return false;
    }
    builds.checkNoneMentions(target, preparation);
    if (migration.renames()) {
      QuotedCalls.checkAllPass(
          target.name(),
          function -> migration.dependents().examined().containsValue(function.view().id()),
          catalog,
          othersBuilding());
    }
    migration.newName().ifPresent(name -> builds.checkNameIsFree(name, preparation));
    addViews(ViewChange.of(migration, catalog));
    catalog = MigrationRules.apply(migration, target, catalog, version);
    Relation after = catalog.require(target.id());
    List<String> orphans =
        catalog.relations().stream()
            .filter(each ->
                Index.of(each)
                    .filter(index ->
                        Index.indexedName(each).equals(after.name())
                            && index.needsDroppedColumn(after))
                    .isPresent())
            .map(Relation::name)
            .toList();
    if (!orphans.isEmpty()) {
      drop(new Definition.Drop(orphans, Relation.Kind.INDEX, false, false));
    }
    return true;
  }

  private void changeTables(Definition.ChangeTables definition) {
    TableChange change = TableChange.of(definition, catalog, version);
    for (String name : change.named()) {
      if (builds.creates(name)) {
        throw Violations.exists(name);
      }
    }
    for (Definition.ChangeTables.Altered alter : definition.alters()) {
      catalog
          .find(alter.table())
          .ifPresent(table ->
              QuotedCalls.checkAllPass(table, alter.actions(), change.catalog(), othersBuilding()));
    }
    dropped.addAll(change.dropped());
    catalog = change.catalog();
  }

  /** Without the views of the commit that is being made, which were bound with its steps. */
  private List<ViewChange> othersBuilding() {
    Optional<PreparedCommit> own = preparation.flatMap(start::preparedBy);
    return builds.waiting().stream()
        .filter(change -> own.filter(commit -> commit.reserves(change.id())).isEmpty())
        .toList();
  }

  private boolean drop(Definition.Drop drop, long author) {
    List<String> building =
        drop.names().stream()
            .filter(name ->
                (drop.kind() == Relation.Kind.MATERIALIZED_VIEW
                        || drop.kind() == Relation.Kind.INDEX)
                    && builds.creates(name))
            .toList();
    building.forEach(
        new Permissions(catalog.access().user(author).orElseThrow(), catalog)::checkOwns);
    List<String> live = drop.names().stream().filter(name -> !building.contains(name)).toList();
    unbuilt.addAll(building);
    return drop(new Definition.Drop(live, drop.kind(), drop.ifExists(), drop.cascade()))
        || !building.isEmpty();
  }

  private boolean drop(Definition.Drop drop) {
    List<Relation> gone = Drops.resolve(drop, catalog);
    catalog = catalog.without(gone).with(Drops.connectorsLeft(gone, drop.cascade(), catalog));
    dropped.addAll(gone);
    return !gone.isEmpty();
  }

  /** Waits for the views that are being built in some schemas, and with CASCADE drops all there. */
  private void empty(AccessChange.DropSchemas drop) {
    Schemas schemas = catalog.access().schemas();
    Predicate<Relation> isInside =
        relation ->
            schemas
                .holding(relation.name())
                .filter(schema -> drop.names().contains(schema.name()))
                .isPresent();
    builds.waiting().stream()
        .flatMap(change -> change.views().stream())
        .filter(isInside)
        .forEach(view -> builds.checkNameIsFree(view.name(), preparation));
    for (Relation relation : catalog.relations()) {
      if (drop.cascade() && isInside.test(relation)) {
        drop(new Definition.Drop(List.of(relation.name()), relation.kind(), true, true));
      }
    }
  }

  private void keep(Set<StagedName> holders) {
    List<String> names = catalog.namesHeldBy(holders);
    if (names.size() < holders.size()
        || names.stream().map(catalog::find).anyMatch(Optional::isEmpty)) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "a relation that the transaction created has been dropped");
    }
    catalog = catalog.releasing(names);
  }

  private void rollBack(Set<StagedName> holders) {
    catalog = catalog.withoutPrepared(holders);
    List<String> names = catalog.namesHeldBy(holders);
    names.stream().filter(builds::creates).forEach(unbuilt::add);
    for (String name : names) {
      catalog
          .find(name)
          .ifPresent(made -> drop(new Definition.Drop(List.of(name), made.kind(), false, true)));
    }
    catalog = catalog.releasing(names);
  }
}
