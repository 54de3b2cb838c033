package dev.dunlin.node;

import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.LargeLayout;
import java.util.Optional;

/** What a cluster's founders must agree on, besides who they are. */
public record Layout(int shardsPerNode, int nodesPerShard, int gridWidth, boolean standby) {
  public static final int GRID_WIDTH_DEFAULT = 32;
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
   * Fills in what the founders were not told. A small cluster gets a shard for each core, since
   * every shard pays for every epoch, and at least one for each of a node's three groups. A large
   * one gets as few as one that has grown to its size.
   */
  public static Layout of(
      int cores,
      int founderCount,
      Optional<Integer> shardsPerNode,
      Optional<Integer> nodesPerShard,
      int gridWidth,
      boolean standby) {
    int ifSmall = Math.clamp(cores, Founding.GROUP_SIZE, SHARDS_PER_NODE_MAX);
    LargeLayout large = LargeLayout.grownFrom(ifSmall);
    boolean isLarge = founderCount >= large.membersMin();
    int sharers =
        nodesPerShard.orElse(isLarge && shardsPerNode.isEmpty() ? large.nodesPerShard() : 1);
    int ifAllOwn = isLarge ? large.shardsPerNode() : ifSmall;
    return new Layout(
        shardsPerNode.orElse(sharers > 1 ? 1 : ifAllOwn), sharers, gridWidth, standby);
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
