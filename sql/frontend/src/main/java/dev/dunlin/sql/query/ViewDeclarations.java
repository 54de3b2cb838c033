package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * What is {@link Declared} of the columns of materialized views. Only their texts say, and those
 * are bound again only if it can matter.
 */
final class ViewDeclarations {
  /** The classes of the errors that a text causes, as against a limit or a cancel. */
  private static final List<String> REFUSALS_OF_TEXT = List.of("0A", "22", "42");

  private final Map<RelationId, List<Declared>> bound = new HashMap<>();

  /** Otherwise any precision of a view's column passes for a declared one. */
  boolean needsTypes;

  List<Declared> of(Relation.View view, Binding reader) {
    if (!needsTypes
        && !(view.types().stream().anyMatch(Declarations::isCollatable)
            && mayCollate(view.id(), reader.catalog()))) {
      return ofTypes(view);
    }
    List<Declared> known = bound.get(view.id());
    if (known == null) {
      known = ofText(view, reader);
      bound.put(view.id(), known);
    }
    return known;
  }

  private static List<Declared> ofTypes(Relation.View view) {
    return view.types().stream().map(Declared::as).toList();
  }

  private static List<Declared> ofText(Relation.View view, Binding reader) {
    try {
      return reader.forViewBeneath().plainViews().bindAgain(view).declared();
    } catch (SqlException error) {
      if (view.planVersion() == reader.catalog().level().planVersion()
          || REFUSALS_OF_TEXT.stream().noneMatch(error.state()::startsWith)) {
        throw error;
      }
      // The upgrade suspends such a view, and its reader must hear of that.
      return ofTypes(view);
    }
  }

  /** Whether its text, or one beneath it, has the word. */
  private boolean mayCollate(RelationId id, Catalog catalog) {
    Set<RelationId> seen = new HashSet<>(List.of(id));
    Deque<RelationId> waiting = new ArrayDeque<>(seen);
    while (!waiting.isEmpty()) {
      String text = "";
      Relation relation = catalog.find(waiting.remove()).orElse(null);
      if (relation instanceof Relation.View view) {
        text = view.sql();
        Lists.concat(Rels.relations(view.query()), view.plainViews()).stream()
            .filter(seen::add)
            .forEach(waiting::add);
      } else if (relation instanceof Relation.PlainView view) {
        text = view.sql();
      }
      if (text.toLowerCase(Locale.ROOT).contains("collate")) {
        return true;
      }
    }
    return false;
  }
}
