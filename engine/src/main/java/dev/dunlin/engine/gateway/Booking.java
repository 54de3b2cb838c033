package dev.dunlin.engine.gateway;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.Message;
import java.util.LinkedHashSet;
import java.util.Set;

/** The epoch that a write's shards keep open for it, from its trial until its pieces come. */
final class Booking {
  final long ticket;

  private final Desk desk;
  private final Set<ShardId> waiting = new LinkedHashSet<>();
  private long epoch;

  Booking(Desk desk) {
    this.desk = desk;
    ticket = desk.newTicket();
  }

  /** Call before the shard's trial is sent, so that its answer comes after this one's. */
  void reserve(ShardId shard) {
    waiting.add(shard);
    send(shard, new Message.Reserve(shard, desk.place().self(), ticket));
  }

  void reserved(long shardsEpoch) {
    epoch = Math.max(epoch, shardsEpoch);
  }

  /** Only a shard's first piece has a place kept. */
  Message append(ShardId shard, Bytes piece) {
    return waiting.remove(shard)
        ? new Message.AppendIn(release(shard), epoch, piece)
        : new Message.Append(shard, piece);
  }

  /** A shard that has split since has forgotten its promise, with the roster. */
  void cancel() {
    waiting.stream().filter(desk.place().ring()::has).forEach(shard -> send(shard, release(shard)));
    waiting.clear();
  }

  private Message.Release release(ShardId shard) {
    return new Message.Release(shard, desk.place().self(), ticket);
  }

  private void send(ShardId shard, Message message) {
    Cluster cluster = desk.cluster();
    if (cluster != null) {
      cluster.sendToOwner(shard, message);
    }
  }
}
