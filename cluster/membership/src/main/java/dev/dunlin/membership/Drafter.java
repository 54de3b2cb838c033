package dev.dunlin.membership;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Turns evidence into the next roster, and keeps it one that the cluster can go on from. */
final class Drafter {
  private final BiFunction<Roster, Facts, Optional<Roster>> placement;

  private final Absences absences;

  Drafter(BiFunction<Roster, Facts, Optional<Roster>> placement, Absences absences) {
    this.absences = absences;
    this.placement = placement;
  }

  /**
   * @param absent members that did not answer, though the proposer waited for them
   */
  Optional<Roster> draft(Roster roster, Evidence evidence, List<NodeId> absent) {
    return place(roster, evidence, absent)
        .or(() -> rest(roster))
        .map(next -> next.with(evidence.levelsAmong(next.members())))
        .map(next -> Terms.assign(roster, next, evidence.losses()));
  }

  Optional<NodeId> toRest(Roster roster) {
    return absences.nextToRest(roster);
  }

  /** It can wait, so it gets a roster that changes nothing else. */
  private Optional<Roster> rest(Roster roster) {
    return toRest(roster)
        .flatMap(
            node -> placement.apply(roster, Facts.RENEWAL).map(next -> next.withResting(node)));
  }

  private Optional<Roster> place(Roster roster, Evidence evidence, List<NodeId> absent) {
    Optional<Roster> next = next(roster, evidence.facts(absent));
    List<NodeId> spare = Lists.concat(evidence.ailing(), Handover.relieved(next.orElse(roster)));
    if (!spare.isEmpty()) {
      // A slow cluster is better than one that waits for the node it has just evicted.
      Optional<Roster> without =
          next(roster, evidence.facts(Lists.concat(absent, spare))).filter(Roster::isActive);
      if (without.isPresent()) {
        return without;
      }
    }
    return next;
  }

  /**
   * Drained members leave only if a majority of the rest is up. Otherwise no roster could follow.
   */
  private Optional<Roster> next(Roster roster, Facts facts) {
    Optional<Roster> next = placement.apply(roster, facts);
    if (next.isEmpty() || hasMajority(next.get()) || leavers(roster, facts, next.get()).isEmpty()) {
      return next;
    }
    List<Member> members =
        Stream.concat(next.get().members().stream(), leavers(roster, facts, next.get()).stream())
            .sorted(Comparator.comparing(Member::id))
            .toList();
    List<Shard> shards = next.get().shards();
    boolean isSame =
        members.equals(roster.members())
            && shards.equals(roster.shards())
            && next.get().histories().equals(roster.histories());
    return isSame && !facts.renew()
        ? Optional.empty()
        : Optional.of(
            Amendment.with(
                next.get(),
                members,
                shards,
                next.get().places().fitTo(members, roster.gridWidth()),
                next.get().routingTerms()));
  }

  private static boolean hasMajority(Roster roster) {
    return 2 * roster.members().stream().filter(Member::isUp).count() > roster.voters().size();
  }

  private static List<Member> leavers(Roster before, Facts facts, Roster after) {
    return before.members().stream()
        .filter(member -> member.isUp() && !facts.down().contains(member.id()))
        .filter(member -> after.member(member.id()).isEmpty())
        .toList();
  }
}
