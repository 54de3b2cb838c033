package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.overlay.Ring;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has the names of writes logged on their home shards, which follow from the names' hashes. It
 * changes no row, so one that is given up may safely land later.
 */
final class Registrations {
  private record Pending(
      WriteId id, Bytes description, CompletableFuture<Bytes> result, long sinceMillis) {}

  private final Desk desk;
  private final Map<Long, Pending> byTicket = new LinkedHashMap<>();

  Registrations(Desk desk) {
    this.desk = desk;
  }

  void start(WriteId id, Bytes description, CompletableFuture<Bytes> result) {
    long ticket = desk.newTicket();
    Pending pending = new Pending(id, description, result, desk.nowMillis());
    byTicket.put(ticket, pending);
    send(ticket, pending);
  }

  void resend() {
    List.copyOf(byTicket.entrySet()).forEach(entry -> send(entry.getKey(), entry.getValue()));
  }

  /** Ignores an answer that is not for one of these. */
  void answered(Message.Written written) {
    Pending pending = byTicket.remove(written.ticket());
    if (pending != null && written.outcome() instanceof Outcome.Registered first) {
      pending.result().complete(first.description());
    } else if (pending != null) {
      pending.result().completeExceptionally(((Outcome.Rejected) written.outcome()).error());
    }
  }

  void tick() {
    for (Map.Entry<Long, Pending> entry : List.copyOf(byTicket.entrySet())) {
      if (Writes.hasWaitedTooLong(desk, entry.getValue().sinceMillis())) {
        entry.getValue().result().completeExceptionally(Desk.unavailable());
        byTicket.remove(entry.getKey());
      }
    }
  }

  private void send(long ticket, Pending pending) {
    Cluster cluster = desk.cluster();
    if (cluster == null) {
      return;
    }
    WriteId id = pending.id();
    Ring ring = desk.place().ring();
    long hash = Hashing.combine(Hashing.word(id.producer()), id.sequence());
    ShardId home = ring.roster().shards().get(ring.indexOf(hash)).id();
    Command command =
        new Command.Register(desk.place().self(), ticket, id, home, pending.description());
    cluster.sendToOwner(home, new Message.Append(home, new Bytes(command.encode())));
  }
}
