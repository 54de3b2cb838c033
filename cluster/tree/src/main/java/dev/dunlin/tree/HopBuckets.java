package dev.dunlin.tree;

import dev.dunlin.core.Scatter;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * How one place sorts the rows of one hop. Each way has a bucket. On the last hop it has one for
 * each of its node's shards, so that the receiver need not sort the rows again.
 */
final class HopBuckets implements Scatter.Partitioner {
  private final Ring ring;
  private final int[] bucketOfShard;
  private final int[] shardCounts;
  private final int bucketsPerWay;

  HopBuckets(Ring ring, Grid grid, int[] ways, boolean isLast, IntUnaryOperator wayTo) {
    this.ring = ring;
    List<Shard> shards = ring.roster().shards();
    int[] wayOfShard = new int[shards.size()];
    bucketOfShard = new int[shards.size()];
    shardCounts = new int[ways.length];
    int most = 1;
    for (int index = 0; index < shards.size(); index++) {
      int root = grid.place(shards.get(index).owner());
      int way = wayTo.applyAsInt(root);
      wayOfShard[index] = way;
      if (isLast && way < ways.length && root == ways[way]) {
        bucketOfShard[index] = shardCounts[way]++;
        most = Math.max(most, shardCounts[way]);
      }
    }
    bucketsPerWay = most;
    for (int index = 0; index < shards.size(); index++) {
      bucketOfShard[index] += wayOfShard[index] * most;
    }
  }

  int wayCount() {
    return shardCounts.length;
  }

  /** A way's first bucket. All ways have equally many, of which the last may stay empty. */
  int firstOf(int way) {
    return way * bucketsPerWay;
  }

  /** How many shards a way's node has, or 0 before the last hop. */
  int shardCount(int way) {
    return shardCounts[way];
  }

  @Override
  public void assign(long[] hashes, int count, int[] buckets) {
    for (int row = 0; row < count; row++) {
      buckets[row] = bucketOfShard[ring.indexOf(hashes[row])];
    }
  }
}
