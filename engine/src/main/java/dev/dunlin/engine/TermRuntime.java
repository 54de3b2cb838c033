package dev.dunlin.engine;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.control.BackfillCoordinator;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.Departures;
import dev.dunlin.engine.gateway.hosting.Host;
import dev.dunlin.engine.gateway.hosting.HostStatus;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.epoch.CpuLoad;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.engine.replica.epoch.Pace;
import dev.dunlin.engine.replica.epoch.Straggling;
import dev.dunlin.engine.replica.epoch.Timeline;
import dev.dunlin.engine.replica.epoch.WriteRoute;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.shadow.ExchangeRules;
import dev.dunlin.engine.replica.shadow.Spares;
import dev.dunlin.engine.waits.StepTimer;
import dev.dunlin.engine.waits.WaitCollector;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.Level;
import dev.dunlin.tree.Trees;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * An owner's work in one {@linkplain Roster#routing routing term} in which every shard is active,
 * or can at least be read. It joins the log, the trees and the shards' workers. What it has in
 * flight is dropped with it, and the next run sends again what some shard lacks.
 */
final class TermRuntime implements Cluster, LocalShards.Listener {
  private static final long CONGESTED_WAIT_MILLIS = 5;

  /** That of the roster with which it began. Later ones of the term have the same owners. */
  private final Seat seat;

  private final Grid grid;
  private final Loop eventLoop;
  private final Environment.Network network;
  private final Memory memory;
  private final Environment.Observer observer;
  private final InputLog log;
  private final LocalShards localShards;
  private final Spares spares;
  private final Gateway.Events gateway;
  private final ResourcePressure resourcePressure;
  private final BiConsumer<NodeId, MalformedException> hangUp;
  private final Majority majority;
  private final LongSupplier awakeMillis;
  private final WaitCollector waitCollector;
  private final StepTimer steps;
  private final Trees trees;
  private final Departures departures;
  private final Host host;
  private final Epochs epochs;
  private final Requests requests;
  private final BackfillCoordinator backfillCoordinator;
  private final boolean ownsFirstShard;
  private final Environment environment;
  private Level wantedLevel;
  private Level loggedLevel = Level.V5;
  private boolean hasBegunRenumbering;
  private boolean turnQueued;
  private long wakeAtMillis = Long.MAX_VALUE;
  private boolean abandoned;

  TermRuntime(
      Seat seat,
      Environment environment,
      Settings settings,
      InputLog log,
      LocalShards localShards,
      Spares spares,
      ResourcePressure resourcePressure,
      Straggling straggling,
      Majority majority,
      LongSupplier awakeMillis,
      VersionWaits waits,
      Gateway.Events gateway,
      BiConsumer<NodeId, MalformedException> hangUp) {
    this.hangUp = hangUp;
    this.majority = majority;
    this.environment = environment;
    network = environment.network();
    memory = environment.memory();
    this.seat = seat;
    wantedLevel = Level.servingAt(seat.roster.levels().floor());
    this.log = log;
    this.localShards = localShards;
    this.spares = spares;
    this.gateway = gateway;
    this.resourcePressure = resourcePressure;
    eventLoop = environment.eventLoop();
    observer = environment.observer();
    grid = new Grid(seat.roster);
    this.awakeMillis = awakeMillis;
    waitCollector =
        new WaitCollector(
            seat.self,
            environment.calendar(),
            epoch ->
                localShards.catalogHistory().epochCatalog().catalog().numbering().versionOf(epoch),
            waits);
    steps = new StepTimer(seat.self, eventLoop, awakeMillis, localShards, log, waitCollector);
    trees =
        new Trees(
            seat.self,
            seat.ring,
            grid,
            ExchangeRules.unless(() -> abandoned, environment.offload()),
            new FromTrees());

    departures = new Departures(seat.roster);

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
    epochs =
        new Epochs(
            seat.ring,
            localShards,
            spares,
            log,
            new RoutedSender(),
            new Pace(
                settings,
                seat.roster,
                eventLoop,
                new CpuLoad(
                    environment.cpuMillisPerCore(),
                    environment.machineLoad(),
                    eventLoop.nowMillis())),
            environment.calendar(),
            resourcePressure,
            straggling,
            host,
            new Timeline(seat.roster.number(), eventLoop, observer::log));
    requests =
        new Requests(
            seat.self, grid, environment, localShards, epochs, gateway, host, departures, this);
    ownsFirstShard = seat.roster.shards().getFirst().owner().equals(seat.self);
    backfillCoordinator =
        new BackfillCoordinator(
            localShards,
            settings.builds(),
            settings.lifetimes().changes(),
            environment,
            resourcePressure,
            ownsFirstShard,
            seat.roster.shards().size(),
            gateway::readAt,
            this::log);
  }

  Epochs epochs() {
    return epochs;
  }

  /** Takes a later roster of the term, in which guests may have come and gone. */
  void adopt(Roster roster) {
    wantedLevel = Level.servingAt(roster.levels().floor());
    epochs.adopt(roster);
    for (NodeId guest : departures.adopt(roster)) {
      host.left(guest);
      requests.forget(guest);
    }
  }

  /** A message to or from this node may be lost. */
  void lostTouchWith(NodeId peer) {
    host.endSession(peer);
  }

  /** A sync of this node's log took so long. */
  void synced(long millis) {
    steps.synced(millis);
  }

  void abandon() {
    abandoned = true;
    requests.abandon();
    host.abandon();
    backfillCoordinator.abandon();
  }

  void receive(NodeId from, Envelope envelope, WireReader in, byte[] whole) {
    switch (envelope) {
      case TREE -> trees.receive(from, in);
      case HOSTING -> {
        host.receive(from, in);
        queueTurn();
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
      case MEMBERSHIP, LOG, CHECKPOINT, SHADOW, DISK_ROOM, ROLL_CALL ->
          throw new IllegalArgumentException("not for a run: " + envelope);
    }
  }

  /** A turn runs after the tasks that are queued now, so one sync and one frame serve them all. */
  @Override
  public void queueTurn() {
    if (!turnQueued) {
      turnQueued = true;
      eventLoop.execute(this::turn);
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
    return epochs.versionWithAllSaved();
  }

  @Override
  public BooleanSupplier reachMajority() {
    WriteRoute route = epochs.writeRoute();
    long open = openEpoch();
    return majority.reach(this, this::askVersionWithAllSaved, () -> route.heardSince(open));
  }

  @Override
  public long safeCut() {
    return localShards.catalogHistory().safeCut();
  }

  @Override
  public void wantSafeCut(long epochMin) {
    epochs.wantSafeCut(epochMin);
    queueTurn();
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
    queueTurn();
  }

  @Override
  public void sendToOwner(ShardId shard, Message message) {
    send(seat.ring.shard(shard).owner(), message);
  }

  @Override
  public void broadcast(Message.Ask ask) {
    spread(ask, seat.seal(Envelope.BROADCAST, ask::write));
  }

  @Override
  public void reply(NodeId to, Message.Reply reply) {
    if (grid.reaches(to)) {
      send(to, reply);
    }
  }

  @Override
  public void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual) {
    epochs.writeRoute().judged(shard, epoch, unusual);
    queueTurn();
  }

  @Override
  public void horizonMoved(long oldestWanted) {
    // A shard may finish an epoch of the last term now, and the handshake travels as an old epoch.
    if (epochs.hasCaughtUp()) {
      trees.forgetBefore(Math.min(oldestWanted, epochs.writeRoute().oldestUnanswered()));
    }
  }

  private void send(NodeId to, Message message) {
    if (to.equals(seat.self)) {
      requests.handle(message);
    } else if (hosts(to)) {
      host.reply(to, new Bytes(WireWriter.encode(message::write)));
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
    requests.handle(new Message.Append(shard, new Bytes(controlRecord.encode())));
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

  private void sendOnRoute(ShardId shard, int route, long epoch, List<Section> sections) {
    if (abandoned) {
      return;
    }
    observer.stepped(epoch, route, Environment.RouteStep.SENT);
    if (route == Routes.BARRIER) {
      boolean isFirst = shard.equals(localShards.owned().getFirst().id());
      trees.send(
          shard,
          route,
          epoch,
          isFirst ? Lists.concat(sections, List.of(waitCollector.takeReport())) : sections);
      return;
    }
    if (!Routes.isOfWrites(route)) {
      steps.gaveOutput(route, epoch);
    }
    trees.send(shard, route, epoch, ExchangeRules.reachable(grid, route, sections));
  }

  /**
   * Calls for the roster's level until it governs, and says whether the present one serves clients.
   * The cluster must be live: every epoch in which an older release logged anything has then
   * closed, and keeps its level.
   */
  private boolean settleLevel() {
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

  private void turn() {
    turnQueued = false;
    if (abandoned) {
      return;
    }
    long due = epochs.advance();
    if (epochs.hasCaughtUp()) {
      steps.advance(finished(), openEpoch());
    }
    requests.advance();
    boolean isLive = false;
    if (epochs.isLive() && settleLevel() && settleNumbering()) {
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
    log.flush();
    if (due < wakeAtMillis) {
      wakeAtMillis = due;
      eventLoop.schedule(
          Math.max(0, due - eventLoop.nowMillis()),
          () -> {
            if (wakeAtMillis == due) {
              wakeAtMillis = Long.MAX_VALUE;
              queueTurn();
            }
          });
    }
  }

  /**
   * A guest's messages go under its own roster, so that no owner takes one before it knows that.
   */
  private final class FromHost implements Host.Outbox {
    @Override
    public int sendToGuest(NodeId guest, Consumer<WireWriter> body) {
      byte[] message = seat.seal(Envelope.HOSTING, body);
      seat.send(guest, message);
      return message.length;
    }

    @Override
    public void sendToOwner(ShardId shard, Message.FromGuest request) {
      require(seat.ring.has(shard), "it is for no shard of this term");
      NodeId owner = seat.ring.shard(shard).owner();
      if (owner.equals(seat.self)) {
        requests.handle(requests.vetted(request));
      } else {
        forward(owner, Seat.sealFor(owner, request, request.roster()));
      }
    }

    @Override
    public void broadcast(Message.Ask ask, long roster) {
      var _ = requests.vetted(ask);
      spread(ask, Envelope.BROADCAST.seal(roster, ask::write));
    }
  }

  private final class RoutedSender implements ShardWorker.ExchangeSender {
    @Override
    public void send(ShardId shard, int route, long epoch, List<Section> sections) {
      sendOnRoute(shard, route, epoch, sections);
    }

    @Override
    public void whenClear(Runnable task) {
      if (network.waitingBytes() < memory.congestedBytes()) {
        task.run();
      } else if (!abandoned) {
        eventLoop.schedule(CONGESTED_WAIT_MILLIS, () -> whenClear(task));
      }
    }
  }

  private final class FromTrees extends ExchangeRules {
    FromTrees() {
      super(memory);
    }

    @Override
    public byte[] seal(Consumer<WireWriter> body) {
      return seat.seal(Envelope.TREE, body);
    }

    @Override
    public long nowMillis() {
      return awakeMillis.getAsLong();
    }

    @Override
    public void cameLast(NodeId sender, int route, long epoch, long millis) {
      // Nodes close an epoch each at its own time, and time that themselves.
      if (route != Routes.BARRIER && !Routes.isOfWrites(route)) {
        steps.cameLast(sender, route, epoch, millis);
      }
    }

    @Override
    public void send(NodeId to, byte[] message) {
      seat.send(to, message);
    }

    @Override
    public boolean hasSpares() {
      return spares.hasAny();
    }

    @Override
    public void sendToSpares(NodeId owner, byte[] message) {
      spares.sendTo(owner, message);
    }

    @Override
    public void malformed(NodeId from, MalformedException why) {
      hangUp.accept(from, why);
    }

    @Override
    public void heard(int route, long epoch) {
      if (route == Routes.BARRIER || route == Routes.WRITES) {
        epochs.heardOf(epoch);
        steps.heardOf(epoch);
        queueTurn();
      }
    }

    @Override
    public void deliver(int route, long epoch, Trees.Delivery delivery) {
      observer.stepped(epoch, route, Environment.RouteStep.RECEIVED);
      if (route == Routes.WRITES) {
        epochs.writesArrived(epoch, delivery.byShard());
        queueTurn();
      } else if (Routes.isForShards(route)) {
        steps.tookInput(epoch);
        int index = 0;
        for (LocalShard localShard : localShards.owned()) {
          localShard.deliver(route, epoch, delivery.byShard().get(index++));
        }
      } else if (route == Routes.BARRIER) {
        epochs.allClosed(epoch, delivery.forNode());
        waitCollector.heard(delivery.forNode());
        queueTurn();

      } else if (route == Routes.WRITE_OUTCOMES) {
        epochs.writeRoute().answered(epoch, delivery.forNode());
        queueTurn();
      } else if (route == Routes.HANDSHAKE) {
        for (ShardId shard : epochs.resume(delivery.forNode())) {
          observer.log(
              "shard %d cannot go on: all copies of its log are older than its checkpoints, or than other shards. Put back a current copy of one replica's folder, or into empty folders copies of all that were made while the cluster was stopped"
                  .formatted(shard.number()));
        }
        queueTurn();
      } else if (!Renumbering.isDue(seat.roster, epochCatalog().catalog().numbering())) {
        // Only the skip says which versions are in doubt. Subscribers then fetch what they missed.
        gateway.fed(route, epoch, host.share(route, epoch, delivery.forNode()));
      }
    }
  }
}
