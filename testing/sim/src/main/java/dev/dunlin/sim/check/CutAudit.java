package dev.dunlin.sim.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ShardId;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares what operators have stored between two cuts, on a shard's owner, its copies, its replays
 * and its two halves. Each store must add up to the same rows, unless its operator has halted. The
 * numbers of stores follow docs/internals/formats.md.
 */
public final class CutAudit {
  private static final int KIND_SHIFT = 56;
  private static final int OPERATOR_KIND = 3;
  private static final int PART_BITS = 24;
  private static final long HALT_PART = (1 << PART_BITS) - 1;

  private record Span(ShardId shard, long after, long through) {}

  /** A digest of each store. Those of two sets of rows add up to that of their sum. */
  private final Map<Span, List<Map<Long, Long>>> copies = new LinkedHashMap<>();

  private final Set<Long> haltedOperators = new HashSet<>();
  private final Set<Long> storesOnEveryShard = new HashSet<>();

  public void add(ShardId shard, LsmTree.Checkpoint delta) {
    SegmentManifest files =
        new SegmentManifest(delta.through(), List.of(Segment.inMemory(delta.runs())), () -> {});
    Map<Long, Long> digests = new HashMap<>();
    for (long store : files.stores()) {
      Layout layout = files.layoutOf(store).orElseThrow();
      if (store >>> KIND_SHIFT != OPERATOR_KIND) {
        continue;
      }
      if ((store & HALT_PART) == HALT_PART) {
        haltedOperators.add(store >>> PART_BITS);
      }
      if (layout.placement().equals(Placement.everywhere())) {
        storesOnEveryShard.add(store);
      }
      files.scan(
          store,
          SegmentSettings.DEFAULT,
          rows -> digests.merge(store, digest(rows, layout.sumCount()), Long::sum));
    }
    copies
        .computeIfAbsent(new Span(shard, delta.after(), delta.through()), _ -> new ArrayList<>())
        .add(digests);
  }

  /** The most copies that it has of one shard's span. */
  public int mostCopies() {
    return copies.values().stream().mapToInt(List::size).max().orElse(0);
  }

  /** Throws if any two copies differ. */
  public void compare() {
    copies.forEach((span, all) -> {
      all.stream().skip(1).forEach(other -> compare(span, all.getFirst(), other));
      List<Map<Long, Long>> halves =
          span.shard().halves().stream()
              .flatMap(half ->
                  copies
                      .getOrDefault(new Span(half, span.after(), span.through()), List.of())
                      .stream()
                      .limit(1))
              .toList();
      if (halves.size() == 2) {
        Map<Long, Long> whole = new TreeMap<>(halves.getFirst());
        halves
            .getLast()
            .forEach((store, digest) ->
                whole.merge(
                    store,
                    digest,
                    (left, right) -> storesOnEveryShard.contains(store) ? left : left + right));
        compare(span, all.getFirst(), whole);
      }
    });
  }

  private void compare(Span span, Map<Long, Long> one, Map<Long, Long> other) {
    Set<Long> stores = new TreeSet<>(one.keySet());
    stores.addAll(other.keySet());
    stores.removeIf(store -> haltedOperators.contains(store >>> PART_BITS));
    for (long store : stores) {
      if (!one.getOrDefault(store, 0L).equals(other.getOrDefault(store, 0L))) {
        throw Invariant.RUNNERS_AGREE.violated(
            "two copies of %s differ in store %x".formatted(span, store));
      }
    }
  }

  private static long digest(Batch rows, int sumCount) {
    int keyCount = rows.width() - sumCount;
    long[] hashes = Hashing.hash(rows.columns().subList(0, keyCount), rows.size());
    long digest = 0;
    for (int row = 0; row < rows.size(); row++) {
      digest += Hashing.combine(hashes[row], -1) * rows.weights()[row];
      for (int place = keyCount; place < rows.width(); place++) {
        Column sums = rows.column(place);
        // Sums of other types are left to the comparison of results.
        digest +=
            sums instanceof LongColumn longs
                ? Hashing.combine(hashes[row], place) * longs.values()[row]
                : 0;
      }
    }
    return digest;
  }
}
