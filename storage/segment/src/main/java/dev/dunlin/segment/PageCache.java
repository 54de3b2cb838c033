package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayDeque;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the index pages and {@link KeyFilter key filters} that some runs keep in memory.
 *
 * <p>Every write asks a table's pages, while most others were loaded for one correction. So the
 * oldest page goes first, unless it has been asked since its last turn. The only page of a short
 * run is used far more for its size. Those have a queue of their own, which gives way only while it
 * is the larger.
 */
final class PageCache {
  /** Key filters leave this part to pages. */
  private static final int PAGES_PART_MIN = 4;

  /**
   * A full cache takes one in so many pages of long runs. The others die young, which costs the
   * collector far less than a page that is kept for seconds.
   */
  private static final int MISSES_FOR_EACH_TAKEN = 16;

  private static final int EXPIRING_PART = 8;
  private static final long SCAN_BYTES_FOR_EACH_RUN = 32 << 10;

  /** Within this part of its limit, it counts as full. */
  private static final int SLACK_PART = 32;

  /** What closed runs may keep alive of their own bytes while they wait in a queue. */
  private static final long CLOSED_BYTES_MAX = 1 << 20;

  private static final class Queue {
    /** A run that has been closed stays here until its turn, or until such are most of them. */
    final Deque<Run> runs = new ArrayDeque<>(0);

    final IntArrayDeque pages = new IntArrayDeque(0);
    int cachedCount;
    long bytes;

    void removeClosed() {
      for (int left = runs.size(); left > 0; left--) {
        Run run = runs.removeFirst();
        int page = pages.removeFirst();
        if (run.hasPage(page)) {
          runs.add(run);
          pages.addLast(page);
        }
      }
    }
  }

  private final Queue ofShortRuns = new Queue();
  private final Queue ofLongRuns = new Queue();
  private long bytesMax;
  private long filterBytes;
  private long missCount;
  private long closedBytes;

  PageCache(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Room for the page that each of some runs is at. */
  static PageCache forScanOf(int runCount) {
    return new PageCache(scanBytes(runCount));
  }

  static long scanBytes(int runCount) {
    return SCAN_BYTES_FOR_EACH_RUN * (runCount + 1);
  }

  void limitTo(long limit) {
    bytesMax = limit;
  }

  long bytes() {
    return filterBytes + ofShortRuns.bytes + ofLongRuns.bytes;
  }

  /** Key filters may take most of it, since each spares many pages from being asked. */
  boolean hasRoomForFilters(long moreBytes) {
    return filterBytes + moreBytes <= bytesMax - bytesMax / PAGES_PART_MIN;
  }

  /** Whether a new filter of this size would take little from pages and from other filters. */
  boolean canSpare(long bytes) {
    return hasRoomForFilters(bytes) && bytes <= bytesMax / PAGES_PART_MIN;
  }

  /** The least limit under which its filters have room. */
  long bytesNeeded() {
    return filterBytes * PAGES_PART_MIN / (PAGES_PART_MIN - 1);
  }

  /** What {@link ExpiringRows} may take. They count as filters, but need not wait for room. */
  long expiringBytesMax() {
    return bytesMax / EXPIRING_PART;
  }

  /** Whether key filters have all but filled their part. */
  boolean areFiltersCrowded() {
    return !hasRoomForFilters(bytesMax / PAGES_PART_MIN);
  }

  /** The limit has been lowered so far that filters have to give way too. */
  boolean isOverfull() {
    return filterBytes > bytesMax;
  }

  /** Whether a page that nobody has asked for yet may be loaded. */
  boolean hasSpareRoom() {
    return bytes() < bytesMax / 2;
  }

  /** Whether a page is to be kept that was read only to ask its filter. */
  boolean admits(Run run) {
    return run.pageCount() == 1
        || bytes() < bytesMax - bytesMax / SLACK_PART
        || ++missCount % MISSES_FOR_EACH_TAKEN == 0;
  }

  void filtersChanged(long byBytes) {
    filterBytes += byBytes;
  }

  /** Evicts the pages that are too many. */
  void trim() {
    while (bytes() > bytesMax && ofShortRuns.bytes + ofLongRuns.bytes > 0) {
      Queue larger = ofShortRuns.bytes > ofLongRuns.bytes ? ofShortRuns : ofLongRuns;
      Run run = larger.runs.removeFirst();
      int page = larger.pages.removeFirst();
      if (run.takeWasAsked(page)) {
        larger.runs.add(run);
        larger.pages.addLast(page);
      } else {
        run.evict(page);
      }
    }
  }

  /** Makes room, and counts a page that the run is about to keep. */
  void add(Run run, int page, long bytes) {
    trim();
    Queue queue = queueOf(run);
    if (queue.runs.size() > 2 * queue.cachedCount) {
      queue.removeClosed();
    }
    queue.runs.add(run);
    queue.pages.addLast(page);
    queue.cachedCount++;
    queue.bytes += bytes;
  }

  /** A run that has all its bytes on the heap has been closed. */
  void closedInMemory(long bytes) {
    closedBytes += bytes;
    if (closedBytes > CLOSED_BYTES_MAX) {
      closedBytes = 0;
      ofShortRuns.removeClosed();
      ofLongRuns.removeClosed();
    }
  }

  void evicted(Run run, long bytes) {
    Queue queue = queueOf(run);
    queue.cachedCount--;
    queue.bytes -= bytes;
  }

  private Queue queueOf(Run run) {
    return run.pageCount() == 1 ? ofShortRuns : ofLongRuns;
  }
}
