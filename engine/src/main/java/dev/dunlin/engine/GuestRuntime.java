package dev.dunlin.engine;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.gateway.Cluster;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.HostedCluster;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Roster;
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
  private final NodeId host;
  private final long process;
  private final Environment environment;
  private final LocalShards localShards;
  private final Majority majority;
  private final Gateway.Events gateway;

  private Seat seat;
  private @Nullable HostedCluster session;
  private int sessionCount;

  GuestRuntime(
      Seat seat,
      long process,
      Environment environment,
      LocalShards localShards,
      Majority majority,
      Gateway.Events gateway) {
    this.seat = seat;
    this.process = process;
    this.environment = environment;
    this.localShards = localShards;
    this.majority = majority;
    this.gateway = gateway;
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
  }

  void receive(NodeId from, Envelope envelope, WireReader in) {
    require(envelope == Envelope.HOSTING, "it is not for a node that owns no shard");
    if (session != null && from.equals(host)) {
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
  public void majorityHeardOf(long epoch) {
    majority.heardOf(epoch);
  }

  @Override
  public BooleanSupplier reachMajority(
      Cluster cluster, Supplier<CompletableFuture<Long>> openEpoch, IntSupplier heardCount) {
    return majority.reach(cluster, openEpoch, heardCount);
  }
}
