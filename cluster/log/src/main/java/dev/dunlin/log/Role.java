package dev.dunlin.log;

import dev.dunlin.core.NodeId;

/** What a node does for one shard in one ballot. */
sealed interface Role permits Leader, Custodian, LogFollower {
  void receive(NodeId from, Note note);

  /** Whether this copy has synced the term's opening record, and so all of earlier terms. */
  boolean isLevel();

  /** The last record of this copy that this ballot is known to have committed, or 0. */
  default long committed() {
    return 0;
  }
}
