package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Layout;

/** Tells what one shard needs of its checkpoints at one cut. Any thread may use it. */
public interface Sieve {
  boolean isLive(long store);

  /** Whether the shard holds a point of the ring. */
  boolean holds(long hash);

  /** Of a live store. Only the files of {@link Format4} do not say it themselves. */
  Layout layoutOf(long store);

  /** Whether a store of {@link Format4} is worth converting. */
  default boolean isConverted(long format4Store) {
    return isLive(format4Store);
  }

  /** The store that takes the rows of one of {@link Format4}. */
  default long storeFor(long format4Store) {
    return format4Store;
  }

  /** Those rows, in the form of the store that takes them. */
  default Batch convert(long format4Store, Batch rows) {
    return rows;
  }
}
