package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * Sorts positions, and notes where each came from. They are hashes, so one pass into buckets nearly
 * sorts them. Any other longs take a few more. Its arrays serve again for the next call.
 */
final class PositionSort {
  private static final int INSERTION_SORT_MAX = 24;

  private int[] order = {};
  private int[] unsortedOrder = {};
  private int[] ends = {};

  /** The first and last places of the buckets that are too full for an insertion sort. */
  private final IntArrayList crowded = new IntArrayList();

  /**
   * Sorts the {@code count} positions from {@code at} on, and may change as many from {@code
   * spareAt} on. Returns an array that starts with their former places.
   */
  int[] sort(long[] cells, int at, int spareAt, int count) {
    if (order.length < count) {
      order = new int[count + count / 4];
      unsortedOrder = new int[order.length];
      ends = new int[2 * order.length + 2];
    }
    for (int place = 0; place < count; place++) {
      order[place] = place;
    }
    if (count > INSERTION_SORT_MAX) {
      crowded.add(0, count);
    }
    while (!crowded.isEmpty()) {
      int to = crowded.removeLast();
      distribute(cells, at, spareAt, crowded.removeLast(), to);
    }
    insertionSort(cells, at, count);
    return order;
  }

  private void distribute(long[] cells, int at, int spareAt, int from, int to) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int place = from; place < to; place++) {
      least = Math.min(least, cells[at + place]);
      most = Math.max(most, cells[at + place]);
    }
    if (least == most) {
      return;
    }
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(to - from) - Long.numberOfLeadingZeros(most - least));
    int bucketCount = (int) ((most - least) >>> shift) + 1;
    int[] next = ends;
    Arrays.fill(next, 0, bucketCount, 0);
    System.arraycopy(cells, at + from, cells, spareAt + from, to - from);
    System.arraycopy(order, from, unsortedOrder, from, to - from);
    for (int place = from; place < to; place++) {
      next[(int) ((cells[spareAt + place] - least) >>> shift)]++;
    }
    for (int bucket = 0, start = from; bucket < bucketCount; bucket++) {
      int size = next[bucket];
      if (size > INSERTION_SORT_MAX) {
        crowded.add(start, start + size);
      }
      next[bucket] = start;
      start += size;
    }
    for (int place = from; place < to; place++) {
      long position = cells[spareAt + place];
      int target = next[(int) ((position - least) >>> shift)]++;
      cells[at + target] = position;
      order[target] = unsortedOrder[place];
    }
  }

  private void insertionSort(long[] cells, int at, int count) {
    int[] places = order;
    for (int next = 1; next < count; next++) {
      long position = cells[at + next];
      if (cells[at + next - 1] > position) {
        int place = places[next];
        int hole = next;
        for (; hole > 0 && cells[at + hole - 1] > position; hole--) {
          cells[at + hole] = cells[at + hole - 1];
          places[hole] = places[hole - 1];
        }
        cells[at + hole] = position;
        places[hole] = place;
      }
    }
  }
}
