package dev.dunlin.segment;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The segments that add up to a shard's state at a cut, oldest first.
 *
 * @param increments the last of the segments, as far back as none is merged
 * @param release lets go of their files. To be run once, on any thread, after the last read
 */
public record SegmentManifest(
    long cut, List<Segment> segments, List<Increment> increments, Runnable release) {
  public static final SegmentManifest EMPTY = new SegmentManifest(0, List.of(), () -> {});

  /** One that does not say which of its segments are increments. */
  public SegmentManifest(long cut, List<Segment> segments, Runnable release) {
    this(cut, segments, List.of(), release);
  }

  /** The increments that lead here from an earlier cut, unless some have been merged. */
  public Optional<List<Increment>> since(long earlierCut) {
    List<Increment> later =
        increments.stream().dropWhile(increment -> increment.after() < earlierCut).toList();
    long start = later.isEmpty() ? cut : later.getFirst().after();
    return start == earlierCut ? Optional.of(later) : Optional.empty();
  }

  /** The stores that have a run, in order. */
  public long[] stores() {
    return segments.stream()
        .map(Segment::directory)
        .flatMapToLong(runs -> IntStream.range(0, runs.size()).mapToLong(runs::store))
        .sorted()
        .distinct()
        .toArray();
  }

  public Optional<Layout> layoutOf(long store) {
    for (Segment segment : segments.reversed()) {
      Directory runs = segment.directory();
      int last = runs.placeOf(store + 1) - 1;
      if (last >= 0 && runs.store(last) == store) {
        return Optional.of(runs.run(last).layout());
      }
    }
    return Optional.empty();
  }

  /** Gives all of one store's rows, those of a split's other half too. */
  public void scan(long store, SegmentSettings settings, Consumer<Batch> out) {
    LsmTree tree = new LsmTree(_ -> true, settings);
    tree.startFrom(this);
    layoutOf(store).ifPresent(layout -> tree.open(store, layout).latest().scan(Arc.WHOLE, out));
  }

  /** Whether a store has any rows, even if they have cancelled or expired. */
  boolean hasRows(long store) {
    for (Segment segment : segments.reversed()) {
      Directory runs = segment.directory();
      if (runs.offset(runs.placeOf(store + 1)) > runs.offset(runs.placeOf(store))) {
        return true;
      }
    }
    return false;
  }

  /** See {@link RowSet#discardBefore}. */
  long discardedBefore(long store) {
    long[] latest = {Long.MIN_VALUE};
    for (Segment segment : segments) {
      segment.forEachRun(
          store,
          place -> latest[0] = Math.max(latest[0], segment.directory().discardedBefore(place)));
    }
    return latest[0];
  }

  /** The cutoffs that a store's runs record from some segment on. None covers an earlier one. */
  List<Cutoff> cutoffsFrom(int firstSegment, long store) {
    List<Cutoff> found = new ArrayList<>(0);
    for (Segment segment : segments.subList(firstSegment, segments.size())) {
      Directory runs = segment.directory();
      segment.forEachRun(
          store,
          place -> {
            if (runs.discardedBefore(place) > Long.MIN_VALUE) {
              Cutoff cutoff = new Cutoff(runs.timeColumn(place), runs.discardedBefore(place));
              found.removeIf(cutoff::covers);
              found.add(cutoff);
            }
          });
    }
    return found;
  }
}
