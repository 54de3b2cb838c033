package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.rules.LastRows;
import dev.dunlin.engine.rules.PartialVersions;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a subscriber across a switch whose difference the shards could not give: the rebuild of a
 * flooded view, or a replace that changes very many rows.
 *
 * <pre>
 * following   the view's changes, until they end at the last version of a query version
 * waiting     until the next query version has taken over
 * crossing    a {@link Crossing} works the difference out
 * giving      that difference, as the version of the switch, and then following from there
 * </pre>
 *
 * <p>If the old rows cannot be had, the subscriber gets the error that ended its changes.
 */
final class ViewSubscription implements EpochChanges {
  /** Starts a subscriber after one of the clients' versions. Any thread may call. */
  interface Resumer {
    Subscriber follow(Relation relation, long after);
  }

  private static final long NO_VERSION = -1;
  private static final long WAIT_MILLIS = 100;

  /** A failover or another flood may spoil a try. */
  private static final int TRIES_MAX = 12;

  private static final long RETRY_MILLIS = 500;

  private final Relation.View view;
  private final Desk desk;
  private final Gathers gathers;
  private final Resumer resumer;
  private volatile Subscriber subscriber;

  /** The last of the clients' versions that has been given, unless some of a later one has too. */
  private volatile long given;

  private volatile long progressGapMillis;
  private volatile boolean hidesFailedRows;
  private volatile boolean isClosed;
  private volatile @Nullable Crossing crossing;

  // Used by one call of next at a time.
  private @Nullable Crossing crossed;
  private @Nullable PairedDifference pairing;

  /** The epochs on both sides of the last crossing. */
  private volatile long crossedFrom;

  private volatile long crossedTo;

  /** Since the last version that was given. */
  private int tries;

  ViewSubscription(
      Relation.View view,
      OptionalLong after,
      Subscriber first,
      Resumer resumer,
      Desk desk,
      Gathers gathers) {
    this.view = view;
    this.desk = desk;
    this.gathers = gathers;
    this.resumer = resumer;
    given = after.orElse(NO_VERSION);
    subscriber = first;
    first.awaitsRebuild = true;
  }

  @Override
  public CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    Crossing done = crossed;
    if (done == null) {
      follow(next);
    } else {
      desk.compute(next, () -> nextOfDifference(done));
    }
    return next;
  }

  @Override
  public void hideFailedRows() {
    hidesFailedRows = true;
    subscriber.outlet.hideFailedRows();
  }

  @Override
  public void reportProgressEvery(long millis) {
    progressGapMillis = millis;
    subscriber.outlet.reportProgressEvery(millis);
  }

  @Override
  public boolean hasLeftOut(long epoch) {
    return crossedFrom < epoch && epoch < crossedTo;
  }

  @Override
  public void setPaused(boolean isPaused) {
    subscriber.outlet.setPaused(isPaused);
  }

  @Override
  public void close() {
    isClosed = true;
    subscriber.outlet.close();
    letGo();
  }

  private void follow(CompletableFuture<Changes> next) {
    var _ =
        subscriber
            .outlet
            .next()
            .whenComplete((changes, failure) -> {
              if (failure == null) {
                given = changes.complete() ? changes.version() : NO_VERSION;
                tries = 0;
                next.complete(changes);
              } else if (failure instanceof SqlException error
                  && List.of(SqlState.SUSPENDED, SqlState.VERSION_TOO_OLD).contains(error.state())
                  && given != NO_VERSION) {
                desk.hub.execute(() -> bridge(new Gap(next, error, desk.nowMillis()), 0));
              } else {
                fail(next, failure);
              }
            });
  }

  /** A call of {@link #next} that has found the changes to end, and why. */
  private record Gap(CompletableFuture<Changes> next, SqlException reason, long sinceMillis) {}

  /** Decides how to go on, on the hub. No switch before {@code epochMin} can be crossed to. */
  private void bridge(Gap gap, long epochMin) {
    Rules rules = desk.rules();
    Relation live = rules.catalog().findByOrigin(view.origin()).orElse(null);
    OptionalLong givenEpoch = desk.numbering().epochOf(given);
    if (isClosed || givenEpoch.isEmpty() || tries >= TRIES_MAX) {
      fail(gap.next(), gap.reason());
      return;
    }
    if (live == null) {
      fail(gap.next(), rules.catalog().whyEnded(view.origin()));
      return;
    }
    if (desk.outageOutlasts(gap.sinceMillis())) {
      fail(gap.next(), Desk.unavailable());
      return;
    }
    // Versions with no changes may have been passed over.
    long has = subscriber.outlet.lastBeforeHalt().orElse(givenEpoch.getAsLong());
    List<LastRows> kept =
        LastRows.of(live, rules).stream().filter(rows -> rows.version() >= has).toList();
    boolean hasLaterRows = kept.stream().skip(1).anyMatch(rows -> rows.version() >= epochMin);
    Suspension halt = rules.plan().suspension(live.id()).orElse(null);
    if (kept.isEmpty() || kept.getFirst().version() != has) {
      // A feed that has ended gives its error to newcomers too, until its subscribers have gone.
      boolean isOwedMore =
          !kept.isEmpty() || (halt == null && has >= rules.catalog().firstVersion(live.id()));
      if (gap.reason().state().equals(SqlState.SUSPENDED) && isOwedMore) {
        tries++;
        subscriber.awaitsRebuild = false;
        desk.hub.schedule(RETRY_MILLIS, () -> resume(has, gap.next()));
      } else {
        fail(gap.next(), gap.reason());
      }
    } else if (kept.getFirst().isPast() && (halt == null || hasLaterRows)) {
      cross(gap, live, kept, epochMin);
    } else if (halt == null || ViewStates.awaitsRebuild(live.id(), rules)) {
      desk.hub.schedule(WAIT_MILLIS, () -> bridge(gap, epochMin));
    } else {
      fail(gap.next(), halt.error(live.name()));
    }
  }

  private void cross(Gap gap, Relation live, List<LastRows> kept, long epochMin) {
    subscriber.awaitsRebuild = false;
    Crossing own = new Crossing(view, live, kept, epochMin, resumer, desk, gathers);
    crossing = own;
    if (isClosed) {
      own.close();
    }
    var _ =
        own.start()
            .whenComplete((_, failure) -> {
              if (failure == null) {
                crossed = own;
                crossedFrom = kept.getFirst().version();
                crossedTo = own.target.firstVersion();
                desk.compute(gap.next(), () -> nextOfDifference(own));
              } else if (failure instanceof SqlException error
                  && !error.state().equals(SqlState.DISK_FULL)) {
                own.close();
                tries++;
                desk.hub.schedule(RETRY_MILLIS, () -> bridge(gap, own.epochMin()));
              } else {
                fail(gap.next(), failure);
              }
            });
  }

  private void resume(long epoch, CompletableFuture<Changes> next) {
    resumeAfter(desk.numbering().versionOf(epoch));
    follow(next);
  }

  private void resumeAfter(long version) {
    given = version;
    Subscriber next = resumer.follow(view, version);
    next.awaitsRebuild = true;
    if (hidesFailedRows) {
      next.outlet.hideFailedRows();
    }
    subscriber = next;
    next.outlet.reportProgressEvery(progressGapMillis);
    if (isClosed) {
      close();
    }
  }

  private Changes nextOfDifference(Crossing done) {
    given = NO_VERSION;
    long version = desk.numbering().versionOf(crossedTo);
    PartialVersions partial = desk.partialVersions();
    Changes part;
    if (partial.isPartial(view.origin(), crossedFrom)
        || partial.isNetted(view.origin(), crossedTo)) {
      Batch rows = done.difference.next();
      part =
          EpochChanges.weighted(
              version, done.target.number(), ChangeCause.QUERY, rows, !done.difference.hasNext());
    } else {
      if (pairing == null) {
        pairing =
            new PairedDifference(
                done.difference, version, done.target.number(), ChangeCause.QUERY, hidesFailedRows);
      }
      part = pairing.next();
    }
    if (part.complete()) {
      pairing = null;
      crossed = null;
      tries = 0;
      letGo();
      resumeAfter(part.version());
    }
    return part;
  }

  private void fail(CompletableFuture<Changes> next, Throwable failure) {
    given = NO_VERSION;
    subscriber.outlet.cutOff(SqlException.of((RuntimeException) failure));
    letGo();
    next.completeExceptionally(failure);
  }

  private void letGo() {
    subscriber.awaitsRebuild = false;
    Crossing own = crossing;
    crossing = null;
    if (own != null) {
      own.close();
    }
  }
}
