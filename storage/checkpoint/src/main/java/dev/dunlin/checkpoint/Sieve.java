package dev.dunlin.checkpoint;

import dev.dunlin.segment.Layout;

/** Tells what one shard needs of its checkpoints at one cut. Any thread may use it. */
public interface Sieve {
  boolean isLive(long store);

  /** Whether the shard holds a point of the ring. */
  boolean holds(long hash);

  /** Of a live store. Only the files of {@link Format4} do not say it themselves. */
  Layout layoutOf(long store);
}
