package dev.dunlin.overlay;

/**
 * How many shards a cluster is to have once it is large. Every shard pays for every epoch, and that
 * price grows with the cluster, so a large one has fewer for each node.
 *
 * @param membersMin with fewer members, {@link Roster#shardsPerNode} holds instead
 * @param nodesPerShard if above 1, only one member in so many owns a shard. The others keep
 *     replicas, and serve clients through their {@link Hosts}
 */
public record LargeLayout(int membersMin, int shardsPerNode, int nodesPerShard) {
  public static final int SMALL_CLUSTER_MEMBERS_MAX = 64;

  /** In a large cluster the shards' workers take only about a quarter of a node's CPU. */
  private static final int SHARD_DIVISOR = 4;

  /** For a cluster that is founded small, with so many shards for each node, and may grow. */
  public static LargeLayout grownFrom(int shardsPerNode) {
    return new LargeLayout(
        SMALL_CLUSTER_MEMBERS_MAX + 1, Math.max(1, Math.ceilDiv(shardsPerNode, SHARD_DIVISOR)), 1);
  }

  boolean appliesTo(int memberCount) {
    return memberCount >= membersMin;
  }

  int nodesPerShardAmong(int memberCount) {
    return appliesTo(memberCount) ? nodesPerShard : 1;
  }
}
