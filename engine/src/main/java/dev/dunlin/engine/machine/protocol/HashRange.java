package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.overlay.Shard;

/** The part of the ring that a shard of a backed-up cluster had. Both ends are in it. */
public record HashRange(long first, long last) {
  public static HashRange of(Shard shard) {
    return new HashRange(shard.first(), shard.last());
  }

  /** From the first two columns of a row. */
  public static HashRange of(Batch rows, int row) {
    return new HashRange(
        ((LongColumn) rows.column(0)).values()[row], ((LongColumn) rows.column(1)).values()[row]);
  }

  public boolean holds(long hash) {
    return first <= hash && hash <= last;
  }

  public boolean isEmpty() {
    return first > last;
  }

  public HashRange intersect(HashRange other) {
    return new HashRange(Math.max(first, other.first), Math.min(last, other.last));
  }
}
