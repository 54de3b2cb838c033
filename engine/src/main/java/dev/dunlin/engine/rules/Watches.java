package dev.dunlin.engine.rules;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The relations whose changes are wanted in an epoch, by their origins. Immutable.
 *
 * @param views the ids of their live query versions
 * @param feeds the routes that carry changes to some node
 */
public record Watches(
    Map<RelationId, Watched> byRelation, Set<RelationId> views, Set<Integer> feeds) {
  static final Watches NONE = new Watches(Map.of(), Set.of(), Set.of());

  /**
   * One relation's audience.
   *
   * @param firstEpoch changes have been kept with no gap from this epoch on
   * @param pushTo the nodes that have subscribers
   */
  public record Watched(int stage, long firstEpoch, List<NodeId> pushTo) {}
}
