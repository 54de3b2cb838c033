package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Marks;
import java.util.List;

/**
 * Leaves the old row of a replace out of a relation's changes. A subscriber is told only the new
 * one, so the old one would be encoded, kept, sent and decoded for nothing.
 *
 * <p>A shard may do that by itself. If it takes back a key's row and gives another, it holds that
 * key at both versions. Then no other shard does, and whatever those give for the key cancels.
 */
public final class Replaces {
  /** The weight of a row that replaces the one with its key. No other change has it. */
  public static final long WEIGHT = 0;

  private static final int NO_OTHER = 0;
  private static final int SEVERAL = -1;

  private Replaces() {}

  /** All of one shard's changes to a relation in one version, with its replaces made short. */
  public static Batch mark(Batch changes, List<Integer> key) {
    if (!changes.hasDeletes()) {
      return changes;
    }
    int[] first = Grouping.firstRows(changes.columns(key), changes.size());
    int[] second = new int[first.length];
    for (int row = 0; row < first.length; row++) {
      if (first[row] != row) {
        second[first[row]] = second[first[row]] == NO_OTHER ? row : SEVERAL;
      }
    }
    long[] weights = changes.weights().clone();
    boolean hasErrors = changes.hasErrors();
    boolean[] isGone = new boolean[weights.length];
    for (int row = 0; row < weights.length; row++) {
      int other = second[row];
      if (other > 0 && isReplace(changes, row, other, hasErrors)) {
        boolean isUnchanged = changes.sameRow(row, changes, other);
        isGone[row] = isUnchanged || weights[row] < 0;
        isGone[other] = isUnchanged || weights[other] < 0;
        weights[row] = WEIGHT;
        weights[other] = WEIGHT;
      }
    }
    // The kept rows take the place of the first rows, which are no longer needed.
    int count = 0;
    for (int row = 0; row < weights.length; row++) {
      first[count] = row;
      count += isGone[row] ? 0 : 1;
    }
    return changes.withWeights(weights).gather(first, 0, count);
  }

  /** What a subscriber is told of an error depends on both rows. */
  private static boolean isReplace(Batch changes, int row, int other, boolean hasErrors) {
    long[] weights = changes.weights();
    return Math.abs(weights[row]) == 1
        && weights[other] == -weights[row]
        && !(hasErrors
            && (Marks.isError(changes.worstMark(row)) || Marks.isError(changes.worstMark(other))));
  }
}
