package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Finds the views that have to be built again together. */
public final class RebuildScope {
  private RebuildScope() {}

  /**
   * Those of some views that wait for a rebuild, all that read them, and whatever else those read
   * that waits for one too. Each comes after those that it reads.
   */
  public static List<Relation.View> of(
      List<RelationId> views,
      CatalogVersion catalog,
      Function<RelationId, Optional<Suspension>> suspensions) {
    SortedMap<RelationId, Relation.View> due = new TreeMap<>();
    Deque<RelationId> unvisited = new ArrayDeque<>(views);
    while (!unvisited.isEmpty()) {
      RelationId id = unvisited.pop();
      if (!due.containsKey(id)
          && catalog.find(id).orElse(null) instanceof Relation.View view
          && suspensions.apply(id).filter(why -> why.isPassing() || why.isDeferred()).isPresent()) {
        for (Relation.View reader : Readers.withAllOver(view, catalog)) {
          due.put(reader.id(), reader);
          unvisited.addAll(Rels.relations(reader.query()));
        }
      }
    }
    return List.copyOf(due.values());
  }
}
