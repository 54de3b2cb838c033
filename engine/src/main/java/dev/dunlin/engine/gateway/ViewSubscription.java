package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.LastRows;
import dev.dunlin.engine.machine.catalog.PartialVersions;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a subscriber across a switch whose difference the shards could not give: the rebuild of a
 * flooded view, or a replace that changes very many rows.
 *
 * <pre>
 * following   the view's changes, until they end at the last version of a query version
 * waiting     until the next query version has taken over
 * crossing    a {@link ReplacementDiff} works the difference out
 * giving      that difference, as the version of the switch, and then following from there
 * </pre>
 *
 * <p>If the old rows cannot be had, the subscriber gets the error that ended its changes. One that
 * has had no version yet needs no difference: it starts over once the view is back.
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
  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final Resumer resumer;

  /** Starts a subscriber as the client asked. Null once the client has any part of a version. */
  private volatile @Nullable Supplier<Subscriber> starter;

  private volatile Subscriber subscriber;

  /** The last of the clients' versions that has been given, unless some of a later one has too. */
  private volatile long given;

  private volatile long progressGapMillis;
  private volatile boolean hidesFailedRows;
  private volatile boolean isClosed;
  private volatile @Nullable ReplacementDiff crossing;

  // Used by one call of next at a time.
  private @Nullable ReplacementDiff crossed;
  private @Nullable PairedDifference pairing;
  private volatile boolean owesRows;

  /** Of the last crossing, if an expiry has flooded the view. */
  private volatile Optional<ExpiredRows> expired = Optional.empty();

  /** Whether nothing but expiry has made the last crossing's difference. */
  private volatile boolean isExpiryAlone;

  /** The epochs on both sides of the last crossing. */
  private volatile long crossedFrom;

  private volatile long crossedTo;

  /** Since the last version that was given. */
  private int tries;

  ViewSubscription(
      Relation.View view,
      OptionalLong after,
      Supplier<Subscriber> starter,
      Resumer resumer,
      GatewayContext gatewayContext,
      ScatterGather scatterGather) {
    this.view = view;
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
    this.resumer = resumer;
    given = after.orElse(NO_VERSION);
    this.starter = after.isEmpty() ? starter : null;
    subscriber = starter.get();
    subscriber.awaitsRebuild = true;
  }

  /** The client has none of the rows of the version that it follows, in which a switch was. */
  void beginWithRows() {
    owesRows = true;
    subscriber.awaitsRebuild = false;
    subscriber.subscriberBuffer.close();
  }

  @Override
  public CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    ReplacementDiff done = crossed;
    if (done == null && owesRows) {
      gatewayContext.eventLoop.execute(() -> findRows(next));
    } else if (done == null) {
      follow(next);
    } else {
      gatewayContext.compute(next, () -> nextOfDifference(done));
    }
    return next;
  }

  @Override
  public void hideFailedRows() {
    hidesFailedRows = true;
    subscriber.subscriberBuffer.hideFailedRows();
  }

  @Override
  public void reportProgressEvery(long millis) {
    progressGapMillis = millis;
    subscriber.subscriberBuffer.reportProgressEvery(millis);
  }

  @Override
  public boolean hasLeftOut(long epoch) {
    return crossedFrom < epoch && epoch < crossedTo;
  }

  @Override
  public void setPaused(boolean isPaused) {
    subscriber.subscriberBuffer.setPaused(isPaused);
  }

  @Override
  public void close() {
    isClosed = true;
    subscriber.subscriberBuffer.close();
    letGo();
  }

  private void follow(CompletableFuture<Changes> next) {
    var _ =
        subscriber
            .subscriberBuffer
            .next()
            .whenComplete((changes, failure) -> {
              if (failure == null) {
                given = changes.complete() ? changes.version() : NO_VERSION;
                starter = null;
                tries = 0;
                next.complete(changes);
              } else if (failure instanceof SqlException error
                  && List.of(SqlState.SUSPENDED, SqlState.VERSION_TOO_OLD).contains(error.state())
                  && (given != NO_VERSION || starter != null)) {
                Gap gap = new Gap(next, error, gatewayContext.nowMillis());
                gatewayContext.eventLoop.execute(
                    starter == null ? () -> bridge(gap, 0) : () -> startOver(gap));
              } else {
                fail(next, failure);
              }
            });
  }

  /** A call of {@link #next} that has found the changes to end, and why. */
  private record Gap(CompletableFuture<Changes> next, SqlException reason, long sinceMillis) {}

  /** Waits, on the event loop, as a read of the view would. */
  private void startOver(Gap gap) {
    subscriber.awaitsRebuild = false;
    EpochCatalog epochCatalog = gatewayContext.epochCatalog();
    Relation live = liveOrFail(gap, epochCatalog);
    if (live == null) {
      return;
    }
    Suspension halt = epochCatalog.plan().suspension(live.id()).orElse(null);
    if (halt == null) {
      tries++;
      gatewayContext.eventLoop.schedule(
          RETRY_MILLIS,
          () -> {
            switchTo(requireNonNull(starter).get());
            follow(gap.next());
          });
    } else if (ViewStates.awaitsRebuild(live.id(), epochCatalog)
        && gatewayContext.nowMillis() - gap.sinceMillis() < Reads.WORK_WAIT_MILLIS) {
      gatewayContext.eventLoop.schedule(WAIT_MILLIS, () -> startOver(gap));
    } else {
      fail(gap.next(), halt.error(live.name()));
    }
  }

  /** The view's newest query version. If there is no way on, it fails the call and gives null. */
  private @Nullable Relation liveOrFail(Gap gap, EpochCatalog epochCatalog) {
    Relation live = epochCatalog.catalog().findByOrigin(view.origin()).orElse(null);
    if (isClosed || tries >= TRIES_MAX) {
      fail(gap.next(), gap.reason());
    } else if (live == null) {
      fail(gap.next(), epochCatalog.catalog().whyEnded(view.origin()));
    } else if (gatewayContext.outageOutlasts(gap.sinceMillis())) {
      fail(gap.next(), GatewayContext.unavailable());
    } else {
      return live;
    }
    return null;
  }

  /**
   * Decides how to go on, on the event loop. No switch before {@code epochMin} can be crossed to.
   */
  private void bridge(Gap gap, long epochMin) {
    EpochCatalog epochCatalog = gatewayContext.epochCatalog();
    OptionalLong givenEpoch = gatewayContext.numbering().epochOf(given);
    if (givenEpoch.isEmpty()) {
      fail(gap.next(), gap.reason());
      return;
    }
    if (missesVersionsBeforeNewColumns(gap, givenEpoch.getAsLong(), epochCatalog.catalog())) {
      fail(gap.next(), Violations.notKept());
      return;
    }
    Relation live = liveOrFail(gap, epochCatalog);
    if (live == null) {
      return;
    }
    // Versions with no changes may have been passed over.
    long passed = subscriber.subscriberBuffer.lastBeforeHalt().orElse(givenEpoch.getAsLong());
    List<LastRows> all = LastRows.of(live, epochCatalog);
    // A suspended view has no changes, so a subscriber that passed into that time has its last
    // rows.
    long has =
        all.stream()
            .filter(rows -> rows.version() <= passed && passed < rows.until())
            .filter(rows -> givenEpoch.getAsLong() <= rows.version())
            .mapToLong(LastRows::version)
            .findFirst()
            .orElse(passed);
    List<LastRows> kept = all.stream().filter(rows -> rows.version() >= has).toList();
    boolean hasLaterRows = kept.stream().skip(1).anyMatch(rows -> rows.version() >= epochMin);
    Suspension halt = epochCatalog.plan().suspension(live.id()).orElse(null);
    if (kept.isEmpty() || kept.getFirst().version() != has) {
      // A feed that has ended gives its error to newcomers too, until its subscribers have gone.
      boolean isOwedMore =
          !kept.isEmpty()
              || (halt == null && has >= epochCatalog.catalog().firstVersion(live.id()));
      if (gap.reason().state().equals(SqlState.SUSPENDED) && isOwedMore) {
        tries++;
        subscriber.awaitsRebuild = false;
        gatewayContext.eventLoop.schedule(RETRY_MILLIS, () -> resume(has, gap.next()));
      } else {
        fail(gap.next(), gap.reason());
      }
    } else if (kept.getFirst().isPast() && (halt == null || hasLaterRows)) {
      cross(gap, live, kept, epochMin);
    } else if (halt == null || ViewStates.awaitsRebuild(live.id(), epochCatalog)) {
      gatewayContext.eventLoop.schedule(WAIT_MILLIS, () -> bridge(gap, epochMin));
    } else {
      fail(gap.next(), halt.error(live.name()));
    }
  }

  /**
   * The error for a change of columns says that all earlier versions have been given. After a gap
   * that holds only if the old columns' last query version was suspended for good.
   */
  private boolean missesVersionsBeforeNewColumns(Gap gap, long givenEpoch, Catalog catalog) {
    QueryVersions versions = catalog.lineageOf(view);
    OptionalLong switched = versions.endOf(view.origin());
    return switched.isPresent()
        && !(gap.reason().state().equals(SqlState.SUSPENDED)
            && versions.at(switched.getAsLong() - 1).firstVersion() <= givenEpoch);
  }

  private void cross(Gap gap, Relation live, List<LastRows> kept, long epochMin) {
    subscriber.awaitsRebuild = false;
    EpochCatalog now = gatewayContext.epochCatalog();
    long firstMissed = kept.getFirst().version() + 1;
    ReplacementDiff own =
        new ReplacementDiff(view, live, kept, epochMin, resumer, gatewayContext, scatterGather);
    boolean followsExpiry =
        firstMissed < kept.getFirst().until()
            && now.catalog().tableDates().isForExpiry(firstMissed);
    try {
      expired =
          followsExpiry
              ? gatewayContext.expiries.at(own.target, (Relation.View) live, now)
              : Optional.empty();
    } catch (SqlException unknown) {
      own.close();
      fail(gap.next(), unknown);
      return;
    }
    Consumer<Throwable> failed =
        failure -> {
          if (failure instanceof SqlException error && !error.state().equals(SqlState.DISK_FULL)) {
            own.close();
            tries++;
            gatewayContext.eventLoop.schedule(RETRY_MILLIS, () -> bridge(gap, own.epochMin()));
          } else {
            fail(gap.next(), failure);
          }
        };
    Consumer<Boolean> start =
        isAlone -> {
          isExpiryAlone = isAlone;
          work(own, kept.getFirst().version(), gap.next(), failed);
        };
    Optional<Question.Written> writes =
        gatewayContext.expiries.writesBetween(kept.getFirst(), own.target);
    if (followsExpiry && writes.isPresent()) {
      var _ =
          scatterGather.ask(
              own.target.firstVersion(),
              writes.get(),
              answer -> start.accept(answer.isEmpty()),
              failed::accept);
    } else {
      start.accept(false);
    }
  }

  /** They are the difference from no rows. */
  private void findRows(CompletableFuture<Changes> next) {
    Gap gap = new Gap(next, Violations.notKept(), gatewayContext.nowMillis());
    Relation live = liveOrFail(gap, gatewayContext.epochCatalog());
    if (live == null) {
      return;
    }
    long epoch = gatewayContext.numbering().firstEpochFrom(given);
    ReplacementDiff own =
        new ReplacementDiff(view, live, List.of(), epoch, resumer, gatewayContext, scatterGather);
    if (own.target.firstVersion() == epoch && own.target.origin().equals(view.origin())) {
      work(own, epoch, next, failure -> fail(next, failure));
    } else {
      own.close();
      fail(next, gap.reason());
    }
  }

  private void work(
      ReplacementDiff own, long from, CompletableFuture<Changes> next, Consumer<Throwable> failed) {
    crossing = own;
    if (isClosed) {
      own.close();
    }
    var _ =
        own.start()
            .whenComplete((_, failure) -> {
              if (failure == null) {
                crossed = own;
                crossedFrom = from;
                crossedTo = own.target.firstVersion();
                gatewayContext.compute(next, () -> nextOfDifference(own));
              } else {
                failed.accept(failure);
              }
            });
  }

  private void resume(long epoch, CompletableFuture<Changes> next) {
    resumeAfter(gatewayContext.numbering().versionOf(epoch));
    follow(next);
  }

  private void resumeAfter(long version) {
    given = version;
    switchTo(resumer.follow(view, version));
  }

  private void switchTo(Subscriber next) {
    next.awaitsRebuild = true;
    if (hidesFailedRows) {
      next.subscriberBuffer.hideFailedRows();
    }
    subscriber = next;
    next.subscriberBuffer.reportProgressEvery(progressGapMillis);
    if (isClosed) {
      close();
    }
  }

  private Changes nextOfDifference(ReplacementDiff done) {
    given = NO_VERSION;
    long version = gatewayContext.numbering().versionOf(crossedTo);
    PartialVersions partial = gatewayContext.partialVersions();
    ChangeCause cause = owesRows ? ChangeCause.SNAPSHOT : ChangeCause.QUERY;
    Changes part;
    if (partial.isPartial(view.origin(), crossedFrom)
        || partial.isNetted(view.origin(), crossedTo)) {
      Batch rows = done.difference.next();
      part =
          EpochChanges.weighted(
              version, done.target.number(), cause, rows, !done.difference.hasNext());
    } else {
      if (pairing == null) {
        pairing =
            new PairedDifference(
                done.difference,
                version,
                done.target.number(),
                isExpiryAlone ? ChangeCause.EXPIRY : cause,
                hidesFailedRows);
      }
      Changes paired = pairing.next();
      part = expired.map(rows -> rows.namedIn(paired)).orElse(paired);
    }
    if (part.complete()) {
      owesRows = false;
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
    subscriber.subscriberBuffer.cutOff(SqlException.of((RuntimeException) failure));
    letGo();
    next.completeExceptionally(failure);
  }

  private void letGo() {
    subscriber.awaitsRebuild = false;
    ReplacementDiff own = crossing;
    crossing = null;
    if (own != null) {
      own.close();
    }
  }
}
