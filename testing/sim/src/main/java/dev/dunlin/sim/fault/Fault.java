package dev.dunlin.sim.fault;

/** The kinds of fault. */
public enum Fault {
  CRASH_ONE,
  CRASH_SEVERAL,
  CRASH_ALL,
  /** One or two nodes are told to stop, hand their shards over, and are started again. */
  HAND_OVER,
  BREAK_LINK,
  /** Old messages come again, also to processes that were not born when they were sent. */
  ECHO,
  PARTITION,
  /** Two sets of nodes are cut apart, and the rest reach both. */
  PARTIAL_PARTITION,
  ONE_WAY_PARTITION,
  /** Nodes' links are blocked one by one, and freed in random order. */
  BLOCK_LINKS,
  PAUSE,
  /** A worker or the keeper falls seconds behind its hub. */
  STALL_THREAD,
  CLOCK_JUMP,
  SLOW_DISK,
  STUCK_DISK,
  FULL_DISK,
  /** On a running node, or a stopped one. */
  FLIP_BIT,

  WIPE,
  ROLL_BACK,
  /**
   * Two replicas of a shard return with old or empty disks, which may lack as little as one write.
   * The intact third returns late.
   */
  ROLL_BACK_TWO,
  /** A machine is lost for good, and an operator later removes it. */
  DESTROY,
  JOIN,

  /** Several nodes join at once, so that shards split. */
  GROW,
  DRAIN,
  /** One node of five or more fails, and stays so until the cluster serves without it. */
  OUTAGE
}
