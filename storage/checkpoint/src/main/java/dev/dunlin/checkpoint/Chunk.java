package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireReader;

/**
 * Weighted rows that entered one store of a shard's state. All chunks of a store have the same
 * columns, and may be merged by {@link dev.dunlin.core.Folding#fold} without changing the state.
 *
 * @param sumCount what to fold with, or {@link dev.dunlin.core.Section#NO_FOLD} for a store whose
 *     chunks are kept as they are, in order
 * @param encodedRows a batch, in the form of {@link dev.dunlin.core.BatchCodec}
 */
public record Chunk(long store, int sumCount, Bytes encodedRows) {
  /** The store of the notices that all nodes apply. */
  public static final long NOTICES = 0;

  public static Chunk of(long store, int sumCount, Batch rows) {
    return new Chunk(store, sumCount, BatchCodec.encode(rows));
  }

  public Batch rows() {
    return BatchCodec.read(new WireReader(encodedRows.array()));
  }
}
