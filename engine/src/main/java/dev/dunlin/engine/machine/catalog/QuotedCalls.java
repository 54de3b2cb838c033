package dev.dunlin.engine.machine.catalog;

import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * No ALTER may change what a name means in a quoted body that a materialized view calls. Only the
 * binder can tell whether it would. So of an ALTER and a view that were bound without knowing of
 * each other, the later one must be bound again.
 */
final class QuotedCalls {
  private QuotedCalls() {}

  /** Throws if a view calls a body over this relation that the binder has not found unaffected. */
  static void checkAllPass(
      String changed,
      Predicate<SqlFunction> isUnaffected,
      CatalogVersion catalog,
      List<ViewChange> building) {
    if (!catalog.level().isAtLeast(Level.V8)) {
      return;
    }
    Stream.concat(
            catalog.relations().stream(),
            building.stream().flatMap(change -> change.views().stream()))
        .filter(relation ->
            relation instanceof Relation.View view
                && !SqlFunction.quotedOver(changed, view, catalog).allMatch(isUnaffected))
        .findFirst()
        .ifPresent(view -> {
          throw Violations.heldUp();
        });
  }

  static void checkAllPass(
      Relation table, List<Alteration> actions, CatalogVersion after, List<ViewChange> building) {
    if (after
        .find(table.id())
        .filter(now -> now.fields().size() > table.fields().size())
        .isEmpty()) {
      return;
    }
    checkAllPass(
        table.name(),
        function -> actions.contains(new Alteration.Unnoticed(function)),
        after,
        building);
  }

  /** Throws if a table under such a body has gained a column since a new view was bound. */
  static void checkSawAllColumns(Relation.View view, CatalogVersion catalog) {
    if (catalog.level().isAtLeast(Level.V8) && !view.plainViews().isEmpty()) {
      checkScans(view.query(), view, catalog);
    }
  }

  private static void checkScans(Rel rel, Relation.View view, CatalogVersion catalog) {
    if (rel instanceof Rel.Scan scan
        && catalog.find(scan.relation()).orElse(null) instanceof Relation.Table table
        && scan.types().size() < table.fields().size()
        && SqlFunction.quotedOver(table.name(), view, catalog).findAny().isPresent()) {
      throw Violations.replaced(view.name());
    }
    Rels.inputs(rel).forEach(input -> checkScans(input, view, catalog));
  }
}
