package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Renaming;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Level 7 could leave a renamed view's past query version behind, under the old name. A table could
 * then take that name too, and other views could read the leftover.
 */
final class Leftovers {
  private Leftovers() {}

  /** Without them, but that one which has readers becomes a view of its own. */
  static List<Relation> mended(List<Relation> all) {
    Map<RelationId, Integer> newest =
        all.stream().collect(Collectors.toMap(Relation::origin, Relation::queryVersion, Math::max));
    Set<String> tables =
        all.stream()
            .filter(Relation.Table.class::isInstance)
            .map(Relation::name)
            .collect(Collectors.toSet());
    List<Relation> kept = new ArrayList<>();
    for (Relation relation : all) {
      boolean isHidden = !(relation instanceof Relation.Table) && tables.contains(relation.name());
      if (!isHidden && relation.queryVersion() == newest.getOrDefault(relation.origin(), 0)) {
        kept.add(relation);
      } else if (relation instanceof Relation.View view
          && all.stream().anyMatch(reader -> reads(reader, view, isHidden))) {
        String name = isHidden ? view.name() + "_leftover_" + view.id().number() : view.name();
        kept.add(new Renaming(view, name, view.fields()).applyTo(view.withId(view.id())));
      }
    }
    return kept;
  }

  private static boolean reads(Relation reader, Relation.View view, boolean isHidden) {
    return (reader instanceof Relation.View planned
            && Rels.relations(planned.query()).contains(view.id()))
        || (!isHidden
            && Readers.inputsOf(reader).stream()
                .anyMatch(input -> input.name().equals(view.name())));
  }
}
