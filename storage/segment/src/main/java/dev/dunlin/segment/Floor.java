package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.List;

/**
 * Says that the rows of a store's earlier segments no longer count if their time in a column is
 * before this one. See {@link RowSet#discardBefore}.
 */
record Floor(int column, long time) {
  /** Some floors, with the one that a run records if it does. They keep one for each column. */
  static List<Floor> with(List<Floor> floors, RunInfo run) {
    if (run.discardedBefore() == Long.MIN_VALUE) {
      return floors;
    }
    int column = run.layout().timeColumn();
    long time = run.discardedBefore();
    List<Floor> all = new ArrayList<>();
    for (Floor floor : floors) {
      if (floor.column() == column) {
        time = Math.max(time, floor.time());
      } else {
        all.add(floor);
      }
    }
    all.add(new Floor(column, time));
    return all;
  }

  boolean coversAll(RunInfo run) {
    return run.timesIn(column).latest() < time;
  }

  boolean coversAny(RunInfo run) {
    return run.timesIn(column).earliest() < time;
  }
}
