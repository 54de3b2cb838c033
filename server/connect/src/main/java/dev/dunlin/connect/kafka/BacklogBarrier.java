package dev.dunlin.connect.kafka;

import java.util.Map;

/**
 * Holds back the records that came after a {@link BacklogScan}, until all partitions have saved
 * their backlogs. Such a record may be the first of its key in another partition, and must not
 * overtake the older ones.
 */
final class BacklogBarrier {
  private final Shift shift;
  private final Map<Integer, Long> ends;
  private boolean isOpen;

  BacklogBarrier(Shift shift) {
    this.shift = shift;
    ends = Offsets.backlogEndsOf(shift.connector);
    isOpen = ends.isEmpty();
  }

  /** Whether a record at this offset must wait. */
  boolean holds(int part, long offset) {
    return !isOpen && offset >= ends.getOrDefault(part, 0L);
  }

  void release() {
    isOpen = true;
  }

  void review() {
    isOpen = isOpen || shift.hasSaved(ends);
  }
}
