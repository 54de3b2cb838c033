package dev.dunlin.dataflow.prefilter;

import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.operators.state.KeyTable;
import java.util.BitSet;

/**
 * Upper bounds on the totals of all groups in a cell, in a few words. They let most changes pass
 * with no look at the cell's rows, even when the cell as a whole is above the bounds.
 *
 * <p>The members are sorted into <em>classes</em>, which each take about as many rows. For each
 * sort of total a cell has a counter for each class, of the rows that any member of the class
 * takes. Counters only rise, so they hold for the cell both before and after a change. They have 16
 * bits, of which the highest stays clear, so one addition serves four of them.
 */
final class Tallies {
  private static final int COUNTER_BITS = 16;
  private static final int COUNTERS_PER_WORD = Long.SIZE / COUNTER_BITS;
  private static final int WORDS = 2;
  private static final int CLASS_COUNT = WORDS * COUNTERS_PER_WORD;
  private static final long HIGH_BIT = 1L << (COUNTER_BITS - 1);
  private static final long HIGH_BITS = 0x8000_8000_8000_8000L;
  private static final long STEP_MAX = HIGH_BIT - 1;

  /** A sum is counted in units so large that its lowest bound has about this many bits. */
  private static final int BOUND_BITS = 10;

  private final Bounds bounds;
  private final int[] classOfMember;
  private final GroupBound.Total[] sorts;

  /** For each sort, the low bits of a value that its counters round away. */
  private final int[] shifts;

  /** For each sort, the first of a cell's numbers. Distinct values also have the first one seen. */
  private final int[] places;

  /** A cell's numbers for this begin at {@code firstNumber}. */
  Tallies(Bounds bounds, int firstNumber) {
    this.bounds = bounds;
    classOfMember = bounds.spreadOver(CLASS_COUNT);
    sorts = bounds.lowest.toArray(GroupBound.Total[]::new);
    shifts = new int[sorts.length];
    places = new int[sorts.length];
    for (int sort = 0, next = firstNumber;
        sort < sorts.length;
        next += numberCount(sorts[sort++])) {
      int bits = Long.SIZE - Long.numberOfLeadingZeros(sorts[sort].least());
      shifts[sort] = sorts[sort].isDistinct() ? 0 : Math.max(0, bits - BOUND_BITS);
      places[sort] = next;
    }
  }

  /** How many numbers a cell needs. */
  static int numberCount(Bounds bounds) {
    return bounds.lowest.stream().mapToInt(Tallies::numberCount).sum();
  }

  private static int numberCount(GroupBound.Total sort) {
    return WORDS + (sort.isDistinct() ? 1 : 0);
  }

  /** How many words {@link #describe} writes. */
  static int descriptionWords(Bounds bounds) {
    return WORDS * (1 + bounds.lowest.size());
  }

  /**
   * Writes, into words that are zero, what {@link #add} needs of the rows with a mask. First comes
   * a 1 in the counter of each of their classes. Then, for each sort, what takes a counter to its
   * highest bit once it has reached the lowest bound of those members.
   */
  void describe(long[] mask, long[] words, int first) {
    BitSet members = BitSet.valueOf(mask);
    for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
      int word = classOfMember[member] / COUNTERS_PER_WORD;
      int bit = classOfMember[member] % COUNTERS_PER_WORD * COUNTER_BITS;
      words[first + word] |= 1L << bit;
      for (GroupBound.Total total : bounds.members.get(member).totals()) {
        int sort = bounds.sortOf(total);
        long least = total.isDistinct() ? total.least() - 1 : total.least() >>> shifts[sort];
        int at = first + WORDS * (1 + sort) + word;
        long known = (words[at] >>> bit) & ((1L << COUNTER_BITS) - 1);
        words[at] += Math.max(0, HIGH_BIT - Math.min(least, STEP_MAX) - known) << bit;
      }
    }
  }

  /** Counts a row, and says whether one of its groups may have reached its bound. */
  boolean add(KeyTable cells, int cell, boolean isFirstRow, RowPool pool, int row) {
    long[] words = pool.kindWords();
    int description = pool.descriptionOf(row);
    long weight = Math.min(Math.max(pool.weight(row), 0), STEP_MAX);
    long reached = 0;
    for (int sort = 0; sort < sorts.length; sort++) {
      int column = sorts[sort].column();
      long value = column == GroupBound.Total.ROWS ? 1 : pool.value(row, column);
      long step;
      if (sorts[sort].isDistinct()) {
        if (isFirstRow) {
          cells.setNumber(cell, places[sort] + WORDS, value);
        }
        step = value == cells.number(cell, places[sort] + WORDS) ? 0 : Math.min(weight, 1);
      } else {
        long units = (Bounds.share(value) + (1L << shifts[sort]) - 1) >>> shifts[sort];
        step = Math.min(weight * Math.min(units, STEP_MAX), STEP_MAX);
      }
      for (int word = 0; word < WORDS; word++) {
        long counters = cells.number(cell, places[sort] + word) + step * words[description + word];
        long full = counters & HIGH_BITS;
        counters = (counters | (full - (full >>> (COUNTER_BITS - 1)))) & ~HIGH_BITS;
        cells.setNumber(cell, places[sort] + word, counters);
        reached |= counters + words[description + WORDS * (1 + sort) + word];
      }
    }
    return (reached & HIGH_BITS) != 0;
  }
}
