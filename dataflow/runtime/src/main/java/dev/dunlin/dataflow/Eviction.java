package dev.dunlin.dataflow;

import java.util.Optional;

/**
 * What came of evicting a shard's caches.
 *
 * @param pinned of the operators that were asked to free their memory, the one that kept the most
 */
public record Eviction(long freedBytes, Optional<Pinned> pinned) {
  public static final Eviction NONE = new Eviction(0, Optional.empty());

  /** An operator needs this much in every epoch, as for a few huge partitions. */
  public record Pinned(int operator, long bytes) {}
}
