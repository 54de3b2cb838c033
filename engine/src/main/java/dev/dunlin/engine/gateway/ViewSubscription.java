package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a subscriber across the rebuild of a flooded view, which has no changes for the versions
 * in between. The subscriber gets one version for them all.
 *
 * <pre>
 * following   the view's changes, until they end at its last version
 * reading     that version's rows, which the shards keep until the rebuild takes over
 * waiting     until the view is live again
 * reading     the snapshot of a new subscription
 * giving      the difference, and then following that subscription
 * </pre>
 *
 * <p>If the old rows cannot be had, the subscriber gets the error that ended its changes.
 */
final class ViewSubscription implements Subscription {
  private static final long NO_VERSION = -1;
  private static final long WAIT_MILLIS = 100;

  /** Adding up a bucket holds a few copies of it. */
  private static final int BUCKET_PART = 4;

  private final Relation view;
  private final Desk desk;
  private final Gathers gathers;
  private final Supplier<Subscriber> subscribeAnew;
  private volatile Subscriber subscriber;

  /** The last version that has been given, unless some of a later one has too. */
  private volatile long given;

  private volatile long progressGapMillis;
  private volatile boolean isClosed;
  private volatile @Nullable SpooledDifference difference;

  /** The last part of the new snapshot, once the difference is whole. */
  private volatile @Nullable Changes snapshotEnd;

  // Used by one call of next at a time.
  private @Nullable ChangePairing pairing;
  private int nextBucket;

  /** {@code subscribeAnew} starts a subscriber from a snapshot. */
  ViewSubscription(
      Relation view,
      OptionalLong after,
      Subscriber first,
      Supplier<Subscriber> subscribeAnew,
      Desk desk,
      Gathers gathers) {
    this.view = view;
    this.desk = desk;
    this.gathers = gathers;
    this.subscribeAnew = subscribeAnew;
    given = after.orElse(NO_VERSION);
    subscriber = first;
    first.wantsLastRows = true;
  }

  @Override
  public CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    if (snapshotEnd != null) {
      desk.compute(next, this::nextOfDifference);
      return next;
    }
    var _ =
        subscriber
            .outlet
            .next()
            .whenComplete((changes, failure) -> {
              if (failure == null) {
                given = changes.complete() ? changes.version() : NO_VERSION;
                next.complete(changes);
              } else if (isHalt(failure)) {
                desk.hub.execute(() -> readOldRows(next, failure));
              } else {
                fail(next, failure);
              }
            });
    return next;
  }

  @Override
  public void reportProgressEvery(long millis) {
    progressGapMillis = millis;
    subscriber.outlet.reportProgressEvery(millis);
  }

  @Override
  public void close() {
    isClosed = true;
    subscriber.outlet.close();
    letGo();
  }

  private static boolean isHalt(Throwable failure) {
    return failure instanceof SqlException error
        && List.of(SqlState.SUSPENDED, SqlState.VERSION_TOO_OLD).contains(error.state());
  }

  private void readOldRows(CompletableFuture<Changes> next, Throwable reason) {
    Rules rules = desk.rules();
    Suspension halt = ViewStates.floodedWithRows(view.origin(), rules).orElse(null);
    OptionalLong givenEpoch =
        given == NO_VERSION ? OptionalLong.empty() : desk.numbering().epochOf(given);
    // Versions with no changes may have been passed over.
    if (halt == null
        || givenEpoch.isEmpty()
        || (givenEpoch.getAsLong() != halt.lastVersion()
            && !subscriber.outlet.hasHaltedAfter(halt.lastVersion()))
        || isClosed) {
      fail(next, reason);
      return;
    }
    Relation old = rules.catalog().findByOrigin(view.origin()).orElseThrow();
    SpooledDifference rows =
        new SpooledDifference(view, desk.newSpool(), desk.memory.answerBytesMax() / BUCKET_PART);
    difference = rows;
    Consumer<SqlException> failed = _ -> fail(next, reason);
    // A shard has that version for good only once it has come to the suspension.
    var _ =
        gathers.ask(
            halt.since(),
            new Question.Rows(List.of()),
            _ ->
                gathers.askInParts(
                    halt.lastVersion(),
                    List.of(old.scan()),
                    Optional.empty(),
                    part -> putAwayOld(part, rows),
                    last ->
                        then(
                            putAwayOld(last, rows),
                            next,
                            () -> {
                              subscriber.wantsLastRows = false;
                              awaitRebuild(next, rows);
                            }),
                    failed),
            failed);
  }

  private CompletableFuture<?> putAwayOld(List<Tagged> part, SpooledDifference rows) {
    return offHub(() -> part.forEach(some -> rows.add(some.rows(), true)));
  }

  private void awaitRebuild(CompletableFuture<Changes> next, SpooledDifference rows) {
    Rules rules = desk.rules();
    boolean isUnderWay =
        rules
            .catalog()
            .findByOrigin(view.origin())
            .filter(live -> ViewStates.awaitsRebuild(live.id(), rules))
            .isPresent();
    if (isUnderWay && !isClosed && desk.cluster() != null) {
      desk.hub.schedule(WAIT_MILLIS, () -> awaitRebuild(next, rows));
      return;
    }
    // If the view has not come back, this tells why.
    subscriber = subscribeAnew.get();
    subscriber.wantsLastRows = true;
    subscriber.outlet.reportProgressEvery(progressGapMillis);
    if (isClosed) {
      subscriber.outlet.close();
    }
    readNewRows(next, rows);
  }

  private void readNewRows(CompletableFuture<Changes> next, SpooledDifference rows) {
    var _ =
        subscriber
            .outlet
            .next()
            .whenComplete((part, failure) -> {
              if (failure != null) {
                desk.hub.execute(() -> snapshotFailed(next, rows, failure));
                return;
              }
              then(
                  offHub(() ->
                      rows.add(Batch.inserts(part.rows().columns(), part.rows().size()), false)),
                  next,
                  () -> {
                    if (part.complete()) {
                      snapshotEnd = part;
                      desk.compute(next, this::nextOfDifference);
                    } else {
                      readNewRows(next, rows);
                    }
                  });
            });
  }

  /** The view may have been flooded again already. The subscriber's rows are still the old ones. */
  private void snapshotFailed(
      CompletableFuture<Changes> next, SpooledDifference rows, Throwable failure) {
    Rules rules = desk.rules();
    boolean mayBeBack =
        rules
            .catalog()
            .findByOrigin(view.origin())
            .filter(live ->
                rules.plan().suspension(live.id()).isEmpty()
                    || ViewStates.awaitsRebuild(live.id(), rules))
            .isPresent();
    if (isHalt(failure) && mayBeBack && !isClosed) {
      subscriber.wantsLastRows = false;
      rows.forgetNewRows();
      desk.hub.schedule(WAIT_MILLIS, () -> awaitRebuild(next, rows));
    } else {
      fail(next, failure);
    }
  }

  private Changes nextOfDifference() {
    Changes end = requireNonNull(snapshotEnd);
    SpooledDifference rows = difference;
    if (rows == null) {
      throw new SqlException(SqlState.CANCELED, "the subscription is closed");
    }
    given = NO_VERSION;
    while (pairing == null || pairing.isDone()) {
      Batch changes = rows.read(nextBucket++);
      boolean isLast = nextBucket == SpooledDifference.BUCKETS;
      pairing =
          new ChangePairing(
              view, end.version(), end.queryVersion(), List.of(changes), ChangeOp.DELETE, isLast);
      if (isLast) {
        break;
      }
    }
    Changes part = pairing.next();
    if (part.complete()) {
      given = part.version();
      pairing = null;
      nextBucket = 0;
      snapshotEnd = null;
      difference = null;
      rows.close();
    }
    return part;
  }

  private CompletableFuture<?> offHub(Runnable work) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    desk.compute(
        done,
        () -> {
          if (isClosed) {
            throw new SqlException(SqlState.CANCELED, "the subscription is closed");
          }
          work.run();
          return true;
        });
    return done;
  }

  /** Goes on, on the hub, once some work has succeeded. */
  private void then(CompletableFuture<?> work, CompletableFuture<Changes> next, Runnable rest) {
    var _ =
        work.whenComplete(
            (_, failure) -> desk.hub.execute(failure == null ? rest : () -> fail(next, failure)));
  }

  private void fail(CompletableFuture<Changes> next, Throwable failure) {
    given = NO_VERSION;
    subscriber.outlet.cutOff(SqlException.of((RuntimeException) failure));
    letGo();
    next.completeExceptionally(failure);
  }

  private void letGo() {
    subscriber.wantsLastRows = false;
    SpooledDifference rows = difference;
    difference = null;
    if (rows != null) {
      rows.close();
    }
  }
}
