package dev.dunlin.membership;

import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The line that the operator's log gets for each roster. */
final class Bulletin {
  static final int CHANGES_SHOWN = 8;

  private Bulletin() {}

  static String of(@Nullable View before, View after) {
    Roster roster = after.roster;
    StringJoiner line = new StringJoiner(", ", "roster " + roster.number() + ": ", "");
    line.add(after.up.size() + " of " + roster.members().size() + " members up");
    line.add(
        roster.shards().stream().filter(Shard::active).count()
            + " of "
            + roster.shards().size()
            + " shards active");
    if (roster.histories().isPending()) {
      line.add("a holder was given up, so the logs go on from what the others have");
    }
    List<String> changes = before == null ? List.of() : changes(before, after);
    changes.stream().limit(CHANGES_SHOWN).forEach(line::add);
    if (changes.size() > CHANGES_SHOWN) {
      line.add("and " + (changes.size() - CHANGES_SHOWN) + " more");
    }
    if (before != null
        && before.roster.hasGuests()
        && before.roster.number() + 1 == roster.number()) {
      termsSince(before.roster, roster).ifPresent(line::add);
    }
    return line.toString();
  }

  /** Where there are spares, a routing term is rare and holds up every result. */
  private static Optional<String> termsSince(Roster before, Roster after) {
    if (after.routing() > before.routing()) {
      return Optional.of(
          "all shards send again, because "
              + Terms.whyRoutingEnds(before, after, List.of())
                  .orElse("an owner has asked for that"));
    }
    return Optional.of("requests are sent again").filter(_ -> after.requests() > before.requests());
  }

  private static List<String> changes(View before, View after) {
    List<String> changes = new ArrayList<>();
    if (after.roster.levels().floor() > before.roster.levels().floor()) {
      changes.add("the level is raised to " + after.roster.levels().floor());
    }
    for (Member member : after.roster.members()) {
      Optional<Member> old = before.member(member.id());
      if (old.isEmpty()) {
        changes.add(member.address() + " joined");
      } else if (old.get().process() != member.process()) {
        changes.add(member.address() + (member.isUp() ? " is up" : " is down"));
      } else if (after.roster.resting().contains(member.id()) && before.isVoter(member.address())) {
        changes.add(member.address() + " has no vote until it returns");
      } else if (member.draining() && !old.get().draining()) {
        changes.add(member.address() + " is draining");
      } else if (member.stopping() && !old.get().stopping()) {
        changes.add(member.address() + " is stopping");
      } else if (member.spent() != old.get().spent()) {
        changes.add(member.address() + (member.spent() ? " has no disk left" : " has disk again"));
      } else if (member.slow() != old.get().slow()) {
        changes.add(member.address() + (member.slow() ? " is slow" : " is no longer slow"));
      }
    }
    before.roster.members().stream()
        .filter(member -> after.member(member.id()).isEmpty())
        .forEach(member -> changes.add(member.address() + " left"));
    return changes;
  }
}
