package dev.dunlin.engine;

import dev.dunlin.checkpoint.CheckpointSettings;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.log.Limits;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Placement;

/**
 * How a node paces itself. Nodes of one cluster may differ in these, and no answer depends on them.
 *
 * @param epochMillis the least time for which an epoch with inputs stays open, or {@link #BY_SIZE}
 * @param checkpointMillis the least time between checkpoints while inputs flow. Without spares, 600
 *     takes about 40% off a failover. It is not the default, since it costs up to a fifth more CPU.
 *     Use it where cores are idle. See journal/deaths-and-returns.md
 * @param catalogSnapshotBytesMin the least size of the definitions and build steps that checkpoints
 *     keep, before they keep the outcome instead
 * @param logQuorum the {@link Placement#LOG_QUORUM} of the rosters that this node proposes
 * @param runnerCount where there are guests, this node's spare rests while its shard has so many
 *     other runners that keep up
 */
public record Settings(
    long epochMillis,
    long checkpointMillis,
    Limits log,
    CheckpointSettings checkpoints,
    BuildSettings builds,
    long catalogSnapshotBytesMin,
    Lifetimes lifetimes,
    int logQuorum,
    int runnerCount) {
  /** The length of an epoch follows the number of members. */
  public static final long BY_SIZE = 0;

  private static final long LONG_EPOCH_MILLIS = 200;

  public static final Settings DEFAULT =
      new Settings(
          BY_SIZE,
          2_000,
          Limits.DEFAULT,
          CheckpointSettings.DEFAULT,
          BuildSettings.DEFAULT,
          4 << 20,
          Lifetimes.DEFAULT);

  /** With the usual quorum and runners. */
  public Settings(
      long epochMillis,
      long checkpointMillis,
      Limits log,
      CheckpointSettings checkpoints,
      BuildSettings builds,
      long catalogSnapshotBytesMin,
      Lifetimes lifetimes) {
    this(
        epochMillis,
        checkpointMillis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        Placement.LOG_QUORUM,
        Founding.GROUP_SIZE);
  }

  /**
   * Whether the operator has chosen to spend waits rather than CPU time. Streams of writes then
   * share their epoch's record, which takes a third off the cost of a light plan. It is not the
   * default, since results and those acknowledgments are ten times as late. Use it where they may
   * be. See journal/long-epochs-and-the-route.md.
   */
  boolean hasLongEpochs() {
    return epochMillis >= LONG_EPOCH_MILLIS;
  }

  public Settings withLogQuorum(int keepers) {
    return new Settings(
        epochMillis,
        checkpointMillis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        keepers,
        runnerCount);
  }

  public Settings withRunnerCount(int count) {
    return new Settings(
        epochMillis,
        checkpointMillis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        logQuorum,
        count);
  }

  public Settings withEpochMillis(long millis) {
    return new Settings(
        millis,
        checkpointMillis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        logQuorum,
        runnerCount);
  }

  public Settings withCheckpointMillis(long millis) {
    return new Settings(
        epochMillis,
        millis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        logQuorum,
        runnerCount);
  }

  public Settings withCheckpoints(CheckpointSettings others) {
    return new Settings(
        epochMillis,
        checkpointMillis,
        log,
        others,
        builds,
        catalogSnapshotBytesMin,
        lifetimes,
        logQuorum,
        runnerCount);
  }

  public Settings withBuilds(BuildSettings others) {
    return new Settings(
        epochMillis,
        checkpointMillis,
        log,
        checkpoints,
        others,
        catalogSnapshotBytesMin,
        lifetimes,
        logQuorum,
        runnerCount);
  }

  public Settings withLifetimes(Lifetimes others) {
    return new Settings(
        epochMillis,
        checkpointMillis,
        log,
        checkpoints,
        builds,
        catalogSnapshotBytesMin,
        others,
        logQuorum,
        runnerCount);
  }
}
