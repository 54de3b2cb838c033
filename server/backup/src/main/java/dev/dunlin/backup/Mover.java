package dev.dunlin.backup;

/** Who writes and reads a place's files. */
public enum Mover {
  /** All bytes pass through the command, and only its machine needs to reach the place. */
  COMMAND,
  /** Each node works on its own shards, so the speed grows with the cluster. */
  NODES
}
