package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides which work a new roster ends. All other work goes on as if there had been no roster.
 *
 * <p>A shard's {@linkplain Shard#term term} fences its log, and the roster's {@linkplain
 * Roster#routing routing term} fences what owners and their guests send each other. No guest has a
 * part in ending that. Each is the number of the roster that began it. So a message belongs to the
 * present term if it was sent under that roster or a later one, and a node that has skipped rosters
 * can still tell whether a term is its own.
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
    Map<ShardId, Shard> earlier =
        before.shards().stream().collect(Collectors.toMap(Shard::id, Function.identity()));
    Set<NodeId> owners = ownersOf(after);

    boolean keepsLogs = before.histories().equals(after.histories());
    boolean keepsRouting =
        keepsLogs
            && before.isActive()
            && after.isActive()
            && before.places().equals(after.places())
            && before.hasGuests() == after.hasGuests()
            && losses.stream().noneMatch(loss -> loss.isAmong(owners));
    Shard[] shards = new Shard[after.shards().size()];
    for (int index = 0; index < shards.length; index++) {
      Shard shard = after.shards().get(index);
      Shard old = earlier.get(shard.id());
      if (old != null && keepsLogs && keepsTerm(before, old, after, shard, losses)) {
        shards[index] = shard.inTerm(old.term());
      } else {
        shards[index] = shard.inTerm(after.number());
        // An owner that is not complete may yet find a better log than the one that it has run.
        keepsRouting &=
            old != null
                && old.owner().equals(shard.owner())
                && old.complete().contains(shard.owner())
                && shard.complete().contains(shard.owner());
      }
    }
    return after.with(List.of(shards), keepsRouting ? before.routing() : after.number());
  }

  /** Whether all work that a loss under roster {@code number} may have hit has ended since. */
  public static boolean areRenewed(Roster roster, Loss loss, long number) {
    return (roster.routing() > number || !loss.isAmong(ownersOf(roster)))
        && roster.shards().stream()
            .allMatch(shard -> shard.term() > number || !loss.isAmong(shard.logHolders()));
  }

  private static boolean keepsTerm(
      Roster before, Shard old, Roster after, Shard shard, Collection<Loss> losses) {
    List<NodeId> holders = shard.logHolders();
    // The last replica to become complete had opened this term, so nobody waits for the formers.
    boolean dropsFormers =
        shard.formers().isEmpty() && shard.complete().size() == Founding.GROUP_SIZE;
    return old.active()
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
