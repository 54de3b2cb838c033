package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A node's part in planned moves and splits: the {@link MigrationReplica}s that it runs, and the
 * {@link Mirrors} that feed those of its own shards. Both outlive rosters. Used on the event loop.
 */
public final class MigrationReplicas {
  /** What the migration replicas ask of their node. */
  public interface Outbox {
    /** Makes a message of what the writer writes. Any thread may call. */
    byte[] seal(Consumer<WireWriter> body);

    /** It may drop a message for a node that is no longer a member. */
    void send(NodeId to, byte[] message);
  }

  interface Post {
    /** Encodes a message, on any thread, and returns what sends it on the event loop. */
    Runnable prepare(NodeId to, MigrationMessage message);
  }

  /** A catch-up takes a whole worker, and a new process needs cores for its compiler too. */
  private static final int WORKERS_FOR_EACH_CATCH_UP = 8;

  /**
   * Each switch holds all versions up for a moment. So one that can wait comes no sooner than this
   * after the last, and all that have got ready meanwhile share its roster.
   */
  private static final long SWITCH_GAP_MILLIS = 2_000;

  /** A cluster that is late for longer is overloaded, and moves are what may relieve it. */
  private static final long RECOVERY_MILLIS_MAX = 30_000;

  /**
   * A move for balance takes work off a node that has too much, so it waits only for the replay
   * that follows a failure. See journal/returns-and-overload.md.
   */
  private static final long REPLAY_MILLIS_MAX = 5_000;

  private record Running(
      MigrationReplica migrationReplica, Ring ring, NodeId owner, Urgency urgency) {}

  private final Environment environment;
  private final LocalShards localShards;
  private final Outbox out;
  private final Mirrors mirrors;
  private Map<ShardId, Running> running = new TreeMap<>();
  private long routing;
  private long switchedAtMillis;
  private long upCount;
  private long replayEndsAtMillis = Long.MIN_VALUE;
  private boolean advanceQueued;
  private volatile Optional<NodeId> self = Optional.empty();

  public MigrationReplicas(Environment environment, LocalShards localShards, Outbox out) {
    this.environment = environment;
    this.localShards = localShards;
    this.out = out;
    mirrors = new Mirrors(environment, localShards, this::prepare);
    localShards.watch(mirrors, this::queueAdvance);
  }

  /**
   * What a node runs as migration replicas of a shard: the shard itself, its halves, or nothing.
   */
  public static List<ShardId> partsOf(Shard shard, NodeId node) {
    if (shard.splitting() && shard.owner().equals(node)) {
      return shard.id().halves();
    }
    return shard.successor().equals(Optional.of(node)) ? List.of(shard.id()) : List.of();
  }

  /** Call once the local shards have the roster. */
  public void adopt(Ring ring, NodeId node) {
    self = Optional.of(node);
    mirrors.adopt(ring, node);
    if (routing != ring.roster().routing()) {
      routing = ring.roster().routing();
      switchedAtMillis = environment.eventLoop().nowMillis();
    }
    long upBefore = upCount;
    upCount = ring.roster().members().stream().filter(Member::isUp).count();
    if (upCount < upBefore) {
      replayEndsAtMillis = environment.eventLoop().nowMillis() + REPLAY_MILLIS_MAX;
    }
    Map<ShardId, Running> before = running;
    running = new TreeMap<>();
    for (Shard shard : ring.keptBy(node)) {
      Urgency urgency = Urgency.of(shard, ring.roster());
      for (ShardId part : partsOf(shard, node)) {
        Running old = before.get(part);
        MigrationReplica migrationReplica =
            old == null
                ? new MigrationReplica(part, environment, localShards, this::prepare)
                : old.migrationReplica();
        running.put(part, new Running(migrationReplica, ring, shard.owner(), urgency));
      }
    }
  }

  /** The node is out of the roster. */
  public void suspend() {
    mirrors.suspend();
    running = new TreeMap<>();
  }

  /** Whether waiting longer would not make a migration replica's takeover smoother. */
  public boolean isReady(ShardId part) {
    Running one = running.get(part);
    return one != null
        && one.migrationReplica().isReady(one.urgency())
        && !givesWay(one)
        && (one.urgency().isPressing()
            || !one.migrationReplica().hasWrites()
            || sinceSwitchMillis() >= SWITCH_GAP_MILLIS);
  }

  /** A move that can wait does not add to the cluster's trouble after a failure. */
  private boolean givesWay(Running one) {
    return !one.urgency().isPressing()
        && one.migrationReplica().isOwnerLate()
        && (one.urgency() == Urgency.BALANCE
            ? environment.eventLoop().nowMillis() < replayEndsAtMillis
            : sinceSwitchMillis() < RECOVERY_MILLIS_MAX);
  }

  private long sinceSwitchMillis() {
    return environment.eventLoop().nowMillis() - switchedAtMillis;
  }

  public void tick() {
    advance();
    running.values().forEach(one -> one.migrationReplica().tick(one.owner()));
  }

  /** {@code malformed} hears, on the event loop, if the message cannot be read. */
  public void receive(NodeId from, WireReader in, Consumer<MalformedException> malformed) {
    environment
        .offload()
        .run(
            in.remaining(),
            () -> {
              try {
                MigrationMessage message = MigrationMessage.read(in);
                return () -> receive(from, message);
              } catch (MalformedException why) {
                return () -> malformed.accept(why);
              }
            });
  }

  private void receive(NodeId from, MigrationMessage message) {
    switch (message) {
      case MigrationMessage.Request request -> mirrors.receive(from, request);
      case MigrationMessage.Frame frame -> {
        Running one = running.get(frame.shard());
        if (one != null) {
          one.migrationReplica()
              .receive(frame, environment.memory().recentBytesMax() / running.size());
          queueAdvance();
        }
      }
    }
  }

  private void queueAdvance() {
    if (!advanceQueued && !running.isEmpty()) {
      advanceQueued = true;
      environment.eventLoop().execute(this::advance);
    }
  }

  private void advance() {
    advanceQueued = false;
    long openingsLeft =
        catchUpsMax()
            - running.values().stream()
                .filter(one -> one.migrationReplica().isCatchingUp())
                .count();
    for (Running one : running.values()) {
      if (givesWay(one) && !localShards.owned().isEmpty()) {
        // This node's own shards need the cores.
        continue;
      }
      boolean wasCatchingUp = one.migrationReplica().isCatchingUp();
      one.migrationReplica().advance(one.ring(), openingsLeft > 0 || one.urgency().isPressing());
      openingsLeft -= !wasCatchingUp && one.migrationReplica().isCatchingUp() ? 1 : 0;
    }
  }

  /** A node with few shards of its own also uses its idle cores, but for one. */
  private int catchUpsMax() {
    int workerCount = environment.workers().size();
    int idleCores = workerCount / Environment.WORKERS_FOR_EACH_CORE - localShards.owned().size();
    return Math.max(1, Math.max(workerCount / WORKERS_FOR_EACH_CATCH_UP, idleCores - 1));
  }

  private Runnable prepare(NodeId to, MigrationMessage message) {
    if (self.equals(Optional.of(to))) {
      return () -> environment.eventLoop().execute(() -> receive(to, message));
    }
    byte[] sealed = out.seal(message::write);
    return () -> out.send(to, sealed);
  }
}
