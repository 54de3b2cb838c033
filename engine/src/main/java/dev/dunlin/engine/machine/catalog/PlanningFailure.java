package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Relation;

/** Names the view whose planning has thrown, among all that a rebuild takes. */
final class PlanningFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int viewNumber;

  /** {@code view} is the query version that the catalog has. */
  PlanningFailure(Relation.View view, RuntimeException cause) {
    super("view \"%s\" cannot be planned".formatted(view.name()), cause);
    viewNumber = view.id().number();
  }

  RelationId view() {
    return new RelationId(viewNumber);
  }
}
