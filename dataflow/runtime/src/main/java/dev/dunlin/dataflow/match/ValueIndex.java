package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import java.util.BitSet;

/**
 * Sorts rows into classes by one value, so that each of some comparisons is true for whole classes.
 * It is immutable once its comparisons have been added.
 */
sealed interface ValueIndex permits EqualityIndex, RangeIndex {
  /** The class of NULLs and errors, which meet no comparison. */
  int MARKED = 0;

  int classCount();

  /** The classes that meet one of its comparisons, in a set that the caller may change. */
  BitSet classesOf(Comparison comparison);

  /** The class of each row. */
  int[] classify(Batch batch);

  /** Moves the rows whose cells are marked into their class. */
  static int[] withMarks(Column column, int[] classes) {
    byte[] marks = column.marks();
    for (int row = 0; marks != null && row < marks.length; row++) {
      classes[row] = marks[row] == Marks.VALUE ? classes[row] : MARKED;
    }
    return classes;
  }
}
