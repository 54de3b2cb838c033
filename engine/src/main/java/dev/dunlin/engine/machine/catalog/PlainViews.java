package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.plan.Violations;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks a plain view's definition against the catalog that it is applied to. */
final class PlainViews {
  private static final String INVALID_DEFINITION = "42P16";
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
      if (old.get().kind() != view.kind()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view".formatted(view.name()));
      }
      SqlFunction.of(old.get())
          .ifPresentOrElse(
              new SqlFunction(view)::checkReplaces,
              () -> checkColumns(old.get().fields(), view.fields()));
      checkNotMaterialized(old.get(), catalog);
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

  /** As in PostgreSQL, columns may only be added at the end. */
  private static void checkColumns(List<Field> old, List<Field> fields) {
    if (fields.size() < old.size()) {
      throw new SqlException(INVALID_DEFINITION, "cannot drop columns from view");
    }
    for (int c = 0; c < old.size(); c++) {
      Field was = old.get(c);
      Field now = fields.get(c);
      if (!was.name().equals(now.name())) {
        throw new SqlException(
            INVALID_DEFINITION,
            "cannot change name of view column \"%s\" to \"%s\"".formatted(was.name(), now.name()));
      }
      if (was.type().kind() != now.type().kind()) {
        throw new SqlException(
            INVALID_DEFINITION,
            "cannot change data type of view column \"%s\" from %s to %s"
                .formatted(was.name(), was.type().sqlName(), now.type().sqlName()));
      }
    }
  }

  private static void checkNotMaterialized(Relation old, CatalogVersion catalog) {
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View reader && reader.plainViews().contains(old.id())) {
        throw SqlException.notSupported(
                "replacing " + old.kind().withArticle() + " that a materialized view reads")
            .withDetail(
                "Materialized view %s reads %s. Create the new %s under another name, and replace %s to read that."
                    .formatted(reader.name(), old.name(), old.kind().words(), reader.name()));
      }
    }
  }
}
