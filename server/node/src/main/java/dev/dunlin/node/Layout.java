package dev.dunlin.node;

import dev.dunlin.overlay.Founding;

/** What a cluster's founders must agree on, besides who they are. */
public record Layout(int shardsPerNode, int gridWidth, boolean standby) {
  public static final int GRID_WIDTH_DEFAULT = 32;
  private static final int SHARDS_PER_NODE_MAX = 1024;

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
   * node's three groups.
   */
  public static int defaultShardsPerNode(int cores) {
    return Math.clamp(cores, Founding.GROUP_SIZE, SHARDS_PER_NODE_MAX);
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
