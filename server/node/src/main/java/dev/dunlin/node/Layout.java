package dev.dunlin.node;

import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.LargeLayout;

/** What a cluster's founders must agree on, besides who they are. */
public record Layout(int shardsPerNode, int nodesPerShard, int gridWidth, boolean standby) {
  public static final int GRID_WIDTH_DEFAULT = 32;

  /**
   * With 3, a third of the nodes own a shard, and an epoch takes far fewer messages. It is off
   * since each owner then has three times the work on one thread, and a standby has yet to compile
   * its code. Turn it on for a hundred small nodes or more. See journal/fewer-owners.md.
   */
  public static final int NODES_PER_SHARD_DEFAULT = 1;

  private static final int SHARDS_PER_NODE_MAX = 1024;

  public Layout {
    if (shardsPerNode < 1 || shardsPerNode > SHARDS_PER_NODE_MAX) {
      throw new NodeException("--shards-per-node must be from 1 to " + SHARDS_PER_NODE_MAX);
    }
    if (gridWidth < 2) {
      throw new NodeException("--grid-width must be at least 2");
    }
    if (nodesPerShard < 1 || nodesPerShard > Founding.GROUP_SIZE) {
      throw new NodeException("--nodes-per-shard must be from 1 to " + Founding.GROUP_SIZE);
    }
    if (nodesPerShard > 1 && shardsPerNode > 1) {
      throw new NodeException("--nodes-per-shard and --shards-per-node cannot both be above 1");
    }
  }

  /** Every node owns shards. */
  public Layout(int shardsPerNode, int gridWidth, boolean standby) {
    this(shardsPerNode, 1, gridWidth, standby);
  }

  /**
   * A shard for each core, since every shard pays for every epoch. And at least one for each of a
   * node's three groups. A large cluster has as few as one that has grown to its size.
   */
  public static int defaultShardsPerNode(int cores, int founderCount, int nodesPerShard) {
    if (nodesPerShard > 1) {
      return 1;
    }
    int ifSmall = Math.clamp(cores, Founding.GROUP_SIZE, SHARDS_PER_NODE_MAX);
    return founderCount > LargeLayout.SMALL_CLUSTER_MEMBERS_MAX
        ? LargeLayout.grownFrom(ifSmall).shardsPerNode()
        : ifSmall;
  }

  @Override
  public String toString() {
    return "--shards-per-node "
        + shardsPerNode
        + (nodesPerShard > 1 ? " --nodes-per-shard " + nodesPerShard : "")
        + " --grid-width "
        + gridWidth
        + (standby ? " --standby" : "");
  }
}
