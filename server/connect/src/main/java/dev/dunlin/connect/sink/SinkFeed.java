package dev.dunlin.connect.sink;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.LiveColumns;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Destination;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A relation's changes for one try of a sink, cut into <em>deliveries</em> of whole versions. One
 * takes the versions that there were as it began, so a slow destination gets fewer and larger ones.
 */
public final class SinkFeed implements AutoCloseable {
  /**
   * With no changes the saved version still moves, so that it stays among those that shards keep.
   */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** No delivery waits longer for a version, which may have to wait for a large write. */
  private static final long GAP_MILLIS = 200;

  /** Snapshots that nobody takes may keep the cluster busy for a tenth of the time. */
  private static final int PAUSE_PER_SNAPSHOT = 9;

  private static final Duration PAUSE_MAX = Duration.ofMinutes(5);

  private static final List<String> GAP_STATES =
      List.of(SqlState.VERSION_TOO_OLD, SqlState.SUSPENDED, SqlState.LIMIT_EXCEEDED);

  /** Without its dropped columns. */
  final Relation relation;

  private final SinkHost host;
  private final Relation stored;
  private final Subscription subscription;
  private CompletableFuture<Changes> next;

  /** A try that fails at its first changes must not show as running before them. */
  private final long firstVersionToReport;

  private boolean isAtSnapshot;
  private long version;
  private long deliveredVersion;
  private boolean isComplete = true;
  private long lastVersionToTake;
  private long endVersion = Long.MAX_VALUE;
  private long snapshotWaitNanos;
  private long deliveredAtNanos = System.nanoTime() - IDLE_NANOS;

  private SinkFeed(
      SinkHost host, Relation stored, OptionalLong after, boolean snapshot, long versionMin) {
    this.host = host;
    this.stored = stored;
    relation = DroppedColumns.hiddenIn(stored);
    isAtSnapshot = snapshot;
    deliveredVersion = after.orElse(0);
    firstVersionToReport = host.database().status().version();
    subscription =
        LiveColumns.of(stored, host.database().subscribe(stored, after, isAtSnapshot, versionMin));
    if (List.of(Destination.POSTGRESQL, Destination.HISTORY)
        .contains(Destination.of(host.connector().options()))) {
      // A table has no place for an error. A row that fails is then deleted, and inserted once it
      // is right.
      subscription.hideFailedRows();
    }
    next = subscription.next();
  }

  /**
   * It begins with a snapshot if {@code version} is 0, or the changes after it are not to be had.
   */
  static SinkFeed after(long version, Relation relation, SinkHost host) {
    return resumed(version, relation, host).orElseGet(() -> snapshot(0, relation, host));
  }

  /**
   * What a sink owes before the snapshot of a new layout. Only one that asked for no snapshot wants
   * each change, also of rows that are gone by then.
   */
  public static Optional<SinkFeed> missed(long version, Relation relation, SinkHost host) {
    if (SinkStatements.startVersion(host.connector()) == 0) {
      return Optional.empty();
    }
    OptionalLong switched = SinkStatements.switchRightAfter(version, relation, host);
    long after = switched.orElse(version);
    Catalog catalog = host.database().catalog().committed();
    ColumnHistory history = catalog.names().columnsOf(relation);
    if (relation instanceof Relation.Table table
        && catalog.numbering().firstEpochFrom(after + 1) < history.reusedAt()) {
      long last = catalog.numbering().versionOf(history.reusedAt() - 1);
      if (!allFit(after, last, new ReusedNames(table, history), host)) {
        SinkStatements.checkMaySkip(
            host.connector(),
            after,
            new SqlException(
                SqlState.VERSION_TOO_OLD,
                "in the changes after version %d, a column's name meant another column"
                    .formatted(after)));
        after = last;
      }
    }
    return resumed(after, relation, host);
  }

  private static boolean allFit(long after, long last, ReusedNames names, SinkHost host) {
    // A feed would hide the columns that have been dropped.
    try (Subscription early =
        host.database().subscribe(names.table, OptionalLong.of(after), false, 0)) {
      for (Changes changes = host.await(early.next());
          changes.version() <= last;
          changes = host.await(early.next())) {
        if (!names.fit(changes)) {
          return false;
        }
      }
    } catch (SqlException error) {
      if (!SinkStatements.needsSnapshot(error, host, names.table, after)) {
        throw error;
      }
    }
    return true;
  }

  /** It begins with the snapshot of {@link SinkStatements#owedSwitch}, if there is one. */
  static Optional<SinkFeed> atSwitch(long after, Relation relation, SinkHost host) {
    return snapshotAt(SinkStatements.owedSwitch(after, relation, host), after, relation, host);
  }

  /** It begins with the snapshot of the version in which a view got its columns, if it can. */
  static Optional<SinkFeed> snapshotAt(
      OptionalLong switched, long after, Relation relation, SinkHost host) {
    return switched.isEmpty()
        ? Optional.empty()
        : new SinkFeed(host, relation, switched, true, 0).ifItFollows(after);
  }

  /** Empty if {@code version} is 0, or the changes after it are not to be had. */
  static Optional<SinkFeed> resumed(long version, Relation relation, SinkHost host) {
    return version == 0
        ? Optional.empty()
        : new SinkFeed(host, relation, OptionalLong.of(version), false, 0).ifItFollows(version);
  }

  private Optional<SinkFeed> ifItFollows(long after) {
    try {
      var _ = nextVersion();
      return Optional.of(this);
    } catch (RuntimeException failure) {
      close();
      if (failure instanceof SqlException error
          && SinkStatements.needsSnapshot(error, host, stored, after)) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  static SinkFeed snapshot(long versionMin, Relation relation, SinkHost host) {
    // It must be no older than any version that the destination may have.
    long newest = host.database().status().version();
    return new SinkFeed(host, relation, OptionalLong.empty(), true, Math.max(versionMin, newest));
  }

  /** Whether this delivery begins with all the relation's rows. */
  boolean isAtSnapshot() {
    return isAtSnapshot;
  }

  /** That of the last changes which were given. */
  long version() {
    return version;
  }

  /** Waits for the first changes of a delivery. They have no rows if it only moves the version. */
  Changes begin() {
    try {
      return skipIdleVersions();
    } catch (SqlException end) {
      if (!isAtSnapshot && version > 0 && end.state().equals(SqlState.DATATYPE_MISMATCH)) {
        // The next try must know that nothing is left of the old columns.
        host.reportDelivered(version);
        // It is no stall: the next replace would not wait for a sink that shows as stalled.
        throw new SinkLayout.Changed();
      }
      throw end;
    }
  }

  private Changes skipIdleVersions() {
    Changes changes = take();
    while (!isAtSnapshot
        && changes.rows().isEmpty()
        && changes.complete()
        && (version < firstVersionToReport || System.nanoTime() - deliveredAtNanos < IDLE_NANOS)
        && !hasMovedUpToGap()) {
      changes = take();
    }
    lastVersionToTake = isAtSnapshot ? version : host.database().status().version();
    return changes;
  }

  /** A try passes a gap only if it begins with that, so the versions before one must be saved. */
  private boolean hasMovedUpToGap() {
    try {
      var _ = nextVersion();
      return false;
    } catch (SqlException end) {
      return version > deliveredVersion && GAP_STATES.contains(end.state());
    }
  }

  /** The delivery's next changes. A full one ends with the version that it is in. */
  Optional<Changes> more(boolean isFull) {
    return !isComplete
            || (!isFull && version < lastVersionToTake && comesSoon() && nextVersion() < endVersion)
        ? Optional.of(take())
        : Optional.empty();
  }

  /** Whether a delivery can begin before this version. It then also ends before it. */
  boolean hasChangesBefore(long end) {
    endVersion = end;
    lastVersionToTake = end;
    return nextVersion() < end;
  }

  void noteDelivered() {
    isAtSnapshot = false;
    deliveredVersion = version;
    deliveredAtNanos = System.nanoTime();
    host.reportDelivered(version);
  }

  private boolean comesSoon() {
    return host.await(
        next.handle((_, failure) -> failure == null)
            .completeOnTimeout(false, GAP_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** Waits for the next changes, and leaves them to be taken. */
  public long nextVersion() {
    host.checkRunning();
    long startNanos = System.nanoTime();
    Changes changes = host.await(next);
    snapshotWaitNanos += isAtSnapshot ? System.nanoTime() - startNanos : 0;
    return changes.version();
  }

  /** In place of {@link #begin}, it begins a delivery of one version. */
  public Changes take() {
    version = nextVersion();
    SinkLayout.check(host.connector(), stored, host.database().catalog());
    if (isAtSnapshot && isComplete) {
      UpgradeGap.check(host.reportedVersion(), version, stored, host);
    }
    Changes changes = next.resultNow();
    next = subscription.next();
    isComplete = changes.complete();
    return changes;
  }

  @Override
  public void close() {
    subscription.close();
    if (isAtSnapshot) {
      host.delayNextTry(
          Duration.ofNanos(Math.min(PAUSE_MAX.toNanos(), PAUSE_PER_SNAPSHOT * snapshotWaitNanos)));
    }
  }
}
