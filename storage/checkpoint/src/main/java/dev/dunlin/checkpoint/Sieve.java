package dev.dunlin.checkpoint;

import dev.dunlin.core.Batch;

/** Tells what one shard still needs of the chunks up to one cut. Any thread may use it. */
public interface Sieve {
  boolean isLive(long store);

  /** Those that it needs of some rows of a live store that folds. */
  Batch keep(long store, Batch rows);
}
