package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each shard an owner and three replicas that are up, but only where nothing saved can be
 * lost by it.
 */
final class Repair {
  private final Draft draft;
  private final Facts facts;
  private final Set<NodeId> interrupted;
  private final Map<NodeId, Integer> owned;

  /**
   * The weight that each node inherits. A replay is several times the work of running a shard, so
   * these are kept even first, and balancing evens out the rest later.
   */
  private final Map<NodeId, Integer> gained = new HashMap<>();

  private final List<NodeId> takers;
  private final List<NodeId> up;

  Repair(Draft draft, Facts facts, Set<NodeId> interrupted) {
    this.draft = draft;
    this.facts = facts;
    this.interrupted = interrupted;
    owned = draft.owned();
    takers = draft.takers();
    up = draft.members.keySet().stream().filter(draft::canFollow).toList();
  }

  void run() {
    for (Draft.Group group : draft.groups) {
      updateTrust(group);
      boolean safe = group.build().canRecoverFrom(draft::isUp);
      if (safe) {
        chooseOwner(group);
        fill(group);
      }
      group.active =
          safe
              && group.nodes.size() == Founding.GROUP_SIZE
              && group.nodes.stream().allMatch(draft::canFollow);
    }
  }

  private void updateTrust(Draft.Group group) {
    for (NodeId node : group.keepers()) {
      if (group.active && facts.complete().contains(new Facts.Replica(group.id(), node))) {
        (group.nodes.contains(node) ? group.complete : group.witnesses.veterans).add(node);
      }
    }
    if (group.isSettled()) {
      group.formers.clear();
    }
    group.complete.removeAll(interrupted);
    group.witnesses.veterans.removeAll(interrupted);
    if (interrupted.contains(group.successor)) {
      group.successor = null;
    }
  }

  /**
   * An owner that restarted gives way to a complete replica, which may be warm and needs no copy.
   * So does one that cannot load the shard: a successor would wait for its steps for ever.
   */
  private void chooseOwner(Draft.Group group) {
    NodeId owner = group.owner();
    boolean givesWay =
        interrupted.contains(owner)
            || !draft.canFollow(owner)
            || (asksForRelief(owner) && !group.complete.contains(owner));
    if (draft.isUp(owner) && (!givesWay || group.complete.isEmpty())) {
      return;
    }

    group.nodes.stream()
        .filter(draft::isUp)
        .min(
            Comparator.<NodeId, Boolean>comparing(node -> !group.complete.contains(node))
                .thenComparing(node -> !draft.canFollow(node))
                .thenComparing(node -> !node.equals(group.successor))
                .thenComparing(draft::isLeaving)
                .thenComparing(draft::isSlow)
                .thenComparing(node -> !facts.warm().contains(new Facts.Replica(group.id(), node)))
                .thenComparing(node -> !draft.isAtHome(node, group))
                .thenComparing(node -> !node.equals(group.standby()))
                .thenComparingInt(node -> gained.getOrDefault(node, 0))
                .thenComparingInt(node -> owned.getOrDefault(node, 0)))
        .ifPresent(standby -> {
          group.makeOwner(standby);
          gained.merge(standby, group.weight, Integer::sum);
        });
  }

  /** Only a few members get the mark, so the request counts too. */
  private boolean asksForRelief(NodeId node) {
    return facts.slow().getOrDefault(node, draft.isSlow(node));
  }

  private void fill(Draft.Group group) {
    for (NodeId node : List.copyOf(group.nodes)) {
      // A spent owner stays until a replica with the shard's data can take over.
      if (!draft.isUp(node) || (!draft.canFollow(node) && !node.equals(group.owner()))) {
        seat(group, node);
      }
    }
    for (int size = group.nodes.size(); size < Founding.GROUP_SIZE; size++) {
      seat(group, null);
    }
  }

  /** A leaving node is better than none. */
  private void seat(Draft.Group group, @Nullable NodeId leaving) {
    draft
        .bestNewcomer(group, leaving, takers)
        .or(() -> draft.bestNewcomer(group, leaving, up))
        .ifPresent(newcomer -> draft.replace(group, leaving, newcomer));
  }
}
