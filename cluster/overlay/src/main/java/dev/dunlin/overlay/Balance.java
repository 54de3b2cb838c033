package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes the next steps towards even loads, empty draining nodes, and no owner that is stopping. A
 * step is taken only if it narrows a gap in the weight that two nodes have, so the steps come to an
 * end. A shard changes one replica at a time, and changes its owner only once the successor has its
 * state in memory.
 */
final class Balance {
  private final Draft draft;
  private final Set<Facts.Replica> warm;
  private final Set<NodeId> interrupted;
  private final List<NodeId> takers;
  private final int totalWeight;

  /** What each node will own once the moves under way are done. */
  private final Map<NodeId, Integer> willOwn;

  private final Set<Draft.Group> moving = new HashSet<>();

  // Most groups need no step, and these show that without a look at every member for each.
  private @Nullable NodeId owningLeast;
  private @Nullable NodeId keepingLeast;

  Balance(Draft draft, Set<Facts.Replica> warm, Set<NodeId> interrupted) {
    this.draft = draft;
    this.warm = warm;
    this.interrupted = interrupted;
    takers = draft.takers();
    totalWeight = draft.totalWeight();
    willOwn = draft.owned();
  }

  /** Returns the groups whose owner is to change. */
  Set<Draft.Group> run() {
    if (takers.size() < Founding.GROUP_SIZE) {
      return moving;
    }
    List<Draft.Group> free = draft.groups.stream().filter(group -> !group.splitting).toList();
    // Each roster holds everyone up for a moment, so a leaving owner's shards all go in one.
    Set<NodeId> waiting =
        free.stream()
            .filter(group -> draft.isLeaving(group.owner()))
            .filter(group -> group.successor != null && !isReady(group, group.successor))
            .map(Draft.Group::owner)
            .collect(Collectors.toSet());
    free.forEach(group -> goOnWithMove(group, waiting.contains(group.owner())));
    free.forEach(this::moveOwnerWithinGroup);
    free.forEach(this::moveOwnerElsewhere);
    free.forEach(this::moveReplica);
    if (draft.wantsStandby()) {
      nameStandbys();
    }
    return moving;
  }

  private boolean gains(Draft.Group group, NodeId heir) {
    return !draft.isLeaving(heir)
        && (draft.isLeaving(group.owner())
            || evensOut(group, willOwn(group.owner()), willOwn(heir), totalWeight));
  }

  /** A step from under the mean, or to over it, would only have to be undone. */
  private boolean evensOut(Draft.Group group, int giver, int taker, int total) {
    return giver - taker > group.weight
        && (long) giver * takers.size() > total
        && (taker + group.weight - 1L) * takers.size() < total;
  }

  private void goOnWithMove(Draft.Group group, boolean mustWait) {
    NodeId heir = group.successor;
    if (heir == null) {
      return;
    }
    if (gains(group, heir)) {
      plan(group, heir);
      if (!mustWait && isReady(group, heir)) {
        group.makeOwner(heir);
      }
    } else if (!draft.wantsStandby() || draft.isLeaving(heir)) {
      group.successor = null;
    }
  }

  private boolean isReady(Draft.Group group, NodeId heir) {
    return group.complete.contains(heir)
        && !interrupted.contains(heir)
        && warm.contains(new Facts.Replica(group.id(), heir));
  }

  private void moveOwnerWithinGroup(Draft.Group group) {
    if (!moving.contains(group)) {
      group.followers().stream()
          .filter(heir -> gains(group, heir))
          .min(Comparator.comparingInt(this::willOwn))
          .ifPresent(heir -> plan(group, heir));
    }
  }

  private void moveOwnerElsewhere(Draft.Group group) {
    if (moving.contains(group) || !group.isSettled()) {
      return;
    }
    NodeId heir = owningLeast();
    if (!gains(group, heir) || group.nodes.contains(heir)) {
      return;
    }
    group.followers().stream()
        .filter(leaving -> keepsMachinesApart(group, leaving, heir))
        .max(Comparator.comparing(draft::isDraining).thenComparingInt(draft::kept))
        .ifPresent(leaving -> {
          draft.replace(group, leaving, heir);
          plan(group, heir);
        });
  }

  private void moveReplica(Draft.Group group) {
    if (!group.isSettled()) {
      return;
    }
    List<NodeId> followers =
        group.followers().stream()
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

  private boolean mayMove(Draft.Group group, NodeId leaving) {
    return draft.isDraining(leaving)
        || draft.machineClash(group, leaving, leaving) > 0
        || evensOutKept(group, leaving, keepingLeast());
  }

  private boolean evensOutKept(Draft.Group group, NodeId giver, NodeId taker) {
    return evensOut(group, draft.kept(giver), draft.kept(taker), Founding.GROUP_SIZE * totalWeight);
  }

  private NodeId owningLeast() {
    if (owningLeast == null) {
      owningLeast = Collections.min(takers, Comparator.comparingInt(this::willOwn));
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
    int change =
        draft.machineClash(group, leaving, newcomer) - draft.machineClash(group, leaving, leaving);
    return draft.isDraining(leaving)
        || change < 0
        || (change == 0 && evensOutKept(group, leaving, newcomer));
  }

  private boolean keepsMachinesApart(Draft.Group group, NodeId leaving, NodeId newcomer) {
    return draft.machineClash(group, leaving, newcomer)
        <= draft.machineClash(group, leaving, leaving);
  }

  private void nameStandbys() {
    Map<NodeId, Integer> standing = new HashMap<>();
    for (Draft.Group group : draft.groups) {
      if (group.successor != null) {
        standing.merge(group.successor, 1, Integer::sum);
      }
    }
    for (Draft.Group group : draft.groups) {
      if (group.successor == null) {
        group.followers().stream()
            .filter(node -> !draft.isLeaving(node))
            .min(Comparator.comparingInt(node -> standing.getOrDefault(node, 0)))
            .ifPresent(node -> {
              group.successor = node;
              standing.merge(node, 1, Integer::sum);
            });
      }
    }
  }

  private void plan(Draft.Group group, NodeId heir) {
    moving.add(group);
    owningLeast = null;
    group.successor = heir;
    willOwn.merge(group.owner(), -group.weight, Integer::sum);
    willOwn.merge(heir, group.weight, Integer::sum);
  }

  private int willOwn(NodeId node) {
    return willOwn.getOrDefault(node, 0);
  }
}
