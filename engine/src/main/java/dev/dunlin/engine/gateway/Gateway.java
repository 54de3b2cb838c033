package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Activity;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.HotKey;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.LocalSessions;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Shortage;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.resident.Archive;
import dev.dunlin.engine.rules.Authorship;
import dev.dunlin.engine.rules.CatalogHistory;
import dev.dunlin.engine.rules.CatalogStateMachine;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.EpochCatalog;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.membership.Tenure;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Database} of one node. Its own methods are for clients' threads, and {@link #events}
 * are for the event loop.
 */
public final class Gateway implements Database {
  private static final NodeStatus NO_MEMBER =
      new NodeStatus(new NodeId(-1), new Roster(0, 0, List.of(), List.of(), 0, false, 0), false, 0);

  private final MembershipThread membership;
  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final Writes writes;
  private final Acknowledgments acknowledgments;
  private final Reads reads;
  private final ErrorCensus errorCensus;
  private final StatisticsCollector statisticsCollector;
  private final Format4Names oldNames;
  private final Definitions definitions;
  private final StagedNames stagedNames;
  private final AbandonedTables abandonedTables;
  private final Feeds feeds;
  private final HistoryReads history;
  private final LargeWrites largeWrites;
  private final CommittedStagingTables committedStagingTables;
  private final NodeBackups backups;
  private final SealPauses sealPauses;
  private final Events events = new Events();
  private final LocalSessions localSessions = new LocalSessions();

  /** Absent until this node owns a shard: no definition waits for one that owns none. */
  private volatile @Nullable EpochCatalog rules;

  /** How often it has lost all its shards, and so may have missed definitions. */
  private final AtomicLong gapCount = new AtomicLong();

  private volatile NodeStatus standing = NO_MEMBER;
  private final VersionWaits versionWaits = new VersionWaits();
  private volatile LongColumn note = new LongColumn(new long[0]);
  private volatile boolean live;
  private volatile boolean isShortOfRoom;
  private volatile long finished;

  /** The tenure in which the pending writes and definitions were taken. For the event loop. */
  private Tenure pendingIn = Tenure.FIRST;

  public Gateway(
      Environment environment,
      Lifetimes lifetimes,
      MembershipThread membership,
      Archive archive,
      long process) {
    this.membership = membership;
    gatewayContext = new GatewayContext(environment);
    scatterGather = new ScatterGather(gatewayContext);
    writes = new Writes(gatewayContext);
    acknowledgments = new Acknowledgments(gatewayContext);
    reads = new Reads(gatewayContext, scatterGather);
    errorCensus = new ErrorCensus(gatewayContext, reads);
    statisticsCollector = new StatisticsCollector(gatewayContext, scatterGather);
    oldNames = new Format4Names(gatewayContext, statisticsCollector);
    definitions = new Definitions(gatewayContext, scatterGather);
    stagedNames = new StagedNames(process);
    abandonedTables = new AbandonedTables(gatewayContext, definitions, stagedNames);
    feeds = new Feeds(lifetimes.changes(), gatewayContext);
    history = new HistoryReads(gatewayContext, scatterGather);
    WriteRequests requests =
        new WriteRequests(gatewayContext, new WriteHost(), this, writes, definitions);
    largeWrites = new LargeWrites(gatewayContext, this, requests);
    committedStagingTables =
        new CommittedStagingTables(
            gatewayContext, this, scatterGather, requests, writes.registrations);
    backups =
        new NodeBackups(
            gatewayContext, environment, archive, this, this::epochCatalog, acknowledgments);
    sealPauses =
        new SealPauses(
            gatewayContext,
            this,
            () -> Stream.concat(reads.awaited(), feeds.followed().stream().map(List::of)).toList());
  }

  public Events events() {
    return events;
  }

  @Override
  public Catalog catalog() {
    return epochCatalog().catalog();
  }

  @Override
  public CompletableFuture<Catalog> confirmCatalog() {
    Query nothing =
        new Query(new Rel.Values(List.of(), List.of()), List.of(), List.of(), 0, Long.MAX_VALUE);
    CompletableFuture<Answer> answered = new CompletableFuture<>();
    gatewayContext.eventLoop.execute(
        () -> reads.start(nothing, 0, !mayAllOwnersBeOut(), false, answered));
    return answered.thenApply(answer -> {
      if (answer.stale()) {
        throw GatewayContext.unavailable();
      }
      return catalog();
    });
  }

  /**
   * Owners that are no majority may all have been voted out, and still answer each other. Only a
   * new version, which they could not log, then shows that the catalog is current.
   */
  private boolean mayAllOwnersBeOut() {
    if (gatewayContext.cluster() == null) {
      return false;
    }
    Roster roster = gatewayContext.place().ring().roster();
    return 2 * roster.shards().stream().map(Shard::owner).distinct().count()
        <= roster.members().size();
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author) {
    return define(definition, author, tenure());
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return send(definition, author, sentIn, gatewayContext::newTicket);
  }

  @Override
  public CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket) {
    return send(definition, author, sentIn, ticket::number);
  }

  @Override
  public CompletableFuture<Optional<Defined>> settle(Ticket ticket) {
    return request(
        result -> gatewayContext.eventLoop.execute(() -> definitions.settle(ticket, result)));
  }

  private CompletableFuture<Defined> send(
      Definition definition, long author, Tenure sentIn, LongSupplier tickets) {
    return request(result -> {
      Authorship.check(definition, author, epochCatalog().catalog());
      Definitions.vet(definition, epochCatalog());
      long ticket = tickets.getAsLong();
      Bytes command = new Bytes(new Command.Define(ticket, author, definition).encode());
      startIn(sentIn, result, () -> definitions.start(ticket, definition, command, result));
    });
  }

  @Override
  public void cancel(CompletableFuture<Defined> definition) {
    gatewayContext.eventLoop.execute(() -> definitions.cancel(definition));
  }

  @Override
  public CompletableFuture<List<HotKey>> hotKeys() {
    return request(
        result -> gatewayContext.eventLoop.execute(() -> statisticsCollector.hotKeys(result)));
  }

  @Override
  public List<ViewState> viewStates() {
    return ViewStates.of(epochCatalog());
  }

  @Override
  public CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return request(result -> errorCensus.ask(epochCatalog(), result));
  }

  @Override
  public void checkRoomForWrite() {
    writes.checkRoom();
  }

  @Override
  public CompletableFuture<Saved> write(Write write) {
    return write(write, caller());
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    return request(result -> {
      if (write.staging().isEmpty()) {
        checkRoomForWrite();
      }
      acknowledgments.relay(largeWrites.write(write, caller), result);
    });
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    return request(result -> {
      if (commit.staging().isEmpty()) {
        checkRoomForWrite();
      }
      acknowledgments.relay(largeWrites.commit(commit, caller), result);
    });
  }

  @Override
  public CompletableFuture<Staging> stage(
      List<RelationId> tables, Optional<WriteId> id, Caller caller) {
    return request(result -> {
      checkRoomForWrite();
      Futures.relay(largeWrites.stage(tables, id, caller), result);
    });
  }

  @Override
  public CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
    return request(result -> {
      checkRoomForWrite();
      Futures.relay(largeWrites.stageDelete(table, condition, id, caller), result);
    });
  }

  @Override
  public CompletableFuture<Void> unstage(Staging staging) {
    return largeWrites.unstage(staging);
  }

  @Override
  public CompletableFuture<Long> awaitStaged(RelationId staging) {
    return request(result ->
        gatewayContext.eventLoop.execute(() -> committedStagingTables.await(staging, result)));
  }

  @Override
  public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
    CompletableFuture<Optional<Receipt>> claimed =
        request(result ->
            oldNames.unlessUsed(
                name, result, () -> writes.registrations.claim(name, token, result)));
    // A commit's receipt is what acknowledges its repeat.
    return claimed.thenCompose(receipt ->
        receipt.filter(first -> first.version() > 0).isEmpty()
            ? claimed
            : request(result -> acknowledgments.relay(claimed, result)));
  }

  @Override
  public CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys) {
    return request(result -> {
      Question.Tombstones question = new Question.Tombstones(table, Tagged.of(0, keys));
      LongColumn hashes = new LongColumn(Hashing.hash(keys.columns(), keys.size()));
      gatewayContext.eventLoop.execute(
          () -> statisticsCollector.tombstones(question, hashes, result));
    });
  }

  @Override
  public CompletableFuture<Long> nextSourcePlace(int source, long partition) {
    Question.SourcePlace question = new Question.SourcePlace(source, partition);
    return request(result ->
        gatewayContext.eventLoop.execute(
            () -> statisticsCollector.nextSourcePlace(question, result)));
  }

  @Override
  public Backups backups() {
    return backups;
  }

  @Override
  public Memory memory() {
    return gatewayContext.memory;
  }

  @Override
  public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
    return request(result -> {
      checkRoomForWrite();
      oldNames.unlessUsed(id, result, () -> writes.registrations.register(id, description, result));
    });
  }

  @Override
  public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keyHashes) {
    return request(
        result -> acknowledgments.relay(largeWrites.recall(id, table, keyHashes), result));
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
        long version = Math.max(finishedVersion(), versionMin);
        Supplier<Answer> answer =
            () ->
                new Answer(
                    version,
                    false,
                    Reads.finish(
                        Reads.split(
                            query, version, OptionalLong.empty(), CatalogVersion.EMPTY::require),
                        List.of()));
        gatewayContext.queries.execute(new LastStep<>(List.of(), answer, result));
      } else {
        gatewayContext.eventLoop.execute(
            () -> reads.start(query, versionMin, latest, anySize, result));
      }
    });
  }

  @Override
  public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
    return request(result ->
        gatewayContext.eventLoop.execute(
            () -> reads.startInPages(query, table, versionMin, result)));
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    Subscription whole =
        new WholeWrites(
            relation,
            everyEpoch(relation, after, snapshot, versionMin),
            after,
            snapshot,
            version -> everyEpoch(relation, OptionalLong.of(version), false, 0),
            gatewayContext);
    return new ResumableSubscription(whole, after, gatewayContext);
  }

  private EpochChanges everyEpoch(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    Subscriber first = follow(relation, after, snapshot, versionMin);
    return relation instanceof Relation.View view
        ? new ViewSubscription(
            view,
            after,
            first,
            (same, version) -> follow(same, OptionalLong.of(version), false, 0),
            gatewayContext,
            scatterGather)
        : first.subscriberBuffer;
  }

  private Subscriber follow(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    Subscriber subscriber =
        new Subscriber(
            relation, after, snapshot, versionMin, gatewayContext, scatterGather, history);
    gatewayContext.eventLoop.execute(() -> feeds.subscribe(relation.origin(), subscriber));
    return subscriber;
  }

  @Override
  public Spool newSpool() {
    return gatewayContext.newSpool();
  }

  @Override
  public List<String> explain(RelationId view) {
    EpochCatalog current = epochCatalog();
    return current
        .plan()
        .explain(
            current.catalog().require(view).id(), table -> current.catalog().require(table).name());
  }

  @Override
  public VersionWaits versionWaits() {
    return versionWaits;
  }

  @Override
  public NodeStatus status() {
    NodeStatus known = standing;
    return new NodeStatus(
        known.node(),
        known.roster(),
        live,
        finishedVersion(),
        known.silent(),
        membership.isInTouch(),
        isShortOfRoom);
  }

  @Override
  public void post(LongColumn newest) {
    note = newest;
  }

  @Override
  public CompletableFuture<Map<NodeId, LongColumn>> notes() {
    return request(
        result -> gatewayContext.eventLoop.execute(() -> statisticsCollector.notes(result)));
  }

  @Override
  public CompletableFuture<Workings> workings() {
    return request(result -> {
      EpochCatalog current = epochCatalog();
      gatewayContext.eventLoop.execute(() -> statisticsCollector.workings(current, result));
    });
  }

  @Override
  public StagedNames stagedNames() {
    return stagedNames;
  }

  @Override
  public LocalSessions localSessions() {
    return localSessions;
  }

  @Override
  public CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return request(result ->
        gatewayContext.eventLoop.execute(() -> statisticsCollector.sessions(toCancel, result)));
  }

  @Override
  public Numbering knownNumbering() {
    return gatewayContext.numbering();
  }

  @Override
  public long clockMicros() {
    return gatewayContext.clockMicros;
  }

  @Override
  public void drain(NodeId node) {
    membership.drain(node);
  }

  @Override
  public void remove(NodeId node, boolean force) {
    membership.remove(node, force);
  }

  @Override
  public Tenure tenure() {
    // A write from before a gap may have been bound by a catalog that was already old.
    Tenure asMember = membership.tenure();
    return asMember.equals(Tenure.OUT) ? asMember : new Tenure(asMember.number() + gapCount.get());
  }

  private void startIn(Tenure sentIn, CompletableFuture<?> result, Runnable start) {
    gatewayContext.eventLoop.execute(() -> {
      if (sentIn.lastsInto(reviewTenure())) {
        start.run();
      } else {
        result.completeExceptionally(GatewayContext.wasOut());
      }
    });
  }

  /**
   * Gives up what was taken in an earlier tenure, and returns the present one. That waits for the
   * node's return, since only the roster that takes it back fences the pieces that are under way.
   */
  private Tenure reviewTenure() {
    Tenure present = tenure();
    if (!present.equals(Tenure.OUT) && !present.equals(pendingIn)) {
      pendingIn = present;
      writes.giveUpAll();
      definitions.giveUpAll();
    }
    return present;
  }

  private long finishedVersion() {
    return gatewayContext.numbering().versionOf(finished);
  }

  private EpochCatalog epochCatalog() {
    EpochCatalog current = rules;
    if (current == null) {
      throw gatewayContext.outage();
    }
    return current;
  }

  static <T> CompletableFuture<T> request(Consumer<CompletableFuture<T>> start) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      start.accept(result);
    } catch (RuntimeException failure) {
      result.completeExceptionally(SqlException.of(failure));
    }
    return result;
  }

  private final class WriteHost implements WriteRequests.Host {
    @Override
    public long finishedVersion() {
      return Gateway.this.finishedVersion();
    }

    @Override
    public EpochCatalog epochCatalog() {
      return Gateway.this.epochCatalog();
    }

    @Override
    public void startIn(Tenure sentIn, CompletableFuture<?> result, Runnable start) {
      Gateway.this.startIn(sentIn, result, start);
    }
  }

  /** What the rest of the engine tells the gateway, on the event loop. */
  public final class Events implements CatalogStateMachine.Listener {
    private @Nullable String rosterObstacle;

    private Events() {}

    /** The cluster is live, and this node may have finished more of it. */
    public void advanced(Cluster cluster) {
      if (gatewayContext.cluster() != null && !cluster.equals(gatewayContext.cluster())) {
        lost();
      }
      if (gatewayContext.cluster() == null
          ? !membership.isInTouch()
          : finished >= cluster.finished()) {
        return;
      }
      if (reviewTenure().equals(Tenure.OUT)) {
        return;
      }
      finished = Math.max(finished, cluster.finished());
      gatewayContext.clockMicros = cluster.clockMicros();
      if (gatewayContext.cluster() == null) {
        gatewayContext.setCluster(cluster);
        rules = cluster.epochCatalog();
        live = true;
        scatterGather.resend();
        definitions.resend();
        writes.resend();
        feeds.resume(cluster);
      }
      writes.finished(cluster.finished());
      backups.loads.advance();
      reads.advance();
    }

    /** Some shard lacks replicas, so this version is the last for now. */
    public void stoodStill(Cluster cluster, long version) {
      if (gatewayContext.standstill == null && membership.isInTouch()) {
        gatewayContext.standstill = new GatewayContext.Standstill(cluster, version);
        rules = cluster.epochCatalog();
        reads.advance();
      }
    }

    /** There is a new roster. */
    public void adopted(Roster roster, Optional<NodeId> self) {
      standing = new NodeStatus(self.orElse(NO_MEMBER.node()), roster, false, 0);
      self.ifPresent(id -> gatewayContext.setPlace(new GatewayContext.Place(id, new Ring(roster))));
      boolean ownsNone =
          self.isEmpty() || gatewayContext.place().ring().ownedBy(self.get()).isEmpty();
      if (ownsNone && rules != null) {
        rules = null;
        gapCount.incrementAndGet();
      }

      rosterObstacle =
          !roster.isReadable()
              ? Awaited.explain(roster.awaited())
                  .orElse("No node that is up is known to have all of some shard.")
              : ownsNone ? "This node owns no shard. Use another." : null;
      gatewayContext.obstacle = rosterObstacle;
    }

    /** Its sessions, if those are asked for, and otherwise what it has last posted. */
    public Batch note(Question question) {
      if (question instanceof Question.Sessions sessions) {
        return Activity.toRows(localSessions.answer(sessions.toCancel()));
      }
      LongColumn numbers = note;
      return Batch.inserts(List.of(numbers), numbers.size());
    }

    /**
     * Any request or reply that is on its way may be lost, and so may feeds' versions. What has no
     * answer is sent again at the next {@link #advanced}.
     */
    public void lost() {
      gatewayContext.setCluster(null);
      gatewayContext.standstill = null;
      live = false;
      reads.startOver();
      backups.lost();
    }

    public void reply(Message.Reply reply) {
      boolean hadRoom = scatterGather.hasRoom();
      switch (reply) {
        case Message.Written written -> {
          if (!backups.loads.answered(written)) {
            writes.written(written);
          }
        }
        case Message.Reserved reserved -> writes.reserved(reserved);
        case Message.Answered answered -> scatterGather.answered(answered);
        case Message.Failed failed -> scatterGather.failed(failed.ticket(), failed.error());
      }
      if (!hadRoom && scatterGather.hasRoom()) {
        reads.advance();
      }
    }

    /** The ledger may have taken more barriers, which settle commits and let answers go. */
    public void decided(CatalogHistory catalogHistory) {
      writes.decided(catalogHistory);
      acknowledgments.advance();
    }

    /** A feed's changes of one epoch have come from every shard. */
    public void fed(int route, long epoch, List<Section> sections) {
      feeds.arrive(route, epoch, sections);
    }

    /** Ends what has waited too long. Called several times a second. */
    public void tick() {
      boolean isInTouch = membership.isInTouch();
      if (gatewayContext.readable() != null && !isInTouch) {
        lost();
      }
      // This stays until the next roster is adopted here, so that the two always fit together.
      List<Member> silent = membership.awaited();
      if (!silent.isEmpty()) {
        standing =
            new NodeStatus(standing.node(), standing.roster(), false, 0, silent, false, false);
      }
      gatewayContext.obstacle =
          Awaited.explain(silent)
              .orElse(
                  isInTouch ? rosterObstacle : "This node cannot reach a majority of the members.");
      Cluster cluster = gatewayContext.cluster();
      isShortOfRoom =
          cluster != null
              && (cluster.isShortOf(Shortage.DISK) || cluster.isShortOf(Shortage.STATE));
      var _ = reviewTenure();
      writes.tick();
      acknowledgments.advance();
      reads.advance();
      scatterGather.tick();
      errorCensus.advance();
      statisticsCollector.tick();
      definitions.tick();
      sealPauses.review();
      abandonedTables.tick();
      committedStagingTables.tick();
      backups.tick();
      feeds.tick();
    }

    @Override
    public void defined(long ticket, long version, boolean changed) {
      definitions.defined(ticket, version, changed);
    }

    @Override
    public void rejected(long ticket, SqlException error) {
      definitions.rejected(ticket, error);
    }

    @Override
    public void published(EpochCatalog newest) {
      gatewayContext.setRules(newest);
    }

    @Override
    public void applied(List<Command.ControlRecord> controlRecords, long version) {
      Cluster cluster = gatewayContext.cluster();
      if (cluster != null) {
        rules = cluster.epochCatalog();
      }
      feeds.rulesChanged(controlRecords, version);
    }
  }
}
