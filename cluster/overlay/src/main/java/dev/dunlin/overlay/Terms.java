package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides which work a new roster ends. All other work goes on as if there had been no roster.
 *
 * <p>A shard's {@linkplain Shard#term term} fences its log. The {@linkplain Roster#requests request
 * term} fences what gateways and owners send each other, and the {@linkplain Roster#routing routing
 * term} fences the exchanges. Where there are guests, all runners of a shard take part in those and
 * resend what is lost, so they go on while an owner gives way to a spare.
 *
 * <p>Each is the number of the roster that began it. So a message belongs to the present term if it
 * was sent under that roster or a later one, and a node that has skipped rosters can still tell
 * whether a term is its own.
 */
public final class Terms {
  /** A message between two nodes may be lost. If they are the same, so may all of that node's. */
  public record Loss(NodeId one, NodeId other) {
    boolean isAmong(Collection<NodeId> nodes) {
      return nodes.contains(one) && nodes.contains(other);
    }
  }

  private Terms() {}

  /** The roster {@code after}, with a new term for all that it changes or that lost a message. */
  public static Roster assign(Roster before, Roster after, Collection<Loss> losses) {
    Map<ShardId, Shard> earlier = shardsById(before);
    List<Shard> shards = new ArrayList<>();
    Set<NodeId> owners = ownersOf(after);
    boolean keepsRequests = losses.stream().noneMatch(loss -> loss.isAmong(owners));
    for (Shard shard : after.shards()) {
      Shard old = earlier.get(shard.id());
      shards.add(
          shard.inTerm(
              old != null && keepsTerm(before, old, after, shard, losses)
                  ? old.term()
                  : after.number()));
      keepsRequests &= old != null && old.owner().equals(shard.owner());
    }
    if (whyRoutingEnds(before, after, losses).isEmpty()) {
      Routing routing = before.routingTerms();
      List<NodeId> replaced =
          ownersOf(before).stream().filter(node -> !owners.contains(node)).sorted().toList();
      return after.with(
          List.copyOf(shards),
          keepsRequests ? routing : routing.withRequests(after.number(), replaced));
    }
    // Each owner reports where its log ends, so no spare of the last term may still lead that.
    shards.replaceAll(
        shard -> shard.witnesses().quorum() > 0 ? shard.inTerm(after.number()) : shard);
    return after.with(List.copyOf(shards), Routing.begunBy(before, after));
  }

  /** Why the exchanges cannot go on from one roster to the next, in words for the log. */
  public static Optional<String> whyRoutingEnds(
      Roster before, Roster after, Collection<Loss> losses) {
    if (!before.histories().equals(after.histories())) {
      return Optional.of("a holder was given up");
    } else if (!before.isActive() || !after.isActive()) {
      return Optional.of("some shard lacks replicas, or has lacked them");
    } else if (before.hasGuests() != after.hasGuests()
        || !(after.hasGuests() || before.places().equals(after.places()))) {
      return Optional.of("the grid has changed");
    }
    Map<ShardId, Shard> earlier = shardsById(before);
    for (Shard shard : after.shards()) {
      Shard old = earlier.get(shard.id());
      if (old == null) {
        return Optional.of("a shard has split");
      } else if (keepsTerm(before, old, after, shard, losses)) {
        continue;
      }
      // An owner that is not complete may yet find a better log than the one that it has run.
      if (!old.complete().containsAll(List.of(old.owner(), shard.owner()))
          || !shard.complete().contains(shard.owner())) {
        return Optional.of("an owner of shard %d was not complete".formatted(shard.id().number()));
      } else if (!old.owner().equals(shard.owner()) && !keepsPlace(before, old, after, shard)) {
        return Optional.of(
            "shard %d goes to a node that was no spare at its place"
                .formatted(shard.id().number()));
      }
    }
    Set<NodeId> owners = ownersOf(after);
    return losses.stream()
        .filter(loss -> loss.isAmong(owners) && endsRouting(loss, after))
        .findAny()
        .map(loss -> "node %d may have lost messages".formatted(loss.one().number()));
  }

  private static Map<ShardId, Shard> shardsById(Roster roster) {
    return roster.shards().stream().collect(Collectors.toMap(Shard::id, Function.identity()));
  }

  /** Only runners that have spares keep what they have sent. A node may have lost that too. */
  private static boolean endsRouting(Loss loss, Roster roster) {
    return !roster.hasGuests() || loss.one().equals(loss.other());
  }

  /**
   * Whether the new owner has been a spare at the old one's place, and no place gains or loses a
   * shard or a node's rows. If it finds that it cannot go on, it asks for a new term.
   */
  private static boolean keepsPlace(Roster before, Shard old, Roster after, Shard shard) {
    return before.hasGuests()
        && ownsOne(before, old.owner())
        && ownsOne(after, shard.owner())
        && before.homeOf(old.owner()).equals(old)
        && before.homeOf(shard.owner()).equals(old)
        && Runners.of(before).shardOf(shard.owner()).equals(Optional.of(old));
  }

  private static boolean ownsOne(Roster roster, NodeId node) {
    return roster.shards().stream().filter(shard -> shard.owner().equals(node)).count() == 1;
  }

  /** Whether all work that a loss under roster {@code number} may have hit has ended since. */
  public static boolean areRenewed(Roster roster, Loss loss, long number) {
    long term = endsRouting(loss, roster) ? roster.routing() : roster.requests();
    return (term > number || !loss.isAmong(ownersOf(roster)))
        && roster.shards().stream()
            .allMatch(shard -> shard.term() > number || !loss.isAmong(shard.logHolders()));
  }

  private static boolean keepsTerm(
      Roster before, Shard old, Roster after, Shard shard, Collection<Loss> losses) {
    List<NodeId> holders = shard.logHolders();
    // The last replica to become complete had opened this term, so nobody waits for the formers.
    boolean dropsFormers =
        shard.formers().isEmpty() && shard.complete().size() == Founding.GROUP_SIZE;
    return before.histories().equals(after.histories())
        && old.active()
        && shard.active()
        && old.hasKeepersOf(shard)
        && (dropsFormers || old.formers().equals(shard.formers()))
        && (shard.witnesses().formers().isEmpty()
            || old.witnesses().formers().equals(shard.witnesses().formers()))
        && holders.stream().allMatch(node -> processOf(before, node) == processOf(after, node))
        && losses.stream().noneMatch(loss -> loss.isAmong(holders));
  }

  private static long processOf(Roster roster, NodeId node) {
    return roster.member(node).map(Member::process).orElse(Member.DOWN);
  }

  private static Set<NodeId> ownersOf(Roster roster) {
    return roster.shards().stream().map(Shard::owner).collect(Collectors.toSet());
  }
}
