package dev.dunlin.backup;

/** Who writes and reads a place's files. */
public enum Mover {
  /** All bytes pass through the command, and only its machine needs to reach the place. */
  COMMAND,
  /**
   * Each node works on its own shards, so the speed grows with the cluster. It is not the default,
   * since it gives the nodes the keys to S3, or needs a folder that all machines share. Use it once
   * one machine's network is too slow. See journal/incremental-backups.md.
   */
  NODES
}
