package dev.dunlin.log;

import dev.dunlin.core.NodeId;

/** What a node does for one shard in one term. */
sealed interface Role permits Owner, Custodian, LogFollower {
  void receive(NodeId from, Note note);

  /** Whether this copy has synced the term's opening record, and so all of earlier terms. */
  boolean isLevel();
}
