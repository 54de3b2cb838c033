package dev.dunlin.engine;

import static dev.dunlin.core.MalformedException.require;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.gateway.hosting.HostedCluster;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.replica.resident.LocalShards;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What a guest has in place of a {@link TermRuntime}. All its messages pass through its host. */
final class GuestRuntime implements HostedCluster.Outbox {
  final HostedCluster cluster;

  private final Seat seat;
  private final NodeId host;
  private final Gateway.Events gateway;
  private final Majority majority;

  GuestRuntime(
      Seat seat,
      NodeId host,
      Environment environment,
      LocalShards localShards,
      Majority majority,
      VersionWaits waits,
      Gateway.Events gateway) {
    this.seat = seat;
    this.host = host;
    this.gateway = gateway;
    this.majority = majority;
    cluster = new HostedCluster(environment, localShards, waits, gateway, this);
  }

  void receive(NodeId from, Envelope envelope, WireReader in) {
    require(from.equals(host), "its sender is not this node's host");
    if (envelope == Envelope.HOSTING) {
      cluster.receive(in);
    } else if (envelope == Envelope.ROUTED
        && in.readInt() == seat.self.number()
        && Message.read(in) instanceof Message.Reply reply) {
      gateway.reply(reply);
    } else {
      throw new MalformedException("it is not for a node that owns no shard");
    }
  }

  @Override
  public void sendToHost(Consumer<WireWriter> body) {
    seat.send(host, seat.seal(Envelope.HOSTING, body));
  }

  @Override
  public void sendToOwner(ShardId shard, Message message) {
    seat.send(host, seat.sealFor(seat.ring.shard(shard).owner(), message));
  }

  @Override
  public void broadcast(Message.Ask ask) {
    seat.send(host, seat.seal(Envelope.BROADCAST, ask::write));
  }

  @Override
  public BooleanSupplier reachMajority(HostedCluster hosted) {
    return majority.reach(hosted, hosted.sentEpoch(), hosted::answeredEpoch);
  }
}
