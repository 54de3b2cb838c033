package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Checks a plain view's definition against the catalog that it is applied to. */
final class PlainViews {
  private static final String RECURSION = "42P17";

  private PlainViews() {}

  /**
   * The catalog with this view, in place of any of its name. It gets a new id, so a materialized
   * view that was bound with the old query fails to be created.
   */
  static CatalogVersion replace(Relation.PlainView view, CatalogVersion catalog, long version) {
    Optional<Relation> old = catalog.find(view.name());
    checkInputs(view, catalog);
    if (old.isPresent()) {
      view.checkReplaces(old.get());
      if (!catalog.level().isAtLeast(Level.V9)) {
        checkNotMaterialized(old.get(), catalog);
      }
    }
    return catalog.without(old.stream().toList()).with(catalog.numbered(view), version);
  }

  /** Throws if a plain view has come over the replaced ones since their author checked those. */
  static void checkAllFit(Definition.Replace replace, CatalogVersion catalog) {
    for (Relation.PlainView reader : Readers.plainOver(replace.views(), catalog)) {
      if (!replace.plainReaders().contains(reader.id())) {
        throw Violations.replaced(reader.name());
      }
    }
  }

  /** Throws if something that the view reads is gone, has been replaced, or is the view itself. */
  static void checkInputs(Relation.PlainView view, CatalogVersion catalog) {
    view.inputs().forEach(input -> catalog.require(input.id()));
    MigrationRules.checkInputsStayed(view, catalog);
    Set<RelationId> seen = new HashSet<>();
    Deque<RelationId> waiting = new ArrayDeque<>(Drops.inputs(view, catalog));
    while (!waiting.isEmpty()) {
      Relation input = catalog.require(waiting.remove());
      if (input instanceof Relation.PlainView && seen.add(input.id())) {
        if (input.name().equals(view.name())) {
          throw new SqlException(RECURSION, "view \"%s\" would read itself".formatted(view.name()));
        }
        waiting.addAll(Drops.inputs(input, catalog));
      }
    }
  }

  private static void checkNotMaterialized(Relation old, CatalogVersion catalog) {
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View reader && reader.plainViews().contains(old.id())) {
        throw SqlException.notSupported("before level 9, a replace under " + reader.name());
      }
    }
  }
}
