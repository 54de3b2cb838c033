package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.ColumnChange;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Renaming;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.FormerDefaults;
import dev.dunlin.plan.connect.FormerNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Applies a {@link Migration} to a catalog, and rejects the views that were bound before one. */
final class MigrationRules {
  private MigrationRules() {}

  /** Empty if it has nothing to do. Throws if its author must bind it again. */
  static Optional<Relation> target(Migration migration, CatalogVersion catalog) {
    Relation target = catalog.find(migration.name()).orElse(null);
    if (target == null) {
      if (migration.ifExists()) {
        return Optional.empty();
      }
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(migration.name()));
    }
    if (!target.origin().equals(migration.origin())
        || catalog.migrations().lastOf(target) > migration.boundAt()
        || (Migration.affectsPlans(migration.changes())
            && !readers(migration, catalog).equals(migration.dependents().examined()))
        || !migration.dependents().views().stream().allMatch(view -> hasLiveNames(view, catalog))) {
      throw Violations.replaced(migration.name());
    }
    return Optional.of(target)
        .filter(_ -> migration.newName().isPresent() || !migration.changes().isEmpty());
  }

  /** Makes all of it but the new versions of materialized views, which the catalog has already. */
  static CatalogVersion apply(
      Migration migration, Relation target, CatalogVersion catalog, long version) {
    if (migration.newName().flatMap(catalog::find).isPresent()) {
      throw Violations.exists(migration.newName().get());
    }
    Relation changed = target;
    for (ColumnChange change : migration.changes()) {
      changed = change.applyTo((Relation.Table) changed);
    }
    String name = migration.newName().orElse(target.name());
    Renaming renaming = new Renaming(target, name, changed.fields());
    List<Relation> relations = new ArrayList<>();
    for (Relation relation : catalog.relations()) {
      List<Field> columns = migration.dependents().plainColumns().get(relation.name());
      if (relation instanceof Relation.PlainView plain && columns != null) {
        relations.add(renaming.applyTo(plain.with(plain.name(), columns, plain.inputs())));
      } else {
        relations.add(renaming.applyTo(relation.id().equals(target.id()) ? changed : relation));
      }
    }
    Connectors connectors = catalog.connectors();
    Relation migrated = changed;
    boolean notesPast = catalog.level().isAtLeast(Level.V8);
    return catalog
        .migrated(target, relations, version)
        .with(catalog.access().renamed(target.name(), name))
        .with(
            new Connectors(
                connectors.all().stream()
                    .map(each ->
                        notesPast ? FormerNames.noted(each, target, migrated.fields()) : each)
                    .map(each -> notesPast ? FormerDefaults.noted(each, target, migrated) : each)
                    .map(each -> renaming.applyTo(each, catalog.level()))
                    .toList(),
                connectors.lastId()));
  }

  /** Throws if something that a new view reads has been migrated since the view was bound. */
  static void checkInputsStayed(Relation view, CatalogVersion catalog) {
    List<Relation.PlainView.Input> inputs = Readers.inputsOf(view);
    long boundAt = inputs.isEmpty() ? Long.MAX_VALUE : inputs.getFirst().boundAt();
    if (boundAt >= catalog.migrations().count()) {
      return;
    }
    if (inputs.stream().anyMatch(input -> catalog.find(input.name()).isEmpty())) {
      throw Violations.replaced(view.name());
    }
    Set<RelationId> read = new HashSet<>();
    Deque<RelationId> unvisited = new ArrayDeque<>(Drops.inputs(view, catalog));
    while (!unvisited.isEmpty()) {
      RelationId id = unvisited.pop();
      if (catalog.level().isAtLeast(Level.V8)
          && view instanceof Relation.PlainView
          && !read.contains(id)
          && catalog.find(id).orElse(null) instanceof Relation.PlainView below) {
        // A widening changes its columns, and leaves it its id.
        unvisited.addAll(Drops.inputs(below, catalog));
      }
      catalog.addWithInputs(id, read);
    }
    inputs.forEach(input -> read.add(input.id()));
    for (RelationId id : read) {
      if (catalog
          .find(id)
          .filter(input -> catalog.migrations().lastOf(input) > boundAt)
          .isPresent()) {
        throw Violations.replaced(view.name());
      }
    }
  }

  /** Whether a new version of a view's own text has the names that the live version has. */
  static boolean hasLiveNames(Relation.View bound, CatalogVersion catalog) {
    return catalog.find(bound.id()).map(MigrationRules::names).equals(Optional.of(names(bound)));
  }

  private static List<Object> names(Relation view) {
    return List.of(
        view.name(),
        Readers.inputsOf(view).stream()
            .map(input -> List.of(input.name(), input.columns()))
            .toList());
  }

  /** Whether a view that is being built has a name of this relation anywhere. */
  static boolean mentions(Relation.View view, Relation relation) {
    return view.name().equals(relation.name())
        || Rels.relations(view.query()).contains(relation.id())
        || view.plainViews().contains(relation.id())
        || view.text().inputs().stream().anyMatch(input -> input.name().equals(relation.name()))
        || view.text().unmasked().stream()
            .anyMatch(read -> read.tables().contains(relation.name()));
  }

  private static Map<String, RelationId> readers(Migration migration, CatalogVersion catalog) {
    Set<String> changed = new HashSet<>(migration.dependents().plainColumns().keySet());
    changed.add(migration.name());
    migration.dependents().views().forEach(view -> changed.add(view.name()));
    return Readers.naming(changed, catalog);
  }
}
