package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

/**
 * Notices that a source may have missed a record that matters. A compacted topic forgets a
 * tombstone after a time, and any record once its key has a later one, which may have a
 * placeholder. That harms a reader that has taken the key's row and then fallen behind. All that
 * shows is a gap in the offsets.
 */
final class Compaction {
  /** The time is saved with the progress, so it moves in steps of this part of the retention. */
  private static final int STEPS = 16;

  private static final long FOREVER_MILLIS = 1L << 40;
  private static final long SETTINGS_AGE_MILLIS_MAX = 1_000;

  /**
   * What is saved with a partition's progress.
   *
   * @param caughtUpMillis every unread record was written after this, or 0
   * @param retentionMillis the shortest time for which the topic was seen to keep tombstones since
   * @param backlogEnd a placeholder before this offset may follow a record that was not read. If it
   *     is negative, gaps before its absolute value are from before the source began
   */
  record Exposure(long caughtUpMillis, long retentionMillis, long backlogEnd) {
    static final Exposure NONE = new Exposure(0, 0, 0);

    /** The retention is stored as the leading bits of a float, which rounds it down. */
    private static final int RETENTION_BITS = 21;

    private static final int CUT_BITS = Float.SIZE - 1 - RETENTION_BITS;

    /** Before format 8, the cell had the sum of both times. */
    static Exposure ofStored(long times, long backlogEnd) {
      if (times >= 0) {
        return new Exposure(Math.min(times, Long.MAX_VALUE >>> RETENTION_BITS), 0, backlogEnd);
      }
      int bits = (int) (-times & ((1 << RETENTION_BITS) - 1)) << CUT_BITS;
      return new Exposure(-times >>> RETENTION_BITS, (long) Float.intBitsToFloat(bits), backlogEnd);
    }

    long storedTimes() {
      return -(caughtUpMillis << RETENTION_BITS
          | Float.floatToIntBits((float) retentionMillis) >>> CUT_BITS);
    }

    long safeUntilMillis() {
      return caughtUpMillis + retentionMillis;
    }
  }

  private record End(long offset, long seenAtMillis) {}

  private final Connector source;
  private final Topic topic;
  private final Supplier<String> reloadAdvice;
  private final boolean isKeyed;
  private OptionalLong retentionMillis = OptionalLong.empty();
  private long settingsAtMillis = Long.MIN_VALUE;

  /** For each partition, an end that the source has yet to reach. */
  private final Map<Integer, End> awaited = new HashMap<>();

  /** The end of a transaction leaves a gap too. Only the user can say that those are all. */
  private final boolean trustsGaps;

  /** The partitions whose gaps are taken for the ends of transactions. */
  private final Set<Integer> transactional = new HashSet<>();

  Compaction(Connector source, Relation.Table table, Topic topic, Supplier<String> reloadAdvice) {
    this.reloadAdvice = reloadAdvice;
    this.source = source;
    this.topic = topic;
    trustsGaps = new Unchecked(source).has(Check.PLACEHOLDERS);
    isKeyed = table.key().isPresent();
  }

  void sawEnds(Map<Integer, Long> ends) {
    long now = System.currentTimeMillis();
    ends.forEach((part, offset) -> awaited.putIfAbsent(part, new End(offset, now)));
  }

  /**
   * Judges the offsets that were just passed, after {@code from}. It throws if they may not be.
   *
   * @param hasGap whether some of them had no record
   * @param firstPlaceholder the first whose record needs a stored value, or {@link Long#MAX_VALUE}
   */
  Exposure check(int part, Position from, boolean hasGap, long firstPlaceholder) {
    if (!isKeyed) {
      return Exposure.NONE;
    }
    long ageMillisMax = hasGap ? SETTINGS_AGE_MILLIS_MAX : ProgressReports.HEARTBEAT_MILLIS;
    if (settingsAtMillis < Shift.nowMillis() - ageMillisMax) {
      settingsAtMillis = Shift.nowMillis();
      retentionMillis = topic.tombstoneRetentionMillis();
    }
    boolean mayLackRecords = hasGap && retentionMillis.isPresent();
    long now = System.currentTimeMillis();
    Exposure exposure = renewed(part, from, now, backlogEnd(part, from, mayLackRecords));
    if (mayLackRecords && now > exposure.safeUntilMillis()) {
      throw missed(
          "deletes",
          "The source was behind for longer than the topic's delete.retention.ms.",
          part,
          from);
    }
    if (firstPlaceholder < exposure.backlogEnd()) {
      throw missed(
          "changes of large values",
          "A later record has a placeholder for one. REPLICA IDENTITY FULL avoids those. If the gaps in the offsets are only the ends of Kafka transactions, add placeholders to the source's option unchecked.",
          part,
          from);
    }
    return exposure;
  }

  private Exposure renewed(int part, Position from, long now, long backlogEnd) {
    Exposure saved = from.exposure();
    long retention = Math.min(retentionMillis.orElse(FOREVER_MILLIS), FOREVER_MILLIS);
    if (saved.caughtUpMillis() == 0) {
      return new Exposure(now, retention, backlogEnd);
    }
    End end = awaited.get(part);
    if (end != null && from.offset() >= end.offset()) {
      awaited.remove(part);
      long step =
          Math.min(
              Math.min(saved.retentionMillis(), retention) / STEPS,
              ProgressReports.HEARTBEAT_MILLIS);
      if (Math.abs(end.seenAtMillis() - saved.caughtUpMillis()) > step) {
        return new Exposure(end.seenAtMillis(), retention, backlogEnd);
      }
    }
    // A retention that was raised since brings no tombstone back.
    return new Exposure(
        Math.min(saved.caughtUpMillis(), now + retention),
        Math.min(saved.retentionMillis(), retention),
        backlogEnd);
  }

  private long backlogEnd(int part, Position from, boolean hasGap) {
    long saved = from.exposure().backlogEnd();
    if (from.exposure().equals(Exposure.NONE)) {
      return -end(part);
    }
    if (!hasGap || from.offset() < -saved || transactional.contains(part)) {
      return saved;
    }
    if (trustsGaps && topic.mayHaveTransactions(part)) {
      transactional.add(part);
      return saved;
    }
    return end(part);
  }

  private long end(int part) {
    return topic
        .offsets(List.of(part), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
        .getOrDefault(part, 0L);
  }

  private SqlException missed(String what, String why, int part, Position from) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "compaction may have removed %s that were not read from partition %d"
                .formatted(what, part))
        .withDetail(
            "%s %s. To keep rows that may be outdated, use %s"
                .formatted(
                    why,
                    reloadAdvice.get(),
                    Offsets.rewindStatement(source, part, Long.toString(from.offset()))));
  }
}
