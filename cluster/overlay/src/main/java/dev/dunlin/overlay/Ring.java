package dev.dunlin.overlay;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the shard of a hash, and the shards of a node. Immutable. */
public final class Ring {
  /** With this many buckets for each shard, a lookup seldom has to step to the next shard. */
  private static final int BUCKETS_PER_SHARD = 16;

  private static final int BUCKET_BITS_MAX = 16;

  private final Roster roster;
  private final long[] lasts;
  private final int bucketShift;
  private final int[] firstInBucket;
  private final Map<ShardId, Shard> byId = new HashMap<>();
  private final Map<NodeId, List<Shard>> owned = new HashMap<>();
  private final Map<NodeId, List<Shard>> kept = new HashMap<>();

  public Ring(Roster roster) {
    this.roster = roster;
    List<Shard> shards = roster.shards();
    lasts = new long[shards.size()];
    long next = Long.MIN_VALUE;
    for (int index = 0; index < lasts.length; index++) {
      Shard shard = shards.get(index);
      check(shard.first() == next && next <= shard.last(), "the ring has a gap or an overlap");
      next = shard.last() + 1;
      lasts[index] = shard.last();
      byId.put(shard.id(), shard);
      owned.computeIfAbsent(shard.owner(), _ -> new ArrayList<>()).add(shard);
      for (NodeId node : shard.group()) {
        kept.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
      }
    }
    check(lasts.length > 0 && next == Long.MIN_VALUE, "the shards do not cover the ring");
    owned.replaceAll((_, list) -> List.copyOf(list));
    kept.replaceAll((_, list) -> List.copyOf(list));

    int bitsWanted = Long.SIZE - Long.numberOfLeadingZeros((long) lasts.length * BUCKETS_PER_SHARD);
    int bits = Math.min(BUCKET_BITS_MAX, bitsWanted);
    bucketShift = Long.SIZE - bits;
    firstInBucket = new int[1 << bits];
    int index = 0;
    for (int bucket = 0; bucket < firstInBucket.length; bucket++) {
      index = stepTo(((long) bucket << bucketShift) + Long.MIN_VALUE, index);
      firstInBucket[bucket] = index;
    }
  }

  public Roster roster() {
    return roster;
  }

  /** The index in {@code roster().shards()} of the shard that holds a hash. */
  public int indexOf(long hash) {
    return stepTo(hash, firstInBucket[(int) ((hash - Long.MIN_VALUE) >>> bucketShift)]);
  }

  /** False for a shard that has split. */
  public boolean has(ShardId id) {
    return byId.containsKey(id);
  }

  public Shard shard(ShardId id) {
    return requireNonNull(byId.get(id), "no such shard");
  }

  /** The shards whose inputs a node orders and whose operators it runs, in ring order. */
  public List<Shard> ownedBy(NodeId node) {
    return owned.getOrDefault(node, List.of());
  }

  /** The shards whose group a node is in, those that it owns included, in ring order. */
  public List<Shard> keptBy(NodeId node) {
    return kept.getOrDefault(node, List.of());
  }

  private int stepTo(long hash, int from) {
    int index = from;
    while (hash > lasts[index]) {
      index++;
    }
    return index;
  }
}
