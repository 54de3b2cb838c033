package dev.dunlin.sim.fault;

import java.util.EnumSet;
import java.util.List;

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
  /** A worker or the checkpoint thread falls seconds behind its event loop. */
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
  OUTAGE,

  /** A minority's calendars are years wrong, while other nodes crash. */
  WRONG_CALENDARS,
  TWO_STUCK_DISKS,
  /** A node's links lose every message over some length. */
  LOSE_LARGE,
  /** A node's links lose every message of one lane. */
  LOSE_LANE,
  /** Reads of one place in a file of checkpoints fail. */
  BAD_SECTOR,
  /** The cluster grows, and then up to two of its earlier nodes get old or empty disks. */
  ROLL_BACK_GROWN,
  /** Every task, row and message takes a node many times its usual CPU time. */
  SLOW_CPU,
  /** A node's link carries few bytes a second, and delays each message. */
  SLOW_LINK,
  /** A node is paused again and again, mostly too briefly to be voted out. */
  STUTTER,
  /**
   * Some keepers of a wide log lag, and a write is acknowledged without them. Its quorum then
   * stops. Up to two of those return with old or empty disks, and the others return late.
   */
  LOSE_QUORUM,
  /**
   * In a cluster that the old release has founded, nodes restart with the new one, some go back,
   * and the operator asks for its level at any moment.
   */
  UPGRADE,
  /**
   * Whoever leads some shards' logs is paused again and again, for about as long as a spare waits,
   * or goes on while its log's messages are held up.
   */
  STALL_LEADERS,
  /** A shard's owner crashes, often with a spare, while the other spare lags or rests. */
  LOSE_RUNNERS;

  /** One more kind changes every draw, and tests name seeds below this one for what they draw. */
  public static final long FIRST_SEED_OF_ALL_KINDS = 100_000_000;

  /** The kinds that a seed draws from. */
  public static List<Fault> of(long seed) {
    return List.copyOf(
        seed < FIRST_SEED_OF_ALL_KINDS
            ? EnumSet.range(CRASH_ONE, OUTAGE)
            : EnumSet.allOf(Fault.class));
  }
}
