package dev.dunlin.overlay;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the next steps towards even loads, empty draining nodes, and no owner that is stopping or
 * slow. A step is taken only if it narrows a gap in the weight that two nodes have, or opens the
 * way for one that does, so the steps come to an end. A shard changes one replica at a time, and
 * changes its owner only once the successor is ready.
 */
final class Balance {
  private final Draft draft;
  private final Set<Facts.Replica> warm;
  private final Set<NodeId> interrupted;
  private final List<NodeId> takers;
  private final int totalWeight;

  /** Whether shards of two sizes may stay, so that no node may ever keep just the mean. */
  private final boolean areSplitsOver;

  /** The takers that are not slow. */
  private final List<NodeId> standbys;

  /** What each node will own once the moves under way are done. */
  private final Map<NodeId, Integer> willOwn;

  private final Set<Draft.Group> moving = new HashSet<>();

  /** Those that keep nothing until they can take their place at home. */
  private final Set<NodeId> homebound = new HashSet<>();

  // Most groups need no step, and these show that without a look at every member for each.
  private @Nullable NodeId owningLeast;
  private @Nullable NodeId keepingLeast;

  Balance(Draft draft, Set<Facts.Replica> warm, Set<NodeId> interrupted) {
    this.draft = draft;
    this.warm = warm;
    this.interrupted = interrupted;
    takers = draft.takers();
    totalWeight = draft.totalWeight();
    areSplitsOver = Splits.splitsLacking(draft) == 0;
    willOwn = draft.owned();
    standbys = takers.stream().filter(node -> !draft.isSlow(node)).toList();
  }

  /** Returns the groups whose owner is to change. */
  Set<Draft.Group> run() {
    if (takers.size() < Founding.GROUP_SIZE || standbys.isEmpty()) {
      return moving;
    }
    List<Draft.Group> free = draft.groups.stream().filter(group -> !group.splitting).toList();
    Map<ShardId, List<NodeId>> idleByHome = draft.idleByHome();
    free.forEach(group -> bringHome(group, idleByHome.getOrDefault(group.id(), List.of())));
    free.forEach(this::bringBackFormer);
    free.forEach(this::goOnWithMove);
    switchOwners(free.stream().filter(moving::contains).toList());
    free.forEach(this::moveOwnerToWarmStandby);
    free.forEach(this::moveOwnerWithinGroup);
    free.forEach(this::moveOwnerElsewhere);
    free.forEach(this::moveOwnerRoundAbout);
    free.forEach(this::moveReplica);
    return moving;
  }

  private boolean gains(Draft.Group group, NodeId standby) {
    NodeId owner = group.owner();
    if (draft.isLeaving(standby) || draft.isLeaving(owner)) {
      return !draft.isLeaving(standby) && !(draft.isSlow(standby) && hasBetterFollower(group));
    }
    if (draft.isSlow(standby) || draft.isSlow(owner)) {
      // A shard runs on one thread, so even a single one would hold every version up.
      return !draft.isSlow(standby);
    }
    if (group.weight > 1 && willOwn(standby) == 0) {
      // A shard runs twice while it splits, which an idle node can afford and a busy one cannot.
      return willOwn(owner) > group.weight && (long) willOwn(owner) * standbys.size() > totalWeight;
    }
    return evensOut(group, willOwn(owner), willOwn(standby), totalWeight, standbys.size());
  }

  private boolean hasBetterFollower(Draft.Group group) {
    return group.followers().stream().anyMatch(standbys::contains);
  }

  /** A step from under the mean, or to over it, would only have to be undone. */
  private static boolean evensOut(Draft.Group group, int giver, int taker, int total, int nodes) {
    return giver - taker > group.weight
        && (long) giver * nodes > total
        && (taker + group.weight - 1L) * nodes < total;
  }

  /**
   * Only a replica that is at home can be promoted within a routing term, and a node runs only one
   * spare. So a node that returns takes the place of the one that has stood in for it.
   */
  private void bringHome(Draft.Group group, List<NodeId> idle) {
    for (NodeId node : idle) {
      List<NodeId> standIns =
          group.followers().stream()
              .filter(
                  follower -> !draft.livesAt(follower, group) && !follower.equals(group.successor))
              .filter(follower -> keepsMachinesApart(group, follower, node))
              .filter(follower ->
                  draft.crowding(group, follower, node)
                      <= draft.crowding(group, follower, follower))
              .toList();
      if (!standIns.isEmpty()) {
        homebound.add(node);
      }
      standIns.stream()
          .filter(standIn ->
              group.isSettled() || (!group.complete.isEmpty() && !group.complete.contains(standIn)))
          .filter(group::canSpareKeeper)
          .findFirst()
          .ifPresent(standIn -> draft.replace(group, standIn, node));
    }
  }

  /**
   * A node that has just returned lacks only what was saved in its absence, so it is complete far
   * sooner than a stand-in that is still copying. A former that balancing has moved stays out.
   */
  private void bringBackFormer(Draft.Group group) {
    for (NodeId former : List.copyOf(group.formers)) {
      if (interrupted.contains(former) && takers.contains(former) && !group.complete.isEmpty()) {
        group.followers().stream()
            .filter(standIn -> !group.complete.contains(standIn) && !interrupted.contains(standIn))
            .filter(standIn -> !draft.livesAt(standIn, group))
            .filter(standIn -> keepsMachinesApart(group, standIn, former))
            .filter(group::canSpareKeeper)
            .findFirst()
            .ifPresent(standIn -> draft.replace(group, standIn, former));
      }
    }
  }

  private void goOnWithMove(Draft.Group group) {
    NodeId standby = group.successor;
    if (standby == null) {
      return;
    }
    if (gains(group, standby) || passesOn(group, standby)) {
      plan(group, standby);
    } else {
      group.successor = null;
    }
  }

  /**
   * Each change of owners holds all versions up for a moment. A stopping or slow node is of no use
   * until it has lost all its shards, so those go together.
   */
  private void switchOwners(List<Draft.Group> planned) {
    Set<NodeId> waiting = new HashSet<>();
    for (Draft.Group group : planned) {
      NodeId owner = group.owner();
      if ((draft.isStopping(owner) || draft.isSlow(owner))
          && group.complete.contains(requireNonNull(group.successor))
          && !isReady(group)) {
        waiting.add(owner);
      }
    }
    for (Draft.Group group : planned) {
      if (isReady(group) && !waiting.contains(group.owner())) {
        group.makeOwner(requireNonNull(group.successor));
      }
    }
  }

  private boolean isReady(Draft.Group group) {
    NodeId standby = requireNonNull(group.successor);
    return group.complete.contains(standby)
        && !interrupted.contains(standby)
        && warm.contains(new Facts.Replica(group.id(), standby));
  }

  /**
   * A node that is to lose all its shards has standbys that share them evenly, and keep them warm.
   * But a spare may report that it is the better heir.
   */
  private void moveOwnerToWarmStandby(Draft.Group group) {
    NodeId owner = group.owner();
    if (!moving.contains(group) && (draft.isLeaving(owner) || draft.isSlow(owner))) {
      NodeId standby =
          group.followers().stream()
              .filter(node -> warm.contains(new Facts.Replica(group.id(), node)))
              .findFirst()
              .orElse(group.standby());
      if (group.complete.contains(standby) && gains(group, standby)) {
        plan(group, standby);
      }
    }
  }

  private void moveOwnerWithinGroup(Draft.Group group) {
    if (!moving.contains(group)) {
      group.followers().stream()
          .filter(standby -> gains(group, standby))
          .min(Comparator.comparingInt(this::willOwn))
          .ifPresent(standby -> plan(group, standby));
    }
  }

  private void moveOwnerElsewhere(Draft.Group group) {
    if (moving.contains(group) || !group.isSettled()) {
      return;
    }
    NodeId standby = owningLeast();
    if (!gains(group, standby) || group.nodes.contains(standby)) {
      return;
    }
    group.followers().stream()
        .filter(leaving -> keepsMachinesApart(group, leaving, standby))
        .filter(group::canSpareKeeper)
        // If the owner is in the standby's zone, it is moved out once it is a follower.
        .max(
            Comparator.comparing(draft::isDraining)
                .thenComparingInt(leaving -> -draft.crowding(group, leaving, standby))
                .thenComparingInt(draft::kept))
        .ifPresent(leaving -> {
          draft.replace(group, leaving, standby);
          plan(group, standby);
        });
  }

  private void moveOwnerRoundAbout(Draft.Group group) {
    if (!moving.contains(group)) {
      group.followers().stream()
          .filter(standby -> passesOn(group, standby))
          .min(Comparator.comparingInt(this::willOwn))
          .ifPresent(standby -> plan(group, standby));
    }
  }

  /**
   * A node cannot join a group whose owner is on its own machine. So a follower on another takes
   * the shard first, if that widens no gap, and then has one to spare for that node.
   */
  private boolean passesOn(Draft.Group group, NodeId follower) {
    NodeId least = owningLeast();
    int swollen = willOwn(follower) + group.weight;
    return swollen <= willOwn(group.owner())
        && evensOut(group, swollen, willOwn(least), totalWeight, standbys.size())
        && !group.nodes.contains(least)
        && group.followers().stream().noneMatch(other -> keepsMachinesApart(group, other, least))
        && standbys.contains(follower);
  }

  private void moveReplica(Draft.Group group) {
    List<NodeId> followers =
        group.followers().stream()
            .filter(follower -> canSpare(group, follower) && group.canSpareKeeper(follower))
            .sorted(
                Comparator.comparing(draft::isDraining).thenComparingInt(draft::kept).reversed())
            .toList();
    for (NodeId leaving : followers) {
      if ((moving.contains(group) && leaving.equals(group.successor)) || !mayMove(group, leaving)) {
        continue;
      }
      Optional<NodeId> newcomer =
          draft
              .bestNewcomer(group, leaving, takers)
              .filter(node -> isWorthMoving(group, leaving, node));
      if (newcomer.isPresent()) {
        draft.replace(group, leaving, newcomer.get());
        keepingLeast = null;
        return;
      }
    }
  }

  /**
   * A draining node's copy may never end, as when it has no room. The group loses no complete
   * replica by not waiting for it, and the node keeps what it has as a former.
   */
  private boolean canSpare(Draft.Group group, NodeId follower) {
    return group.isSettled()
        || (group.complete.contains(group.owner())
            && !group.complete.contains(follower)
            && group.nodes.stream()
                .allMatch(node -> group.complete.contains(node) || draft.isDraining(node)));
  }

  private boolean mayMove(Draft.Group group, NodeId leaving) {
    return draft.isDraining(leaving)
        || draft.crowding(group, leaving, leaving) > 0
        || (!draft.livesAt(leaving, group) && evensOutKept(group, leaving, keepingLeast()));
  }

  private boolean evensOutKept(Draft.Group group, NodeId giver, NodeId taker) {
    if (areSplitsOver) {
      return draft.kept(giver) - draft.kept(taker) > group.weight;
    }
    return evensOut(
        group,
        draft.kept(giver),
        draft.kept(taker),
        Founding.GROUP_SIZE * totalWeight,
        takers.size());
  }

  private NodeId owningLeast() {
    if (owningLeast == null) {
      owningLeast = Collections.min(standbys, Comparator.comparingInt(this::willOwn));
    }
    return owningLeast;
  }

  private NodeId keepingLeast() {
    if (keepingLeast == null) {
      keepingLeast = Collections.min(takers, Comparator.comparingInt(draft::kept));
    }
    return keepingLeast;
  }

  private boolean isWorthMoving(Draft.Group group, NodeId leaving, NodeId newcomer) {
    int change = draft.crowding(group, leaving, newcomer) - draft.crowding(group, leaving, leaving);
    return draft.isDraining(leaving)
        || change < 0
        || (change == 0 && !homebound.contains(newcomer) && evensOutKept(group, leaving, newcomer));
  }

  private boolean keepsMachinesApart(Draft.Group group, NodeId leaving, NodeId newcomer) {
    return draft.machineClash(group, leaving, newcomer)
        <= draft.machineClash(group, leaving, leaving);
  }

  private void plan(Draft.Group group, NodeId standby) {
    moving.add(group);
    owningLeast = null;
    group.successor = standby;
    willOwn.merge(group.owner(), -group.weight, Integer::sum);
    willOwn.merge(standby, group.weight, Integer::sum);
  }

  private int willOwn(NodeId node) {
    return willOwn.getOrDefault(node, 0);
  }
}
