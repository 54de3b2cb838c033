package dev.dunlin.store;

import java.util.Comparator;
import java.util.List;

/** Chooses which runs to write again as one. */
final class MergePolicy {
  private static final int FAN_IN = 5;

  /** A merge must make a run this many times its largest input, which bounds the rewriting. */
  private static final int GROWTH = 3;

  /** Expiry reads the oldest runs again and again, so no run may hold much of a table's time. */
  private static final int AGING_RUNS_MIN = 6;

  private MergePolicy() {}

  /** Some of the idle runs, or none. */
  static List<Run> choose(List<Run> runs, boolean wantsFilters, boolean isAging) {
    List<Run> idle =
        runs.stream()
            .filter(run -> !run.isBusy)
            .sorted(Comparator.comparingLong(run -> run.writtenRows))
            .toList();
    long liveRows = runs.stream().mapToLong(Run::liveRows).sum();
    List<Run> alike = alike(idle, isAging ? liveRows / AGING_RUNS_MIN : Long.MAX_VALUE);
    if (!alike.isEmpty()) {
      return alike;
    }
    if (idle.size() == runs.size()
        && runs.stream().mapToLong(run -> run.negativeRows).sum() > liveRows / 5) {
      return idle;
    }
    return idle.stream()
        .filter(run -> run.goneRows > run.liveRows() || (wantsFilters && run.filter == null))
        .limit(1)
        .toList();
  }

  /** The smallest runs, as many as keep to the growth and to a size. */
  private static List<Run> alike(List<Run> ascending, long rowsMax) {
    int chosen = 0;
    long rows = 0;
    for (int count = 1; count <= ascending.size(); count++) {
      long largest = ascending.get(count - 1).writtenRows;
      rows += largest;
      if (count >= FAN_IN && rows >= GROWTH * largest && rows <= rowsMax) {
        chosen = count;
      }
    }
    return ascending.subList(0, chosen);
  }
}
