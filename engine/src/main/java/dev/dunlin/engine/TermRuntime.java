package dev.dunlin.engine;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.gateway.hosting.Host;
import dev.dunlin.engine.gateway.hosting.StandInHost;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.epoch.CpuLoad;
import dev.dunlin.engine.replica.epoch.Epochs;
import dev.dunlin.engine.replica.epoch.Pace;
import dev.dunlin.engine.replica.epoch.Sizing;
import dev.dunlin.engine.replica.epoch.Takeovers;
import dev.dunlin.engine.replica.epoch.Timeline;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.engine.replica.shadow.Arrears;
import dev.dunlin.engine.replica.shadow.Deliveries;
import dev.dunlin.engine.replica.shadow.ExchangeRules;
import dev.dunlin.engine.replica.shadow.Lead;
import dev.dunlin.engine.replica.shadow.Peers;
import dev.dunlin.engine.replica.shadow.Spare;
import dev.dunlin.engine.waits.LateLog;
import dev.dunlin.engine.waits.StepTimer;
import dev.dunlin.engine.waits.WaitCollector;
import dev.dunlin.log.LogTail;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Numbering;
import dev.dunlin.tree.HopStep;
import dev.dunlin.tree.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A runner's work in one {@linkplain Roster#routing routing term} in which every shard is active,
 * or can at least be read. It joins the log, the trees and the shards' workers. What it has in
 * flight is dropped with it, and the next term sends again what some shard lacks.
 *
 * <p>The runner is an owner or a spare. An owner also has an {@link OwnerRuntime}. A spare may
 * become the owner within the routing term.
 */
final class TermRuntime implements LocalShards.Listener {
  /** What it asks of its node. */
  interface Outbox extends Peers {
    long waitingBytes(NodeId peer);

    /** It can get no further in this routing term. */
    void stranded(String why);

    /** A spare's own trees may have brought its gateway a barrier. */
    void turnedAsSpare();
  }

  private static final long CONGESTED_WAIT_MILLIS = 5;

  /** No more waits for one spare, so one that stalls costs little. It asks for what is left out. */
  private static final int SPARE_PART_OF_CONGESTION = 16;

  private final NodeParts parts;
  private final Outbox out;
  private final long routing;

  /** Only for its shape, which lasts as long as the term. */
  private final Grid grid;

  private final Loop eventLoop;
  private final Environment.Observer observer;
  private final LocalShards localShards;
  private final WaitCollector waitCollector;
  private final StepTimer steps;
  private final LateLog lateLog;
  private final Trees trees;
  private final Epochs epochs;
  private final List<ShardId> shards;

  /** Where its first shard is among those of the owner. */
  private final int firstIndex;

  private Seat seat;
  private @Nullable OwnerRuntime owner;
  private @Nullable Spare spare;
  private @Nullable StandInHost standIn;

  /**
   * Of an owner with spares. Those may send its parts first, and its rounds then end before its
   * shards can take their rows.
   */
  private final Map<ShardId, Deliveries> deliveries = new HashMap<>();

  /** The feeds' rounds that have ended before this runner had the catalog of their epoch. */
  private final List<Step.Delivery> earlyFeeds = new ArrayList<>();

  private final Arrears arrears = new Arrears();
  private long lastSafeCut;
  private boolean turnQueued;
  private long wakeAtMillis = Long.MAX_VALUE;
  private boolean abandoned;

  TermRuntime(Seat seat, NodeParts parts, Outbox out) {
    this.parts = parts;
    this.out = out;
    Environment environment = parts.environment();
    eventLoop = environment.eventLoop();
    observer = environment.observer();
    localShards = parts.localShards();
    routing = seat.roster.routing();
    this.seat = seat;
    shards = runningShards();
    Shard first = seat.ring.shard(shards.getFirst());
    firstIndex = seat.ring.ownedBy(first.owner()).indexOf(first);
    grid = new Grid(seat.roster);
    waitCollector =
        new WaitCollector(
            seat.self,
            environment.calendar(),
            epoch -> numbering().versionOf(epoch),
            parts.waits());
    lateLog = new LateLog(eventLoop::nowMillis, observer::log);
    steps =
        new StepTimer(
            seat.self, eventLoop, parts.awakeMillis(), localShards, parts.log(), this::timed);
    trees =
        new Trees(
            seat.self,
            seat.ring,
            grid,
            Sizing.racing(seat.roster, environment.memory()),
            ExchangeRules.unless(() -> abandoned, environment.offload()),
            new FromTrees());
    epochs =
        new Epochs(
            seat.ring,
            localShards,
            parts.replicas(),
            parts.log(),
            new RoutedSender(),
            new Pace(
                parts.settings(),
                seat.roster,
                eventLoop,
                new CpuLoad(
                    environment.cpuMillisPerCore(),
                    environment.machineLoad(),
                    eventLoop.nowMillis())),
            environment.calendar(),
            parts.resourcePressure(),
            parts.straggling(),
            new Takeovers(parts.log(), seat.self, localShards, seat.roster.shards().size()),
            new Timeline(seat.roster.number(), eventLoop, observer::log));
    spare = parts.replicas().spare().orElse(null);
    if (spare == null) {
      if (seat.roster.hasGuests()) {
        shards.forEach(shard -> deliveries.put(shard, new Deliveries()));
      }
      owner = new OwnerRuntime(seat, parts, epochs, steps, this, out);
    } else {
      spare.sitAt(new FromSpare());
      spare.rewoundTo().ifPresent(this::beginAfter);
      standIn =
          new StandInHost(
              seat.self,
              first.id(),
              seat.roster,
              parts.log(),
              localShards.catalogHistory(),
              (guest, body) -> out.send(guest, Envelope.FROM_STAND_IN.seal(routing, body)));
      epochs.serve(standIn);
    }
  }

  Epochs epochs() {
    return epochs;
  }

  boolean isOwner() {
    return owner != null;
  }

  /**
   * Takes a later roster of the term, and says whether it can go on under that.
   *
   * @param inheritance present if the roster has made its running spare the owner
   */
  boolean adopt(Seat next, Optional<Spare.Inheritance> inheritance) {
    Spare nextSpare = parts.replicas().spare().orElse(null);
    boolean isPromoted = spare != null && inheritance.isPresent();
    if (!shards.equals(runningShards()) || !(isPromoted || Objects.equals(spare, nextSpare))) {
      return false;
    }
    trees.adopt(next.roster, new Grid(next.roster));
    epochs.adopt(next.roster);
    if (isPromoted && !promote(next, inheritance.orElseThrow())) {
      return false;
    }
    if (owner != null) {
      owner.adopt(next);
    } else if (standIn != null) {
      standIn.adopt(next.roster);
    } else {
      owner = new OwnerRuntime(next, parts, epochs, steps, this, out);
    }
    if (seat.roster.requests() != next.roster.requests()) {
      trees.askNow();
    }
    seat = next;
    return true;
  }

  private boolean promote(Seat next, Spare.Inheritance inheritance) {
    // Only the handshake says which versions are in doubt.
    Optional<IntToLongFunction> silentThrough =
        Renumbering.isDue(next.roster, numbering())
            ? Optional.empty()
            : epochs.promote(inheritance);
    if (silentThrough.isPresent()) {
      spare = null;
      standIn = null;
      deliveries.put(shards.getFirst(), inheritance.deliveries());
      long finished = localShards.finished();
      trees.promoted(finished, silentThrough.get());

      observer.log(
          "it owns shard %d now, and goes on from its spare, with %d epochs unfinished"
              .formatted(
                  shards.getFirst().number(),
                  localShards.catalogHistory().current() - 1 - finished));
    } else {
      observer.log(
          "its spare has finished epoch %d of %d, and cannot go on as the owner"
              .formatted(localShards.finished(), localShards.catalogHistory().current() - 1));
    }
    return silentThrough.isPresent();
  }

  /** It has begun as an owner in the middle of the term. See {@link Epochs#inherit}. */
  void inherit(Lead lead) {

    epochs.inherit(lead, this::beginAfter);
    observer.log(
        "it owns shard %d now, and replays it from the last checkpoint"
            .formatted(shards.getFirst().number()));
  }

  private void beginAfter(long cut) {
    long lastClosed =
        parts
            .log()
            .lookAheadIfCommitted(shards.getFirst(), Long.MAX_VALUE)
            .map(LogTail::after)
            .orElse(cut);
    trees.beginAfter(cut, lastClosed);
  }

  /** A message to or from this node may be lost. */
  void lostTouchWith(NodeId peer) {
    if (owner != null) {
      owner.lostTouchWith(peer);
    }
  }

  /** This node's host has passed a barrier on. */
  void hostHasBarrierOf(long epoch) {
    if (standIn != null) {
      standIn.hostHasBarrierOf(epoch);
      queueTurn();
    }
  }

  /** A sync of this node's log took so long. */
  void synced(long millis) {
    steps.synced(millis);
  }

  void abandon() {
    abandoned = true;
    parts.resourcePressure().setArrearsBytes(0);
    parts.resourcePressure().setKeptHopBytes(0);
    if (owner != null) {
      owner.abandon();
    }
  }

  void receive(NodeId from, Envelope envelope, WireReader in, byte[] whole) {
    if (envelope == Envelope.TREE) {
      trees.receive(from, in);
    } else if (envelope == Envelope.TO_STAND_IN && standIn != null) {
      standIn.receive(from, in);
      queueTurn();
    } else if (owner != null) {
      owner.receive(from, envelope, in, whole);
    } else if (envelope == Envelope.ROUTED) {
      Detours.receive(in, parts, epochs.closer());
      queueTurn();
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
  public void reply(NodeId to, Message.Reply reply) {
    if (owner != null) {
      owner.reply(to, reply);
    } else {
      Detours.reply(seat, to, reply, out);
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

  private void timed(long epoch, long millis, VersionWaits.Wait longest) {
    waitCollector.finished(epoch, millis, longest);
    lateLog.finished(
        epoch,
        millis,
        longest,
        parts.replicas().spares().finished(shards.getFirst()),
        localShards.catalogHistory().epochCatalog().building().size());
  }

  private List<ShardId> runningShards() {
    return localShards.running().stream().map(LocalShard::id).toList();
  }

  private Numbering numbering() {
    return localShards.catalogHistory().epochCatalog().catalog().numbering();
  }

  private void sendOnRoute(ShardId shard, int route, long epoch, List<Section> sections) {
    if (abandoned || (spare != null && !isSentByOwners(spare, route, epoch))) {
      return;
    }

    if (owner != null) {
      observer.stepped(epoch, route, Environment.RouteStep.SENT);
    }
    if (route == Routes.BARRIER) {
      boolean isFirst = shard.equals(shards.getFirst());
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
    Deliveries held = deliveries.get(shard);
    if (held != null && Routes.isForShards(route) && route != Routes.WRITES) {
      held.sent(route, epoch);
      held.giveTo(localShards.localShard(shard));
    }
  }

  /** A spare that lags runs epochs that no owner sends again. Their rounds would never end. */
  private static boolean isSentByOwners(Spare own, int route, long epoch) {
    return own.lead().filter(lead -> lead.start().hasRound(route, epoch)).isPresent();
  }

  private void deliverToShards(int route, long epoch, List<List<Section>> byShard) {
    if (spare != null) {
      spare.take(new Step.Delivery(epoch, route, byShard.getFirst()));
      return;
    }
    int index = 0;
    for (LocalShard localShard : localShards.owned()) {
      Deliveries held = deliveries.get(localShard.id());
      if (held == null) {
        localShard.deliver(route, epoch, byShard.get(index++));
      } else {
        held.add(new Step.Delivery(epoch, route, byShard.get(index++)));
        held.giveTo(localShard);
      }
    }
  }

  /**
   * Takes a feed's round. A spare's host passes that on too, so the spare takes it only if it is
   * sure of it: the rows for this node come here, and the catalog says what the route carries.
   */
  private void fed(int route, long epoch, List<Section> sections) {
    // Only the skip says which versions are in doubt. Subscribers then fetch what they missed.
    if (Renumbering.isDue(seat.roster, numbering())) {
      return;
    }
    long current = localShards.catalogHistory().current();
    // A promotion ends the rounds that the spare had held back, before it has an owner's parts.
    if (owner == null ? standIn == null || epoch >= current : epoch > current) {
      earlyFeeds.add(new Step.Delivery(epoch, route, sections));
    } else if (owner != null) {
      owner.fed(route, epoch, sections);
    } else if (requireNonNull(standIn).isHome()) {
      parts.gateway().fed(route, epoch, Host.partOf(seat.self, sections));
    }
  }

  private void takeEarlyFeeds() {
    List<Step.Delivery> feeds = List.copyOf(earlyFeeds);
    earlyFeeds.clear();
    feeds.forEach(feed -> fed(feed.route(), feed.epoch(), feed.sections()));
  }

  private void turn() {
    turnQueued = false;
    if (abandoned) {
      return;
    }
    Optional<String> whyStranded = epochs.whyStranded();
    if (whyStranded.isPresent()) {
      out.stranded(whyStranded.get());
      return;
    }
    trees.safeThrough(localShards.catalogHistory().safeCut());
    parts.resourcePressure().setKeptHopBytes(trees.keptBytes());
    parts
        .resourcePressure()
        .setArrearsBytes(
            deliveries.isEmpty() ? 0 : arrears.bytes(localShards.finished(), epochs.finished()));
    long open = epochs.openEpoch();
    long due = epochs.advance();
    if (owner != null && epochs.openEpoch() > open) {
      observer.passed(open, Routes.BARRIER, 0, "CLOSING", 0, false, 0);
    }
    parts.majority().tookBarrier(epochs.lastBarrier(), epochs.standInCount());
    if (owner == null) {
      out.turnedAsSpare();
      takeEarlyFeeds();
      forgetBehind(localShards.catalogHistory().safeCut());
    } else {
      if (epochs.hasCaughtUp()) {
        long finishedHere = Math.min(epochs.finishedHere(), owner.finished());
        steps.advance(finishedHere, owner.openEpoch());
      }
      takeEarlyFeeds();
      owner.advance();
    }
    deliveries.forEach((shard, held) -> held.dropThrough(localShards.localShard(shard).finished()));
    parts.log().flush();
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

  /** A spare gives up the rounds that were still open a whole checkpoint ago. */
  private void forgetBehind(long safeCut) {
    if (safeCut > lastSafeCut) {
      trees.forgetBefore(lastSafeCut + 1);
      lastSafeCut = safeCut;
    }
  }

  private final class FromSpare implements Spare.Place {
    @Override
    public void send(ShardId shard, int route, long epoch, List<Section> sections) {
      sendOnRoute(shard, route, epoch, sections);
    }

    @Override
    public long firstUndeliveredAfter(long epoch) {
      return trees.firstUndeliveredAfter(epoch, Routes::isForShards);
    }
  }

  private final class RoutedSender implements ShardWorker.ExchangeSender {
    @Override
    public void send(ShardId shard, int route, long epoch, List<Section> sections) {
      sendOnRoute(shard, route, epoch, sections);
    }

    @Override
    public void whenClear(Runnable task) {
      Environment environment = parts.environment();
      if (environment.network().waitingBytes() < environment.memory().congestedBytes()) {
        task.run();
      } else if (!abandoned) {
        eventLoop.schedule(CONGESTED_WAIT_MILLIS, () -> whenClear(task));
      }
    }
  }

  private final class FromTrees extends ExchangeRules {
    FromTrees() {
      super(parts.environment().memory());
    }

    /** No receiver needs a later roster to take it, so no exchange waits for one to spread. */
    @Override
    public byte[] seal(Consumer<WireWriter> body) {
      return Envelope.TREE.seal(routing, body);
    }

    @Override
    public long nowMillis() {
      return parts.awakeMillis().getAsLong();
    }

    @Override
    public void schedule(long millis, Runnable task) {
      eventLoop.schedule(
          millis,
          () -> {
            if (!abandoned) {
              task.run();
            }
          });
    }

    @Override
    public void cameLast(NodeId sender, int route, long epoch, long millis) {
      if (owner != null && seat.roster.member(sender).isPresent()) {
        lateLog.cameLast(seat.addressOf(sender), route, epoch, millis);
      }
      // Nodes close an epoch each at its own time, and time that themselves.
      if (route != Routes.BARRIER && !Routes.isOfWrites(route)) {
        steps.cameLast(sender, route, epoch, millis);
      }
    }

    @Override
    public void passed(
        int route, long epoch, int hop, HopStep step, int place, boolean isSpare, long bytes) {
      observer.passed(epoch, route, hop, step.name(), place, isSpare, bytes);
    }

    @Override
    public void send(NodeId to, byte[] message) {
      out.send(to, message);
    }

    @Override
    public boolean feeds(NodeId other) {
      return !parts.replicas().spares().isResting(other)
          && out.waitingBytes(other)
              < parts.environment().memory().congestedBytes() / SPARE_PART_OF_CONGESTION;
    }

    @Override
    public void malformed(NodeId from, MalformedException why) {
      out.hangUp(from, why);
    }

    @Override
    public void lost(int route, long epoch) {
      epochs.lost(route, epoch);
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
      if (owner != null) {
        observer.stepped(epoch, route, Environment.RouteStep.RECEIVED);
      }
      epochs.delivered(route, epoch);
      List<List<Section>> byShard =
          delivery.byShard().subList(firstIndex, firstIndex + shards.size());
      if (!deliveries.isEmpty() && Routes.isForShards(route)) {
        byShard.forEach(rows -> arrears.add(epoch, rows));
      }
      if (route == Routes.WRITES) {
        epochs.writesArrived(epoch, byShard);
        if (spare != null) {
          deliverToShards(route, epoch, byShard);
        }
        queueTurn();
      } else if (Routes.isForShards(route)) {
        steps.tookInput(epoch);
        deliverToShards(route, epoch, byShard);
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
      } else {
        fed(route, epoch, delivery.forNode());
      }
    }
  }
}
