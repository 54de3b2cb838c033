package dev.dunlin.overlay;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The numbered list of members and of what each holds.
 *
 * @param cluster tells this cluster from any other. It is the same in all its rosters
 * @param members in the order of their ids
 * @param shards in ring order. Together they hold every hash once
 * @param gridWidth the most nodes that one hop chooses among
 * @param standby part of the cluster's identity, with no other effect: every shard has a warm
 *     standby
 * @param nextNodeNumber no id is used twice
 * @param shardsPerNode about how many shards each member is to own, as the cluster grows
 * @param routingTerms see {@link Terms}
 * @param resting members that have long been down and hold nothing. They have no vote until they
 *     return
 * @param large takes the place of {@code shardsPerNode} in a large cluster
 */
public record Roster(
    long cluster,
    long number,
    List<Member> members,
    List<Shard> shards,
    int gridWidth,
    boolean standby,
    int nextNodeNumber,
    Places places,
    int shardsPerNode,
    Histories histories,
    Routing routingTerms,
    Descent descent,
    List<NodeId> resting,
    LargeLayout large,
    Levels levels) {
  /** A roster whose members take their places in order, and have as many shards as they should. */
  public Roster(
      long cluster,
      long number,
      List<Member> members,
      List<Shard> shards,
      int gridWidth,
      boolean standby,
      int nextNodeNumber) {
    this(
        cluster,
        number,
        members,
        shards,
        gridWidth,
        standby,
        nextNodeNumber,
        Places.of(members, gridWidth),
        shards.size() / Math.max(1, members.size()),
        Histories.FIRST,
        Routing.of(0),
        Descent.NONE,
        List.of(),
        LargeLayout.grownFrom(shards.size() / Math.max(1, members.size())),
        Levels.FIRST);
  }

  /** For a first roster. */
  public Roster foundedAs(long clusterId, LargeLayout layout) {
    return with(clusterId, shards, routingTerms, descent, resting, layout, levels);
  }

  Roster with(List<Shard> termed, Routing terms) {
    return with(cluster, termed, terms, descent, resting, large, levels);
  }

  public Roster with(Descent next) {
    return with(cluster, shards, routingTerms, next, resting, large, levels);
  }

  public Roster with(Levels next) {
    return with(cluster, shards, routingTerms, descent, resting, large, next);
  }

  private Roster with(
      long cluster,
      List<Shard> shards,
      Routing routingTerms,
      Descent descent,
      List<NodeId> resting,
      LargeLayout large,
      Levels levels) {
    return new Roster(
        cluster,
        number,
        members,
        shards,
        gridWidth,
        standby,
        nextNodeNumber,
        places,
        shardsPerNode,
        histories,
        routingTerms,
        descent,
        resting,
        large,
        levels);
  }

  /** The same, but that a member has lost its vote. */
  public Roster withResting(NodeId node) {
    List<NodeId> more = Lists.concat(resting, List.of(node));
    return with(cluster, shards, routingTerms, descent, more, large, levels);
  }

  /** The term of the exchanges. */
  public long routing() {
    return routingTerms.term();
  }

  /** The term of requests, and of guests' sessions. Each routing term begins one. */
  public long requests() {
    return routingTerms.requests();
  }

  /** Where there are guests, the shard at whose place a node's rows arrive. */
  public Shard homeOf(NodeId node) {
    return routingTerms.homeOf(node, shards);
  }

  /** Whether members that own no shard serve clients too, through their {@link Hosts}. */
  public boolean hasGuests() {
    return large.hasGuests(members.size(), shards.size());
  }

  /**
   * Whether a member takes part in the epochs, as an owner or a guest, and so may serve clients.
   */
  public boolean isServing(NodeId node) {
    return (hasGuests() && member(node).filter(Member::isTaker).isPresent())
        || shards.stream().anyMatch(shard -> shard.owner().equals(node));
  }

  public boolean isSlow(NodeId node) {
    return member(node).filter(Member::slow).isPresent();
  }

  /** The members that decide the next roster. */
  public List<Member> voters() {
    return resting.isEmpty()
        ? members
        : members.stream().filter(member -> !resting.contains(member.id())).toList();
  }

  public Optional<Member> member(NodeId id) {
    int index =
        Collections.binarySearch(
            members, new Member(id, "", "", ""), Comparator.comparing(Member::id));
    return index < 0 ? Optional.empty() : Optional.of(members.get(index));
  }

  public Optional<Member> memberAt(String address) {
    return members.stream().filter(member -> member.address().equals(address)).findFirst();
  }

  /** The holders that are down, and without which a shard cannot go on. */
  public List<Member> awaitedBy(Shard shard) {
    return shard.awaitedBeside(node -> member(node).filter(Member::isUp).isPresent()).stream()
        .flatMap(node -> member(node).stream())
        .toList();
  }

  /** The members that some shard waits for. */
  public List<Member> awaited() {
    return shards.stream()
        .flatMap(shard -> awaitedBy(shard).stream())
        .distinct()
        .sorted(Comparator.comparing(Member::id))
        .toList();
  }

  /** Whether the last version can be read: every shard is active, or its owner has all of it. */
  public boolean isReadable() {
    return isActive()
        || shards.stream()
            .allMatch(shard ->
                shard.active()
                    ? shard.complete().contains(shard.owner())
                    : shard.isReadableOnOwner());
  }

  /** Whether some shard is loaded, as a whole or as halves, only so that it can move or split. */
  public boolean isRearranging() {
    return shards.stream().anyMatch(shard -> shard.splitting() || shard.successor().isPresent());
  }

  /** Whether epochs can close: that takes every shard. */
  public boolean isActive() {
    return shards.stream().allMatch(Shard::active);
  }
}
