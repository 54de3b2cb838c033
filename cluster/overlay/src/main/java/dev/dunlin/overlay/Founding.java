package dev.dunlin.overlay;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Makes a cluster's first roster. Every founder computes it alone, and gets the same one. */
public final class Founding {
  /** An input is saved on this many nodes, so no cluster is smaller. */
  public static final int GROUP_SIZE = 3;

  private Founding() {}

  /** Cuts the ring into equal shards, and gives each a group. None is active yet. */
  public static Roster roster(
      List<Member> members, int shardsPerNode, int gridWidth, boolean standby) {
    return roster(members, shardsPerNode, 1, gridWidth, standby);
  }

  /** See {@link LargeLayout#nodesPerShard}. */
  public static Roster roster(
      List<Member> members, int shardsPerNode, int nodesPerShard, int gridWidth, boolean standby) {
    if (nodesPerShard < 1 || nodesPerShard > (shardsPerNode == 1 ? GROUP_SIZE : 1)) {
      throw new IllegalArgumentException("up to 3 nodes may share a shard, and then only one");
    }
    if (members.size() < GROUP_SIZE || shardsPerNode < 1 || gridWidth < 2) {
      throw new IllegalArgumentException(
          "a cluster needs at least 3 members, 1 shard for each, and a grid width of 2");
    }
    if (members.stream().map(Member::id).distinct().count() != members.size()) {
      throw new IllegalArgumentException("two members have the same id");
    }
    int shardCount = Math.multiplyExact(members.size(), shardsPerNode) / nodesPerShard;
    List<Member> founders =
        members.stream()
            .sorted(Comparator.comparing(Member::id))
            .map(member ->
                new Member(member.id(), member.address(), member.machine(), member.zone()))
            .toList();
    // Founders that were told different things must not take each other for one cluster.
    long cluster = Hashing.combine(Hashing.combine(shardCount, gridWidth), standby ? 1 : 0);
    for (Member founder : founders) {
      cluster = Hashing.combine(cluster, founder.id().number());
      for (String name : List.of(founder.address(), founder.machine(), founder.zone())) {
        cluster = Hashing.combine(cluster, name.hashCode());
      }
    }
    int nextNodeNumber = founders.getLast().id().number() + 1;
    List<Shard> shards =
        nodesPerShard == 1
            ? shards(founders, shardCount)
            : shardsOf(new Groups(founders, nodesPerShard).onePerSet());
    LargeLayout large =
        nodesPerShard > 1 || founders.size() > LargeLayout.SMALL_CLUSTER_MEMBERS_MAX
            ? new LargeLayout(0, shardsPerNode, nodesPerShard)
            : LargeLayout.grownFrom(shardsPerNode);
    return new Roster(cluster, 1, founders, shards, gridWidth, standby, nextNodeNumber)
        .foundedAs(cluster, large);
  }

  static List<Shard> shards(List<Member> members, int shardCount) {
    List<List<List<NodeId>>> byOwner = new Groups(members).byOwner();
    int[] placed = new int[members.size()];
    List<List<NodeId>> groups = new ArrayList<>(shardCount);
    for (int owner : Owners.choose(members, shardCount)) {
      // An owner's shards take turns among its groups, so that many nodes share its failure.
      List<List<NodeId>> choices = byOwner.get(owner);
      groups.add(choices.get(placed[owner]++ % choices.size()));
    }
    return shardsOf(groups);
  }

  private static List<Shard> shardsOf(List<List<NodeId>> groups) {
    int shardCount = groups.size();
    List<Shard> shards = new ArrayList<>(shardCount);
    for (int index = 0; index < shardCount; index++) {
      List<NodeId> group = groups.get(index);
      long first = boundary(index, shardCount);
      long last = boundary(index + 1, shardCount) - 1;
      shards.add(
          new Shard(
              new ShardId(shardCount + index),
              first,
              last,
              group,
              List.of(),
              List.of(),
              Optional.empty(),
              false));
    }
    return List.copyOf(shards);
  }

  /** A member's point on the ring. */
  static long point(Member member) {
    return Hashing.combine(0, member.id().number());
  }

  /** The first hash of a shard. One past the last shard, it wraps round to the ring's start. */
  private static long boundary(int index, int shardCount) {
    BigInteger offset = BigInteger.valueOf(index).shiftLeft(Long.SIZE);
    return Long.MIN_VALUE + offset.divide(BigInteger.valueOf(shardCount)).longValue();
  }
}
