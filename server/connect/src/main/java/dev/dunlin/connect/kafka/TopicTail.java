package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Notices that the brokers have lost the last records of a sink's partition, as after an unclean
 * election or a restore. The bookmark is in another partition, and may have stayed.
 */
final class TopicTail {
  private static final long LOOK_MILLIS = 2_000;

  /**
   * A partition's last record.
   *
   * @param tombstoneMillis a tombstone's time, or {@link #HAS_VALUE}. It is 0 if that is not known
   */
  record Mark(long offset, long version, long tombstoneMillis) {
    static final long HAS_VALUE = Long.MAX_VALUE;
  }

  private final Shift shift;
  private final Topic topic;
  private final int partitionCount;
  private final Reconnections reconnections;
  private Map<Integer, Mark> committed = Map.of();
  private long lookAtMillis;

  /** The producer's thread changes these two. */
  private final Map<Integer, Mark> written = new TreeMap<>();

  private final Set<Integer> rewritten = new TreeSet<>();

  TopicTail(Shift shift, Topic topic, int partitionCount, KafkaProducer<?, ?> producer) {
    this.shift = shift;
    this.topic = topic;
    this.partitionCount = partitionCount;
    reconnections = new Reconnections(producer.metrics());
  }

  /**
   * Takes a bookmark's marks, and gives the partitions that have lost theirs. For a sink that wants
   * each change, lost records are a gap, so this throws until that is accepted.
   */
  Set<Integer> start(Bookmark bookmark) {
    Map<Integer, Mark> marks = bookmark.marks();
    reconnections.markSeen();
    Set<Integer> lost = lostOf(marks, true);
    if (!lost.isEmpty()
        && !SinkStatements.maySkip(shift.connector, bookmark.version())
        && !mayBeCompacted(lost, marks)) {
      throw SinkStatements.withGapAdvice(lossIn(lost), shift.connector);
    }
    synchronized (this) {
      written.putAll(marks);
      written.keySet().removeAll(lost);
      committed = Map.copyOf(written);
    }
    return lost;
  }

  /**
   * Compaction removes a last record only if it is an old tombstone. It leaves the partition's end,
   * and gives that offset to no other record.
   */
  private boolean mayBeCompacted(Set<Integer> lost, Map<Integer, Mark> marks) {
    OptionalLong retentionMillis = topic.tombstoneRetentionMillis();
    if (retentionMillis.isEmpty() || !lostOf(marks, false).isEmpty()) {
      return false;
    }
    long oldMillis = Math.max(0, System.currentTimeMillis() - retentionMillis.getAsLong());
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int partition : lost) {
      Mark mark = requireNonNull(marks.get(partition));
      if (mark.tombstoneMillis() > oldMillis) {
        return false;
      }
      offsets.put(partition, mark.offset());
    }
    return versionsAt(offsets).isEmpty();
  }

  private static SqlException lossIn(Set<Integer> partitions) {
    return new SqlException(
        SqlState.VERSION_TOO_OLD, "Kafka has lost records of the partitions " + partitions);
  }

  Callback onWritten(long version, boolean isTombstone) {
    return (where, failure) -> {
      if (failure == null) {
        long tombstoneMillis = isTombstone ? where.timestamp() : Mark.HAS_VALUE;
        note(where.partition(), new Mark(where.offset(), version, tombstoneMillis));
      }
    };
  }

  /** Gives the marks to commit, or throws. The producer must be flushed. */
  Map<Integer, Mark> check() {
    Map<Integer, Mark> marks;
    Set<Integer> lost;
    synchronized (this) {
      marks = Map.copyOf(written);
      lost = new TreeSet<>(rewritten);
    }
    if (reconnections.hasNew()) {
      reconnections.markSeen();
      lost.addAll(lostOf(committed, true));
      lost.addAll(marks.equals(committed) ? Set.of() : lostOf(marks, true));
    } else if (Shift.nowMillis() - lookAtMillis > LOOK_MILLIS) {
      lookAtMillis = Shift.nowMillis();
      lost.addAll(lostOf(marks, false));
    }
    if (!lost.isEmpty()) {
      throw lossIn(lost).withDetail("The sink writes them again.");
    }
    committed = marks;
    return marks;
  }

  private synchronized void note(int partition, Mark mark) {
    Mark before = written.put(partition, mark);
    if (before != null && before.offset() >= mark.offset()) {
      rewritten.add(partition);
    }
  }

  /** Other records may have taken the lost offsets, which only reading them back shows. */
  private Set<Integer> lostOf(Map<Integer, Mark> marks, boolean readsBack) {
    Set<Integer> lost = new TreeSet<>();
    if (marks.isEmpty()) {
      return lost;
    }
    Map<Integer, Long> ends = topic.ends(partitionCount);
    Map<Integer, Long> starts = readsBack ? topic.starts(partitionCount) : ends;
    Map<Integer, Long> wanted = new TreeMap<>();
    marks.forEach((partition, mark) -> {
      if (mark.offset() >= ends.getOrDefault(partition, 0L)) {
        lost.add(partition);
      } else if (mark.offset() >= starts.getOrDefault(partition, 0L)) {
        wanted.put(partition, mark.offset());
      }
    });
    Map<Integer, Long> versions = wanted.isEmpty() ? Map.of() : versionsAt(wanted);
    // One that is absent may be a tombstone that has aged. That costs only a snapshot.
    wanted.keySet().stream()
        .filter(partition ->
            versions.getOrDefault(partition, -1L) != requireNonNull(marks.get(partition)).version())
        .forEach(lost::add);
    return lost;
  }

  private Map<Integer, Long> versionsAt(Map<Integer, Long> offsets) {
    try (KafkaConsumer<byte[], byte[]> consumer =
        ClientSettings.consumer(
            shift.connector,
            Map.of(
                "isolation.level",
                "read_uncommitted",
                "max.partition.fetch.bytes",
                1 << 10,
                "max.poll.records",
                16))) {
      consumer.assign(offsets.keySet().stream().map(topic::partition).toList());
      return topic.readAt(
          consumer,
          offsets,
          wait -> {
            shift.checkRunning();
            return consumer.poll(wait);
          },
          record -> SinkRecords.versionOf(record, shift.connector).orElse(-1));
    }
  }
}
