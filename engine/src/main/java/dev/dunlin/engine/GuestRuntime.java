package dev.dunlin.engine;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.HostedCluster;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a guest has in place of an {@link OwnerRuntime}: one session with its host after another. To
 * the gateway, the end of a session is what the end of a routing term is on an owner.
 */
final class GuestRuntime implements HostedCluster.Outbox {
  /** What it asks of its node. */
  interface Outbox {
    /** The message may be for this node. */
    void send(NodeId to, byte[] message);

    void hostHasBarrierOf(long epoch);
  }

  private final NodeId host;
  private final long process;
  private final Environment environment;
  private final LocalShards localShards;
  private final InputLog log;
  private final Majority majority;
  private final Outbox out;
  private final Gateway.Events gateway;

  private Seat seat;
  private @Nullable HostedCluster session;
  private int sessionCount;

  GuestRuntime(Seat seat, long process, NodeParts parts, Outbox out) {
    this.seat = seat;
    this.process = process;
    this.out = out;
    environment = parts.environment();
    localShards = parts.localShards();
    log = parts.log();
    majority = parts.majority();
    gateway = parts.gateway();
    host = Hosts.of(seat.roster).hostOf(seat.self);
    tick();
  }

  /** Whether a later roster of the routing term leaves this node a guest of the same host. */
  boolean lastsInto(Roster roster) {
    return Hosts.of(roster).hostOf(seat.self).equals(host);
  }

  void adopt(Seat next) {
    seat = next;
  }

  /** A session begins only here, so that a host which refuses them is not asked without pause. */
  void tick() {
    if (session == null) {
      session =
          new HostedCluster(
              seat.roster, process, sessionCount++, environment, localShards, gateway, this);
    }
    session.advance();
    followLog();
  }

  /** This node's own trees may have brought a barrier. */
  void noteBarriers() {
    if (session != null) {
      session.noteBarriers();
    }
  }

  /** Another replica may have begun to lead its home shard's log. */
  void followLog() {
    if (session != null) {
      Shard home = seat.roster.homeOf(seat.self);
      session.follow(home.group().contains(seat.self) ? log.standIn(home.id()) : Optional.empty());
    }
  }

  void receive(NodeId from, Envelope envelope, WireReader in) {
    if (envelope == Envelope.FROM_STAND_IN && session != null) {
      session.receiveFromStandIn(in);
    } else if (envelope == Envelope.HOSTING && session != null && from.equals(host)) {
      session.receive(in);
      if (session.isEnded()) {
        endSession();
      }
    }
  }

  /** A message to or from this node may be lost. */
  void lostTouchWith(NodeId peer) {
    if (peer.equals(host)) {
      endSession();
    }
  }

  void endSession() {
    if (session != null) {
      session.abandon();
      session = null;
      gateway.lost();
    }
  }

  @Override
  public int sendToHost(Consumer<WireWriter> body) {
    byte[] message = seat.seal(Envelope.HOSTING, body);
    seat.send(host, message);
    return message.length;
  }

  @Override
  public void hostHasBarrierOf(long epoch, long majorityEpoch) {
    majority.heardOf(majorityEpoch);
    out.hostHasBarrierOf(epoch);
  }

  @Override
  public long majorityEpoch() {
    return majority.lastHeardOf();
  }

  @Override
  public void sendToStandIn(NodeId node, Consumer<WireWriter> body) {
    out.send(node, seat.seal(Envelope.TO_STAND_IN, body));
  }

  @Override
  public BooleanSupplier reachMajority(
      Cluster cluster, Supplier<CompletableFuture<Long>> openEpoch, IntSupplier heardCount) {
    return majority.reach(cluster, openEpoch, heardCount);
  }
}
