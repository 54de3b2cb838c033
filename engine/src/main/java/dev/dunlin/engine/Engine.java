package dev.dunlin.engine;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.shard.WorkerThread;
import dev.dunlin.engine.replica.epoch.Straggling;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.shadow.Lead;
import dev.dunlin.engine.replica.shadow.Peers;
import dev.dunlin.engine.replica.shadow.ShardReplicas;
import dev.dunlin.engine.replica.shadow.Spare;
import dev.dunlin.engine.waits.AwakeClock;
import dev.dunlin.engine.waits.Starvation;
import dev.dunlin.log.InputLog;
import dev.dunlin.membership.Membership;
import dev.dunlin.membership.MembershipThread;
import dev.dunlin.overlay.Awaited;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node, with no I/O of its own. It is called on the event loop, except where it says otherwise.
 *
 * <p>The node acts only while the newest roster that it knows names its process. A roster ends only
 * the work to which it gives new {@link Terms}, and fences the messages of the old ones.
 */
public final class Engine {
  /** What a node logs when it stops acting under a roster that still names it. */
  public static final String DROPS_ITS_WORK =
      "this node has stopped its shards, and waits for a roster that starts them again";

  /** How its line starts when it cannot go on in a routing term. */
  public static final String ASKS_FOR_ROUTING = "this node asks all shards to send again, because ";

  static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_REVIEW = 10;
  private static final int TICKS_PER_SWEEP = 100;

  /** Well under the time after which a gateway gives a write up. */
  private static final int OUT_OF_TOUCH_TICKS_MAX = 30;

  /** A message of a roster that this node has yet to learn. */
  private record Early(String from, Bytes message) {}

  private final String address;
  private final Environment environment;

  private final long process;
  private final Gateway gateway;
  private final Evacuation evacuation;
  private final Health health;
  private final AwakeClock awake;
  private final Straggling straggling;
  private final WorkerTimes workerTimes;
  private final Disk logDisk;
  private final InputLog log;
  private final SyncPace syncPace;
  private final CheckpointThread checkpointThread;
  private final LocalShards localShards;
  private final ResourcePressure resourcePressure;
  private final DiskReports diskReports;
  private final RollCall rollCall;
  private final Majority majority;
  private final ShardReplicas shardReplicas;
  private final MembershipThread membership;
  private final NodeParts parts;
  private final List<Early> early = new ArrayList<>();

  /** Who sent early messages that there was no room for. */
  private final Set<String> overflowed = new TreeSet<>();

  private long rosterNumber;

  /** The roster under which it last dropped all its work. None of those terms can go on. */
  private long stoodDownUnder;

  /** The roster under which it last asked for a new routing term. */
  private long routingGivenUp;

  /** The request term in which it last became an owner, or the guest of its present host. */
  private long hostingSince;

  private long ticks;
  private int outOfTouchTicks;
  private @Nullable Roster newest;
  private @Nullable Seat seat;
  private @Nullable Custody custody;
  private @Nullable TermRuntime run;
  private @Nullable GuestRuntime guest;

  public Engine(Origin origin, Environment environment, Settings settings) {
    this.environment = environment;

    address = origin.address();
    process = environment.random().nextLong() | 1;
    membership =
        new MembershipThread(
            origin,
            process,
            environment.disks().roster(),
            environment.control().loop(),
            environment.random(),
            settings.logQuorum(),
            new FromMembership());
    checkpointThread =
        new CheckpointThread(
            environment,
            settings.checkpoints().within(environment.memory().heapBytes()),
            new FromCheckpointThread());
    gateway =
        new Gateway(
            environment,
            settings.lifetimes(),
            settings.hasLongEpochs(),
            membership,
            checkpointThread,
            process);
    evacuation = new Evacuation(environment, membership);
    health = new Health(environment, evacuation::setHealth);
    straggling = new Straggling(evacuation::setStraggling);
    workerTimes =
        new WorkerTimes(
            environment.workers(),
            environment.eventLoop(),
            environment.cpuMillisPerCore(),
            straggling);
    awake =
        new AwakeClock(environment.eventLoop(), health::awakeMillis, environment.collectorMillis());
    logDisk = awake.timing(health.watching(environment.disks().log()), this::synced);
    log =
        new InputLog(
            logDisk,
            new FromLog(),
            settings.log().withSegmentsUpTo(environment.disks().room().logSegmentBytesMax()),
            environment.random());
    syncPace = new SyncPace(environment.eventLoop(), log::flush);
    localShards =
        new LocalShards(
            new CatalogHistory(gateway.events(), settings.catalogSnapshotBytesMin()),
            settings.lifetimes(),
            checkpointThread,
            environment.eventLoop(),
            workerTimes.workers().stream()
                .map(thread ->
                    new WorkerThread(thread, environment.helpers(), environment.spareTime()))
                .toList(),
            environment.memory(),
            environment.observer());
    membership.excuseEventLoopWhile(localShards.planning()::holdsEventLoop);
    shardReplicas =
        new ShardReplicas(
            environment, localShards, log, TICK_MILLIS, settings.runnerCount(), new FromReplicas());
    resourcePressure = new ResourcePressure(environment, localShards);
    diskReports = new DiskReports(resourcePressure, environment);
    rollCall = new RollCall(environment.eventLoop(), process, () -> seat);
    majority = new Majority(rollCall);
    parts =
        new NodeParts(
            environment,
            settings,
            log,
            localShards,
            shardReplicas,
            resourcePressure,
            straggling,
            majority,
            awake,
            gateway.versionWaits(),
            gateway.events());
  }

  /** How a node's log line starts when a running shard has met a damaged block. */
  public static String reopens(ShardId shard) {
    return "shard %d is opened again from a repaired copy, because ".formatted(shard.number());
  }

  public Database database() {
    return gateway;
  }

  /** The number by which a roster names this start of the node. */
  public long process() {
    return process;
  }

  /** The last epoch that each shard which it owns has finished. */
  public Map<ShardId, Long> progress() {
    Map<ShardId, Long> finished = new TreeMap<>();
    localShards.owned().forEach(localShard -> finished.put(localShard.id(), localShard.finished()));
    return finished;
  }

  /** The last checkpoint that it knows to be completed. */
  public long safeCut() {
    return localShards.catalogHistory().safeCut();
  }

  /** The epoch from which the last snapshot of the catalog holds. */
  public long catalogSnapshotEpoch() {
    return localShards.catalogHistory().epochCatalog().recapped();
  }

  /** How far the shard that it runs as a spare is behind its owner, if any. Any thread may ask. */
  public OptionalLong spareLagMillis() {
    return shardReplicas.spareLagMillis();
  }

  /** How often it has begun to take a shard's log over, or back. Any thread may ask. */
  public long takeoverCount() {
    return log.takeoverCount();
  }

  /** Whether it leads a shard's log, as far as it knows. */
  public boolean leads(ShardId shard) {
    return log.leads(shard);
  }

  public Underway underway() {
    Map<ShardId, Object> states = new TreeMap<>();
    for (LocalShard localShard : localShards.owned()) {
      if (run != null && run.epochs().canAnswer(localShard.id())) {
        states.put(localShard.id(), localShard);
      }
    }
    return new Underway(
        log.roles(),
        states,
        Optional.ofNullable(run).filter(TermRuntime::isOwner).map(Object.class::cast));
  }

  public void start() {
    membership.start();
    tick();
  }

  /** Lets others take over its shards, and runs {@code done} when the process may as well end. */
  public void handOver(Runnable done) {
    membership.handOver(() -> environment.eventLoop().execute(done));
  }

  /** Takes a message of the control lane, on the membership thread's thread. */
  public void receiveControl(String from, byte[] message) {
    try {
      WireReader in = Envelope.open(message);
      if (Envelope.of(message) != Envelope.MEMBERSHIP) {
        throw new MalformedException("it does not belong on the control lane");
      }
      in.readLong();
      membership.receive(from, in);
    } catch (MalformedException malformed) {
      environment.control().network().hangUp(from, malformed);
      membership.linkBroken(from);
    }
  }

  /** Takes a message of another lane. One that cannot be read counts as lost. */
  public void receive(String from, byte[] message) {
    membership.eventLoopMoved();
    try {
      take(from, message);
    } catch (MalformedException malformed) {
      hangUp(from, malformed);
    }
  }

  private void synced(long millis) {
    if (run != null) {
      run.synced(millis);
    }
  }

  private void hangUp(String peer, MalformedException why) {
    environment.network().hangUp(peer, why);
    linkBroken(peer);
  }

  private void hangUpOnMember(NodeId peer, MalformedException why) {
    if (seat != null && seat.roster.member(peer).isPresent()) {
      hangUp(seat.addressOf(peer), why);
    }
  }

  private void take(String from, byte[] message) {
    WireReader in = Envelope.open(message);
    Envelope envelope = Envelope.of(message);
    long theirs = in.readLong();
    standDownIfSpent();
    if (envelope == Envelope.MEMBERSHIP) {
      throw new MalformedException("it belongs on the control lane");
    } else if (theirs > rosterNumber) {
      holdBack(from, message);
      membership.heardOf(from, theirs);
    } else if (seat != null && theirs >= oldestHeard(envelope, seat.roster)) {
      dispatch(from, seat.nodeAt(from), envelope, in, message);
    }
  }

  /** The first roster whose messages of some kind still count. */
  private long oldestHeard(Envelope envelope, Roster roster) {
    return switch (envelope) {
      // The log knows each shard's term, and a shadow knows its stream.
      case LOG, SHADOW, DISK_ROOM, ROLL_CALL -> 0;
      case TREE, TO_STAND_IN, FROM_STAND_IN -> roster.routing();
      case ROUTED, BROADCAST -> roster.requests();
      case HOSTING -> hostingSince;
      // Replicas only tell each other again what they have, and copies go on where they were.
      case CHECKPOINT, MEMBERSHIP -> roster.number();
    };
  }

  /** A call to the peer has failed, and nothing is lost yet. Any thread may call. */
  public void linkDown(String peer) {
    membership.linkDown(peer);
  }

  /** Messages to the peer were dropped. Any thread may call. */
  public void linkBroken(String peer) {
    membership.linkBroken(peer);
    environment.eventLoop().execute(() -> endSessionWith(peer));
  }

  private void endSessionWith(String address) {
    NodeId peer = seat == null ? null : seat.nodeAt(address);
    if (peer != null && run != null) {
      run.lostTouchWith(peer);
    }
    if (peer != null && guest != null) {
      guest.lostTouchWith(peer);
    }
  }

  /** The peer left a link for data unanswered. Any thread may call. */
  public void linkStalled(String peer) {
    membership.linkStalled(peer);
  }

  private void dispatch(
      String sender, @Nullable NodeId from, Envelope envelope, WireReader in, byte[] message) {
    if (from == null) {
      return;
    }
    if (envelope == Envelope.CHECKPOINT) {
      checkpointThread.receive(sender, from, in);
    } else if (envelope == Envelope.SHADOW) {
      shardReplicas.receive(from, in);
    } else if (envelope == Envelope.DISK_ROOM) {
      diskReports.receive(requireNonNull(seat), from, in);
    } else if (envelope == Envelope.ROLL_CALL) {
      if (rollCall.receive(requireNonNull(seat), from, in)) {
        gateway.events().decided(localShards.catalogHistory());
      }
    } else if (envelope == Envelope.LOG) {
      log.receive(from, in);
      if (run != null) {
        run.queueTurn();
      } else {
        log.flush();
      }
    } else if (guest != null
        && (envelope == Envelope.HOSTING || envelope == Envelope.FROM_STAND_IN)) {
      guest.receive(from, envelope, in);
    } else if (run != null) {
      run.receive(from, envelope, in, message);
    }
  }

  private void holdBack(String from, byte[] message) {
    MemoryAccount held = environment.memory().of(MemoryUse.EARLY_MESSAGES);
    if (held.isOverdrawn()) {
      overflowed.add(from);
    } else {
      early.add(new Early(from, new Bytes(message)));
      held.add(message.length);
    }
  }

  private void adopt(Roster roster) {
    syncPace.follow(roster, roster.memberAt(address).map(Member::id));
    // What has gathered belongs to the last roster.
    log.flush();
    if (newest == null || roster.levels().floor() > newest.levels().floor()) {
      environment.observer().reached(roster.levels().floor());
    }
    rosterNumber = roster.number();
    newest = roster;
    if (seat != null
        && (seat.roster.routing() != roster.routing() || !roster.isServing(seat.self))) {
      endRun();
    } else if (hasMissedItsReplacement(roster)) {
      endRunner();
    } else if (guest != null && !guest.lastsInto(roster)) {
      endGuest();
    }
    Optional<Member> self = roster.memberAt(address);
    gateway.events().adopted(roster, self.map(Member::id));
    Optional<NodeId> named = self.filter(member -> member.process() == process).map(Member::id);
    // Once it has a seat again, it has begun all its work anew, and may be promoted like any other.
    if (named.isPresent()
        && (seat != null
            || Terms.areRenewed(
                roster, new Terms.Loss(named.get(), named.get()), stoodDownUnder))) {
      Awaited.explain(roster.awaited()).ifPresent(environment.observer()::log);
      takeSeat(new Seat(named.get(), roster, environment.network()));
    } else {
      standDown();
      named.ifPresent(_ -> askForNewTerms());
    }
    List<Early> held = List.copyOf(early);
    List<String> lostFrom = List.copyOf(overflowed);
    early.clear();
    environment.memory().of(MemoryUse.EARLY_MESSAGES).set(0);
    overflowed.clear();
    held.forEach(message -> receive(message.from(), message.message().array()));
    lostFrom.forEach(this::linkBroken);
  }

  /** Whether it is an owner again, and has skipped the rosters in which another had its shard. */
  private boolean hasMissedItsReplacement(Roster roster) {
    return seat != null
        && !seat.ring.ownedBy(seat.self).isEmpty()
        && roster.routingTerms().hasReplacedSince(seat.self, seat.roster.number())
        && roster.shards().stream().map(Shard::owner).anyMatch(seat.self::equals);
  }

  private void endRun() {
    endRunner();
    endGuest();
  }

  private void endRunner() {
    if (run != null) {
      run.abandon();
    }
    run = null;
  }

  private void endGuest() {
    if (guest != null) {
      guest.endSession();
    }
    guest = null;
  }

  private void standDown() {
    endRun();
    seat = null;
    custody = null;
    localShards.suspend();
    shardReplicas.suspend();
    log.suspend();
    checkpointThread.suspend();
    stoodDownUnder = rosterNumber;
  }

  /**
   * With no majority anywhere, no roster replaces this one. A write that a partition held up could
   * then arrive at the heal, after its client was told "unknown" and wrote the key again.
   */
  private void standDownIfCutOff() {
    outOfTouchTicks = seat == null || membership.isInTouch() ? 0 : outOfTouchTicks + 1;
    if (outOfTouchTicks > OUT_OF_TOUCH_TICKS_MAX) {
      standDown();
      askForNewTerms();
    }
  }

  /** Called for each message, since the rest of a disk can go long before the next tick. */
  private void standDownIfSpent() {
    if (evacuation.reviewSpent(seat)
        && seat != null
        && seat.roster.member(seat.self).filter(Member::canFollow).isPresent()) {
      standDown();
      askForNewTerms();
    }
  }

  private void askForNewTerms() {
    environment.observer().log(DROPS_ITS_WORK);
    membership.renew();
  }

  private void takeSeat(Seat next) {
    seat = next;
    if (guest == null && (run == null || !run.isOwner())) {
      hostingSince = next.roster.requests();
    }
    custody = new Custody(next, log, shardReplicas, membership);
    majority.adopt(next.roster);
    Optional<Spare.Inheritance> inheritance = shardReplicas.adopt(next.ring, next.self);
    resourcePressure.review();
    reviewRunner(next, inheritance);
    if (guest != null) {
      guest.adopt(next);
    } else if (next.roster.isReadable()
        && next.roster.isServing(next.self)
        && next.ring.ownedBy(next.self).isEmpty()) {
      guest = new GuestRuntime(next, process, parts, new FromGuest());
    }
    pauseForCatchUp();
    checkpointThread.adopt(next);
    log.adopt(next.roster, next.self);
    // The log is short, so an old copy would save nothing, and it would keep segments from going.
    for (ShardId shard : log.held()) {
      if (!next.ring.has(shard) || !next.ring.shard(shard).isLogHeldBy(next.self)) {
        log.discard(shard);
      }
    }
    log.flush();
  }

  /** Has it take part in the exchanges for the shards that it runs now. */
  private void reviewRunner(Seat now, Optional<Spare.Inheritance> inheritance) {
    if (run != null && !run.adopt(now, inheritance)) {
      endRunner();
    }
    if (run == null && now.roster.isReadable() && !localShards.running().isEmpty()) {
      // A spare can begin at any time. An owner needs the handshake, with the owners that began it.
      if (localShards.owned().isEmpty() || now.roster.requests() == now.roster.routing()) {
        run = new TermRuntime(now, parts, new FromRun());
      } else {
        inheritWithNoCopy(now);
      }
    }
    if (run != null) {
      localShards.reportTo(run);
      run.queueTurn();
    }
  }

  private void reviewSpare() {
    reviewRunner(requireNonNull(seat), Optional.empty());
    // A runner that has ended may have left records for its next turn to sync.
    environment.eventLoop().execute(log::flush);
  }

  private void inheritWithNoCopy(Seat now) {
    Optional<Lead> lead = shardReplicas.leadOf(localShards.owned().getFirst().id());
    // Only the handshake says which versions are in doubt.
    if (lead.isEmpty()
        || Renumbering.isDue(
            now.roster, localShards.catalogHistory().epochCatalog().catalog().numbering())) {
      askForNewRouting("it has become an owner, and has not heard how the routing term began");
      return;
    }
    run = new TermRuntime(now, parts, new FromRun());
    run.inherit(lead.get());
  }

  private void askForNewRouting(String why) {
    if (routingGivenUp < rosterNumber) {
      routingGivenUp = rosterNumber;
      environment.observer().log(ASKS_FOR_ROUTING + why);
      membership.renew();
    }
  }

  /**
   * A failure starts copies to new replicas, just when the standbys need all cores for their
   * replay.
   */
  private void pauseForCatchUp() {
    if (run != null && run.epochs().isInHurry()) {
      checkpointThread.pause(2 * TICK_MILLIS);
    }
  }

  private void tick() {
    membership.eventLoopMoved();
    health.probe(
        logDisk,
        seat != null
            && seat.roster.hasGuests()
            && log.held().isEmpty()
            && !environment.disks().room().isNearlyShort());
    workerTimes.tick(seat == null ? List.of() : seat.ring.ownedBy(seat.self));
    gateway.events().tick();
    standDownIfCutOff();
    standDownIfSpent();
    pauseForCatchUp();
    shardReplicas.tick();
    membership.setOpenEpoch(localShards.catalogHistory().current());
    rollCall.tick();
    evacuation.tick(seat, resourcePressure);
    evacuation.reviewCpu(
        seat,
        run == null ? Starvation.Race.NONE : run.epochs().race(),
        localShards.catalogHistory());
    if (health.takeLateSync() || !localShards.haveSlack()) {
      checkpointThread.giveWay();
    }
    if (custody != null) {
      custody.tick();
    }
    if (seat != null
        && seat.isActive
        && run != null
        && run.isOwner()
        && !run.epochs().hasCaughtUp()) {
      membership.stillRecovering();
    }
    if (seat != null) {
      diskReports.sendIfFollower(seat);
    } else if (newest != null && evacuation.isOutForDisk()) {
      diskReports.sendIfNextInLine(newest, address);
    }
    if (guest != null) {
      guest.tick();
    }
    if (run != null) {
      run.queueTurn();
    }
    if (run != null && run.isOwner() && seat != null) {
      run.epochs().diskFull().setFollowersShortages(diskReports.shortages(seat));
      resourcePressure.setAbsentDiskRoomBytes(diskReports.absentRoomBytes(seat));
      run.epochs()
          .commonEpoch()
          .ifPresent(epoch -> membership.reportCommonEpoch(rosterNumber, epoch));
    }
    if (++ticks % TICKS_PER_REVIEW == 0) {
      checkpointThread.review();
    }
    if (ticks % TICKS_PER_SWEEP == 0) {
      checkpointThread.sweep();
    }
    environment.eventLoop().schedule(TICK_MILLIS, this::tick);
  }

  private final class FromMembership implements Membership.Outbox {
    @Override
    public void send(String to, Consumer<WireWriter> message) {
      environment.control().network().send(to, Envelope.MEMBERSHIP.seal(0, message));
    }

    @Override
    public void adopted(Roster roster) {
      environment.eventLoop().execute(() -> adopt(roster));
    }

    @Override
    public void removed() {
      environment.eventLoop().execute(environment.observer()::removed);
    }

    @Override
    public void leftBehind(int level) {
      environment.eventLoop().execute(() -> environment.observer().leftBehind(level));
    }

    @Override
    public void log(String line) {
      environment.observer().log(line);
    }
  }

  private final class FromLog implements InputLog.Outbox {
    @Override
    public boolean mayStartSync(int shardCount) {
      return syncPace.mayStart(shardCount);
    }

    /** Its barrier would say the same, but only after a sync on three nodes. */
    @Override
    public void sawClose(long epoch) {
      if (run != null) {
        run.epochs().heardOf(epoch);
      }
    }

    @Override
    public void send(NodeId to, Consumer<WireWriter> message) {
      Seat current = requireNonNull(seat);
      current.send(to, current.seal(Envelope.LOG, message));
    }

    @Override
    public void advanced() {
      if (run != null) {
        run.queueTurn();
      }
      shardReplicas.queueAdvance();
      if (guest != null) {
        guest.followLog();
      }
    }

    @Override
    public void deposed(ShardId shard) {
      if (run != null) {
        run.epochs().closer().deposed(shard);
      }
    }

    @Override
    public void log(String line) {
      environment.observer().log(line);
    }
  }

  private final class FromRun extends ToMembers implements TermRuntime.Outbox {
    @Override
    public void turnedAsSpare() {
      if (guest != null) {
        guest.noteBarriers();
      }
    }

    @Override
    public long waitingBytes(NodeId peer) {
      return environment.network().waitingBytes(requireNonNull(seat).addressOf(peer));
    }

    @Override
    public void stranded(String why) {
      if (requireNonNull(run).isOwner()) {
        askForNewRouting(why);
      } else {
        endRunner();
        reviewSpare();
      }
    }
  }

  private final class FromGuest extends ToMembers implements GuestRuntime.Outbox {
    @Override
    public void hostHasBarrierOf(long epoch) {
      if (run != null) {
        run.hostHasBarrierOf(epoch);
      }
    }
  }

  private abstract class ToMembers implements Peers {
    @Override
    public final void hangUp(NodeId peer, MalformedException why) {
      hangUpOnMember(peer, why);
    }

    @Override
    public final void send(NodeId to, byte[] message) {
      if (seat != null && to.equals(seat.self)) {
        environment.eventLoop().execute(() -> receive(address, message));
      } else if (seat != null && seat.isUp(to)) {
        seat.send(to, message);
      }
    }
  }

  private final class FromReplicas extends ToMembers implements ShardReplicas.Outbox {
    @Override
    public byte[] seal(Consumer<WireWriter> body) {
      return Envelope.SHADOW.seal(0, body);
    }

    @Override
    public void spareChanged() {
      reviewSpare();
    }
  }

  private final class FromCheckpointThread implements CheckpointThread.Listener {
    @Override
    public void damaged() {
      standDown();
      askForNewTerms();
    }

    @Override
    public void malformed(String from, MalformedException why) {
      hangUp(from, why);
    }

    @Override
    public void surveyed(long roster, ShardId shard, long safeCut, long lastCut) {
      if (roster == rosterNumber && run != null) {
        run.epochs().surveyed(shard, safeCut, lastCut);
        run.queueTurn();
      }
    }

    @Override
    public void stored(long roster, ShardId shard, long through) {
      if (roster == rosterNumber && run != null) {
        run.epochs().stored(shard, through);
      }
    }

    @Override
    public void holds(long roster, ShardId shard, long safeCut) {
      if (roster == rosterNumber && custody != null) {
        custody.holdsChain(shard, safeCut);
      }
    }
  }
}
