package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses each shard's {@linkplain Shard#standby standby}, by the order of its group.
 *
 * <p>The busiest standby decides how long a failover takes, so a node's shards are spread as evenly
 * as their groups allow. But a new standby is cold for a while, so one is changed only if that
 * helps.
 */
final class Standbys {
  private final Draft draft;
  private final Set<NodeId> owners;
  private final Set<String> slowMachines;

  /** Those of one owner that have a fit standby. */
  private final List<Draft.Group> groups;

  private final Map<NodeId, Integer> gains = new TreeMap<>();

  private Standbys(
      Draft draft, Set<NodeId> owners, Set<String> slowMachines, List<Draft.Group> owned) {
    this.slowMachines = slowMachines;
    this.draft = draft;
    this.owners = owners;
    groups =
        owned.stream().filter(group -> group.active && !fitFollowers(group).isEmpty()).toList();
    for (Draft.Group group : groups) {
      group.makeStandby(fitFollowers(group).getFirst());
      gains.merge(group.standby(), 1, Integer::sum);
    }
  }

  static void arrange(Draft draft) {
    Map<NodeId, List<Draft.Group>> byOwner =
        draft.groups.stream().collect(Collectors.groupingBy(Draft.Group::owner));
    Set<String> slowMachines =
        draft.members.values().stream()
            .filter(member -> member.slow() && draft.hasGuests())
            .map(Member::machine)
            .collect(Collectors.toSet());
    for (List<Draft.Group> owned : byOwner.values()) {
      Standbys standbys = new Standbys(draft, byOwner.keySet(), slowMachines, owned);
      // While copies or planned moves are under way, the best choice is about to change again.
      if (owned.stream().allMatch(group -> group.isSettled() && group.successor == null)) {
        standbys.evenOut();
      }
    }
  }

  private void evenOut() {
    boolean hasChanged = !gains.isEmpty();
    while (hasChanged) {
      int most = Collections.max(gains.values());
      hasChanged =
          List.copyOf(gains.keySet()).stream()
              .anyMatch(node -> gainOf(node) == most && passOn(node, most, new HashSet<>()));
    }
  }

  /**
   * Looks for a chain of shards that, each going to its other replica, takes one from a node and
   * leaves the last with less than this gain.
   */
  private boolean passOn(NodeId from, int gain, Set<NodeId> tried) {
    tried.add(from);
    List<Draft.Group> given =
        groups.stream().filter(group -> group.standby().equals(from)).toList();
    // The shortest chain changes the fewest standbys.
    for (boolean goesOn : new boolean[] {false, true}) {
      for (Draft.Group group : given) {
        for (NodeId to : fitFollowers(group)) {
          if (!tried.contains(to) && (goesOn ? passOn(to, gain, tried) : gainOf(to) + 1 < gain)) {
            group.makeStandby(to);
            gains.merge(from, -1, Integer::sum);
            gains.merge(to, 1, Integer::sum);
            return true;
          }
        }
      }
    }
    return false;
  }

  private int gainOf(NodeId node) {
    return gains.getOrDefault(node, 0);
  }

  /**
   * A node that owns nothing hears of no cuts, unless it is a guest. A guest is the better choice,
   * since it would have no other shard to run. Those that share a slow node's machine come last.
   */
  private List<NodeId> fitFollowers(Draft.Group group) {
    boolean hasGuests = draft.hasGuests();
    return group.followers().stream()
        .filter(node -> group.complete.contains(node) && owners.contains(node) != hasGuests)
        .filter(node -> !draft.isLeaving(node) && !draft.isSlow(node))
        .sorted(Comparator.comparing(node -> slowMachines.contains(draft.member(node).machine())))
        .toList();
  }
}
