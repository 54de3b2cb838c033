package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole versions that wait for one subscriber to read them. The event loop adds, and the
 * subscriber's thread takes.
 */
final class SubscriberBuffer implements EpochChanges {
  /** {@code rows} is null for a version with no changes. Unless it is whole, more of it follows. */
  private record Version(
      long number,
      int queryVersion,
      ChangeCause cause,
      @Nullable EncodedChanges rows,
      long bytes,
      boolean isWhole) {}

  private static final long BEHIND_BYTES_MAX = 64L << 20;

  /** A halt's reason is logged within a few epochs, unless a failover has undone the halt. */
  private static final long REASON_WAIT_MILLIS = 5_000;

  private final Relation relation;
  private final Batch noRows;
  private final GatewayContext gatewayContext;
  private final Deque<Version> versions = new ArrayDeque<>();

  /** The version that has been read in part. */
  private @Nullable ChangePairing begun;

  /** The rest of the first version, if that is a snapshot which was too large to hold. */
  private @Nullable Spool spool;

  private @Nullable CompletableFuture<Changes> reader;
  private @Nullable SqlException end;

  /** The version that had the sign of a halt in place of its changes, or 0. */
  private long haltedAt;

  private long bytes;
  private long progressGapMillis;
  private volatile boolean hidesFailedRows;
  private volatile boolean isPaused;
  private long wokenAtMillis = Long.MIN_VALUE / 2;

  /** What was fetched from the shards, for the versions up to {@link #fetchedThrough}. */
  private long fetchedBytes;

  private long fetchedThrough;

  SubscriberBuffer(Relation relation, GatewayContext gatewayContext) {
    this.relation = relation;
    this.gatewayContext = gatewayContext;
    noRows = Batch.empty(relation.types());
  }

  @Override
  public synchronized CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    reader = next;
    serve();
    return next;
  }

  @Override
  public void hideFailedRows() {
    hidesFailedRows = true;
  }

  @Override
  public synchronized void reportProgressEvery(long millis) {
    progressGapMillis = millis;
  }

  @Override
  public void close() {
    cutOff(new SqlException(SqlState.CANCELED, "the subscription is closed"));
  }

  @Override
  public void setPaused(boolean paused) {
    isPaused = paused;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** How far its subscriber may fall behind. */
  long bytesMax() {
    return Math.min(BEHIND_BYTES_MAX, gatewayContext.memory.of(MemoryUse.SUBSCRIBERS).bytesMax());
  }

  synchronized boolean isEnded() {
    return end != null;
  }

  /** The version before a halt's sign, if one has come. All up to there has been read. */
  synchronized OptionalLong lastBeforeHalt() {
    return haltedAt == 0 ? OptionalLong.empty() : OptionalLong.of(haltedAt - 1);
  }

  synchronized long waitingBytes() {
    return bytes;
  }

  synchronized long fetchedBytes() {
    return fetchedBytes;
  }

  synchronized boolean hasRoomForFetch() {
    return spool == null && !isPaused && fetchedBytes <= bytesMax();
  }

  /** The version that is added next, which is the first, has these rows too. */
  synchronized void precedeWith(Spool rows) {
    if (end == null && rows.hasNext()) {
      spool = rows;
    } else {
      rows.close();
    }
  }

  /** Counts as held until that version has been read. */
  synchronized void fetched(long through, long heapBytes) {
    fetchedThrough = through;
    fetchedBytes += heapBytes;
  }

  synchronized void add(
      long version,
      int queryVersion,
      ChangeCause cause,
      @Nullable EncodedChanges rows,
      long rowBytes) {
    add(version, queryVersion, cause, rows, rowBytes, true);
  }

  /** Adds all changes of some keys in a version, whose last ones come by {@link #add}. */
  synchronized void addSlice(
      long version, int queryVersion, ChangeCause cause, EncodedChanges rows) {
    add(version, queryVersion, cause, rows, 0, false);
  }

  private synchronized void add(
      long version,
      int queryVersion,
      ChangeCause cause,
      @Nullable EncodedChanges rows,
      long rowBytes,
      boolean isWhole) {
    if (end != null || haltedAt != 0) {
      return;
    }
    // Any later version says all that mere progress would have said.
    if (!versions.isEmpty() && versions.getLast().rows() == null) {
      versions.removeLast();
    }
    versions.add(new Version(version, queryVersion, cause, rows, rowBytes, isWhole));
    bytes += rowBytes;
    if (rows == null && progressGapMillis > 0) {
      long nowMillis = gatewayContext.nowMillis();
      if (nowMillis - wokenAtMillis < progressGapMillis) {
        return;
      }
      wokenAtMillis = nowMillis;
    }
    // What was fetched counts no bytes here, and may be large.
    serve(
        rowBytes == 0
            ? gatewayContext.queries::execute
            : task -> gatewayContext.computeSoon(task, rowBytes));
  }

  /** Fails the subscriber once it has read what is waiting. */
  synchronized void end(SqlException reason) {
    if (end == null) {
      end = reason;
    }
    serve();
  }

  /** Fails the subscriber after the version that it is reading. */
  synchronized void cutOff(SqlException reason) {
    versions.clear();
    bytes = 0;
    closeSpool();
    end(reason);
  }

  /** Fails the subscriber even in the middle of a version. */
  synchronized void drop(SqlException reason) {
    begun = null;
    fetchedBytes = 0;
    cutOff(reason);
  }

  private void serve() {
    serve(gatewayContext.queries::execute);
  }

  /** {@code tasks} runs the pairing, which is too much work for the event loop. */
  private void serve(Consumer<Runnable> tasks) {
    CompletableFuture<Changes> waiting = reader;
    if (waiting == null || (begun == null && versions.isEmpty() && end == null)) {
      return;
    }
    reader = null;
    if (begun != null) {
      waiting.complete(nextPart(begun));
    } else if (versions.isEmpty()) {
      waiting.completeExceptionally(requireNonNull(end));
    } else if (spool != null && spool.hasNext()) {
      Spool source = spool;
      Version snapshot = versions.getFirst();
      gatewayContext.compute(waiting, () -> pair(snapshot, List.of(source.next()), false));
    } else {
      closeSpool();
      Version version = versions.removeFirst();
      bytes -= version.bytes();
      EncodedChanges rows = version.rows();
      if (rows == null) {
        waiting.complete(progress(version));
      } else {
        Runnable pairing =
            GatewayContext.completing(
                unlessHalted(waiting, version),
                () -> pair(version, rows.decode(relation), version.isWhole()));
        tasks.accept(pairing);
      }
    }
  }

  /**
   * A result for a reader, who is to wait for the reason if it turns out that the view has halted.
   */
  private CompletableFuture<Changes> unlessHalted(
      CompletableFuture<Changes> waiting, Version version) {
    CompletableFuture<Changes> paired = new CompletableFuture<>();
    var _ =
        paired.whenComplete((changes, failure) -> {
          if (failure == null) {
            waiting.complete(changes);
          } else if (failure instanceof SqlException error
              && error.state().equals(SqlState.SUSPENDED)) {
            awaitReason(waiting, version);
          } else {
            waiting.completeExceptionally(failure);
          }
        });
    return paired;
  }

  /**
   * The view may have run away, be built again or be dropped. Its feed then ends and says which.
   */
  private synchronized void awaitReason(CompletableFuture<Changes> waiting, Version version) {
    haltedAt = version.number();
    versions.clear();
    bytes = 0;
    reader = waiting;
    serve();
    boolean isPast =
        gatewayContext.epochCatalog().catalog().findByOrigin(relation.origin()).orElse(null)
                instanceof Relation.View live
            && live.queryVersion() > version.queryVersion();
    SqlException gap =
        new SqlException(
                SqlState.VERSION_TOO_OLD,
                "\"%s\" was suspended at version %d, and lacks its changes from there"
                    .formatted(relation.name(), versionOf(version)))
            .withDetail("Subscribe again, and start from a new snapshot.");
    gatewayContext.eventLoop.execute(
        () -> gatewayContext.eventLoop.schedule(isPast ? 0 : REASON_WAIT_MILLIS, () -> end(gap)));
  }

  private Changes progress(Version version) {
    if (version.number() >= fetchedThrough) {
      fetchedBytes = 0;
    }
    return Changes.progress(versionOf(version), version.queryVersion(), noRows);
  }

  private long versionOf(Version version) {
    return gatewayContext.numbering().versionOf(version.number());
  }

  private void closeSpool() {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }

  private Changes pair(Version version, List<Batch> rows, boolean endsVersion) {
    if (rows.stream().anyMatch(Suspension::isSignIn)) {
      if (version.cause() != ChangeCause.QUERY) {
        throw Marks.exception(Marks.halted());
      }
      SqlException reason = differenceTooLarge(versionOf(version));
      haltAtSwitch(version, reason);
      throw reason;
    }
    // A subscriber keeps the columns that it began with, whatever a table has gained.
    List<Batch> fitted =
        relation instanceof Relation.Table table
            ? rows.stream().map(part -> AddedColumns.fit(part, table)).toList()
            : rows;
    if (isNetted(version)) {
      Batch all = fitted.isEmpty() ? noRows : Batch.concat(fitted);
      return taken(
          EpochChanges.weighted(
              versionOf(version), version.queryVersion(), version.cause(), all, endsVersion));
    }
    return nextPart(
        new ChangePairing(
            relation,
            versionOf(version),
            version.queryVersion(),
            fitted,
            version.cause(),
            endsVersion,
            hidesFailedRows));
  }

  /** A whole snapshot has no earlier changes to be summed with. */
  private boolean isNetted(Version version) {
    PartialVersions partial = gatewayContext.partialVersions();
    return version.cause() == ChangeCause.SNAPSHOT
        ? partial.isPartial(relation.origin(), version.number())
        : partial.isNetted(relation.origin(), version.number());
  }

  private synchronized void haltAtSwitch(Version version, SqlException reason) {
    haltedAt = version.number();
    cutOff(reason);
  }

  private SqlException differenceTooLarge(long version) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "\"%s\" was replaced at version %d, and the difference is too large to send, or a query had run away"
                .formatted(relation.name(), version))
        .withDetail("Subscribe again, and start from the new snapshot.");
  }

  private synchronized Changes nextPart(ChangePairing pairing) {
    Changes part = pairing.next();
    begun = pairing.isDone() ? null : pairing;
    return taken(part);
  }

  private synchronized Changes taken(Changes part) {
    if ((part.complete() && part.version() >= gatewayContext.numbering().versionOf(fetchedThrough))
        || (begun == null && versions.isEmpty())) {
      fetchedBytes = 0;
    }
    return part;
  }
}
