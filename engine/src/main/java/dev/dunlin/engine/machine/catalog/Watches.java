package dev.dunlin.engine.machine.catalog;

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
 * @param endedFrom for each that gave way to other columns, the epoch from which its changes were
 *     kept
 * @param justDropped those that were dropped while they had an audience, in about the last minute
 *     that the cluster has run
 */
public record Watches(
    Map<RelationId, Watched> byRelation,
    Set<RelationId> views,
    Set<Integer> feeds,
    Map<RelationId, Long> endedFrom,
    List<RelationId> justDropped) {
  static final Watches NONE = new Watches(Map.of(), Set.of(), Set.of(), Map.of(), List.of());

  /** The epoch from which a relation's changes have been kept with no gap, if they are kept. */
  public long keptFrom(RelationId origin) {
    Watched watched = byRelation.get(origin);
    return watched == null ? endedFrom.getOrDefault(origin, Long.MAX_VALUE) : watched.firstEpoch();
  }

  /**
   * One relation's audience.
   *
   * @param firstEpoch changes have been kept with no gap from this epoch on
   * @param pushTo the nodes that have subscribers
   */
  public record Watched(int stage, long firstEpoch, List<NodeId> pushTo) {}
}
