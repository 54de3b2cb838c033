package dev.dunlin.sim.check;

import java.util.function.Supplier;

/** What every run is held to. */
public enum Invariant {
  /** Each version that is read or given equals a recomputation over the inputs up to it. */
  RESULT_EQUALS_RECOMPUTATION,
  /**
   * All that run a shard store the same between two cuts, for each operator that has not halted.
   */
  RUNNERS_AGREE,

  /** A subscriber's versions only go up, and a read is at no lower version than it asked for. */
  VERSIONS_ONLY_GO_UP,
  /** A subscriber is told to delete only rows that it has, and to replace only keys that it has. */
  ONLY_SENT_ROWS_ARE_RETRACTED,
  /** A subscription resumes on any node, after any version that it was given. */
  SUBSCRIPTIONS_RESUME,
  /** A read that is not stale sees every write that was saved before it began. */
  READS_SEE_SAVED_WRITES,
  /** A write's positions come after every version seen before it, and after its keys' last. */
  WRITES_KEEP_THEIR_ORDER,
  /** A saved write counts and returns the rows that it should. */
  WRITES_REPORT_THEIR_ROWS,
  /** A write that is sent again gets the answer that it got first. */
  REPEATS_GET_FIRST_POSITIONS,
  /** A write that is to be saved whole has all its rows at one position, whatever has failed. */
  WHOLE_WRITES_HAVE_ONE_POSITION,
  /** No read or subscriber is given a version with only some of the rows of a staged write. */
  NO_VERSION_HAS_PART_OF_A_WRITE,

  /** A write that breaks a constraint is refused, and a refused write changes nothing. */
  REFUSED_WRITES_NEVER_SHOW,
  /** When a write is acknowledged, each of its rows is synced on three disks. */
  SAVED_MEANS_ON_THREE_DISKS,
  /** They are on as many disks as a wide log's quorum, and in as many zones as the replicas. */
  SAVED_MEANS_ON_A_QUORUM,
  /** After a last crash of every node, the tables hold every saved write. */
  NOTHING_SAVED_IS_LOST,
  /**
   * A definition that is reported as done holds on every node that is ready under that roster or a
   * later one.
   */
  DEFINITIONS_HOLD_EVERYWHERE,
  /**
   * All nodes give each query version the same text and first position, and its author that
   * position.
   */
  ONE_POSITION_FOR_EACH_QUERY_VERSION,

  /**
   * Each output names the query version that governs its position, whose result it therefore is.
   */
  OUTPUTS_NAME_THEIR_QUERY_VERSION,

  /** A view gets a new query version wherever one that it reads does. */
  DEPENDENTS_SWITCH_TOGETHER,

  /**
   * A subscriber is told that the columns have changed only if they have, and gets nothing from
   * there on.
   */
  SUBSCRIBERS_LEARN_OF_NEW_COLUMNS,

  /**
   * A row expires only once the true time is past its retention, in a version that has no write,
   * and it does not stay for long after.
   */
  ONLY_OLD_ROWS_EXPIRE,
  /**
   * No row is before its version's horizon. Each view equals its query over the others, without the
   * short windows that start before the horizon.
   */
  WINDOWS_LEAVE_WHOLE,
  /**
   * All nodes give a version one time, at which its views equal a recomputation. It never falls, is
   * never ahead of the true time, and catches up with that once faults stop.
   */
  EACH_VERSION_HAS_ONE_TIME,
  /**
   * A subscriber is told that expiry or time caused a change just when its version has no write.
   */
  CHANGES_NAME_THEIR_CAUSE,
  /** The balances of all accounts total 0 at every version. */
  TRANSFERS_TOTAL_ZERO,
  /** A call fails only with a SQLSTATE that its circumstances explain. */
  ERRORS_HAVE_A_REASON,
  /** No two different rosters have one number. */
  ONE_ROSTER_FOR_EACH_NUMBER,
  /** No roster has a lower floor than an earlier one, and no node's catalog is above the floor. */
  LEVEL_ONLY_RISES_BY_ROSTER,
  /**
   * A roster names only processes that can run at its floor, and knows which can run at the next.
   */
  NAMED_NODES_RUN_AT_THE_LEVEL,
  /** A node that is cut off from the majority acknowledges no write that came after the cut. */
  MINORITY_ACKNOWLEDGES_NOTHING,
  /** A cluster of five or more serves again without a node that has failed, and stays so. */
  ONE_FAILURE_IS_RIDDEN_OUT,
  /**
   * While one node is slow, paused or dead, a client of another gets the result of each write
   * within the bound that the run states for that kind of victim.
   */
  BYSTANDERS_ARE_NOT_KEPT_WAITING,

  /** In that failover, no shard that keeps its owner goes back to an earlier epoch. */
  ONLY_LOST_SHARDS_REPLAY,
  /**
   * A roster causes no recovery, fencing or reload on a shard whose holders it leaves alone. One
   * that keeps all owners does not interrupt the epochs.
   */
  ROSTERS_LEAVE_THE_REST_ALONE,
  /** Some minutes after the last write, no log has writes in more than one of its files. */
  LOGS_ARE_TRIMMED,
  /** All replicas give a backup the same rows, and those have each write whole or not at all. */
  BACKUPS_ARE_ONE_VERSION,
  /** A restore shows no table before its end, and then each saved row once, at a higher version. */
  RESTORES_ARE_WHOLE,
  /** Once faults stop, the roster stops changing. */
  ROSTER_COMES_TO_REST,
  /**
   * Once faults stop, every replica gets complete, every owner gets ready, and every call gets its
   * answer.
   */
  CLUSTER_GETS_LIVE_AGAIN;

  /** Ends the run unless the invariant holds. */
  public void require(boolean holds, Supplier<String> details) {
    if (!holds) {
      throw violated(details.get());
    }
  }

  public AssertionError violated(String details) {
    return new AssertionError(name() + ": " + details);
  }
}
