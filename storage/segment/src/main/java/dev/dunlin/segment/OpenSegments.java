package dev.dunlin.segment;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.procedures.ObjectProcedure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** The manifest that an LSM tree reads, and the runs of it that have been needed. */
final class OpenSegments {
  /** A store's runs, oldest first. Some of {@code all} only record a cutoff. */
  private record Stored(List<Run> all, List<Run> withRows, List<StoredCutoff> cutoffs) {}

  private final LongPredicate shardHolds;
  private final PageCache cache;
  private final Map<Segment, IntObjectHashMap<Run>> opened = new HashMap<>();
  private final LongObjectHashMap<Stored> byStore = new LongObjectHashMap<>();
  private SegmentManifest manifest = SegmentManifest.EMPTY;

  OpenSegments(LongPredicate shardHolds, PageCache cache) {
    this.shardHolds = shardHolds;
    this.cache = cache;
  }

  SegmentManifest manifest() {
    return manifest;
  }

  /** Runs of the segments that stay keep their cached pages. */
  void switchTo(SegmentManifest next) {
    for (Segment segment : manifest.segments()) {
      IntObjectHashMap<Run> runs =
          next.segments().contains(segment) ? null : opened.remove(segment);
      if (runs != null) {
        runs.values().forEach((ObjectProcedure<Run>) Run::close);
      }
    }
    byStore.clear();
    manifest.release().run();
    manifest = next;
  }

  /** Those that have rows. */
  List<Run> runsOf(long store) {
    return stored(store).withRows();
  }

  /** Adds the cutoffs that a store's runs record. */
  void addCutoffs(long store, Cutoffs into) {
    Stored stored = stored(store);
    for (StoredCutoff each : stored.cutoffs()) {
      into.add(each.cutoff(), stored.all().subList(0, each.runCount()));
    }
  }

  private Stored stored(long store) {
    Stored known = byStore.get(store);
    if (known == null) {
      List<Run> runs = new ArrayList<>();
      for (Segment segment : manifest.segments()) {
        segment.forEachRun(store, place -> runs.add(open(segment, place, runs)));
      }
      List<Run> withRows = new ArrayList<>(runs);
      withRows.removeIf(run -> run.info.rowCount() == 0);
      known = new Stored(runs, withRows, StoredCutoff.among(runs));
      byStore.put(store, known);
    }
    return known;
  }

  private Run open(Segment segment, int place, List<Run> earlier) {
    IntObjectHashMap<Run> runs = opened.computeIfAbsent(segment, _ -> new IntObjectHashMap<>());
    Run run = runs.get(place);
    if (run == null) {
      RunInfo info = segment.directory().run(place);
      // A store's runs nearly always have one layout, which is several objects.
      Layout shared = earlier.isEmpty() ? info.layout() : earlier.getLast().info.layout();
      run =
          new Run(
              segment,
              place,
              shared.equals(info.layout()) ? info.with(shared, info.discardedBefore()) : info,
              shardHolds,
              cache);
      runs.put(place, run);
    }
    return run;
  }
}
