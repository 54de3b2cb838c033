package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the materialized views that depend on one. */
public final class Readers {
  private Readers() {}

  /** A view, and then all that read it at any depth, oldest first. */
  public static List<Relation.View> withAllOver(Relation.View first, Catalog catalog) {
    Map<RelationId, Relation.View> found = new LinkedHashMap<>(Map.of(first.id(), first));
    // A query version is newer than all that it reads, so one pass is enough.
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View view
          && view.id().compareTo(first.id()) > 0
          && Rels.relations(view.query()).stream().anyMatch(found::containsKey)) {
        found.put(view.id(), view);
      }
    }
    return List.copyOf(found.values());
  }
}
