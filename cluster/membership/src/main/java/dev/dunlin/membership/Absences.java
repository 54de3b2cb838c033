package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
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

  /** Only a whole cluster does without a voter: those that are down then hold nothing. */
  Optional<NodeId> nextToRest(Roster roster) {
    return downSinceMillis.entrySet().stream()
        .filter(down -> self.now() - down.getValue() >= restMillis)
        .map(Map.Entry::getKey)
        .findFirst()
        .filter(node ->
            roster.voters().size() > VOTERS_MIN
                && roster.shards().stream()
                    .allMatch(shard ->
                        shard.complete().size() == Founding.GROUP_SIZE
                            && !shard.isLogHeldBy(node)));
  }
}
