package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Halves shards as the cluster grows. Their number doubles, a few shards at a time, so at rest all
 * are equal. Shards never merge.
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

  /** A splitting shard is in memory twice, so an owner splits one in this many at a time. */
  private static final int SHARDS_FOR_EACH_SPLIT = 4;

  private Splits() {}

  /** Members that are down count too, so that a failure starts no split. */
  static long shardCountWanted(Draft draft) {
    long nodes =
        Math.max(
            Founding.GROUP_SIZE,
            draft.members.values().stream().filter(member -> !member.draining()).count());
    long count =
        Math.round(1 / draft.groups.stream().mapToDouble(Draft.Group::share).min().orElseThrow());
    while (count < Math.max(1, SHARE_MIN * draft.shardsPerNode()) * nodes
        || Math.ceilDiv(count, nodes) * nodes > LOAD_OVER_MEAN_MAX * count) {
      count *= 2;
    }
    return count;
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
    for (List<Draft.Group> owned :
        draft.groups.stream().collect(Collectors.groupingBy(Draft.Group::owner)).values()) {
      long room =
          Math.max(1, owned.size() / SHARDS_FOR_EACH_SPLIT)
              - owned.stream().filter(group -> group.splitting).count();
      owned.stream()
          .filter(group -> !group.splitting && !moving.contains(group) && maySplit(draft, group))
          .sorted(Comparator.comparingInt(group -> -group.weight))
          .limit(Math.max(0, room))
          .forEach(group -> group.splitting = true);
    }
  }

  /** Repairs and departures come first. */
  private static boolean maySplit(Draft draft, Draft.Group group) {
    return group.weight > 1
        && group.isSettled()
        && group.nodes.stream().noneMatch(draft::isLeaving);
  }
}
