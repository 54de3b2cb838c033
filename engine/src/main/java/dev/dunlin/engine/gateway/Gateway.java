package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.CompositeDatabase;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.DatabaseAdmin;
import dev.dunlin.engine.api.DatabaseReads;
import dev.dunlin.engine.api.DatabaseWrites;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.engine.api.WriteWaits;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogStateMachine;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.replica.resident.Archive;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.membership.Tenure;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Query;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Database} of one node. Clients' threads call its three parts, and the event loop calls
 * its {@link #events}.
 */
public final class Gateway extends CompositeDatabase {

  private final MembershipThread membership;
  private final GatewayContext context;
  private final ScatterGather scatterGather;
  private final Writes writes;
  private final Acknowledgments acknowledgments;
  private final Reads reads;
  private final ErrorCensus errorCensus;
  private final StatisticsCollector statisticsCollector;
  private final Definitions definitions;
  private final Environment.Observer observer;
  private final AbandonedTables abandonedTables;
  private final Feeds feeds;
  private final CommittedStagingTables committedStagingTables;
  private final NodeBackups backups;
  private final SealPauses sealPauses;
  private final ExpiryTurns expiryTurns;
  private final Events events = new Events();
  private final GatewayState state;
  private final WriteGateway writeGateway;
  private final ReadGateway readGateway;
  private final AdminGateway adminGateway;

  public Gateway(
      Environment environment,
      Lifetimes lifetimes,
      boolean hasLongEpochs,
      MembershipThread membership,
      Archive archive,
      long process) {
    this.membership = membership;
    context = new GatewayContext(environment, hasLongEpochs);
    scatterGather = new ScatterGather(context);
    writes = new Writes(context, this::isInTenure);
    acknowledgments = new Acknowledgments(context);
    reads = new Reads(context, scatterGather);
    errorCensus = new ErrorCensus(context, reads);
    statisticsCollector = new StatisticsCollector(context, scatterGather);
    Format4Names oldNames = new Format4Names(context, statisticsCollector);
    observer = environment.observer();
    definitions = new Definitions(context, scatterGather);
    StagedNames stagedNames = new StagedNames(process);
    abandonedTables = new AbandonedTables(context, definitions, stagedNames);
    feeds = new Feeds(lifetimes.changes(), context);
    HistoryReads history = new HistoryReads(context, scatterGather);
    state = new GatewayState(context, membership, writes, definitions);
    WriteRequests requests = new WriteRequests(context, state, this, writes, definitions);
    expiryTurns = new ExpiryTurns(context);
    LargeWrites largeWrites = new LargeWrites(context, this, requests, expiryTurns);
    committedStagingTables =
        new CommittedStagingTables(context, this, scatterGather, requests, writes.registrations);
    backups =
        new NodeBackups(context, environment, archive, this, state::epochCatalog, acknowledgments);
    sealPauses =
        new SealPauses(
            context,
            this,
            () -> Stream.concat(reads.awaited(), feeds.followed().stream().map(List::of)).toList());

    writeGateway =
        new WriteGateway(
            context,
            state,
            writes,
            largeWrites,
            acknowledgments,
            committedStagingTables,
            oldNames,
            statisticsCollector,
            stagedNames);
    readGateway = new ReadGateway(context, state, reads, feeds, scatterGather, history);
    adminGateway =
        new AdminGateway(
            context, state, membership, definitions, errorCensus, statisticsCollector, backups);
  }

  private boolean isInTenure() {
    return !state.reviewTenure().equals(Tenure.OUT);
  }

  public Events events() {
    return events;
  }

  @Override
  protected DatabaseWrites writePart() {
    return writeGateway;
  }

  @Override
  protected DatabaseReads readPart() {
    return readGateway;
  }

  @Override
  protected DatabaseAdmin adminPart() {
    return adminGateway;
  }

  /** What the rest of the engine tells the gateway, on the event loop. */
  public final class Events implements CatalogStateMachine.Listener {
    private @Nullable String rosterObstacle;
    private OptionalLong tickedAtMillis = OptionalLong.empty();

    private Events() {}

    /** Runs a small aggregate at an epoch. It may read a view that is not live yet. */
    public void readAt(
        Query query, long epoch, Consumer<Batch> done, Consumer<SqlException> failed) {
      Cluster cluster = context.cluster();
      if (cluster != null) {
        cluster.want(epoch);
      }
      SplitQuery split = SplitQuery.of(query);
      scatterGather.ask(
          epoch,
          new Question.Rows(split.fragments()),
          parts -> done.accept(Reads.finish(split, parts)),
          failed);
    }

    /** The cluster is live, and this node may have finished more of it. */
    public void advanced(Cluster cluster) {
      if (context.cluster() != null && !cluster.equals(context.cluster())) {
        lost();
      }
      if (context.cluster() == null
          ? !membership.isInTouch()
          : state.finished >= cluster.finished()) {
        return;
      }
      if (state.reviewTenure().equals(Tenure.OUT)) {
        return;
      }
      state.finish(cluster.finished());
      context.clockMicros = cluster.time().earliestMicros();
      context.clock.follow(cluster);
      context.viewTime.follow(cluster, context.nowMillis());
      context.horizons = cluster.epochCatalog().horizons();
      if (context.cluster() == null) {
        context.setCluster(cluster);
        state.rules = cluster.epochCatalog();
        state.live = true;
        context.mayBeLate = !context.ownsShard();
        scatterGather.resend();
        definitions.resend();
        writes.resend();
        reads.resume(cluster);
        feeds.resume(cluster);
        context.inquiries.advance();
      }
      writes.finished(cluster.finished());
      backups.loads.advance();
      reads.advance();
    }

    /** Some shard lacks replicas, so this version is the last for now. */
    public void stoodStill(Cluster cluster, long version) {
      if (context.standstill == null && membership.isInTouch()) {
        context.standstill = new GatewayContext.Standstill(cluster, version);
        state.rules = cluster.epochCatalog();
        context.mayBeLate = !context.ownsShard();
        context.inquiries.advance();
        reads.advance();
      }
    }

    /** Some {@link Cluster#askVersionWithAllSaved} or {@link Cluster#catchUp} has its answer. */
    public void inquiryAnswered() {
      context.inquiries.advance();
      reads.advance();
      feeds.attachAll();
      acknowledgments.advance();
    }

    /** There is a new roster. */
    public void adopted(Roster roster, Optional<NodeId> self) {
      state.standing = new NodeStatus(self.orElse(GatewayState.NO_MEMBER.node()), roster, false, 0);
      self.ifPresent(id -> context.setPlace(new GatewayContext.Place(id, new Ring(roster))));
      boolean isIdle = self.filter(roster::isServing).isEmpty();
      context.mayBeLate |= !isIdle && !context.ownsShard();
      if (isIdle && state.rules != null) {
        state.rules = null;
        state.gapCount.incrementAndGet();
      }

      rosterObstacle =
          !roster.isReadable()
              ? Awaited.explain(roster.awaited())
                  .orElse("No node that is up is known to have all of some shard.")
              : isIdle ? "This node owns no shard. Use another." : null;
      context.obstacle = rosterObstacle;
    }

    /** Its sessions, if those are asked for, and otherwise what it has last posted. */
    public Batch note(Question question) {
      return adminGateway.note(question);
    }

    /**
     * Any request or reply that is on its way may be lost, and so may feeds' versions. What has no
     * answer is sent again at the next {@link #advanced}.
     */
    public void lost() {
      context.setCluster(null);
      context.standstill = null;
      state.live = false;
      writes.batcher().forgetRounds();
      reads.startOver();
      backups.lost();
    }

    /** The same of requests to shards alone. The write route and the feeds have lost nothing. */
    public void requestsLost() {
      if (context.cluster() != null) {
        backups.lost();
        scatterGather.resend();
        definitions.resend();
        writes.resendPieces();
      }
    }

    public WriteBatcher writers() {
      return writes.batcher();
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

    /** Some feeds' changes of this epoch or earlier ones will not come. */
    public void missedFeedsThrough(long epoch) {
      feeds.giveUpThrough(epoch);
    }

    /** Ends what has waited too long. Called several times a second. */
    public void tick() {
      boolean isInTouch = membership.isInTouch();
      if (context.readable() != null && !isInTouch) {
        lost();
      }
      // This stays until the next roster is adopted here, so that the two always fit together.
      List<Member> silent = membership.awaited();
      if (!silent.isEmpty()) {
        state.standing =
            new NodeStatus(
                state.standing.node(), state.standing.roster(), false, 0, silent, false, false);
      }
      context.obstacle =
          Awaited.explain(silent)
              .orElse(
                  isInTouch ? rosterObstacle : "This node cannot reach a majority of the members.");
      Cluster cluster = context.cluster();
      state.isShortOfRoom =
          cluster != null
              && (cluster.isShortOf(Shortage.DISK) || cluster.isShortOf(Shortage.STATE));
      var _ = state.reviewTenure();
      context.inquiries.advance();
      long millis = Math.max(0, context.nowMillis() - tickedAtMillis.orElse(context.nowMillis()));
      tickedAtMillis = OptionalLong.of(context.nowMillis());
      writes.noteWaits(millis);
      context.writeWaits.add(WriteWaits.Cause.MAJORITY, millis * acknowledgments.savedCount());
      writes.tick();
      acknowledgments.advance();
      reads.advance();
      scatterGather.tick();
      errorCensus.advance();
      statisticsCollector.tick();
      definitions.tick();
      sealPauses.review();
      expiryTurns.review();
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
    public void failed(RuntimeException failure) {
      StringWriter trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      observer.log("an internal error has refused a definition or a build's step: " + trace);
    }

    @Override
    public void published(EpochCatalog newest) {
      context.setRules(newest);
    }

    @Override
    public void applied(List<Command.ControlRecord> controlRecords, long version) {
      Cluster cluster = context.cluster();
      if (cluster != null) {
        // First, so that no client thread sees a new retention with the old one's horizon.
        context.horizons = cluster.epochCatalog().horizons();
        state.rules = cluster.epochCatalog();
        state.buildForecasts.observe(
            context.nowMillis(), () -> ViewStates.progress(cluster.epochCatalog()));
      }
      feeds.rulesChanged(controlRecords, version);
    }
  }
}
