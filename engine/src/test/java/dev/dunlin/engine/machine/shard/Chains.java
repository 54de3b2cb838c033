package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNullElse;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Increment;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Merge;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Gives a shard's deltas in the forms that opening a checkpoint may give them. */
final class Chains {
  private Chains() {}

  /** As saved, or with some neighbours merged. */
  static SegmentManifest open(
      NavigableMap<Long, Segment> chain, long cut, LongPredicate isLive, Random random) {
    List<Segment> segments = new ArrayList<>(chain.headMap(cut, true).values());
    for (int left = segments.isEmpty() ? 0 : random.nextInt(3); left > 0; left--) {
      int from = random.nextInt(segments.size());
      int to = random.nextInt(from, segments.size()) + 1;
      Merge merge =
          new Merge(
              new SegmentManifest(cut, List.copyOf(segments), () -> {}),
              new MergePolicy.Choice(from, to),
              isLive,
              _ -> true,
              SegmentSettings.TINY);
      segments.subList(from, to).clear();
      segments.add(from, Segment.inMemory(merge));
    }
    List<Increment> increments = new ArrayList<>(asSaved(chain, cut).increments());
    int mergedCount = increments.size();
    for (Segment segment : segments.reversed()) {
      if (!segment.equals(increments.get(mergedCount - 1).segment())) {
        break;
      }
      mergedCount--;
    }
    return new SegmentManifest(
        cut, segments, increments.subList(mergedCount, increments.size()), () -> {});
  }

  static SegmentManifest asSaved(NavigableMap<Long, Segment> chain, long cut) {
    List<Increment> increments = new ArrayList<>();
    chain
        .headMap(cut, true)
        .forEach((through, segment) ->
            increments.add(
                new Increment(requireNonNullElse(chain.lowerKey(through), 0L), through, segment)));
    return new SegmentManifest(
        cut, increments.stream().map(Increment::segment).toList(), increments, () -> {});
  }

  /** What each live store but the history adds up to, unless that is nothing. */
  static Map<Long, Object> sum(Segment segment, LongPredicate isLive) {
    Map<Long, Object> sums = new TreeMap<>();
    forEachStore(
        segment,
        (store, layout, rows) -> {
          if (Store.of(store) != Store.CHANGES && isLive.test(store)) {
            sums.put(store, Observations.sum(List.of(rows), layout.sumCount()));
          }
        });
    sums.values().removeIf(Map.of()::equals);
    return sums;
  }

  /** Takes all rows of one store. */
  interface Visitor {
    void accept(long store, Layout layout, Batch rows);
  }

  static void forEachStore(Segment segment, Visitor visitor) {
    SegmentManifest manifest = new SegmentManifest(0, List.of(segment), () -> {});
    for (long store : manifest.stores()) {
      List<Batch> rows = new ArrayList<>();
      manifest.scan(store, SegmentSettings.DEFAULT, rows::add);
      if (!rows.isEmpty()) {
        visitor.accept(store, manifest.layoutOf(store).orElseThrow(), Batch.concat(rows));
      }
    }
  }
}
