package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * All that entered a shard's stores in the epochs {@code (after, through]}. It is a segment that no
 * merge has touched, so it still has every retraction.
 */
public record Increment(long after, long through, Segment segment) {
  /** Reads an increment's stores, on one thread. */
  public static final class Reader {
    private final Increment increment;
    private final SegmentManifest manifest;
    private final LsmTree tree;

    /** It gives only the rows of the shard that holds some points of the ring. */
    public Reader(Increment increment, LongPredicate shardHolds, SegmentSettings settings) {
      this.increment = increment;
      manifest = new SegmentManifest(increment.through(), List.of(increment.segment()), () -> {});
      tree = new LsmTree(shardHolds, settings);
      tree.startFrom(manifest);
    }

    Segment segment() {
      return increment.segment();
    }

    public long after() {
      return increment.after();
    }

    public long through() {
      return increment.through();
    }

    /** The stores that have a run, in order. */
    public long[] stores() {
      return manifest.stores();
    }

    /** Gives the hash of each row's key. */
    long[] keyHashes(long store) {
      LongArrayList hashes = new LongArrayList();
      layoutOf(store)
          .ifPresent(
              layout -> tree.latestSources(store, layout).readKeyHashes(0, Positions.END, hashes));
      return hashes.toArray();
    }

    /** Empty if the store has no run. */
    public Optional<Layout> layoutOf(long store) {
      return manifest.layoutOf(store);
    }

    /** Empty if the store has no run. */
    public Optional<Snapshot> rowsOf(long store) {
      return layoutOf(store).map(layout -> tree.open(store, layout).latest());
    }
  }
}
