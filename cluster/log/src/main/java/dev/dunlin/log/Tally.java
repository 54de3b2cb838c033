package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.List;

/**
 * Lets a spare see a close committed with no word from the leader, which may be on a slow machine.
 * It counts the keepers' acknowledgments of one ballot, by the leader's own rule.
 */
final class Tally {
  private final List<NodeId> keepers;
  private final Quorum quorum;
  private final int place;
  private final long[] synced;

  Tally(Shard shard, Roster roster, NodeId self) {
    keepers = shard.keepers();
    quorum = new Quorum(shard, roster);
    place = keepers.indexOf(self);
    synced = new long[keepers.size()];
  }

  /**
   * Takes what a keeper has synced, and gives the last index that a quorum and this replica have.
   * That record is committed if it has the ballot's own stamp.
   */
  long add(NodeId keeper, long index) {
    int from = keepers.indexOf(keeper);
    if (from >= 0) {
      synced[from] = Math.max(synced[from], index);
    }
    return Math.min(synced[place], quorum.committed(synced));
  }
}
