package dev.dunlin.node;

import dev.dunlin.overlay.Founding;

/** What a cluster's founders must agree on, besides who they are. */
public record Layout(int shardsPerNode, int gridWidth, boolean standby) {
  public static final int GRID_WIDTH_DEFAULT = 32;
  private static final int SHARDS_PER_NODE_MAX = 1024;
  private static final int SMALL_CLUSTER_NODES_MAX = 64;
  private static final int CORES_PER_SHARD_IF_LARGE = 4;

  public Layout {
    if (shardsPerNode < 1 || shardsPerNode > SHARDS_PER_NODE_MAX) {
      throw new NodeException("--shards-per-node must be from 1 to " + SHARDS_PER_NODE_MAX);
    }
    if (gridWidth < 2) {
      throw new NodeException("--grid-width must be at least 2");
    }
  }

  /**
   * A shard for each core, since every shard pays for every epoch. And at least one for each of a
   * node's three groups. In a large cluster the shards' workers take only about a quarter of a
   * node's CPU, so most nodes there get one shard.
   */
  public static int defaultShardsPerNode(int cores, int founderCount) {
    return founderCount > SMALL_CLUSTER_NODES_MAX
        ? Math.clamp(Math.ceilDiv(cores, CORES_PER_SHARD_IF_LARGE), 1, SHARDS_PER_NODE_MAX)
        : Math.clamp(cores, Founding.GROUP_SIZE, SHARDS_PER_NODE_MAX);
  }

  @Override
  public String toString() {
    return "--shards-per-node "
        + shardsPerNode
        + " --grid-width "
        + gridWidth
        + (standby ? " --standby" : "");
  }
}
