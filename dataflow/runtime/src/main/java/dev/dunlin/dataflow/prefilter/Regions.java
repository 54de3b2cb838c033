package dev.dunlin.dataflow.prefilter;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * Lends out <em>regions</em>: ranges of zeroed ints in a few large pages. A million small arrays
 * would each have to be traced and copied by the collector. A page has regions of one length, and
 * goes once they have all been freed. A region is named by a long, which has its page, its
 * start in that, and the logarithm of its length.
 */
final class Regions {
  /** So many fill a line of the processor's cache. */
  static final int LINE_INTS = 16;

  private static final int PAGE_INTS = 1 << 11;
  private static final int START_SHIFT = 8;
  private static final int[] FREED = {};

  private int[][] pages = new int[1][];

  /** By page, how many of its regions have not been freed, whether or not they have been lent. */
  private final IntArrayList unfreedCounts = new IntArrayList();

  /** By the logarithm of its length, the next region to lend, or 0 if that needs a new page. */
  private final long[] nextRegions = new long[Integer.SIZE];

  private long bytes;

  static int startOf(long region) {
    return (int) region >>> START_SHIFT;
  }

  static int lengthOf(long region) {
    return 1 << ((int) region & (Integer.SIZE - 1));
  }

  long bytes() {
    return bytes;
  }

  /** The length is a power of two, and above 1. */
  long allocate(int length) {
    int bits = Integer.numberOfTrailingZeros(length);
    long region = nextRegions[bits] == 0 ? addPage(length) | bits : nextRegions[bits];
    boolean isLast = startOf(region) + length == pageOf(region).length;
    nextRegions[bits] = isLast ? 0 : region + ((long) length << START_SHIFT);
    return region;
  }

  void free(long region) {
    int page = (int) (region >>> Integer.SIZE);
    if (--unfreedCounts.buffer[page] == 0) {
      bytes -= (long) Integer.BYTES * pages[page].length;
      pages[page] = FREED;
    }
  }

  int[] pageOf(long region) {
    return pages[(int) (region >>> Integer.SIZE)];
  }

  /** Brings a region into the processor's cache. The result means nothing. */
  int touch(long region) {
    int[] page = pageOf(region);
    int end = startOf(region) + lengthOf(region);
    int read = page[end - 1];
    for (int at = startOf(region); at < end; at += LINE_INTS) {
      read += page[at];
    }
    return read;
  }

  private long addPage(int regionLength) {
    int page = unfreedCounts.size();
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = new int[Math.max(PAGE_INTS, regionLength)];
    unfreedCounts.add(pages[page].length / regionLength);
    bytes += (long) Integer.BYTES * pages[page].length;
    return (long) page << Integer.SIZE;
  }
}
