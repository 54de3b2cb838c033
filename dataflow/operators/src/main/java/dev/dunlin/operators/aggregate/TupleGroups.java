package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnFiller;
import dev.dunlin.core.LongColumn;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts the rows of some selections into groups, one selection after another. Groups are numbered
 * through all of them, and each is known by its first row. The arrays serve many batches.
 */
final class TupleGroups {
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  /** The group of each row, for the selections end to end. */
  int[] groupOfRow = {};

  /** Of each group's first row, the place in its selection and the place in the batch. */
  int[] firstPlaces = {};

  int[] firstRows = {};

  /** For each selection, the number after that of its last group. */
  int[] ends = {};

  int groupCount;

  private int[] slots = {};
  private int selectionCount;
  private int rowCount;

  /** Starts again, with room for so many selections and so many rows in all. */
  void reset(int selections, int rows) {
    if (ends.length < selections) {
      ends = new int[2 * selections];
    }
    if (groupOfRow.length < rows) {
      groupOfRow = new int[rows + rows / 2];
      firstPlaces = new int[groupOfRow.length];
      firstRows = new int[groupOfRow.length];
    }
    groupCount = 0;
    selectionCount = 0;
    rowCount = 0;
  }

  /**
   * Takes the next selection. Each of its rows has {@code width} words, which are its group's key.
   */
  void add(int[] rows, long[] words, int width) {
    int bits = 1 + Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
    int mask = (1 << bits) - 1;
    if (slots.length <= mask) {
      slots = new int[mask + 1];
    } else {
      Arrays.fill(slots, 0, mask + 1, 0);
    }
    for (int at = 0; at < rows.length; at++) {
      long hash = 0;
      for (int word = at * width; word < (at + 1) * width; word++) {
        hash = (Long.rotateLeft(hash, Integer.SIZE) + words[word]) * SCATTER;
      }
      int slot = (int) (((hash ^ (hash >>> Integer.SIZE)) * SCATTER) >>> (Long.SIZE - bits));
      // A slot has a group's number plus one.
      while (slots[slot] != 0 && !isSame(words, width, at, firstPlaces[slots[slot] - 1])) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        firstPlaces[groupCount] = at;
        firstRows[groupCount] = rows[at];
        slots[slot] = ++groupCount;
      }
      groupOfRow[rowCount + at] = slots[slot] - 1;
    }
    rowCount += rows.length;
    ends[selectionCount++] = groupCount;
  }

  /** Keeps only the groups whose weights are not zero, and gives those. Rows lose their groups. */
  long[] retain(long[] weights) {
    int kept = 0;
    for (int selection = 0, group = 0; selection < selectionCount; selection++) {
      for (; group < ends[selection]; group++) {
        firstPlaces[kept] = firstPlaces[group];
        firstRows[kept] = firstRows[group];
        weights[kept] = weights[group];
        kept += weights[group] == 0 ? 0 : 1;
      }
      ends[selection] = kept;
    }
    groupCount = kept;
    return kept == weights.length ? weights : Arrays.copyOf(weights, kept);
  }

  /** Each group's cell in one of the selections' columns. */
  Column cells(List<Selection> selections, int place) {
    ColumnFiller filler =
        new ColumnFiller(
            selections.getFirst().columns()[place].column instanceof LongColumn, groupCount);
    for (int at = 0; at < selectionCount; at++) {
      SharedColumn source = selections.get(at).columns()[place];
      filler.gather(source.column, source.isWhole ? firstRows : firstPlaces, start(at), ends[at]);
    }
    return filler.column();
  }

  /** The number of each group's operator. */
  Column operators(List<Selection> selections) {
    long[] numbers = new long[groupCount];
    for (int at = 0; at < selectionCount; at++) {
      Arrays.fill(numbers, start(at), ends[at], selections.get(at).operator());
    }
    return new LongColumn(numbers);
  }

  private int start(int selection) {
    return selection == 0 ? 0 : ends[selection - 1];
  }

  private static boolean isSame(long[] words, int width, int row, int other) {
    long difference = 0;
    for (int word = 0; word < width; word++) {
      difference |= words[row * width + word] ^ words[other * width + word];
    }
    return difference == 0;
  }
}
