package dev.dunlin.core;

import java.util.ArrayList;
import java.util.List;

/**
 * A range of the ring: the unit of placement, replication, state and recovery.
 *
 * <p>A cluster that is founded with n shards numbers them from n. The halves of shard i are 2i and
 * 2i + 1. So no number is used twice, and a number alone says what a shard was split from.
 */
public record ShardId(int number) implements Comparable<ShardId> {
  /** The lower half, and then the upper. */
  public List<ShardId> halves() {
    return List.of(new ShardId(2 * number), new ShardId(2 * number + 1));
  }

  /**
   * This shard, then what it was split from, and so on. Those before the founding never existed.
   */
  public List<ShardId> lineage() {
    List<ShardId> lineage = new ArrayList<>(List.of(this));
    for (int above = number / 2; above > 0; above /= 2) {
      lineage.add(new ShardId(above));
    }
    return lineage;
  }

  @Override
  public int compareTo(ShardId other) {
    return Integer.compare(number, other.number);
  }
}
