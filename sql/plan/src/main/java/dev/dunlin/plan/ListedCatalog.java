package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import java.util.Optional;

/** A catalog that is only a list of relations, for binding and planning without an engine. */
@FunctionalInterface
public interface ListedCatalog extends Catalog {
  @Override
  default Level level() {
    return Level.NEWEST;
  }

  @Override
  default Optional<Relation> find(String name) {
    return relations().stream().filter(relation -> relation.name().equals(name)).findFirst();
  }

  @Override
  default Optional<Relation> find(RelationId id) {
    return relations().stream().filter(relation -> relation.id().equals(id)).findFirst();
  }
}
