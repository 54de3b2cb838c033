package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.List;

/**
 * A cutoff that a run records. Like a range tombstone, it holds for that run and for the store's
 * earlier ones, and not for rows that are added later.
 *
 * @param runCount how many of the store's runs it holds for, from the oldest on
 */
record StoredCutoff(Cutoff cutoff, int runCount) {
  /** Those of a store's runs, which come oldest first, but for the ones that a later one covers. */
  static List<StoredCutoff> among(List<Run> runs) {
    List<StoredCutoff> found = new ArrayList<>(0);
    for (int place = 0; place < runs.size(); place++) {
      RunInfo run = runs.get(place).info;
      if (run.discardedBefore() > Long.MIN_VALUE) {
        Cutoff cutoff = new Cutoff(run.layout().timeColumn(), run.discardedBefore());
        found.removeIf(earlier -> cutoff.covers(earlier.cutoff));
        found.add(new StoredCutoff(cutoff, place + 1));
      }
    }
    return found;
  }
}
