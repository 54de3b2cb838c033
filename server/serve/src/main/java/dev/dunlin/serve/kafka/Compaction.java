package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.kafka.Continuity.Position;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Notices that a source may have missed a delete. A compacted topic forgets a tombstone after a
 * time, which harms a reader that has taken the key's row and then fallen that far behind. All that
 * shows is a gap in the offsets.
 */
final class Compaction {
  /** The time is saved with the progress, so it moves in steps of this part of the retention. */
  private static final int STEPS = 16;

  private record End(long offset, long seenAtMillis) {}

  private final Connector source;
  private final OptionalLong retentionMillis;

  /** For each partition, an end that the source has yet to reach. */
  private final Map<Integer, End> awaited = new HashMap<>();

  Compaction(Connector source, Topic topic) {
    this.source = source;
    retentionMillis =
        source.format().equals("json") ? OptionalLong.empty() : topic.tombstoneRetentionMillis();
  }

  void sawEnds(Map<Integer, Long> ends) {
    long now = System.currentTimeMillis();
    ends.forEach((part, offset) -> awaited.putIfAbsent(part, new End(offset, now)));
  }

  /**
   * Gives the next {@link LastRecord#safeUntilMillis}, or throws.
   *
   * @param hasGap whether some offsets that were just passed, after {@code from}, had no record
   */
  long check(int part, Position from, boolean hasGap) {
    if (retentionMillis.isEmpty()) {
      return 0;
    }
    long now = System.currentTimeMillis();
    long saved = from.last() == null ? 0 : from.last().safeUntilMillis();
    long retention = Math.min(retentionMillis.getAsLong(), Long.MAX_VALUE / 2);
    // A retention that was raised since brings no tombstone back.
    long safeUntil = saved == 0 ? now + retention : Math.min(saved, now + retention);
    End end = awaited.get(part);
    if (end != null && from.offset() >= end.offset()) {
      awaited.remove(part);
      if (end.seenAtMillis() + retention - safeUntil > retention / STEPS) {
        safeUntil = end.seenAtMillis() + retention;
      }
    }
    if (hasGap && now > safeUntil) {
      throw new SqlException(
              SqlState.VERSION_TOO_OLD,
              "compaction may have removed deletes that were not read from partition " + part)
          .withDetail(
              "The source was behind for longer than the topic's delete.retention.ms. Drop it, empty its table and create it again. To keep rows that may be deleted, use "
                  + Offsets.rewindStatement(source, part, Long.toString(from.offset())));
    }
    return safeUntil;
  }
}
