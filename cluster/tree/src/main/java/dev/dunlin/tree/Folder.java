package dev.dunlin.tree;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;

/**
 * Folds the sections that leave a node, but rests a lane where folding lately gained little. What a
 * root computes never depends on that choice, so threads may share a folder with no lock.
 */
final class Folder {
  private static final int SLOTS = 1024;

  /** Fewer rows than this are cheap to fold, and too few to judge a lane by. */
  private static final int JUDGED_ROWS_MIN = 32;

  /** A fold pays if it removes one row in this many. */
  private static final int GAIN_DIVISOR = 8;

  /** A key that turns hot in a resting lane goes unfolded for at most this many sections. */
  private static final int REST_SECTIONS = 7;

  // Lanes come and go, so this is a cache of fixed size. A lane that is not in it gets folded.
  private final long[] lanes = new long[SLOTS];
  private final int[] restsLeft = new int[SLOTS];
  private final int[] rowsJudged = new int[SLOTS];

  LaneRows fold(int route, int hop, LaneRows rows) {
    Section section = rows.heading();
    int size = rows.size();
    if (section.sumCount() == Section.NO_FOLD || size < 2) {
      return rows;
    }
    long lane = Hashing.combine(Hashing.combine(Hashing.combine(0, route), hop), section.lane());
    int slot = (int) lane & (SLOTS - 1);
    // A sudden growth, as in a storm, ends the rest.
    if (lanes[slot] == lane && restsLeft[slot] > 0 && size / 2 < rowsJudged[slot]) {
      restsLeft[slot]--;
      return rows;
    }
    Batch folded = Folding.fold(rows.toSection().rows(), section.sumCount());
    if (size >= JUDGED_ROWS_MIN && size - folded.size() < size / GAIN_DIVISOR) {
      lanes[slot] = lane;
      restsLeft[slot] = REST_SECTIONS;
      rowsJudged[slot] = size;
    } else if (lanes[slot] == lane) {
      restsLeft[slot] = 0;
    }
    return LaneRows.of(section.withRows(folded));
  }
}
