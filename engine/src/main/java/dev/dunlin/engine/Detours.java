package dev.dunlin.engine;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.replica.epoch.Closer;
import dev.dunlin.engine.replica.shadow.Peers;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Runners;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gets the names of writes past stalled owners. A keyed write of HTTP or SQL first registers its
 * name on one shard, so it would wait for that owner, and for each owner that relays the request.
 *
 * <p>Barriers name the spares that have taken a log over. If such a spare's owner is on the way, a
 * second copy of the request goes directly to the log's leader, and the reply directly back. A
 * registration changes no row, and each copy gets the same answer, so both may land in any order.
 * The first copy keeps its way, so nothing is lost with a detour.
 */
final class Detours {
  /** An owner may have stalled this long before a barrier says so. */
  private static final long RECENT_MILLIS = 600;

  private record Sent(Message.Append request, long atMillis) {}

  private final Loop clock;
  private final Peers peers;
  private final Deque<Sent> recent = new ArrayDeque<>();
  private Seat seat;
  private Grid grid;
  private Set<NodeId> leadingSpares = Set.of();

  /** For each stalled owner, the spare that leads in its place. */
  private Map<NodeId, NodeId> standIns = Map.of();

  Detours(Seat seat, Grid grid, Loop clock, Peers peers) {
    this.seat = seat;
    this.grid = grid;
    this.clock = clock;
    this.peers = peers;
  }

  /** A request term has begun, in which gateways send everything again. */
  void reroute(Seat next, Grid nextGrid) {
    seat = next;
    grid = nextGrid;
    recent.clear();
    leadingSpares = Set.of();
    standIns = Map.of();
  }

  /** Takes a request that has been sent on its usual way. */
  void sent(Message request) {
    if (seat.roster.hasGuests()
        && request instanceof Message.Append append
        && Command.isRegister(append.command().array())) {
      recent.add(new Sent(append, clock.nowMillis()));
      detour(append, standIns);
    }
  }

  /** Call in each turn, with the spares that the last barrier has named. */
  void follow(Set<NodeId> named) {
    while (!recent.isEmpty() && clock.nowMillis() - recent.getFirst().atMillis() > RECENT_MILLIS) {
      recent.removeFirst();
    }
    if (named.equals(leadingSpares)) {
      return;
    }
    Runners runners = Runners.of(seat.roster);
    Map<NodeId, NodeId> next = new HashMap<>();
    named.forEach(
        spare -> runners.shardOf(spare).ifPresent(shard -> next.put(shard.owner(), spare)));
    Map<NodeId, NodeId> news = new HashMap<>(next);
    news.entrySet().removeAll(standIns.entrySet());
    leadingSpares = named;
    standIns = next;
    recent.forEach(sent -> detour(sent.request(), news));
  }

  /** Where to send a write's reply for a gateway: directly to its host, if a relay has stalled. */
  NodeId nextHopOfReply(NodeId gateway) {
    NodeId host = seat.roster.homeOf(gateway).owner();
    return !standIns.isEmpty() && passesAny(seat.self, host, standIns)
        ? host
        : grid.nextHop(seat.self, gateway);
  }

  private void detour(Message.Append request, Map<NodeId, NodeId> stalled) {
    NodeId owner = seat.ring.shard(request.shard()).owner();
    if (!stalled.isEmpty()
        && !owner.equals(seat.self)
        && (stalled.containsKey(owner)
            || passesAny(seat.self, owner, stalled)
            || passesAny(owner, seat.self, stalled))) {
      NodeId leader = standIns.getOrDefault(owner, owner);
      peers.send(leader, Seat.sealFor(leader, request, seat.roster.requests()));
    }
  }

  private boolean passesAny(NodeId from, NodeId to, Map<NodeId, NodeId> stalled) {
    for (NodeId at = grid.nextHop(from, to); !at.equals(to); at = grid.nextHop(at, to)) {
      if (stalled.containsKey(at)) {
        return true;
      }
    }
    return false;
  }

  /** The other end, on a spare: logs such a request, if it still leads. */
  static void receive(WireReader in, InputLog log, Closer closer) {
    in.readInt();
    if (Message.read(in) instanceof Message.Append(ShardId shard, Bytes command)
        && Command.isRegister(command.array())
        && log.leads(shard)) {
      closer.append(shard, command.array(), () -> !log.leads(shard));
    }
  }

  /** The spare sends the reply directly to the gateway's host. */
  static void reply(Seat seat, NodeId gateway, Message.Reply reply, Peers peers) {
    peers.send(
        seat.roster.homeOf(gateway).owner(), Seat.sealFor(gateway, reply, seat.roster.requests()));
  }
}
