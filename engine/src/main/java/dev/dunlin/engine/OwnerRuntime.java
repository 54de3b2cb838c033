package dev.dunlin.engine;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.control.BackfillCoordinator;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.Departures;
import dev.dunlin.engine.gateway.hosting.Host;
import dev.dunlin.engine.gateway.hosting.HostStatus;
import dev.dunlin.engine.gateway.hosting.OpenEpochs;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.shadow.Peers;
import dev.dunlin.engine.waits.StepTimer;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Level;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What an owner does for gateways, in one routing term: it is the {@link Cluster} of its own
 * gateway, hosts its guests, relays and answers requests, and paces builds.
 *
 * <p>A new {@linkplain Roster#requests request term} drops the requests, and the gateways send
 * those again. The write route, the feeds and the guests' sessions go on, since they pass no other
 * owner.
 */
final class OwnerRuntime implements Cluster {
  /** That of its first roster in the request term. Later ones have the same owners. */
  private Seat seat;

  private Grid grid;
  private final Environment environment;
  private final LocalShards localShards;
  private final Gateway.Events gateway;
  private final ResourcePressure resourcePressure;
  private final Majority majority;
  private final Departures departures;
  private final OpenEpochs openEpochs;
  private final Detours detours;
  private final Host host;
  private final Epochs epochs;
  private final Requests requests;
  private final BackfillCoordinator backfillCoordinator;
  private final LocalShards.Listener run;
  private final boolean ownsFirstShard;

  /** It has the present level, and the addresses of guests that have joined since. */
  private Seat newest;

  private Level loggedLevel = Level.V5;
  private boolean hasBegunRenumbering;
  private boolean mustResend;

  OwnerRuntime(
      Seat seat,
      NodeParts parts,
      Epochs epochs,
      StepTimer steps,
      LocalShards.Listener run,
      Peers peers) {
    this.seat = seat;
    newest = seat;
    this.epochs = epochs;
    this.run = run;
    environment = parts.environment();
    localShards = parts.localShards();
    gateway = parts.gateway();
    resourcePressure = parts.resourcePressure();
    majority = parts.majority();
    grid = new Grid(seat.roster);
    detours = new Detours(seat, grid, parts.replicas().spares(), environment.eventLoop(), peers);
    departures = new Departures(seat.roster);
    openEpochs =
        new OpenEpochs(
            parts.log(),
            localShards.owned().stream().map(LocalShard::id).toList(),
            seat.roster.hasGuests());
    host =
        new Host(
            seat.self,
            departures,
            new FromHost(),
            gateway.writers(),
            localShards,
            environment,
            steps,
            this);
    epochs.serve(host);
    requests =
        new Requests(
            seat.self,
            grid,
            environment,
            localShards,
            epochs,
            gateway,
            host,
            departures,
            detours,
            this,
            run);
    ownsFirstShard = seat.roster.shards().getFirst().owner().equals(seat.self);
    backfillCoordinator =
        new BackfillCoordinator(
            localShards,
            parts.settings().builds(),
            parts.settings().lifetimes().changes(),
            environment,
            resourcePressure,
            ownsFirstShard,
            seat.roster.shards().size(),
            Math.max(parts.settings().epochMillis(), Sizing.epochMillis(seat.roster)),
            gateway::readAt,
            this::log);
  }

  /** Takes a later roster of the routing term, in which guests and owners may have changed. */
  void adopt(Seat next) {
    newest = next;
    for (NodeId guest : departures.adopt(next.roster)) {
      host.left(guest);
      requests.forget(guest);
    }
    if (next.roster.requests() != seat.roster.requests()) {
      seat = next;
      grid = new Grid(next.roster);
      detours.reroute(next, grid);
      requests.dropAll();
      host.haveGuestsResend();
      mustResend = true;
    }
  }

  /** A message to or from this node may be lost. */
  void lostTouchWith(NodeId peer) {
    host.endSession(peer);
  }

  void abandon() {

    requests.abandon();
    host.abandon();
    backfillCoordinator.abandon();
    gateway.lost();
  }

  void receive(NodeId from, Envelope envelope, WireReader in, byte[] whole) {
    switch (envelope) {
      case HOSTING -> {
        host.receive(from, in);
        run.queueTurn();
      }
      case ROUTED -> {
        NodeId to = new NodeId(in.readInt());
        if (to.equals(seat.self)) {
          requests.handle(requests.vetted(Message.read(in)));
        } else {
          require(grid.reaches(to), "it is for a node that is not in the grid");
          if (hosts(to)) {
            host.reply(to, new Bytes(in.readRaw(in.remaining())));
          } else {
            forward(to, whole);
          }
        }
      }
      case BROADCAST -> {
        Message.Ask ask = Message.readQuestion(in);
        var _ = requests.vetted(ask);
        spread(ask, whole);
      }
      // They were meant for the spare that it was.
      case TO_STAND_IN, FROM_STAND_IN -> {}
      case MEMBERSHIP, TREE, LOG, CHECKPOINT, SHADOW, DISK_ROOM, ROLL_CALL ->
          throw new IllegalArgumentException("not for an owner:  " + envelope);
    }
  }

  @Override
  public EpochCatalog epochCatalog() {
    return localShards.catalogHistory().epochCatalog();
  }

  @Override
  public EpochCatalog rulesAfter(long version) {
    return localShards.catalogHistory().rulesAt(version + 1).orElseGet(this::epochCatalog);
  }

  @Override
  public long finished() {
    // With no route, a shard finishes an epoch that others may still have open to writes.
    return Math.min(epochs.finished(), localShards.catalogHistory().current() - 1);
  }

  @Override
  public long finishedFor(List<RelationId> relations) {
    long version = localShards.catalogHistory().current() - 1;
    for (ShardWorker worker : localShards.ownedWorkers()) {
      version = Math.min(version, worker.reads().finishedFor(relations, epochCatalog().catalog()));
    }
    return Math.max(finished(), version);
  }

  @Override
  public long openEpoch() {
    return epochs.openEpoch();
  }

  @Override
  public CompletableFuture<Long> askVersionWithAllSaved() {
    CompletableFuture<Long> answer = openEpochs.learn();
    if (!answer.isDone()) {
      openEpochs.hurry();
      run.queueTurn();
    }
    return answer;
  }

  @Override
  public CompletableFuture<Long> learnVersionWithAllSaved() {
    return openEpochs.learn();
  }

  @Override
  public BooleanSupplier reachMajority() {
    WriteRoute route = epochs.writeRoute();
    CompletableFuture<Long> open = learnVersionWithAllSaved();
    return majority.reach(
        this, () -> proven(open), () -> route.heardSince(open.getNow(Long.MAX_VALUE)));
  }

  /** The next close proves it, so that must not wait for an idle epoch's end. */
  private CompletableFuture<Long> proven(CompletableFuture<Long> open) {
    want(openEpoch());
    return open;
  }

  @Override
  public long safeCut() {
    return localShards.catalogHistory().safeCut();
  }

  @Override
  public void wantSafeCut(long epochMin) {
    epochs.wantSafeCut(epochMin);
    run.queueTurn();
  }

  @Override
  public boolean isBehindWithCheckpoints() {
    return epochs.isBehindWithCheckpoints();
  }

  @Override
  public ClusterTime time() {
    return epochs.time();
  }

  @Override
  public long currentEpoch() {
    return localShards.catalogHistory().current();
  }

  @Override
  public double bytesCausedByRow() {
    return resourcePressure.bytesCausedByRow();
  }

  @Override
  public long diskRoomBytes() {
    return epochs.diskFull().diskRoomBytes();
  }

  @Override
  public void wantDiskForDeletes() {
    epochs.diskFull().wantDiskForDeletes();
  }

  @Override
  public boolean isShortOf(Shortage shortage) {
    return epochs.diskFull().isShortOf(shortage);
  }

  @Override
  public void want(long version) {
    epochs.want(version);
    run.queueTurn();
  }

  @Override
  public void sendToOwner(ShardId shard, Message message) {
    send(seat.ring.shard(shard).owner(), message);
    detours.sent(message);
  }

  @Override
  public void broadcast(Message.Ask ask) {
    spread(ask, seat.seal(Envelope.BROADCAST, ask::write));
    detours.sent(ask);
  }

  void reply(NodeId to, Message.Reply reply) {
    if (grid.reaches(to)) {
      send(to, reply);
    }
  }

  private void send(NodeId to, Message message) {
    if (to.equals(seat.self)) {
      requests.handle(message);
    } else if (hosts(to)) {
      host.reply(to, new Bytes(WireWriter.encode(message::write)));
    } else if (Detours.mayPassOthers(message)) {
      seat.send(detours.nextHopOfReply(to), seat.sealFor(to, message));
    } else {
      forward(to, seat.sealFor(to, message));
    }
  }

  private boolean hosts(NodeId node) {
    return !grid.contains(node) && grid.place(node) == grid.place(seat.self);
  }

  private void log(BuildOrder order) {
    log(new Command.Build(order));
  }

  @Override
  public void log(Command.ControlRecord controlRecord) {
    ShardId shard = localShards.owned().getFirst().id();
    epochs.closer().append(shard, controlRecord.encode(), () -> false);
    run.queueTurn();
  }

  private void forward(NodeId to, byte[] message) {
    seat.send(grid.nextHop(seat.self, to), message);
  }

  private void spread(Message.Ask ask, byte[] message) {
    for (NodeId child : grid.children(ask.gateway(), seat.self)) {
      seat.send(child, message);
    }
    requests.handle(ask);
  }

  /**
   * Calls for the roster's level until it governs, and says whether the present one serves clients.
   * The cluster must be live: every epoch in which an older release logged anything has then
   * closed, and keeps its level.
   */
  private boolean settleLevel() {
    Level wantedLevel = Level.servingAt(newest.roster.levels().floor());
    Level governing = epochCatalog().catalog().level();
    if (ownsFirstShard && !governing.isAtLeast(wantedLevel) && loggedLevel != wantedLevel) {
      loggedLevel = wantedLevel;
      log(new Command.Upgrade(wantedLevel));
    }
    return governing.servesClients();
  }

  /** Says whether versions are past those of any lost history, and otherwise calls for that. */
  private boolean settleNumbering() {
    if (!Renumbering.isDue(seat.roster, epochCatalog().catalog().numbering())) {
      return true;
    }
    if (!hasBegunRenumbering) {
      hasBegunRenumbering = true;
      Renumbering.lastKeptVersion(seat.roster, epochCatalog().catalog().numbering())
          .ifPresent(version ->
              environment
                  .observer()
                  .log(
                      "a holder was given up, and every input up to version "
                          + version
                          + " is kept"));
      if (ownsFirstShard) {
        log(Renumbering.notice(seat.roster, epochCatalog().catalog(), epochs, environment));
      }
    }
    return false;
  }

  /** Takes a feed's round. */
  void fed(int route, long epoch, List<Section> sections) {
    gateway.fed(route, epoch, host.share(route, epoch, sections));
  }

  /** Call in each turn, after the epochs have advanced. */
  void advance() {
    if (mustResend) {
      mustResend = false;
      gateway.requestsLost();
    }
    if (openEpochs.advance()) {
      gateway.inquiryAnswered();
    }
    detours.follow(epochs.leadingSpares());
    detours.passOnToSpares(localShards);
    requests.advance();
    boolean isLive = false;
    if (epochs.mayServe() && settleLevel() && settleNumbering()) {
      isLive = backfillCoordinator.areViewsValid();
      if (isLive) {
        gateway.advanced(this);
      }
      if (epochs.hasCaughtUp()) {
        backfillCoordinator.advance(time(), epochs.readAhead());
      }
    }
    epochs.stillVersion().ifPresent(version -> gateway.stoodStill(this, version));
    if (host.hasGuests()) {
      host.advance(HostStatus.of(isLive, this, epochs, localShards));
    }
  }

  /**
   * A guest's messages go under its own roster at least, so that no owner takes one before it knows
   * that.
   */
  private final class FromHost implements Host.Outbox {
    @Override
    public int sendToGuest(NodeId guest, Consumer<WireWriter> body) {
      byte[] message = seat.seal(Envelope.HOSTING, body);
      if (newest.isUp(guest)) {
        newest.send(guest, message);
      }
      return message.length;
    }

    @Override
    public void sendToOwner(ShardId shard, Message.FromGuest request) {
      require(seat.ring.has(shard), "it is for no shard of this term");
      detours.sent(request.request());
      NodeId owner = seat.ring.shard(shard).owner();
      if (owner.equals(seat.self)) {
        requests.handle(requests.vetted(request));
      } else {
        forward(
            owner, Seat.sealFor(owner, request, Math.max(request.roster(), seat.roster.number())));
      }
    }

    @Override
    public long majorityEpoch() {
      return majority.lastHeardOf();
    }

    @Override
    public void broadcast(Message.Ask ask, long roster) {
      var _ = requests.vetted(ask);
      spread(ask, Envelope.BROADCAST.seal(Math.max(roster, seat.roster.number()), ask::write));
      detours.sent(ask);
    }
  }
}
