package dev.dunlin.engine;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.replica.epoch.Closer;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.shadow.Peers;
import dev.dunlin.engine.replica.shadow.Spares;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Gets small requests past stalled owners: the names of keyed writes, lookups by key, and the
 * changes that subscribers have missed. Each would wait for its shard's owner, and for each owner
 * that relays it.
 *
 * <p>Barriers name the spares that have taken a log over. If such a spare's owner is on the way, a
 * second copy of the request goes directly to the log's leader, and the reply directly back. None
 * of these changes a row, and each copy gets the same answer, since a question names its version.
 * So both may land in any order. The first copy keeps its way, so nothing is lost with a detour.
 *
 * <p>An owner whose workers lag still leads its log. It passes such a question on to a spare that
 * is ahead.
 */
final class Detours {
  /** An owner may have stalled this long before a barrier says so. */
  private static final long RECENT_MILLIS = 600;

  /** {@code copyFor} gives the second copy for each of the shards. */
  private record Sent(List<ShardId> shards, Function<ShardId, Message> copyFor, long atMillis) {}

  private final Loop clock;
  private final Peers peers;
  private final Spares spares;
  private final Deque<Sent> recent = new ArrayDeque<>();

  /** The questions for versions that its own shards have yet to finish. */
  private final Deque<Message.AskOne> unripe = new ArrayDeque<>();

  private Seat seat;
  private Grid grid;
  private Set<NodeId> leadingSpares = Set.of();

  /** For each stalled owner, the spare that leads in its place. */
  private Map<NodeId, NodeId> standIns = Map.of();

  Detours(Seat seat, Grid grid, Spares spares, Loop clock, Peers peers) {
    this.spares = spares;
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
    unripe.clear();
    leadingSpares = Set.of();
    standIns = Map.of();
  }

  /** Takes a request that has been sent on its usual way. */
  void sent(Message request) {
    if (!seat.roster.hasGuests()) {
      return;
    }
    if (request instanceof Message.Append append && Command.isRegister(append.command().array())) {
      note(List.of(append.shard()), _ -> append);
    } else {
      repeatable(request)
          .ifPresent(ask ->
              note(
                  request instanceof Message.AskOne one
                      ? List.of(one.shard())
                      : seat.roster.shards().stream().map(Shard::id).toList(),
                  shard -> new Message.AskOne(shard, ask)));
    }
  }

  /** Takes a request that has come for an owned shard. A spare may have its version sooner. */
  void received(Message request, LocalShard owned) {
    repeatable(request)
        .filter(ask -> seat.roster.hasGuests() && ask.version() > owned.finished())
        .ifPresent(ask -> unripe.add(new Message.AskOne(owned.id(), ask)));
  }

  /** Call in each turn. */
  void passOnToSpares(LocalShards localShards) {
    unripe.removeIf(question -> {
      long finished = localShards.localShard(question.shard()).finished();
      if (question.ask().version() <= finished) {
        return true;
      }
      Optional<NodeId> ahead = spares.quickestAfter(question.shard(), finished);
      ahead.ifPresent(spare -> send(spare, question));
      return ahead.isPresent();
    });
  }

  /** The request's question, in a form that any runner answers alike. */
  private static Optional<Message.Ask> repeatable(Message request) {
    if (request instanceof Message.AskOne(ShardId _, Message.Ask ask)
        && ask.question() instanceof Question.Rows rows) {
      // Two runners may cut an answer into different parts.
      Question whole = new Question.Rows(rows.fragments());
      return Optional.of(new Message.Ask(ask.gateway(), ask.ticket(), ask.version(), whole));
    }
    return request instanceof Message.Ask ask && ask.question() instanceof Question.History
        ? Optional.of(ask)
        : Optional.empty();
  }

  private void send(NodeId runner, Message copy) {
    peers.send(runner, Seat.sealFor(runner, copy, seat.roster.requests()));
  }

  private void note(List<ShardId> shards, Function<ShardId, Message> copyFor) {
    recent.add(new Sent(shards, copyFor, clock.nowMillis()));
    detour(recent.getLast(), standIns);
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
    recent.forEach(sent -> detour(sent, news));
  }

  /** Where to send such a reply for a gateway: directly to its host, if a relay has stalled. */
  NodeId nextHopOfReply(NodeId gateway) {
    NodeId host = seat.roster.homeOf(gateway).owner();
    return !standIns.isEmpty() && passesAny(seat.self, host, standIns)
        ? host
        : grid.nextHop(seat.self, gateway);
  }

  private void detour(Sent sent, Map<NodeId, NodeId> stalled) {
    for (ShardId shard : stalled.isEmpty() ? List.<ShardId>of() : sent.shards()) {
      NodeId owner = seat.ring.shard(shard).owner();
      if (!owner.equals(seat.self)
          && (stalled.containsKey(owner)
              || passesAny(seat.self, owner, stalled)
              || passesAny(owner, seat.self, stalled))) {
        send(standIns.getOrDefault(owner, owner), sent.copyFor().apply(shard));
      }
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

  /**
   * The other end, on a spare: logs a name if it still leads, and has its copy answer a question.
   */
  static void receive(WireReader in, NodeParts parts, Closer closer) {
    in.readInt();
    InputLog log = parts.log();
    Message request = Message.read(in);
    if (request instanceof Message.Append(ShardId shard, Bytes command)
        && Command.isRegister(command.array())
        && log.leads(shard)) {
      closer.append(shard, command.array(), () -> !log.leads(shard));
    } else if (request instanceof Message.AskOne(ShardId shard, Message.Ask ask)
        && parts.replicas().isSpareRunning()
        && parts.localShards().running().getFirst().id().equals(shard)) {
      parts
          .localShards()
          .worker(shard)
          .reads()
          .lookUp(ask, Requests.newAllowance(parts.environment()));
    }
  }

  /** The spare sends the reply directly to the gateway's host. It leaves failures to the owner. */
  static void reply(Seat seat, NodeId gateway, Message.Reply reply, Peers peers) {
    if (mayPassOthers(reply)) {
      peers.send(
          seat.roster.homeOf(gateway).owner(),
          Seat.sealFor(gateway, reply, seat.roster.requests()));
    }
  }

  /** Whether a reply is all that one shard has to say, so that its order does not matter. */
  static boolean mayPassOthers(Message reply) {
    return reply instanceof Message.Written
        || (reply instanceof Message.Answered answer && answer.part() == 0 && answer.isLast());
  }
}
