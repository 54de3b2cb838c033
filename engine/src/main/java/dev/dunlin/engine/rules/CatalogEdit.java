package dev.dunlin.engine.rules;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.AccessChanges;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Connectors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Works out what the definitions that need no build make of a catalog. It changes nothing else, so
 * several can be made together or not at all, and a session can try them out. Each method throws an
 * error for the client if it cannot be done, and the edit must then be given up.
 */
final class CatalogEdit {
  /** The materialized views that are logged, and not live yet. */
  interface Builds {
    boolean creates(String name);

    /** Throws if one is about to take this name. */
    void checkNameIsFree(String name);
  }

  /** The views that were dropped before they were built. */
  final List<String> unbuilt = new ArrayList<>();

  final List<Relation> dropped = new ArrayList<>();
  final List<Relation> replacedPlainViews = new ArrayList<>();

  private final Builds builds;
  private final long version;
  private CatalogVersion catalog;

  CatalogEdit(CatalogVersion catalog, Builds builds, long version) {
    this.catalog = catalog;
    this.builds = builds;
    this.version = version;
  }

  CatalogVersion catalog() {
    return catalog;
  }

  /** Rights and marks go by name, and must not pass to the next relation of that name. */
  static CatalogVersion withoutStaleNames(CatalogVersion catalog, Builds builds) {
    return catalog.keepingNames(name -> catalog.find(name).isPresent() || builds.creates(name));
  }

  /** Returns whether it has changed anything. */
  boolean apply(Definition definition, long author) {
    catalog = withoutStaleNames(catalog, builds);
    Authorship.check(definition, author, catalog);
    CatalogVersion before = catalog;
    boolean isChanged = change(definition, author);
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
      case Definition.Alter alter -> {
        return alter(alter);
      }
      case Definition.ChangeAccess(AccessChange change) ->
          catalog = catalog.with(AccessChanges.apply(change, version, seenBy(change)));
      case Definition.ChangeTables change -> changeTables(change);
      case Definition.ReplacePlain replace -> replace(withLiveInputs(replace.view()));
      case Definition.Batch batch -> {
        keep(Set.copyOf(batch.kept()));
        batch.steps().forEach(step -> apply(step, author));
        changeTables(new Definition.ChangeTables(List.of(), batch.stages()));
      }
      case Definition.Rollback(List<StagedName> holders) -> rollBack(Set.copyOf(holders));
      case Definition.Replace _, Definition.Uncommitted _, Definition.Restore _ ->
          throw SqlException.notSupported("this definition as a step of a commit");
    }
    return true;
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
    }
    throw Violations.exists(name);
  }

  private boolean create(Definition.Create create) {
    if (!isWanted(create, catalog)) {
      return false;
    }
    Relation relation = catalog.numbered(create.relation());
    builds.checkNameIsFree(relation.name());
    if (relation instanceof Relation.PlainView asBound) {
      Relation.PlainView view = withLiveInputs(asBound);
      checkNoInputIsChanging(view);
      PlainViews.checkInputs(view, catalog);
      relation = view;
    } else if (relation instanceof Relation.View) {
      throw SqlException.notSupported("a build as a step of a commit");
    }
    StagingTable.of(relation).ifPresent(stagingTable -> stagingTable.checkMayBegin(catalog));
    catalog = catalog.with(relation, version);
    return true;
  }

  private void replace(Relation.PlainView view) {
    builds.checkNameIsFree(view.name());
    checkNoInputIsChanging(view);
    catalog.find(view.name()).ifPresent(replacedPlainViews::add);
    catalog = PlainViews.replace(view, catalog, version);
  }

  /** An input that its transaction made had no number yet when the view was bound. */
  private Relation.PlainView withLiveInputs(Relation.PlainView view) {
    return new Relation.PlainView(
        view.id(),
        view.name(),
        view.fields(),
        view.sql(),
        view.zone(),
        view.keepsZone(),
        view.inputs().stream()
            .map(input ->
                DraftCatalog.isDraft(input.id())
                    ? new Relation.PlainView.Input(
                        input.name(),
                        catalog.find(input.name()).orElseThrow(Violations::dropped).id(),
                        input.columns())
                    : input)
            .toList());
  }

  private void checkNoInputIsChanging(Relation.PlainView view) {
    view.inputs().forEach(input -> builds.checkNameIsFree(input.name()));
  }

  private boolean connect(ConnectorChange change) {
    Connectors next = catalog.connectors().after(change, catalog);
    if (next.equals(catalog.connectors())) {
      return false;
    }
    if (change instanceof ConnectorChange.Create(Connector source, boolean _)
        && source.kind() == Connector.Kind.SOURCE
        && catalog.find(source.rejects()).isEmpty()) {
      builds.checkNameIsFree(source.rejects());
      catalog = catalog.with(catalog.numbered(ConnectorTables.rejects(source)), version);
    }
    catalog = catalog.with(next);
    return true;
  }

  private boolean alter(Definition.Alter alter) {
    Relation relation = catalog.find(alter.table()).orElse(null);
    if (relation == null && alter.ifExists()) {
      return false;
    }
    Relation.Table table = Alteration.applyAll(alter, relation);
    if (!table.name().equals(alter.table())) {
      if (catalog.find(table.name()).isPresent()) {
        throw Violations.exists(table.name());
      }
      builds.checkNameIsFree(table.name());
    }
    catalog = catalog.altered(table, version);
    return !table.equals(relation);
  }

  private void changeTables(Definition.ChangeTables definition) {
    TableChange change = TableChange.of(definition, catalog, version);
    for (String name : change.named()) {
      if (builds.creates(name)) {
        throw Violations.exists(name);
      }
    }
    dropped.addAll(change.dropped());
    catalog = change.catalog();
  }

  private boolean drop(Definition.Drop drop, long author) {
    List<String> building =
        drop.names().stream()
            .filter(name -> drop.kind() == Relation.Kind.MATERIALIZED_VIEW && builds.creates(name))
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
