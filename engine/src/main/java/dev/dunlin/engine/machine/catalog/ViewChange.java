package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * New query versions that go live at one position: a view, and those that read it.
 *
 * @param views numbered, each after those that it reads
 * @param replaced the versions that they take the place of, in the same order. A new view has none
 */
public record ViewChange(List<Relation.View> views, List<Relation.View> replaced) {
  /** Checks {@link Definition.Replace#views} against the catalog that they are applied to. */
  public static ViewChange of(List<Relation.View> bound, CatalogVersion catalog) {
    Relation.View first = bound.getFirst();
    Optional<Relation> last = catalog.find(first.name());
    if (!last.map(Relation::id).orElse(Relation.UNASSIGNED).equals(first.id())) {
      throw Violations.replaced(first.name());
    }
    List<Relation.View> replaced =
        last.map(view -> Readers.withAllOver((Relation.View) view, catalog)).orElse(List.of());
    if (last.isPresent() && !ids(replaced).equals(ids(bound))) {
      throw Violations.replaced(first.name());
    }
    MigrationRules.checkInputsStayed(first, catalog);
    QuotedCalls.checkSawAllColumns(first, catalog);
    if (catalog.level().isAtLeast(Level.V8)
        && first.text().inputs().stream().anyMatch(input -> catalog.find(input.name()).isEmpty())) {
      throw Violations.dropped();
    }
    if (!bound.stream().skip(1).allMatch(view -> MigrationRules.hasLiveNames(view, catalog))) {
      throw Violations.replaced(first.name());
    }
    return numbered(bound, replaced, catalog);
  }

  /** The new versions that a migration brings, once {@link MigrationRules} has checked it. */
  static ViewChange of(Migration migration, CatalogVersion catalog) {
    List<Relation.View> bound = migration.dependents().views();
    return numbered(
        bound,
        bound.stream().map(view -> (Relation.View) catalog.require(view.id())).toList(),
        catalog);
  }

  /** The new versions over a replaced plain view, checked against a catalog with the old one. */
  static ViewChange of(Definition.ReplacePlain replace, CatalogVersion catalog) {
    List<Relation.View> bound = replace.readers();
    List<Relation.View> replaced =
        catalog.find(replace.view().name()).orElse(null) instanceof Relation.PlainView old
            ? Readers.over(old, catalog)
            : List.of();
    if (!ids(replaced).equals(ids(bound))
        || !bound.stream()
            .allMatch(view ->
                MigrationRules.hasLiveNames(view, catalog)
                    && view.plainViews().stream()
                        .map(catalog::find)
                        .allMatch(Optional::isPresent))) {
      throw Violations.replaced(replace.view().name());
    }
    bound.forEach(view -> QuotedCalls.checkSawAllColumns(view, catalog));
    return numbered(bound, replaced, catalog);
  }

  /** The same, once a plain view that they have inlined has another id. */
  ViewChange renumberingPlain(RelationId old, RelationId next) {
    return new ViewChange(
        views.stream()
            .map(view ->
                view.with(
                    view.name(),
                    view.text()
                        .withPlainViews(
                            view.plainViews().stream()
                                .map(id -> id.equals(old) ? next : id)
                                .toList())))
            .toList(),
        replaced);
  }

  /**
   * New versions of some live views, with the same queries. They are in order, and include all that
   * read them.
   */
  static ViewChange again(List<Relation.View> live, CatalogVersion catalog) {
    return numbered(live, live, catalog);
  }

  static ViewChange numbered(
      List<Relation.View> bound, List<Relation.View> replaced, CatalogVersion catalog) {
    Map<RelationId, RelationId> newIds = new HashMap<>();
    List<Relation.View> views = new ArrayList<>();
    CatalogVersion numbers = catalog;
    for (Relation.View view : bound) {
      Drops.inputs(view, catalog).forEach(catalog::require);
      Relation.View numbered =
          ((Relation.View) numbers.numbered(view))
              .withQuery(Rels.mapRelations(view.query(), id -> newIds.getOrDefault(id, id)));
      numbers = numbers.reserving(numbered);
      newIds.put(view.id(), numbered.id());
      views.add(replaced.isEmpty() ? numbered : numbered.succeeding(replaced.get(views.size())));
    }
    return new ViewChange(List.copyOf(views), replaced);
  }

  /**
   * Tells a planner of a view's tables, and returns the view as the planner takes it, with its
   * errors carried to the rows that they belong to.
   */
  public Relation.View prepare(Relation.View view, CatalogVersion catalog, Planner planner) {
    Function<RelationId, Relation> relations = relationsOver(catalog);
    for (RelationId input : Rels.relations(view.query())) {
      if (relations.apply(input) instanceof Relation.Table table) {
        planner.addTable(input, table.primaryKey());
      }
    }
    return view.withQuery(Faults.carry(view, relations));
  }

  private Function<RelationId, Relation> relationsOver(CatalogVersion catalog) {
    return id ->
        views.stream()
            .<Relation>map(Function.identity())
            .filter(own -> own.id().equals(id))
            .findFirst()
            .or(() -> catalog.preparedTable(id))
            .orElseGet(() -> catalog.require(id));
  }

  /** The views of a replace that may hold errors, and so are read before the switch. */
  public List<Relation.View> viewsToCheck(CatalogVersion catalog) {
    return replaced.isEmpty() || catalog.isChecked(id()) || !catalog.level().isAtLeast(Level.V7)
        ? List.of()
        : views.stream()
            .filter(view -> replacedBy(view).isPresent())
            .filter(view -> Faults.mayFail(view, relationsOver(catalog)))
            .toList();
  }

  /** That of its first view, by which orders name it. */
  public RelationId id() {
    return views.getFirst().id();
  }

  /** The name that its statement gave. */
  public String name() {
    return views.getFirst().name();
  }

  boolean defines(String name) {
    return views.stream().anyMatch(view -> view.name().equals(name));
  }

  public boolean replaces(RelationId view) {
    return ids(replaced).contains(view);
  }

  /** The live version that one of its views takes the place of. */
  public Optional<Relation.View> replacedBy(Relation.View view) {
    return replaced.stream().filter(old -> old.name().equals(view.name())).findAny();
  }

  /** Whether its views among some relations all have the queries of those that they replace. */
  public boolean keepsQueriesOf(Set<RelationId> relations) {
    Map<RelationId, RelationId> oldIds = new HashMap<>();
    views.forEach(view -> replacedBy(view).ifPresent(old -> oldIds.put(view.id(), old.id())));
    return views.stream()
        .filter(view -> relations.contains(view.id()))
        .allMatch(view ->
            replacedBy(view)
                .map(Relation.View::query)
                .filter(Rels.mapRelations(view.query(), id -> oldIds.getOrDefault(id, id))::equals)
                .isPresent());
  }

  boolean hasIdsOf(ViewChange other) {
    return ids(views).equals(ids(other.views)) && ids(replaced).equals(ids(other.replaced));
  }

  /** Whether all its views have their rows. */
  public boolean isBuilt(Plan plan) {
    return views.stream()
        .allMatch(view -> plan.suspension(view.id()).isEmpty() && plan.isBuilt(view.id()));
  }

  /** The replaced views whose subscribers go on to the new ones. */
  Set<RelationId> replacedInPlace() {
    Set<RelationId> origins = views.stream().map(Relation::origin).collect(Collectors.toSet());
    return replaced.stream()
        .filter(old -> origins.contains(old.origin()))
        .map(Relation::id)
        .collect(Collectors.toSet());
  }

  /** Whether it reads or replaces a relation. */
  boolean needs(Relation relation) {
    return replaces(relation.id())
        || views.stream()
            .anyMatch(view ->
                view.plainViews().contains(relation.id())
                    || Rels.relations(view.query()).contains(relation.id()));
  }

  /** Throws if it must wait for one of these, and then be bound again. */
  public void checkFitsWith(Collection<ViewChange> waiting) {
    for (ViewChange other : waiting) {
      if (other.conflictsWith(this)) {
        throw Violations.replaced(other.name());
      }
    }
  }

  /** Whether either would be out of date once the other had gone live. */
  boolean conflictsWith(ViewChange other) {
    Set<String> names = views.stream().map(Relation::name).collect(Collectors.toSet());
    return other.views.stream().map(Relation::name).anyMatch(names::contains)
        || replaced.stream().anyMatch(other::needs)
        || other.replaced.stream().anyMatch(this::needs);
  }

  private static List<RelationId> ids(List<Relation.View> views) {
    return views.stream().map(Relation::id).toList();
  }
}
