package dev.dunlin.engine.machine.shard;

import dev.dunlin.overlay.Ring;

/** A shard's way to the others under one roster, and what each of them still needs. */
final class Connection {
  final ShardWorker.ExchangeSender exchangeSender;
  final ShardNeeds needs;
  final long firstFeedEpoch;

  Connection(
      ShardWorker.ExchangeSender exchangeSender,
      Ring ring,
      long[] neededAfter,
      long firstFeedEpoch) {
    this.exchangeSender = exchangeSender;
    this.firstFeedEpoch = firstFeedEpoch;
    needs = new ShardNeeds(ring, neededAfter);
  }
}
