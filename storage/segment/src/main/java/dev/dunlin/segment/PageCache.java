package dev.dunlin.segment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds the index pages that some runs keep in memory. Every lookup asks each run of its store
 * once, so a page of a large run is the least used, and goes first.
 */
final class PageCache {
  private static final int FREED_PART = 16;
  private static final int PAGES_PART_MIN = 4;

  private final SequencedSet<Run> holders = new LinkedHashSet<>();
  private volatile long bytesMax;
  private long bytes;
  private long filterBytes;

  PageCache(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Any thread may call. */
  void limitTo(long limit) {
    bytesMax = limit;
  }

  long bytes() {
    return bytes;
  }

  /**
   * {@link KeyFilter Key filters} may take most of it, since each spares many pages from being
   * asked.
   */
  boolean hasRoomForFilters(long moreBytes) {
    return filterBytes + moreBytes <= bytesMax - bytesMax / PAGES_PART_MIN;
  }

  /** The limit has been lowered so far that filters have to give way too. */
  boolean isOverfull() {
    return filterBytes > bytesMax;
  }

  /** Whether a page that nobody has asked for yet may be loaded. */
boolean hasSpareRoom() {
return bytes < bytesMax / 2;
}

void filtersChanged(long byBytes) {
    filterBytes += byBytes;
    bytes += byBytes;
  }

  void changed(Run run, long byBytes) {
    bytes += byBytes;
    if (run.cachedBytes() == 0) {
      holders.remove(run);
    } else {
      holders.add(run);
    }
  }

  void makeRoom() {
    long limit = bytesMax;
    if (bytes <= limit || holders.isEmpty()) {
      return;
    }
    long goal = limit - limit / FREED_PART;
    List<Run> largestFirst = new ArrayList<>(holders);
    largestFirst.sort(Comparator.comparingLong(run -> -run.info.rowCount()));
    for (int place = 0; bytes > goal && place < largestFirst.size(); place++) {
      largestFirst.get(place).evict(bytes - goal);
    }
  }
}
