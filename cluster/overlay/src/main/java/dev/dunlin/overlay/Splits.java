package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Halves shards as the cluster grows. Their number doubles, a few shards at a time, so at rest all
 * are equal. With one shard for each node, only as many split as the new nodes need. Shards never
 * merge, and each pays for every epoch, so beyond a few, nothing but growth splits one.
 *
 * <pre>
 * whole -> splitting (its owner loads both halves beside it) -> two shards
 * </pre>
 *
 * <p>A split is safe at any moment, since each half starts from the whole shard's log and
 * checkpoints. The wait only keeps it from stalling the cluster.
 */
final class Splits {
  /** The least part of the configured shards that a node is left with. */
  private static final double SHARE_MIN = 0.75;

  private static final double LOAD_OVER_MEAN_MAX = 1.25;

  /** With fewer, one shard is much of the load, and twice as many cost little. */
  private static final int FEW_SHARDS = 8;

  /** A splitting shard is in memory twice, so an owner splits one in this many at a time. */
  private static final int SHARDS_FOR_EACH_SPLIT = 4;

  private static final Comparator<Draft.Group> LARGEST_FIRST =
      Comparator.comparingInt(group -> -group.weight);

  private Splits() {}

  /** How many shards there would be if all were of the smallest size that is called for. */
  static long shardCountWanted(Draft draft) {
    long nodes = nodeCount(draft);
    long count =
        Math.round(1 / draft.groups.stream().mapToDouble(Draft.Group::share).min().orElseThrow());
    while (count < Math.max(1, SHARE_MIN * draft.shardsPerNode()) * nodes
        || (draft.nodesPerShard() == 1
            && count < Math.max(FEW_SHARDS, draft.shardsPerNode() * nodes)
            && Math.ceilDiv(count, nodes) * nodes > LOAD_OVER_MEAN_MAX * count)) {
      count *= 2;
    }
    return count;
  }

  /** How many nodes are to own shards. Those that are down count too, so a failure splits none. */
  private static long nodeCount(Draft draft) {
    return Math.max(
            Founding.GROUP_SIZE,
            draft.members.values().stream().filter(member -> !member.draining()).count())
        / draft.nodesPerShard();
  }

  /** Puts the halves in the place of each shard whose owner has loaded them. */
  static void finish(Draft draft, Set<Facts.Replica> warm, Set<NodeId> interrupted) {
    List<Draft.Group> groups = new ArrayList<>();
    for (Draft.Group group : draft.groups) {
      group.splitting &= maySplit(draft, group);
      if (group.splitting
          && !interrupted.contains(group.owner())
          && warm.contains(new Facts.Replica(group.id(), group.owner()))) {
        for (Shard half : group.build().halves()) {
          groups.add(new Draft.Group(half));
          groups.getLast().weight = group.weight / 2;
        }
      } else {
        groups.add(group);
      }
    }
    draft.groups = groups;
  }

  /** Starts on the largest shards that are not {@code moving}. */
  static void begin(Draft draft, Set<Draft.Group> moving) {
    long lacking = splitsLacking(draft);
    // If only some are to split, a large shard that is moving now must not be left out.
    int weightMin =
        lacking == Long.MAX_VALUE
            ? 0
            : draft.groups.stream().mapToInt(group -> group.weight).max().orElseThrow();
    draft.groups.stream().collect(Collectors.groupingBy(Draft.Group::owner)).values().stream()
        .flatMap(owned -> next(draft, owned, moving))
        .filter(group -> group.weight >= weightMin)
        .limit(lacking)
        .forEach(group -> group.splitting = true);
  }

  /** Those of one owner's shards that it has room to split. */
  private static Stream<Draft.Group> next(
      Draft draft, List<Draft.Group> owned, Set<Draft.Group> moving) {
    long room = Math.max(1, owned.size() / SHARDS_FOR_EACH_SPLIT) - splittingCount(owned);
    return owned.stream()
        .filter(group -> !group.splitting && !moving.contains(group) && maySplit(draft, group))
        .sorted(LARGEST_FIRST)
        .limit(Math.max(0, room));
  }

  /** Two halves on one node would only cost more than the whole, if it is meant to own one. */
  static long splitsLacking(Draft draft) {
    return draft.shardsPerNode() > 1
            || (draft.nodesPerShard() == 1 && draft.totalWeight() < 2 * FEW_SHARDS)
        ? Long.MAX_VALUE
        : Math.max(0, nodeCount(draft) - draft.groups.size() - splittingCount(draft.groups));
  }

  private static long splittingCount(List<Draft.Group> groups) {
    return groups.stream().filter(group -> group.splitting).count();
  }

  /** Repairs and departures come first. */
  private static boolean maySplit(Draft draft, Draft.Group group) {
    return group.weight > 1
        && group.isSettled()
        && group.nodes.stream().noneMatch(draft::isLeaving);
  }
}
