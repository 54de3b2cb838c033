package dev.dunlin.dataflow.prefilter;

import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.operators.state.KeyTable;

/**
 * How near each group of one busy cell is to its bound, at four bytes a group. With these, a row
 * costs one look for each member that takes it, however many rows its cell has. The cell's rows are
 * read only when a group may have reached its bound, or loses a row after that.
 *
 * <p>A group's <em>progress</em> is an upper bound, in parts of which {@link #UNSURE} make up its
 * bound. Deletes do not lower it. A look at the rows makes it exact again.
 */
final class GroupCounters implements KeyTable.Sized {
  /** The group may be at its bound, or may have been before the change. */
  static final int UNSURE = 1 << 10;

  /** The group was at its bound before the change, and has only gained rows. */
  static final int REACHED = UNSURE + 1;

  private static final int PROGRESS_BITS = 11;
  private static final int PROGRESS_MASK = (1 << PROGRESS_BITS) - 1;

  /** A member's later windows in a cell have no counters, and are always {@link #UNSURE}. */
  private static final int WINDOWS_MAX = 1 << 11;

  private static final int UNCOUNTED = 0;
  private static final int SLOTS_MIN = 16;
  private static final int SLOTS_PER_CACHE_LINE = 16;
  private static final int SCATTER = 0x9E3779B9;
  private static final int OVERHEAD_BYTES = 48;

  private final long window;

  /** A value that this row has never counts as a new distinct one. */
  final int usualRow;

  /** Linear probing. A slot is 0, or has a group's number above its progress. */
  private int[] slots = new int[SLOTS_MIN];

  private int size;
  private boolean hasUnsure;

  GroupCounters(long window, int usualRow) {
    this.window = window;
    this.usualRow = usualRow;
  }

  /**
   * The progress that an amount of a total stands for, rounded up. Distinct values are counted
   * without the usual one.
   */
  static int progressOf(GroupBound.Total total, double amount) {
    long least = total.isDistinct() ? total.least() - 1 : total.least();
    return amount <= 0 ? 0 : (int) Math.min(UNSURE, amount * UNSURE / (double) least + 1);
  }

  @Override
  public long bytes() {
    return OVERHEAD_BYTES + (long) Integer.BYTES * slots.length;
  }

  /** Reads its memory, so that the cache misses of many cells overlap. The result means nothing. */
  int touch() {
    int read = 0;
    for (int slot = 0; slot < slots.length; slot += SLOTS_PER_CACHE_LINE) {
      read += slots[slot];
    }
    return read;
  }

  /** Counts a row, and says whether one of its groups may be at its bound, with or without it. */
  boolean add(Bounds bounds, RowPool pool, int row) {
    long time = pool.value(row, bounds.timeColumn());
    long weight = pool.weight(row);
    int highest = 0;
    for (int word = 0; word < bounds.maskWords; word++) {
      for (long bits = pool.mask(row, word); bits != 0; bits &= bits - 1) {
        int member = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int group = groupOf(bounds, member, time);
        int progress = get(group);
        if (weight < 0) {
          progress = Math.min(UNSURE, progress);
        } else if (progress < UNSURE) {
          progress = Math.min(UNSURE, progress + stepOf(bounds.totals[member], pool, row, weight));
        }
        set(group, progress);
        highest = Math.max(highest, progress);
        hasUnsure |= progress == UNSURE;
      }
    }
    return highest >= UNSURE;
  }

  /** Whether a row has left a group unsure since the last call, so that its cell will be read. */
  boolean takeUnsure() {
    boolean had = hasUnsure;
    hasUnsure = false;
    return had;
  }

  /** The number of a member's group that has a time. */
  int groupOf(Bounds bounds, int member, long time) {
    long place = (time - window) / bounds.strides[member];
    return place < 0 || place >= WINDOWS_MAX ? UNCOUNTED : 1 + member * WINDOWS_MAX + (int) place;
  }

  int get(int group) {
    return group == UNCOUNTED ? UNSURE : slots[slotOf(group)] & PROGRESS_MASK;
  }

  void set(int group, int progress) {
    int slot = slotOf(group);
    boolean isNew = slots[slot] == 0;
    if (group == UNCOUNTED || (isNew && progress == 0)) {
      return;
    }
    slots[slot] = group << PROGRESS_BITS | progress;
    if (isNew && 4 * ++size > 3 * slots.length) {
      int[] old = slots;
      slots = new int[2 * old.length];
      for (int entry : old) {
        if (entry != 0) {
          slots[slotOf(entry >>> PROGRESS_BITS)] = entry;
        }
      }
    }
  }

  /** One counter serves all of a member's totals, so a row adds the most that it adds to any. */
  private int stepOf(GroupBound.Total[] totals, RowPool pool, int row, long weight) {
    int step = 0;
    for (GroupBound.Total total : totals) {
      int column = total.column();
      double amount = (double) weight;
      if (total.isDistinct()) {
        amount = pool.value(row, column) == pool.value(usualRow, column) ? 0 : 1;
      } else if (column != GroupBound.Total.ROWS) {
        amount *= (double) Bounds.share(pool.value(row, column));
      }
      step = Math.max(step, progressOf(total, amount));
    }
    return step;
  }

  private int slotOf(int group) {
    int mask = slots.length - 1;
    int slot = (group * SCATTER) >>> Integer.numberOfLeadingZeros(mask);
    while (slots[slot] != 0 && slots[slot] >>> PROGRESS_BITS != group) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
