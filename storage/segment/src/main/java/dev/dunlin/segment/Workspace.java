package dev.dunlin.segment;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The arrays in which rows are sorted and encoded. They are lent out again, since new ones would be
 * a third of a node's garbage, and would never be in the processor's cache.
 */
final class Workspace {
  private static final long KEPT_CELLS_MAX =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128) / Long.BYTES;

  /** Those that are not lent. There are as many as were ever in use at once. */
  private static final Deque<Workspace> FREE = new ConcurrentLinkedDeque<>();

  final PositionSort sort = new PositionSort();
  private long[] cells = {};
  private long[] blockCells = {};
  private int[] ints = {};
  private BlockWriter blocks = new BlockWriter(0);

  private Workspace() {}

  static Workspace borrow() {
    return Objects.requireNonNullElseGet(FREE.pollFirst(), Workspace::new);
  }

  /** One that is never given back is only garbage. */
  void giveBack() {
    if (cells.length <= KEPT_CELLS_MAX) {
      FREE.addFirst(this);
    }
  }

  /** At least so many numbers, of any value. */
  long[] cells(long count) {
    if (cells.length < count) {
      cells =
          new long[Math.toIntExact(Math.max(count, Math.min(count + count / 4, KEPT_CELLS_MAX)))];
    }
    return cells;
  }

  /** The same for one lane of a block. */
  long[] blockCells(int count) {
    if (blockCells.length < count) {
      blockCells = new long[count];
    }
    return blockCells;
  }

  int[] ints(int count) {
    if (ints.length < count) {
      ints = new int[count + count / 4];
    }
    return ints;
  }

  BlockWriter blockWriter(int rowsMax) {
    if (blocks.rowsMax() < rowsMax) {
      blocks = new BlockWriter(rowsMax);
    }
    return blocks;
  }
}
