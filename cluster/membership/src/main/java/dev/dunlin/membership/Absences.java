package dev.dunlin.membership;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Since when each voter has been down. Restarted nodes wait for every voter, so one that stays away
 * loses its vote. It is not removed, since it could then return only with an operator's help.
 */
final class Absences {
  /** Longer than a machine takes to boot. */
  static final long REST_MILLIS = 120_000;

  /** Three could take in no voter while one of them is down. */
  private static final int VOTERS_MIN = Founding.GROUP_SIZE + 1;

  private final Self self;
  private final long restMillis;
  private final Map<NodeId, Long> downSinceMillis = new TreeMap<>();

  Absences(Self self, long restMillis) {
    this.self = self;
    this.restMillis = restMillis;
  }

  void adopt(View view) {
    Map<NodeId, Long> before = new TreeMap<>(downSinceMillis);
    downSinceMillis.clear();
    for (Member voter : view.voters) {
      if (!voter.isUp()) {
        downSinceMillis.put(voter.id(), before.getOrDefault(voter.id(), self.now()));
      }
    }
  }

  /** The members that should have no vote, if that differs from the roster's by one. */
  Optional<List<NodeId>> nextResting(Roster roster) {
    List<NodeId> resting = roster.resting();
    long upCount = roster.members().stream().filter(Member::isUp).count();
    if (upCount >= VOTERS_MIN) {
      return nextToRest(roster).map(node -> Lists.concat(resting, List.of(node)));
    }
    // The next failure would end the majority, and then only a voter's return could help. So the
    // votes go back now, as far as those that are up stay a majority.
    return !resting.isEmpty()
            && upCount == Founding.GROUP_SIZE
            && 2 * upCount > roster.voters().size() + 1
        ? Optional.of(List.copyOf(resting.subList(0, resting.size() - 1)))
        : Optional.empty();
  }

  /** Only a whole cluster does without a voter: those that are down then hold nothing. */
  private Optional<NodeId> nextToRest(Roster roster) {
    return downSinceMillis.entrySet().stream()
        .filter(down -> self.now() - down.getValue() >= restMillis)
        .map(Map.Entry::getKey)
        .findFirst()
        .filter(node ->
            roster.voters().size() > VOTERS_MIN
                && roster.shards().stream()
                    .allMatch(shard ->
                        shard.complete().size() == Founding.GROUP_SIZE
                            && !shard.holders().contains(node)));
  }
}
