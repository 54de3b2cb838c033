package dev.dunlin.store;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The keys that a lookup wants, as points on the circle of {@link Arc arcs}. A store gives every
 * row whose key is on one of them, which now and then is a row more than was wanted.
 */
public final class Probe {
  private final long[] hashes;
  private final long[] points;

  /** Takes the {@link Hashing hashes} of the keys. */
  public Probe(LongStream hashes) {
    this.hashes = hashes.distinct().toArray();
    points = Arrays.stream(this.hashes).map(Probe::point).sorted().distinct().toArray();
  }

  /** Each once. */
  public long[] hashes() {
    return hashes;
  }

  public void forEachArc(Consumer<Arc> action) {
    for (long point : points) {
      action.accept(new Arc(point, point + 1));
    }
  }

  /** The rows whose cells in these columns hash onto its points. */
  public Batch select(Batch rows, List<Integer> columns) {
    return Hashing.within(
        rows, rows.columns(columns), hash -> Arrays.binarySearch(points, point(hash)) >= 0);
  }

  private static long point(long hash) {
    return hash & (Arc.TURN - 1);
  }
}
