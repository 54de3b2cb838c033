package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;

/**
 * A node of the cluster.
 *
 * @param address where peers and clients reach it, as host:port. A member is known by it
 * @param machine the same for nodes that fail together, such as their host's name
 * @param process the run of the node that may act under this roster, or {@link #DOWN}
 * @param draining whether its shards are being moved away, after which it leaves
 * @param stopping whether this process is handing over what it owns, after which it ends
 * @param slow whether this process has found that it holds the others up. It owns no shard
 * @param spent whether this process has no disk left to follow a shard. It only votes
 * @param lastProcess the last run that a roster has named, or {@link #DOWN} if none is known
 */
public record Member(
    NodeId id,
    String address,
    String machine,
    String zone,
    long process,
    boolean draining,
    boolean stopping,
    boolean slow,
    boolean spent,
    long lastProcess) {
  public static final long DOWN = 0;

  /** A member that has not started yet. */
  public Member(NodeId id, String address, String machine, String zone) {
    this(id, address, machine, zone, DOWN, false, false);
  }

  /** A member that is not slow. */
  public Member(
      NodeId id,
      String address,
      String machine,
      String zone,
      long process,
      boolean draining,
      boolean stopping) {
    this(id, address, machine, zone, process, draining, stopping, false);
  }

  /** A member with room on its disk, and no earlier process. */
  public Member(
      NodeId id,
      String address,
      String machine,
      String zone,
      long process,
      boolean draining,
      boolean stopping,
      boolean slow) {
    this(id, address, machine, zone, process, draining, stopping, slow, false, process);
  }

  public boolean isUp() {
    return process != DOWN;
  }

  /** Whether it can save a shard's inputs. */
  public boolean canFollow() {
    return isUp() && !spent;
  }

  /** Whether its shards are to get other owners. */
  public boolean isLeaving() {
    return draining || stopping;
  }

  /** Whether it may be given more. */
  public boolean isTaker() {
    return canFollow() && !isLeaving();
  }
}
