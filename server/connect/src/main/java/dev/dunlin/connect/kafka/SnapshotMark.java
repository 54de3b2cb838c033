package dev.dunlin.connect.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Where a change event is in one of Debezium's snapshots.
 *
 * @param place see {@link ChangeEvent#snapshot}
 * @param transaction the one in which the snapshot is read, if the database says
 */
record SnapshotMark(boolean isRead, String place, String transaction) {
  /** Of an event that is in no snapshot. */
  static final SnapshotMark NONE = new SnapshotMark(false, "", "");

  static SnapshotMark of(ChangeEvent event) {
    return event.op().equals("r") && !event.snapshot().equals("incremental")
        ? new SnapshotMark(true, event.snapshot(), event.transaction())
        : NONE;
  }

  /**
   * A snapshot of one row has no mark of its beginning, which then shows only by what came before.
   * And one snapshot begins and ends several times in a topic that has several tables.
   */
  boolean beginsAfter(@Nullable SnapshotMark last) {
    if (!isRead) {
      return false;
    }
    if (last == null) {
      return place.startsWith("first");
    }
    if (!transaction.isEmpty() && !last.transaction.isEmpty()) {
      return place.equals("first") || !transaction.equals(last.transaction);
    }
    return place.startsWith("first") || !last.isRead || last.place.startsWith("last");
  }
}
