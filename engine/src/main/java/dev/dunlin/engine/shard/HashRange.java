package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.overlay.Shard;

/** The part of the ring that a shard of a backed-up cluster had. Both ends are in it. */
record HashRange(long first, long last) {
  static HashRange of(Shard shard) {
    return new HashRange(shard.first(), shard.last());
  }

  /** From the first two columns of a row. */
  static HashRange of(Batch rows, int row) {
    return new HashRange(OutcomeStore.longs(rows, 0)[row], OutcomeStore.longs(rows, 1)[row]);
  }

  boolean holds(long hash) {
    return first <= hash && hash <= last;
  }

  boolean isEmpty() {
    return first > last;
  }

  HashRange intersect(HashRange other) {
    return new HashRange(Math.max(first, other.first), Math.min(last, other.last));
  }
}
