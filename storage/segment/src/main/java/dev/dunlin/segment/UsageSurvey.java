package dev.dunlin.segment;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Works out the {@link SegmentUsage} of a manifest's segments. It goes from the newest to the
 * oldest, since a cutoff holds for the runs before it. It reads only directories.
 */
final class UsageSurvey {
  /** Joining so few runs of a store is not worth a merge of its own. */
  private static final int FEW_RUNS = 3;

  /** The same for a store that expires, whose {@link TimeSlices} a merge would keep apart. */
  private static final int FEW_SLICED_RUNS = 6;

  private static final int CROSSED_PART_MIN = 16;

  private static final class StoreState {
    final boolean isLive;

    /** The latest in the segments that have been surveyed. */
    Cutoff cutoff;

    StoreState(boolean isLive, Cutoff cutoff) {
      this.isLive = isLive;
      this.cutoff = cutoff;
    }
  }

  private final SegmentManifest manifest;
  private final LongPredicate isLive;
  private final boolean isThorough;
  private final LongObjectHashMap<StoreState> states = new LongObjectHashMap<>();

  private UsageSurvey(SegmentManifest manifest, LongPredicate isLive, boolean isThorough) {
    this.isThorough = isThorough;
    this.manifest = manifest;
    this.isLive = isLive;
  }

  /**
   * In the order of the manifest.
   *
   * @param isThorough whether to look at every run, and to count all that a merge could drop by now
   */
  static List<SegmentUsage> of(SegmentManifest manifest, LongPredicate isLive, boolean isThorough) {
    UsageSurvey survey = new UsageSurvey(manifest, isLive, isThorough);
    List<SegmentUsage> usages = new ArrayList<>();
    for (int place = manifest.segments().size() - 1; place >= 0; place--) {
      usages.add(survey.usageOf(place));
    }
    return usages.reversed();
  }

  private SegmentUsage usageOf(int segmentPlace) {
    Segment segment = manifest.segments().get(segmentPlace);
    Directory runs = segment.directory();
    StoreSample sample = isThorough ? StoreSample.all(runs) : runs.sample();
    double deadBytes = 0;
    double expiringBytes = 0;
    double expiredBytes = 0;
    double retractionBytes = runs.retractionBytes();
    boolean lacksBounds = false;
    for (StoreSample.Member member : sample.members()) {
      long store = runs.store(member.from());
      StoreState state = stateOf(store, segmentPlace);
      double storeDeadBytes = 0;
      long crossedBytes = 0;
      for (int place = member.to() - 1; place >= member.from(); place--) {
        Cutoff cutoff = state.cutoff;
        if (runs.discardedBefore(place) > cutoff.time()
            && (cutoff.isNone() || cutoff.column() == runs.timeColumn(place))) {
          cutoff = new Cutoff(runs.timeColumn(place), runs.discardedBefore(place));
          state.cutoff = cutoff;
        }
        long ownLength = runs.offset(place + 1) - runs.offset(place);
        double length = member.scale() * (double) ownLength;
        boolean hasBounds = !cutoff.isNone() && cutoff.column() == runs.timeColumn(place);
        double expiredShare = hasBounds ? runs.times(place).shareBefore(cutoff.time()) : 0;
        if (!state.isLive || expiredShare == 1) {
          storeDeadBytes += length;
          retractionBytes -= member.scale() * runs.retractionBytes(place);
        } else if (!cutoff.isNone()) {
          expiringBytes += length;
          crossedBytes += expiredShare > 0 ? ownLength : 0;
          expiredBytes += runs.hidesExpiry(ownLength) ? 0 : expiredShare * length;
          // It is from before the retention. Only a merge can tell which of its rows have expired.
          lacksBounds |=
              !hasBounds
                  && length > 0
                  && manifest.layoutOf(store).orElseThrow().timeColumn() == cutoff.column();
        }
      }

      // While the horizon crosses a store's runs, the rest of them will follow soon.
      if (!isThorough
          && crossedBytes * CROSSED_PART_MIN
              > runs.offset(member.to()) - runs.offset(member.from())) {
        expiringBytes += storeDeadBytes;
        expiredBytes += storeDeadBytes;
      } else {
        deadBytes += storeDeadBytes;
      }
    }
    return new SegmentUsage(
        segment.length(),
        Math.round(deadBytes),
        Math.max(0, retractionBytes),
        Math.round(expiringBytes),
        (long) expiredBytes,
        lacksBounds || segment.isMixed() || hasSplinters(runs, segmentPlace));
  }

  private StoreState stateOf(long store, int segmentPlace) {
    StoreState state = states.get(store);
    if (state == null) {
      List<Cutoff> later = manifest.cutoffsFrom(segmentPlace + 1, store);
      state = new StoreState(isLive.test(store), later.isEmpty() ? Cutoff.NONE : later.getLast());
      states.put(store, state);
    }
    return state;
  }

  /**
   * Whether a store has too many runs in a segment, or reads have spent more on its several runs
   * than it would take to join them and copy the rest.
   */
  private boolean hasSplinters(Directory runs, int segmentPlace) {
    if (runs.mostRunsOfAStore() > MergePolicy.RUNS_OF_A_STORE_MAX) {
      return true;
    }
    long copyCostRows = runs.offset(runs.size()) / Merge.COPIED_BYTES_FOR_EACH_ROW;
    if (runs.mostRunsOfAStore() <= FEW_RUNS || runs.visitCost() <= copyCostRows) {
      return false;
    }
    long lossRows = 0;
    for (int from = 0, to; from < runs.size(); from = to) {
      to = runs.endOfStore(from);
      long visitCost = 0;
      for (int place = from; place < to; place++) {
        visitCost += runs.visitCost(place);
      }
      if (visitCost > 0
          && to - from > FEW_RUNS
          && (to - from > FEW_SLICED_RUNS
              || stateOf(runs.store(from), segmentPlace - 1).cutoff.isNone())) {
        for (int place = from; place < to; place++) {
          visitCost -= runs.rowCount(place);
        }
        lossRows += Math.max(0, visitCost);
      }
    }
    return lossRows > copyCostRows;
  }
}
