package dev.dunlin.segment;

import java.util.Arrays;

/**
 * Finds the page of a run in which a position's rows may begin. Positions are hashes, so their top
 * bits nearly always say which it is. A search would take branches that cannot be foreseen, for
 * every key and run.
 */
final class PageFinder {
  static final PageFinder ONE_PAGE = new PageFinder(new long[1]);

  /** Each page's first position, and then the end of all positions. */
  private final long[] firsts;

  /** For each even stretch of positions, the page of its start. */
  private final int[] pages;

  private final int shift;

  PageFinder(long[] pageFirsts) {
    firsts = Arrays.copyOf(pageFirsts, pageFirsts.length + 1);
    firsts[pageFirsts.length] = Positions.END;
    pages = new int[Integer.highestOneBit(pageFirsts.length) * 2];
    shift = Long.numberOfTrailingZeros(Positions.END / pages.length);
    for (int stretch = 1; stretch < pages.length; stretch++) {
      pages[stretch] = lastBelow(firsts, pages[stretch - 1], (long) stretch << shift);
    }
  }

  /** The last page that starts below a position, or else the first. */
  int pageOf(long position) {
    int page = pages[(int) (Math.min(position, Positions.END - 1) >>> shift)];
    page += (int) ((firsts[page + 1] - position) >>> (Long.SIZE - 1));
    return firsts[page + 1] < position ? lastBelow(firsts, page, position) : page;
  }

  /** Where the next page starts, or the end of all positions. */
  long endOf(int page) {
    return firsts[page + 1];
  }

  /**
   * The last place whose value is below a position, or else {@code from}. Near ones are quickest.
   */
  static int lastBelow(long[] values, int from, long position) {
    int at = from;
    int step = 1;
    for (; at + step < values.length && values[at + step] < position; step *= 2) {
      at += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      at += at + step < values.length && values[at + step] < position ? step : 0;
    }
    return at;
  }
}
