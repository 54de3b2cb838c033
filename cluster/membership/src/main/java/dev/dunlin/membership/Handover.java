package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.List;

/**
 * A planned stop. The roster marks the member as stopping, its group-mates load its shards, and the
 * roster that gives away the last of them also counts the member as down. So nobody waits for a
 * load, or to notice that it has gone. It affects only speed: the process may end at any moment.
 */
final class Handover {
  private Handover() {}

  /** The stopping members that own nothing. */
  static List<NodeId> relieved(Roster roster) {
    return roster.members().stream()
        .filter(Member::stopping)
        .map(Member::id)
        .filter(node -> roster.shards().stream().noneMatch(shard -> shard.owner().equals(node)))
        .toList();
  }

  /** Whether a node that is to stop would help nobody by staying. */
  static boolean isOver(View view) {
    if (view.seat.isEmpty() || !view.isActive) {
      return true;
    }
    NodeId self = view.seat.get().id();
    return relieved(view.roster).contains(self)
        || view.up.stream().filter(other -> other.isTaker() && !other.id().equals(self)).count()
            < Founding.GROUP_SIZE;
  }
}
