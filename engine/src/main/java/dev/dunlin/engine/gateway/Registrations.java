package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ReceiptParts;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.overlay.Ring;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Has the names of writes logged on their home shards, which follow from the names' hashes. It
 * changes no row, so one that is given up may safely land later.
 */
final class Registrations {
  /** Makes the command for a ticket and a home shard. */
  private interface Request extends BiFunction<Long, ShardId, Command> {}

  private record Pending(
      WriteId id,
      Request request,
      Consumer<Optional<Database.Receipt>> answer,
      CompletableFuture<?> result,
      long sinceMillis) {}

  private final GatewayContext gatewayContext;
  private final Map<Long, Pending> byTicket = new LinkedHashMap<>();

  Registrations(GatewayContext gatewayContext) {
    this.gatewayContext = gatewayContext;
  }

  static ShardId homeOf(WriteId name, Ring ring) {
    return ring.roster().shards().get(ring.indexOf(name.hash())).id();
  }

  void register(WriteId id, Bytes description, CompletableFuture<Bytes> result) {
    start(
        id,
        (ticket, home) ->
            new Command.Register(gatewayContext.place().self(), ticket, id, home, description),
        first -> result.complete(first.orElseThrow().description()),
        result);
  }

  void claim(WriteId id, long token, CompletableFuture<Optional<Database.Receipt>> result) {
    start(
        id,
        (ticket, home) -> new Command.Claim(gatewayContext.place().self(), ticket, id, home, token),
        result::complete,
        result);
  }

  private void start(
      WriteId id,
      Request request,
      Consumer<Optional<Database.Receipt>> answer,
      CompletableFuture<?> result) {
    long ticket = gatewayContext.newTicket();
    Pending pending = new Pending(id, request, answer, result, gatewayContext.nowMillis());
    byTicket.put(ticket, pending);
    send(ticket, pending);
  }

  void resend() {
    List.copyOf(byTicket.entrySet()).forEach(entry -> send(entry.getKey(), entry.getValue()));
  }

  /** Ignores an answer that is not for one of these. */
  void answered(Message.Written written) {
    Pending pending = byTicket.remove(written.ticket());
    if (pending == null) {
      return;
    }
    switch (written.outcome()) {
      case Outcome.Registered first ->
          pending.answer().accept(Optional.of(new Database.Receipt(0, first.description())));
      case Outcome.Committed first -> {
        long version = gatewayContext.numbering().versionOf(first.position());
        ReceiptParts parts = ReceiptParts.decode(first.description());
        pending
            .answer()
            .accept(Optional.of(new Database.Receipt(version, parts.description(), parts.rows())));
      }
      case Outcome.Passed _ -> pending.answer().accept(Optional.empty());
      case Outcome.Rejected rejected -> pending.result().completeExceptionally(rejected.error());
      case Outcome.Applied _, Outcome.Prepared _, Outcome.Postponed _, Outcome.Settled _ ->
          throw new IllegalStateException("a name is no piece of a write");
    }
  }

  void tick() {
    for (Map.Entry<Long, Pending> entry : List.copyOf(byTicket.entrySet())) {
      if (Writes.hasWaitedTooLong(gatewayContext, entry.getValue().sinceMillis())) {
        entry.getValue().result().completeExceptionally(GatewayContext.unavailable());
        byTicket.remove(entry.getKey());
      }
    }
  }

  private void send(long ticket, Pending pending) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null) {
      ShardId home = homeOf(pending.id(), gatewayContext.place().ring());
      cluster.sendToOwner(
          home,
          new Message.Append(home, new Bytes(pending.request().apply(ticket, home).encode())));
    }
  }
}
