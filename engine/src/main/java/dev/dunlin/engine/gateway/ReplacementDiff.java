package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.machine.catalog.LastRows;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try to work out the difference at a switch, on this node's disk. The shards have the rows
 * from before it. They no longer have those from just after it, but they have later ones, and the
 * changes in between:
 *
 * <pre>difference = later rows - changes since the switch - old rows</pre>
 *
 * <p>It runs on the event loop, but any thread may close it.
 */
final class ReplacementDiff implements AutoCloseable {

  /** The query version at whose first position the difference leaves a subscriber. */
  final QueryVersions.Entry target;

  final SpooledDifference difference;

  private final Relation.View view;
  private final RelationId live;
  private final Optional<LastRows> old;

  /** Where the later rows come from, unless that is the live view. */
  private final Optional<LastRows> later;

  private final ViewSubscription.Resumer resumer;
  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private volatile @Nullable Subscriber undoing;
  private volatile boolean isClosed;
  private long epochMin;

  /**
   * {@code kept} starts with the rows that the subscriber has, of a past query version. It is empty
   * if the subscriber has none.
   */
  ReplacementDiff(
      Relation.View view,
      Relation live,
      List<LastRows> kept,
      long epochMin,
      ViewSubscription.Resumer resumer,
      GatewayContext gatewayContext,
      ScatterGather scatterGather) {
    this.view = view;
    this.live = live.id();
    this.epochMin = epochMin;
    this.resumer = resumer;
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
    old = kept.stream().findFirst();
    later = kept.stream().skip(1).filter(rows -> rows.version() >= epochMin).findFirst();
    QueryVersions versions = gatewayContext.epochCatalog().catalog().queryVersions(live);
    QueryVersions.Entry last = versions.at(later.map(LastRows::version).orElse(Long.MAX_VALUE));
    target =
        versions.entries().stream()
            .filter(entry ->
                entry.firstVersion() >= Math.max(old.map(LastRows::until).orElse(0L), epochMin))
            .filter(entry -> entry.number() <= last.number())
            .findFirst()
            .orElse(last);
    difference = new SpooledDifference(view, gatewayContext);
  }

  /** Completes on the event loop, once the difference is whole. */
  CompletableFuture<?> start() {
    old.ifPresentOrElse(
        rows ->
            read(
                rows.view(),
                rows.version(),
                true,
                this::readLaterRows,
                done::completeExceptionally),
        this::readLaterRows);
    return done;
  }

  /** After a try that has met another gap in the changes, no earlier switch can be crossed to. */
  long epochMin() {
    return epochMin;
  }

  @Override
  public void close() {
    isClosed = true;
    stopUndoing();
    difference.close();
  }

  private void readLaterRows() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster == null) {
      done.completeExceptionally(GatewayContext.unavailable());
      return;
    }
    long version =
        later
            .map(LastRows::version)
            .orElseGet(() -> Math.max(target.firstVersion(), cluster.openEpoch()));
    read(
        later.map(LastRows::view).orElse(live),
        version,
        false,
        () -> undoThrough(version),
        error -> {
          // A replay that has halted in another epoch leaves no version's rows.
          if (later.isPresent() && error.state().equals(SqlState.SUSPENDED)) {
            epochMin = version + 1;
          }
          done.completeExceptionally(error);
        });
  }

  private void read(
      RelationId relation,
      long version,
      boolean isOld,
      Runnable rest,
      Consumer<SqlException> failed) {
    Consumer<List<Tagged>> add =
        part -> part.forEach(some -> difference.add(isOld ? some.rows().negate() : some.rows()));
    var _ =
        scatterGather.askInParts(
            version,
            List.of(new Rel.Scan(relation, view.types())),
            Optional.empty(),
            part -> offEventLoop(() -> add.accept(part)),
            last -> then(offEventLoop(() -> add.accept(last)), rest),
            failed);
  }

  private void undoThrough(long last) {
    if (last == target.firstVersion()) {
      done.complete(true);
      return;
    }
    // With no key, each change comes with the row that went and the row that came.
    Relation.View keyless =
        new Relation.View(
            view.id(),
            view.name(),
            view.fields(),
            Optional.empty(),
            view.queryVersion(),
            view.origin(),
            view.text(),
            view.query(),
            view.planVersion(),
            view.order());
    Subscriber changes =
        resumer.follow(keyless, gatewayContext.numbering().versionOf(target.firstVersion()));
    undoing = changes;
    if (isClosed) {
      stopUndoing();
    }
    undoNext(changes.subscriberBuffer, last);
  }

  private void undoNext(SubscriberBuffer changes, long last) {
    var _ =
        changes
            .next()
            .whenComplete((part, failure) ->
                gatewayContext.eventLoop.execute(() -> {
                  if (failure == null) {
                    undo(part, changes, last);
                  } else {
                    undoFailed(failure, changes, last);
                  }
                }));
  }

  private void undo(Changes part, SubscriberBuffer changes, long last) {
    long lastVersion = gatewayContext.numbering().versionOf(last);
    if (part.version() > lastVersion) {
      finish();
    } else {
      then(
          offEventLoop(() -> difference.add(reversed(part))),
          part.complete() && part.version() == lastVersion
              ? this::finish
              : () -> undoNext(changes, last));
    }
  }

  private void undoFailed(Throwable failure, SubscriberBuffer changes, long last) {
    long through = changes.lastBeforeHalt().orElse(0);
    if (through >= last) {
      finish();
    } else {
      epochMin = Math.max(epochMin, through + 1);
      done.completeExceptionally(failure);
    }
  }

  private static Batch reversed(Changes changes) {
    if (EpochChanges.areWeighted(changes)) {
      return changes.rows().negate();
    }
    long[] weights = new long[changes.ops().size()];
    for (int row = 0; row < weights.length; row++) {
      ChangeOp op = changes.ops().get(row);
      if (op == ChangeOp.REPLACE) {
        // It was kept without its old row.
        throw Violations.notKept();
      }
      weights[row] = op.removes() ? 1 : -1;
    }
    return new Batch(changes.rows().columns(), weights);
  }

  private void finish() {
    stopUndoing();
    done.complete(true);
  }

  private void stopUndoing() {
    Subscriber changes = undoing;
    if (changes != null) {
      changes.subscriberBuffer.close();
    }
  }

  private CompletableFuture<?> offEventLoop(Runnable work) {
    CompletableFuture<Boolean> worked = new CompletableFuture<>();
    gatewayContext.compute(
        worked,
        () -> {
          if (isClosed) {
            throw new SqlException(SqlState.CANCELED, "the subscription is closed");
          }
          work.run();
          return true;
        });
    return worked;
  }

  /** Goes on, on the event loop, once some work has succeeded. */
  private void then(CompletableFuture<?> work, Runnable rest) {
    var _ =
        work.whenComplete((_, failure) ->
            gatewayContext.eventLoop.execute(
                failure == null ? rest : () -> done.completeExceptionally(failure)));
  }
}
