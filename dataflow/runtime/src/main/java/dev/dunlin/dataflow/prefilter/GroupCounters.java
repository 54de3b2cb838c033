package dev.dunlin.dataflow.prefilter;

import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.operators.state.KeyTable;
import java.util.Arrays;

/**
 * How near each group of a busy cell is to its bound, at four bytes a group. With these, a row
 * costs one look for each member that takes it, however many rows its cell has. The cell's rows are
 * read only when a group may have reached its bound, or loses a row after that.
 *
 * <p>A group's <em>progress</em> is an upper bound, in parts of which {@link #UNSURE} make up its
 * bound. Deletes do not lower it. A look at the rows makes it exact again.
 *
 * <p>One instance serves all cells of a cache, and works on the one that was last {@linkplain
 * #select selected}. A cell's counters are a hash table in a {@link Regions region}.
 */
final class GroupCounters {
  /** The group may be at its bound, or may have been before the change. */
  static final int UNSURE = 1 << 10;

  /** The group was at its bound before the change, and has only gained rows. */
  static final int REACHED = UNSURE + 1;

  // What the groups of a row may be after it. Each implies those before it.
  static final int BELOW_BOUNDS = 0;
  static final int AT_BOUND = 1;
  static final int NEEDS_ROWS = 2;

  /** How many of a cell's numbers it takes. */
  static final int NUMBERS = 2;

  private static final int PROGRESS_BITS = 11;
  private static final int PROGRESS_MASK = (1 << PROGRESS_BITS) - 1;

  /** A member's later windows in a cell have no counters, and are always {@link #UNSURE}. */
  private static final int WINDOWS_MAX = (1 << 11) - 1;

  private static final int UNCOUNTED = 0;
  private static final int SLOTS_MIN = 2 * Regions.LINE_INTS;
  private static final int SCATTER = 0x9E3779B9;

  private final Bounds bounds;
  private final RowPool pool;
  private final KeyTable cells;
  private final Regions regions = new Regions();

  /** The cell's number that has its region. The next has its usual row above its count of groups. */
  private final int firstNumber;

  private final GroupBound.Total[] sorts;

  /** By member and then by sort, the progress that an amount of 1 stands for, or 0. */
  private final double[] scales;

  /** By sort, what the row in hand adds. */
  private final double[] amounts;

  // Of the selected cell. Linear probing: a slot is 0, or has a group's number above its progress.
  private int cell;
  private long window;
  private int[] page = {};
  private int start;
  private int mask;

  GroupCounters(Bounds bounds, RowPool pool, KeyTable cells, int firstNumber) {
    this.bounds = bounds;
    this.pool = pool;
    this.cells = cells;
    this.firstNumber = firstNumber;
    sorts = bounds.lowest.toArray(GroupBound.Total[]::new);
    amounts = new double[sorts.length];
    scales = new double[bounds.totals.length * sorts.length];
    for (int member = 0; member < bounds.totals.length; member++) {
      for (GroupBound.Total total : bounds.totals[member]) {
        int at = member * sorts.length + bounds.sortOf(total);
        scales[at] = Math.max(scales[at], scaleOf(total));
      }
    }
  }

  /** The progress that an amount of a total stands for, rounded up. */
  static int progressOf(GroupBound.Total total, double amount) {
    return roundUp(Math.max(0, amount) * scaleOf(total));
  }

  /** Distinct values are counted without the usual one. */
  private static double scaleOf(GroupBound.Total total) {
    return (double) UNSURE / (double) (total.isDistinct() ? total.least() - 1 : total.least());
  }

  private static int roundUp(double progress) {
    return Math.min(UNSURE, (int) Math.ceil(progress));
  }

  long bytes() {
    return regions.bytes();
  }

  /** Gives a cell its counters, all at 0, and selects it. */
  void create(int newCell, long itsWindow, int usualRow) {
    cells.setNumber(newCell, firstNumber, regions.allocate(SLOTS_MIN));
    cells.setNumber(newCell, firstNumber + 1, (long) usualRow << Integer.SIZE);
    select(newCell, itsWindow);
  }

  void release(int oldCell) {
    regions.free(cells.number(oldCell, firstNumber));
  }

  /** Takes a cell that has counters. */
  void select(int next, long itsWindow) {
    cell = next;
    window = itsWindow;
    long region = cells.number(next, firstNumber);
    page = regions.pageOf(region);
    start = Regions.startOf(region);
    mask = Regions.lengthOf(region) - 1;
  }

  /** A value that this row has never counts as a new distinct one. */
  int usualRow() {
    return (int) (cells.number(cell, firstNumber + 1) >> Integer.SIZE);
  }

  /** Reads a cell's counters, so that many cells' cache misses overlap. The result means nothing. */
  int touch(int other) {
    return regions.touch(cells.number(other, firstNumber));
  }

  /** Counts a row, and says what the worst of its groups may be, with or without it. */
  int add(int row) {
    long time = pool.value(row, bounds.timeColumn());
    long weight = pool.weight(row);
    measure(row, weight);
    // A delete may take a group below its bound again.
    int progressMax = weight < 0 ? UNSURE : REACHED;
    int worst = BELOW_BOUNDS;
    for (int word = 0; word < bounds.maskWords; word++) {
      for (long bits = pool.mask(row, word); bits != 0; bits &= bits - 1) {
        int member = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int group = groupOf(member, time);
        int progress = UNSURE;
        if (group != UNCOUNTED) {
          int slot = slotOf(group);
          int before = page[slot] & PROGRESS_MASK;
          progress =
              Math.min(progressMax, Math.max(before, Math.min(UNSURE, before + stepOf(member))));
          put(slot, group, progress);
        }
        if (progress >= UNSURE) {
          worst = Math.max(worst, progress == UNSURE ? NEEDS_ROWS : AT_BOUND);
        }
      }
    }
    return worst;
  }

  /** The number of a member's group that has a time. */
  int groupOf(int member, long time) {
    long place = (time - window) / bounds.strides[member];
    return place < 0 || place >= WINDOWS_MAX ? UNCOUNTED : 1 + member * WINDOWS_MAX + (int) place;
  }

  int get(int group) {
    return group == UNCOUNTED ? UNSURE : page[slotOf(group)] & PROGRESS_MASK;
  }

  void set(int group, int progress) {
    if (group != UNCOUNTED) {
      put(slotOf(group), group, progress);
    }
  }

  private void put(int slot, int group, int progress) {
    // No processor could predict which groups are new. Entries are positive.
    int isNew = (page[slot] - 1) >>> (Integer.SIZE - 1);
    page[slot] = group << PROGRESS_BITS | progress;
    if ((int) cells.addNumber(cell, firstNumber + 1, isNew) > mask / 4 * 3) {
      grow();
    }
  }

  private void grow() {
    int[] entries = Arrays.copyOfRange(page, start, start + mask + 1);
    release(cell);
    cells.setNumber(cell, firstNumber, regions.allocate(2 * entries.length));
    select(cell, window);
    for (int entry : entries) {
      if (entry != 0) {
        page[slotOf(entry >>> PROGRESS_BITS)] = entry;
      }
    }
  }

  private void measure(int row, long weight) {
    for (int sort = 0; sort < sorts.length; sort++) {
      int column = sorts[sort].column();
      double amount = (double) Math.max(0, weight);
      if (sorts[sort].isDistinct()) {
        boolean isUsual = pool.value(row, column) == pool.value(usualRow(), column);
        amount = isUsual || weight < 0 ? 0 : 1;
      } else if (column != GroupBound.Total.ROWS) {
        amount *= (double) Bounds.share(pool.value(row, column));
      }
      amounts[sort] = amount;
    }
  }

  /** One counter serves all of a member's totals, so a row adds the most that it adds to any. */
  private int stepOf(int member) {
    int step = 0;
    for (int sort = 0, at = member * amounts.length; sort < amounts.length; sort++) {
      step = Math.max(step, roundUp(amounts[sort] * scales[at + sort]));
    }
    return step;
  }

  /** Its place in the page. */
  private int slotOf(int group) {
    int slot = (group * SCATTER) >>> Integer.numberOfLeadingZeros(mask);
    // One test, which is nearly always false, finds both an empty slot and the group's own.
    while (Math.min(page[start + slot], (page[start + slot] >>> PROGRESS_BITS) ^ group) != 0) {
      slot = (slot + 1) & mask;
    }
    return start + slot;
  }
}
