package dev.dunlin.engine.replica.shadow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ShardReplica}s that a node runs, and its end of those that others run of its own
 * shards. All outlive rosters. Used on the event loop.
 */
public final class ShardReplicas {
  /** What the replicas ask of their node. */
  public interface Outbox extends Peers {
    /**
     * Makes a message for another node's replicas of what the writer writes. Any thread may call.
     */
    byte[] seal(Consumer<WireWriter> body);

    /** Its spare has begun or ceased to rest, or has heard from the owner. */
    void spareChanged();
  }

  /** A catch-up takes a whole worker, and a new process needs cores for its compiler too. */
  private static final int WORKERS_FOR_EACH_CATCH_UP = 8;

  /** A spare that is further behind does better to start again from a checkpoint. */
  private static final long LAG_MILLIS_MAX = 15_000;

  /** The same while it holds twice the recent changes that an owner may, or the heap is full. */
  private static final long LAG_MILLIS_OF_LARGE_MAX = 1_000;

  private static final long REPEAT_REST_MILLIS = 3_000;

  /** A spare that is further ahead of the standby should inherit the shard in its place. */
  private static final int HEIR_LEAD_EPOCHS = 6;

  /** {@code whole} is the roster's shard, of which the replica may be a half. */
  private record Running(ShardReplica replica, Shard whole, Urgency urgency) {}

  /** {@code spare} is the shard that the roster has it run as a spare, though it may be resting. */
  private record Placed(Ring ring, NodeId self, Optional<Shard> spare) {
    boolean succeeds(Shard shard) {
      return shard.successor().equals(Optional.of(self));
    }
  }

  private final Environment environment;
  private final LocalShards localShards;
  private final InputLog log;
  private final Outbox out;
  private final Mirrors mirrors;
  private final Spares spares;
  private final Rests rests;
  private final SwitchPace switchPace;
  private Map<ShardId, Running> running = new TreeMap<>();

  /** The source of the replica that is a spare, if one is running. */
  private @Nullable OwnSteps ownSteps;

  /** The owner's last word to this node, which it also gets while its spare rests. */
  private @Nullable Lead lastLead;

  private volatile @Nullable Placed placed;
  private volatile OptionalLong spareLagMillis = OptionalLong.empty();

  /** What {@link #follow} has said under this roster. It says no more while a shard replays. */
  private final Map<ShardId, Long> heldCuts = new TreeMap<>();

  private long lastRewoundTo;
  private boolean isNew = true;
  private boolean advanceQueued;
  private boolean hasRoomToOpen = true;

  /** Present while the senders have been told that its spare rests. */
  private OptionalLong restRepeatAtMillis = OptionalLong.empty();

  /** {@code tickMillis} is the pause between two calls of {@link #tick}. */
  public ShardReplicas(
      Environment environment, LocalShards localShards, InputLog log, long tickMillis, Outbox out) {
    this.environment = environment;
    this.localShards = localShards;
    this.log = log;
    this.out = out;
    mirrors = new Mirrors(environment, localShards, this::prepare);
    spares = new Spares(this::prepare, environment);
    rests =
        new Rests(
            environment.machineLoad(),
            environment.random(),
            tickMillis,
            environment.observer()::log);
    switchPace = new SwitchPace(environment.eventLoop());
    localShards.watch(new FromOwned(), this::queueAdvance);
  }

  /** What the roster waits for a node to run: a shard that it succeeds, its halves, or nothing. */
  public static List<ShardId> awaitedOf(Shard shard, NodeId node) {
    return awaitedCopies(shard, node).stream().map(Shard::id).toList();
  }

  private static List<Shard> awaitedCopies(Shard shard, NodeId node) {
    if (shard.splitting() && shard.owner().equals(node)) {
      return shard.halves();
    }
    return shard.successor().equals(Optional.of(node)) ? List.of(shard) : List.of();
  }

  public Spares spares() {
    return spares;
  }

  /** The shard that it runs as a spare, unless that rests. */
  public Optional<Spare> spare() {
    return Optional.ofNullable(ownSteps);
  }

  /** How the present routing term began for a shard, if this node has been one of its spares. */
  public Optional<Lead> leadOf(ShardId shard) {
    long routing = requireNonNull(placed).ring().roster().routing();
    return Optional.ofNullable(lastLead)
        .filter(lead -> lead.shard().equals(shard) && lead.routing() == routing);
  }

  /** Whether its spare has its state, and nothing keeps it from standing in for the owner. */
  public boolean isSpareRunning() {
    return runningSpare().isPresent();
  }

  /**
   * Whether its spare could go on as a shard's owner, and the standby, which would get it, not or
   * only from far behind.
   */
  public boolean isBestHeirOf(Shard shard) {
    Placed now = placed;
    Optional<LocalShard> copy =
        runningSpare().map(ShardReplica::localShard).filter(own -> own.id().equals(shard.id()));
    return now != null
        && copy.isPresent()
        && shard
            .standby()
            .filter(node ->
                !node.equals(now.self())
                    && spares.finished(shard.id(), node)
                        < Math.max(1, copy.get().finished() - HEIR_LEAD_EPOCHS))
            .isPresent();
  }

  private Optional<ShardReplica> runningSpare() {
    return running.values().stream()
        .map(Running::replica)
        .filter(replica -> replica.source.equals(ownSteps) && replica.isRunning())
        .findAny();
  }

  /**
   * Takes a roster, and gives it to the local shards too. If that has made its running spare the
   * owner, it returns what the spare had gathered.
   */
  public Optional<Spare.Inheritance> adopt(Ring ring, NodeId self) {
    runningSpare()
        .filter(replica ->
            ring.ownedBy(self).stream().map(Shard::id).anyMatch(replica.localShard().id()::equals))
        .ifPresent(ShardReplica::takeBacklog);
    Optional<LocalShard> copy = runningSpare().map(ShardReplica::localShard);
    Optional<Spare.Inheritance> gathered =
        Optional.ofNullable(ownSteps).flatMap(OwnSteps::bequeath);
    Runners runners = Runners.of(ring.roster());
    Placed before = placed;
    if (before != null && !before.ring().roster().histories().equals(ring.roster().histories())) {
      // Their backlogs may hold inputs that were given up.
      dropAll();
    }
    Placed next = new Placed(ring, self, runners.shardOf(self));
    placed = next;
    heldCuts.clear();
    if (isNew && ring.roster().hasGuests() && ring.roster().routing() < ring.roster().number()) {
      rests.beginAsNew(environment.eventLoop().nowMillis());
    }
    isNew = false;
    spares.adopt(ring, self, runners);
    mirrors.adopt(ring, self);
    switchPace.adopt(ring.roster());
    arrange(next);
    return copy.filter(localShards.owned()::contains).flatMap(_ -> gathered);
  }

  /** Runs what it should now, and keeps each replica that is still wanted from the same source. */
  private void arrange(Placed now) {
    Optional<Shard> spare = now.spare().filter(shard -> !rests.isResting() || now.succeeds(shard));
    Map<Shard, Shard> wholes = new TreeMap<>(Comparator.comparing(Shard::id));
    spare.ifPresent(shard -> wholes.put(shard, shard));
    for (Shard shard : now.ring().keptBy(now.self())) {
      awaitedCopies(shard, now.self()).forEach(copy -> wholes.put(copy, shard));
    }
    localShards.adopt(now.ring(), now.self(), wholes.keySet(), spare.map(Shard::id));

    Map<ShardId, Running> before = running;
    OwnSteps lastOwnSteps = ownSteps;
    running = new TreeMap<>();
    ownSteps = null;
    wholes.forEach((copy, whole) -> {
      Running old = before.get(copy.id());
      StepSource oldSource = old == null ? null : old.replica().source;
      StepSource source =
          spare.equals(Optional.of(copy))
              ? ownStepsOf(copy, oldSource, now)
              : mirroredStepsOf(copy, oldSource);
      ShardReplica replica =
          old != null && source.equals(oldSource)
              ? old.replica()
              : new ShardReplica(copy.id(), source, environment, localShards);
      running.put(copy.id(), new Running(replica, whole, Urgency.of(whole, now.ring().roster())));
    });
    if (lastOwnSteps != null && !lastOwnSteps.equals(ownSteps)) {
      lastOwnSteps.startOver();
    }
  }

  private OwnSteps ownStepsOf(Shard shard, @Nullable StepSource old, Placed now) {
    if (old instanceof OwnSteps kept) {
      kept.adopt(now.ring());
      ownSteps = kept;
    } else {
      ownSteps =
          new OwnSteps(
              now.ring(),
              shard,
              now.self(),
              environment,
              log,
              localShards.catalogHistory(),
              this::prepare,
              spares,
              this::queueAdvance);
    }
    return ownSteps;
  }

  private MirroredSteps mirroredStepsOf(Shard copy, @Nullable StepSource old) {
    if (old instanceof MirroredSteps kept) {
      kept.setOwner(copy.owner());
      return kept;
    }
    return new MirroredSteps(copy.id(), copy.owner(), environment, localShards, this::prepare);
  }

  /** The node is out of the roster. */
  public void suspend() {
    mirrors.suspend();
    spares.suspend();
    dropAll();
    placed = null;
  }

  private void dropAll() {
    if (ownSteps != null) {
      ownSteps.startOver();
    }
    ownSteps = null;
    running = new TreeMap<>();
  }

  /** This node has a shard's files up to a completed checkpoint, which its replicas may read. */
  public void follow(ShardId shard, long safeCut) {
    heldCuts.put(shard, safeCut);
    running.forEach((copy, one) -> {
      if (one.whole().id().equals(shard)) {
        localShards.follow(copy, safeCut);
      }
    });
  }

  /** Whether waiting longer would not make a replica's takeover smoother. */
  public boolean isReady(ShardId copy) {
    Running one = running.get(copy);
    return one != null
        && one.replica().isReady(one.urgency())
        && !givesWay(one)
        && !isUnfitSpare(one)
        && (one.urgency().isPressing() || !one.replica().hasWrites() || switchPace.isGapOver());
  }

  /** How far its spare was behind the owner at the last tick, if it ran one. Any thread may ask. */
  public OptionalLong spareLagMillis() {
    return spareLagMillis;
  }

  private boolean isUnfitSpare(Running one) {
    return one.urgency() != Urgency.STOP
        && one.replica().source.equals(ownSteps)
        && one.replica().isUnfit(spare().flatMap(Spare::lead));
  }

  private boolean givesWay(Running one) {
    return one.replica().isOwnerLate() && switchPace.waitsForLateOwner(one.urgency());
  }

  public void tick() {

    Placed now = placed;
    if (now != null) {
      tick(now);
    }
    spareLagMillis =
        running.values().stream()
            .map(Running::replica)
            .filter(replica -> replica.source.equals(ownSteps))
            .findAny()
            .map(ShardReplica::lagMillis)
            .orElse(OptionalLong.empty());
  }

  private void tick(Placed now) {
    hasRoomToOpen = localShards.copiesRecentBytes() <= environment.memory().recentBytesMax() / 2;
    boolean wasResting = rests.isResting();
    if (now.ring().roster().isSlow(now.self())
        && localShards.owned().isEmpty()
        && localShards.hasSpares()) {
      rests.begin("it is marked slow", environment.eventLoop().nowMillis());
    }
    now.spare()
        .filter(_ -> !(rests.isResting() && localShards.catalogHistory().isBlank()))
        .ifPresent(shard -> rests.review(standingOf(shard), environment.eventLoop().nowMillis()));
    advance();
    for (Running one : running.values()) {
      one.replica().tick(!awaitedCopies(one.whole(), now.self()).isEmpty());
      if (isTooFarBehind(one.replica())) {
        one.replica().startOver("it is too far behind");
        if (one.replica().source.equals(ownSteps)) {
          rests.begin("it cannot keep up", environment.eventLoop().nowMillis());
        }
      }
    }
    if (rests.isResting() != wasResting) {
      arrange(now);
      new TreeMap<>(heldCuts).forEach(this::follow);
      out.spareChanged();
    }
    now.spare().ifPresent(this::announceRest);
    now.spare().ifPresent(shard -> rewindIfStuck(shard.id(), now));
  }

  /**
   * No checkpoint completes while some shard replays, so a new spare could not race an owner that
   * does. It goes back to the last one instead, once, and asks for the rounds since then.
   */
  private void rewindIfStuck(ShardId shard, Placed now) {
    Running one = running.get(shard);

    if (ownSteps == null || one == null || !one.replica().awaitsLateCheckpoint()) {
      return;
    }
    long cut = one.replica().localShard().loadTarget();
    long current = localShards.catalogHistory().current();
    // In an overload all owners are late, and asking for old rounds would only add to that.
    Lead lead = leadOf(shard).filter(word -> word.finished() == 0).orElse(null);
    if (cut > lastRewoundTo
        && current > cut
        && lead != null
        && lead.hasAllRoundsAfter(cut, current)) {
      lastRewoundTo = cut;
      environment
          .observer()
          .log(
              "its copy of shard %d goes back to the last checkpoint, since its owner replays"
                  .formatted(shard.number()));
      running.remove(shard);
      arrange(now);
      requireNonNull(ownSteps).rewindTo(cut, lead);
      advance();
      out.spareChanged();
    }
  }

  /**
   * No write waits for a spare, so nothing but this bounds what it holds: its backlog, the changes
   * of its unfinished epochs, and what nobody counts, such as the plans of those epochs.
   */
  private boolean isTooFarBehind(ShardReplica replica) {
    long bytesMax = environment.memory().recentBytesMax();
    long lagMillis = replica.source.equals(ownSteps) ? replica.lagMillis().orElse(0) : 0;
    long recentBytes = replica.localShard().worker().footprint().recentBytes();
    return replica.backlogBytes() > bytesMax / running.size()
        || lagMillis > LAG_MILLIS_MAX
        || (lagMillis > LAG_MILLIS_OF_LARGE_MAX
            && (replica.backlogBytes() + recentBytes > 2 * bytesMax
                || environment.memory().isNearlyFull().getAsBoolean()));
  }

  private Rests.Standing standingOf(Shard spare) {
    return new Rests.Standing(
        spare.group().stream().allMatch(node -> spares.finished(spare.id(), node) == 0),
        isSpareRunning(),
        spares.isLeftBehind(spare.id()),
        spares.isSurplus(spare.id()));
  }

  /** Rows that nobody takes would still cost this node and their senders CPU. */
  private void announceRest(Shard spare) {
    long nowMillis = environment.eventLoop().nowMillis();
    if (ownSteps == null && nowMillis >= restRepeatAtMillis.orElse(nowMillis)) {
      long repeatMillis = spares.isSurplus(spare.id()) ? environment.random().nextLong(15_000, 25_000) : REPEAT_REST_MILLIS;
      spares.announce(new ReplicaMessage.Rest(spare.id(), repeatMillis + REPEAT_REST_MILLIS));
      restRepeatAtMillis = OptionalLong.of(nowMillis + repeatMillis);
    } else if (ownSteps != null && restRepeatAtMillis.isPresent()) {
      spares.announce(new ReplicaMessage.Rest(spare.id(), 0));
      restRepeatAtMillis = OptionalLong.empty();
    }
  }

  public void receive(NodeId from, WireReader in) {
    environment
        .offload()
        .run(
            in.remaining(),
            () -> {
              try {
                ReplicaMessage message = ReplicaMessage.read(in);
                return () -> receive(from, message);
              } catch (MalformedException why) {
                return () -> out.hangUp(from, why);
              }
            });
  }

  private void receive(NodeId from, ReplicaMessage message) {
    Running one = running.get(message.shard());
    StepSource source = one == null ? null : one.replica().source;
    switch (message) {
      case ReplicaMessage.Request request -> mirrors.receive(from, request);
      case ReplicaMessage.Need need -> spares.receive(from, need);
      case ReplicaMessage.Rest rest -> spares.receive(from, rest);
      case Lead lead -> {
        lastLead = lead;
        if (source instanceof OwnSteps own) {
          boolean isFirst = own.lead().isEmpty();
          own.receive(lead);
          localShards.worker(lead.shard()).admin().limitByDisk(lead.diskBytesMax());
          if (isFirst) {
            out.spareChanged();
          }
        }
      }
      case ReplicaMessage.Frame frame -> {
        if (source instanceof MirroredSteps mirrored) {
          mirrored.receive(frame);
          queueAdvance();
        }
      }
    }
  }

  /** Something may have come for a replica. */
  public void queueAdvance() {
    if (!advanceQueued && !running.isEmpty()) {
      advanceQueued = true;
      environment.eventLoop().execute(this::advance);
    }
  }

  private void advance() {
    advanceQueued = false;
    Placed now = placed;
    if (now == null) {
      return;
    }
    long openingsLeft =
        hasRoomToOpen
            ? catchUpsMax()
                - running.values().stream().filter(one -> one.replica().isCatchingUp()).count()
            : 0;
    for (Running one : running.values()) {
      if (givesWay(one) && !localShards.owned().isEmpty()) {
        // This node's own shards need the cores.
        continue;
      }
      boolean wasCatchingUp = one.replica().isCatchingUp();
      one.replica().advance(now.ring(), openingsLeft > 0 || one.urgency().isPressing());
      openingsLeft -= !wasCatchingUp && one.replica().isCatchingUp() ? 1 : 0;
    }
  }

  /** A node with few shards of its own also uses its idle cores, but for one. */
  private int catchUpsMax() {
    int workerCount = environment.workers().size();
    int idleCores = workerCount / Environment.WORKERS_FOR_EACH_CORE - localShards.owned().size();
    return Math.max(1, Math.max(workerCount / WORKERS_FOR_EACH_CATCH_UP, idleCores - 1));
  }

  private Runnable prepare(NodeId to, ReplicaMessage message) {
    Placed now = placed;
    if (now != null && now.self().equals(to)) {
      return () -> environment.eventLoop().execute(() -> receive(to, message));
    }
    byte[] sealed = out.seal(message::write);
    return () -> out.send(to, sealed);
  }

  private final class FromOwned implements LocalShards.Tap {
    @Override
    public void took(LocalShard localShard, Step step) {
      mirrors.took(localShard, step);
      if (step instanceof Step.Finish) {
        spares.finished(localShard, step.epoch());
      }
    }

    @Override
    public boolean awaitsCutAfter(long safeCut) {
      return mirrors.awaitsCutAfter(safeCut) || spares.awaitsCutAfter(safeCut);
    }
  }
}
