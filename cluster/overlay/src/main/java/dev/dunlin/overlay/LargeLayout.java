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

  /**
   * For a cluster that is founded small, with so many shards for each node, and may grow. Nodes of
   * up to three cores are founded with three. An epoch's messages cost such a node more than its
   * share of the work, so they then share a shard. See journal/fewer-owners.md.
   */
  public static LargeLayout grownFrom(int shardsPerNode) {
    return new LargeLayout(
        SMALL_CLUSTER_MEMBERS_MAX + 1,
        Math.max(1, Math.ceilDiv(shardsPerNode, SHARD_DIVISOR)),
        shardsPerNode == Founding.GROUP_SIZE ? Founding.GROUP_SIZE : 1);
  }

  /** Shards never merge, so a cluster that has grown may still have one for every member. */
  boolean hasGuests(int memberCount, int shardCount) {
    return nodesPerShardAmong(memberCount) > 1 && shardCount < memberCount;
  }

  boolean appliesTo(int memberCount) {
    return memberCount >= membersMin;
  }

  int nodesPerShardAmong(int memberCount) {
    return appliesTo(memberCount) ? nodesPerShard : 1;
  }
}
