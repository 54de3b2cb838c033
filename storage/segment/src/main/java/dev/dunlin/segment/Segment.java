package dev.dunlin.segment;

import java.util.function.IntConsumer;
import java.util.function.LongPredicate;

/**
 * An immutable file of runs: all that entered one shard's stores in some epochs. Any thread may use
 * it.
 *
 * @param isMixed whether it was written before a split, and so has other shards' rows too
 */
public record Segment(ByteSource bytes, Directory directory, boolean isMixed) {
  /** Gives the places of a store's runs in the directory. */
  void forEachRun(long store, IntConsumer place) {
    for (int at = directory.placeOf(store);
        at < directory.size() && directory.store(at) == store;
        at++) {
      place.accept(at);
    }
  }

  Run open(int place, LongPredicate shardHolds, PageCache cache) {
    return new Run(
        directory.run(place), bytes, directory.offset(place), isMixed ? shardHolds : null, cache);
  }
}
