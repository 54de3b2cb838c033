package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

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
  /**
   * A store's runs, oldest first. Some of {@code all} only record a cutoff.
   *
   * @param ends for each segment, the place in {@code all} after its runs
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
  private record Stored(
      int[] ends, List<Run> all, SavedRuns withRows, List<StoredCutoff> cutoffs) {}

  private final LongPredicate shardHolds;
  private final PageCache cache;
  private final Map<Segment, IntObjectHashMap<Run>> opened = new HashMap<>();
  private LongObjectHashMap<Stored> byStore = new LongObjectHashMap<>();

  /** That of the manifest before, which has nearly the same segments. */
  private LongObjectHashMap<Stored> formerByStore = new LongObjectHashMap<>();

  /** Where each segment was in that one, or -1. */
  private int[] formerPlaces = {};

  private SegmentManifest manifest = SegmentManifest.EMPTY;
  private Users users = new Users(manifest.release());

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
    formerByStore = byStore;
    byStore = new LongObjectHashMap<>(formerByStore.size());
    formerPlaces = next.segments().stream().mapToInt(manifest.segments()::indexOf).toArray();
    users.leave();
    users = new Users(next.release());
    manifest = next;
  }

  /** Keeps the manifest's files open until the result is run, on any thread. */
  Runnable hold() {
    check(users.tryJoin(), "the manifest in use has been released");
    return users::leave;
  }

  /** Those that have rows. */
  SavedRuns runsOf(long store) {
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
      Stored former = formerByStore.remove(store);
      int[] ends = new int[formerPlaces.length];
      for (int at = 0; at < ends.length; at++) {
        int was = formerPlaces[at];
        if (former != null && was >= 0) {
          for (int run = was == 0 ? 0 : former.ends()[was - 1]; run < former.ends()[was]; run++) {
            runs.add(former.all().get(run));
          }
        } else {
          Segment segment = manifest.segments().get(at);
          segment.forEachRun(store, place -> runs.add(open(segment, place, runs)));
        }
        ends[at] = runs.size();
      }
      List<Run> withRows = new ArrayList<>(runs);
      withRows.removeIf(run -> run.info.rowCount() == 0);
      known = new Stored(ends, runs, SavedRuns.of(withRows), StoredCutoff.among(runs));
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
