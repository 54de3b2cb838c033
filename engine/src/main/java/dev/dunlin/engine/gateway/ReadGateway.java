package dev.dunlin.engine.gateway;

import static dev.dunlin.engine.gateway.Futures.request;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Database.Answer;
import dev.dunlin.engine.api.DatabaseReads;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Takes clients' reads and subscriptions on their threads, and hands them to the event loop. */
final class ReadGateway implements DatabaseReads {
  private final GatewayContext context;
  private final GatewayState state;
  private final Reads reads;
  private final SharedCalls<Answer> confirmations;
  private final Feeds feeds;
  private final ScatterGather scatterGather;
  private final HistoryReads history;

  ReadGateway(
      GatewayContext context,
      GatewayState state,
      Reads reads,
      Feeds feeds,
      ScatterGather scatterGather,
      HistoryReads history) {
    this.context = context;
    this.state = state;
    this.reads = reads;
    confirmations = new SharedCalls<>(context.eventLoop, this::readNothing);
    this.feeds = feeds;
    this.scatterGather = scatterGather;
    this.history = history;
  }

  @Override
  public Catalog catalog() {
    return state.epochCatalog().catalog();
  }

  @Override
  public CompletableFuture<?> catchUp(boolean isForWrite) {
    return context.mayBeLate
        ? Futures.<Long>request(result ->
            context.eventLoop.execute(
                () -> Futures.relay(context.inquiries.ask(Cluster::catchUp, isForWrite), result)))
        : DatabaseReads.super.catchUp(isForWrite);
  }

  @Override
  public CompletableFuture<Catalog> confirmCatalog() {
    CompletableFuture<Answer> answered = new CompletableFuture<>();
    context.eventLoop.execute(() -> confirmations.ask(answered));
    return answered.thenCombine(
        catchUp(false),
        (answer, _) -> {
          if (answer.stale()) {
            throw GatewayContext.unavailable();
          }
          return catalog();
        });
  }

  private void readNothing(CompletableFuture<Answer> answered) {
    Query nothing =
        new Query(new Rel.Values(List.of(), List.of()), List.of(), List.of(), 0, Long.MAX_VALUE);
    reads.start(nothing, 0, !mayAllOwnersBeOut(), false, answered);
  }

  /**
   * Owners that are no majority may all have been voted out, and still answer each other. Only a
   * new version, which they could not log, then shows that the catalog is current.
   */
  private boolean mayAllOwnersBeOut() {
    if (context.cluster() == null) {
      return false;
    }
    Roster roster = context.place().ring().roster();
    return 2 * roster.shards().stream().map(Shard::owner).distinct().count()
        <= roster.members().size();
  }

  @Override
  public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
    return read(query, versionMin, latest, false);
  }

  @Override
  public CompletableFuture<Answer> readAnySize(Query query, long versionMin, boolean latest) {
    return read(query, versionMin, latest, true);
  }

  private CompletableFuture<Answer> read(
      Query query, long versionMin, boolean latest, boolean anySize) {
    return request(result -> {
      if (!Rels.needsVersion(query.rows())) {
        long version = Math.max(state.finishedVersion(), versionMin);
        Supplier<Answer> answer =
            () ->
                new Answer(
                    version,
                    false,
                    Reads.finish(
                        Reads.split(
                            query, version, VersionTimes.NONE, CatalogVersion.EMPTY::require),
                        List.of()));
        context.queries.execute(new LastStep<>(List.of(), answer, result));
      } else {
        context.eventLoop.execute(() -> reads.start(query, versionMin, latest, anySize, result));
      }
    });
  }

  @Override
  public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
    return request(result ->
        context.eventLoop.execute(() -> reads.startInPages(query, table, versionMin, result)));
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    EpochChanges epochs = everyEpoch(relation, after, snapshot, versionMin);
    OptionalLong claimed = after;
    if (snapshot && after.isPresent() && epochs instanceof ViewSubscription ofView) {
      ofView.beginWithRows();
      claimed = OptionalLong.empty();
    }
    Subscription whole =
        new WholeWrites(
            relation,
            epochs,
            claimed,
            snapshot,
            version -> everyEpoch(relation, OptionalLong.of(version), false, 0),
            context);
    return new ResumableSubscription(whole, after, context);
  }

  private EpochChanges everyEpoch(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    Supplier<Subscriber> first = () -> follow(relation, after, snapshot, versionMin);
    return relation instanceof Relation.View view
        ? new ViewSubscription(
            view,
            after,
            first,
            (same, version) -> follow(same, OptionalLong.of(version), false, 0),
            context,
            scatterGather)
        : first.get().subscriberBuffer;
  }

  private Subscriber follow(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    Subscriber subscriber =
        new Subscriber(relation, after, snapshot, versionMin, context, scatterGather, history);
    context.eventLoop.execute(() -> feeds.subscribe(relation.origin(), subscriber));
    return subscriber;
  }

  @Override
  public CompletableFuture<Set<Long>> epochsWithChanges(
      RelationId origin, long after, long through) {
    return request(result ->
        context.eventLoop.execute(() ->
            history.read(
                new ChangeRange(origin, after, through),
                parts ->
                    context.queries.execute(new LastStep<>(parts, () -> epochsOf(parts), result)),
                result::completeExceptionally)));
  }

  /** A view that halts leaves a sign among its changes, which is no change. */
  private static Set<Long> epochsOf(List<Tagged> parts) {
    return parts.stream()
        .filter(part -> !Suspension.isSignIn(part.rows()))
        .map(Tagged::tag)
        .collect(Collectors.toSet());
  }

  @Override
  public Spool newSpool() {
    return context.newSpool();
  }

  @Override
  public Numbering knownNumbering() {
    return context.numbering();
  }

  @Override
  public CompletableFuture<?> nextVersion() {
    return state.nextVersion;
  }

  @Override
  public long clockMicros() {
    return context.clockMicros;
  }

  @Override
  public long nowMicros() {
    return context.clock.nowMicros();
  }

  @Override
  public long clockMicrosFor(Relation.Table table) {
    return context.horizons.clockFor(table, context.clockMicros);
  }
}
