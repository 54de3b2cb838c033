package dev.dunlin.overlay;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A roster while it is being edited. */
final class Draft {
  /** One shard's holders. See {@link Shard}. */
  static final class Group {
    private final Shard before;
    final List<NodeId> nodes;
    final Set<NodeId> complete;
    final List<NodeId> formers;
    final WitnessDraft witnesses;
    @Nullable NodeId successor;
    boolean active;
    boolean splitting;

    /** How many shards it will be once the cluster has all that it should. */
    int weight = 1;

    Group(Shard shard) {
      before = shard;
      nodes = new ArrayList<>(shard.group());
      complete = new TreeSet<>(shard.complete());
      formers = new ArrayList<>(shard.formers());
      witnesses = new WitnessDraft(shard.witnesses());
      successor = shard.successor().orElse(null);
      active = shard.active();
      splitting = shard.splitting();
    }

    ShardId id() {
      return before.id();
    }

    double share() {
      return before.share();
    }

    NodeId owner() {
      return nodes.getFirst();
    }

    List<NodeId> followers() {
      return List.copyOf(nodes.subList(1, nodes.size()));
    }

    List<NodeId> keepers() {
      return Lists.concat(nodes, witnesses.nodes);
    }

    boolean isHeldBy(NodeId node) {
      return nodes.contains(node)
          || formers.contains(node)
          || witnesses.nodes.contains(node)
          || witnesses.formers.contains(node);
    }

    boolean isVeteran(NodeId node) {
      return complete.contains(node) || witnesses.veterans.contains(node);
    }

    long veteranCount() {
      return keepers().stream().filter(this::isVeteran).count();
    }

    /** Whether its log could still recover if this keeper left, and then another failed. */
    boolean canSpareKeeper(NodeId node) {
      return !isVeteran(node) || veteranCount() - 2 >= witnesses.veteransNeeded();
    }

    /** Whether a new term of its log would keep the routing term. See {@link Terms}. */
    boolean hasSettledOwner() {
      return before.complete().contains(owner()) && complete.contains(owner());
    }

    /** Whether it can spare a replica. */
    boolean isSettled() {
      return complete.size() == Founding.GROUP_SIZE;
    }

    /** The owner itself, if it has no follower. */
    NodeId standby() {
      return nodes.get(Math.min(1, nodes.size() - 1));
    }

    void makeStandby(NodeId follower) {
      Collections.swap(nodes, 1, nodes.indexOf(follower));
    }

    void makeOwner(NodeId node) {
      if (!node.equals(owner())) {
        witnesses.noteChange();
      }
      Collections.swap(nodes, 0, nodes.indexOf(node));
      if (node.equals(successor)) {
        successor = null;
      }
    }

    Shard build() {
      return new Shard(
          id(),
          before.first(),
          before.last(),
          List.copyOf(nodes),
          List.copyOf(complete),
          List.copyOf(formers),
          Optional.ofNullable(successor),
          active,
          splitting,
          before.term(),
          witnesses.build());
    }
  }

  private static final int SAME_MACHINE = 10;

  private final Roster before;
  final Map<NodeId, Member> members = new TreeMap<>();
  List<Group> groups;
  private final Map<NodeId, Integer> kept = new HashMap<>();
  private final Map<String, Integer> zoneLimits = new HashMap<>();

  /** The owners, where most nodes own nothing and so have more time for one more replica. */
  private final Set<NodeId> busy;

  /** There, how many replicas each machine has yet to complete, so that none gets all copies. */
  private final Map<String, Integer> copiesByMachine = new HashMap<>();

  int nextNodeNumber;
  Histories histories;
  List<NodeId> resting;

  Draft(Roster roster) {
    before = roster;
    roster.members().forEach(member -> members.put(member.id(), member));
    groups = roster.shards().stream().map(Group::new).toList();
    countKept();
    nextNodeNumber = roster.nextNodeNumber();
    histories = roster.histories();
    resting = roster.resting();
    busy =
        roster.hasGuests()
            ? groups.stream().map(Group::owner).collect(Collectors.toSet())
            : Set.of();
    for (Group group : groups) {
      group.nodes.stream().filter(node -> !group.complete.contains(node)).forEach(this::countCopy);
    }
  }

  private void countCopy(NodeId node) {
    if (before.hasGuests()) {
      copiesByMachine.merge(member(node).machine(), 1, Integer::sum);
    }
  }

  int shardsPerNode() {
    LargeLayout large = before.large();
    return large.appliesTo(members.size()) ? large.shardsPerNode() : before.shardsPerNode();
  }

  boolean hasGuests() {
    return before.large().hasGuests(members.size(), groups.size());
  }

  int nodesPerShard() {
    return before.large().nodesPerShardAmong(members.size());
  }

  /** Sets the weights for a cluster that is to have this many equal shards. */
  void weigh(long shardCount) {
    groups.forEach(group -> group.weight = (int) Math.round(group.share() * shardCount));
    countKept();
  }

  int totalWeight() {
    return groups.stream().mapToInt(group -> group.weight).sum();
  }

  /** Notes that the next roster gives up a holder that may have had the end of some log. */
  void beginHistory() {
    histories = histories.beginIn(before.number() + 1);
  }

  boolean isActive() {
    return groups.stream().allMatch(group -> group.active);
  }

  /** Whether a node could own a shard with no new routing term. See {@link Terms}. */
  boolean isAtHome(NodeId node, Group group) {
    return before.hasGuests()
        && before.homeOf(node).id().equals(group.id())
        && !busy.contains(node);
  }

  /** Whether the shard is the node's home because it has kept that, and not by its number. */
  boolean livesAt(NodeId node, Group group) {
    return hasHome(node) && before.homeOf(node).id().equals(group.id());
  }

  private boolean hasHome(NodeId node) {
    return before.routingTerms().homes().containsKey(node);
  }

  /** The takers that keep no shard, by the shards at which they {@linkplain #livesAt live}. */
  Map<ShardId, List<NodeId>> idleByHome() {
    return takers().stream()
        .filter(node -> hasHome(node) && kept(node) == 0)
        .collect(Collectors.groupingBy(node -> before.homeOf(node).id()));
  }

  boolean isUp(NodeId node) {
    return member(node).isUp();
  }

  boolean canFollow(NodeId node) {
    return member(node).canFollow();
  }

  boolean isDraining(NodeId node) {
    return member(node).draining();
  }

  boolean isStopping(NodeId node) {
    return member(node).stopping();
  }

  boolean isLeaving(NodeId node) {
    return member(node).isLeaving();
  }

  boolean isSlow(NodeId node) {
    return member(node).slow();
  }

  /** The members that may be given more. */
  List<NodeId> takers() {
    return members.values().stream().filter(Member::isTaker).map(Member::id).toList();
  }

  /** The weight of the groups that a node is in. */
  int kept(NodeId node) {
    return kept.getOrDefault(node, 0);
  }

  /** The weight of the shards that each member owns. */
  Map<NodeId, Integer> owned() {
    Map<NodeId, Integer> owned = new TreeMap<>();
    members.keySet().forEach(node -> owned.put(node, 0));
    groups.forEach(group -> owned.merge(group.owner(), group.weight, Integer::sum));
    return owned;
  }

  /** How much a node would have in common with a group's members, but for {@code leaving}. */
  int clash(Group group, @Nullable NodeId leaving, NodeId node) {
    return clash(mates(group, leaving), member(node));
  }

  int machineClash(Group group, @Nullable NodeId leaving, NodeId node) {
    return clash(group, leaving, node) / SAME_MACHINE;
  }

  /** What is worth a copy to mend: a shared machine, and then a zone with more than its part. */
  int crowding(Group group, @Nullable NodeId leaving, NodeId node) {
    return crowding(mates(group, leaving), member(node));
  }

  /**
   * Gives each zone as few of a shard's replicas as even loads allow. Members that are down count,
   * so that a failure moves no other replica.
   */
  void limitZones() {
    List<Member> staying = members.values().stream().filter(member -> !member.draining()).toList();
    zoneLimits.clear();
    staying.forEach(member -> zoneLimits.merge(member.zone(), Founding.GROUP_SIZE, Integer::sum));
    zoneLimits.replaceAll((_, places) -> Math.ceilDiv(places, staying.size()));
  }

  /** The best of some nodes to take a place in a group. A former has most of the data already. */
  Optional<NodeId> bestNewcomer(Group group, @Nullable NodeId leaving, List<NodeId> candidates) {
    List<Member> mates = mates(group, leaving);
    NodeId best = null;
    long bestCost = Long.MAX_VALUE;
    for (NodeId node : candidates) {
      long clash = clash(mates, member(node));
      // By crowding, then formers, load, homes, copies and zones. This runs for every member.
      long cost =
          ((long) crowding(mates, member(node)) << 56)
              | (group.formers.contains(node) ? 0 : 1L << 48)
              | ((long) kept(node) << 26)
              | (isAtHome(node, group) ? 0 : 1L << 25)
              | (busy.contains(node) ? 1L << 24 : 0)
              | ((long) copiesByMachine.getOrDefault(member(node).machine(), 0) << 8)
              | (group.witnesses.nodes.contains(node) ? 1L << 7 : 0)
              | clash;
      if (cost < bestCost && !group.nodes.contains(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return Optional.ofNullable(best);
  }

  void replace(Group group, @Nullable NodeId leaving, NodeId newcomer) {
    group.formers.remove(newcomer);
    group.witnesses.noteNewReplica(newcomer);
    countCopy(newcomer);
    kept.merge(newcomer, group.weight, Integer::sum);
    if (leaving == null) {
      group.nodes.add(newcomer);
      return;
    }
    kept.merge(leaving, -group.weight, Integer::sum);
    group.nodes.set(group.nodes.indexOf(leaving), newcomer);
    group.complete.remove(leaving);
    group.formers.add(leaving);
    group.witnesses.noteLeft(leaving);
    if (leaving.equals(group.successor)) {
      group.successor = null;
    }
  }

  Roster build(long number) {
    List<Member> all = List.copyOf(members.values());
    return new Roster(
        before.cluster(),
        number,
        all,
        groups.stream().map(Group::build).toList(),
        before.gridWidth(),
        before.standby(),
        nextNodeNumber,
        before.places().fitTo(all, before.gridWidth()),
        before.shardsPerNode(),
        histories,
        before.routingTerms(),
        before.descent(),
        resting.stream().filter(node -> members.containsKey(node) && !isUp(node)).toList(),
        before.large(),
        before.levels());
  }

  private List<Member> mates(Group group, @Nullable NodeId leaving) {
    return group.nodes.stream().filter(mate -> !mate.equals(leaving)).map(this::member).toList();
  }

  private int crowding(List<Member> mates, Member member) {
    int clash = clash(mates, member);
    int inZone = clash % SAME_MACHINE + 1;
    int limit = zoneLimits.getOrDefault(member.zone(), Founding.GROUP_SIZE);
    return clash / SAME_MACHINE * Founding.GROUP_SIZE + Math.max(0, inZone - limit);
  }

  private static int clash(List<Member> mates, Member member) {
    int clash = 0;
    for (Member mate : mates) {
      clash += mate.machine().equals(member.machine()) ? SAME_MACHINE : 0;
      clash += mate.zone().equals(member.zone()) ? 1 : 0;
    }
    return clash;
  }

  private void countKept() {
    kept.clear();
    groups.forEach(
        group -> group.nodes.forEach(node -> kept.merge(node, group.weight, Integer::sum)));
  }

  Member member(NodeId node) {
    return requireNonNull(members.get(node));
  }
}
