package dev.dunlin.connect.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink's topic has come to. It is committed with the records, as the offsets of the sink's
 * group: for each partition, the offset after the last record and that record's version, and as the
 * last word its time if it is a tombstone. The first partition's text has the rest.
 *
 * @param layout see {@link SinkRecords#layout}. It is empty in a bookmark of format 5 or earlier
 * @param partitionCount how many partitions the keys are spread over, or 0 if that is not known
 * @param errors see {@link StandingErrors#text}
 */
record Bookmark(
    long version,
    String layout,
    int partitionCount,
    String errors,
    Map<Integer, TopicTail.Mark> marks) {
  static final Bookmark NONE = new Bookmark(0, "", 0, "", Map.of());

  /** {@code prefix} names the sink and the topic, since the group outlasts both. */
  static Bookmark read(
      Map<TopicPartition, ? extends @Nullable OffsetAndMetadata> committed, String prefix) {
    Map<Integer, TopicTail.Mark> marks = new TreeMap<>();
    List<String> first = List.of();
    for (var each : committed.entrySet()) {
      OffsetAndMetadata saved = each.getValue();
      if (saved == null || !saved.metadata().startsWith(prefix)) {
        continue;
      }
      List<String> words = List.of(saved.metadata().substring(prefix.length()).split(" ", -1));
      if (saved.offset() > 0) {
        // Before format 8, the text ended without the time.
        int timeAt = each.getKey().partition() == 0 ? 5 : 2;
        marks.put(
            each.getKey().partition(),
            new TopicTail.Mark(
                saved.offset() - 1,
                Long.parseLong(words.get(1)),
                words.size() > timeAt ? Long.parseLong(words.get(timeAt)) : 0));
      }
      if (each.getKey().partition() == 0) {
        first = words;
      }
    }
    if (first.isEmpty()) {
      return NONE;
    }
    long version = Long.parseLong(first.get(0));
    return first.size() == 1
        ? new Bookmark(version, "", 0, "", marks)
        : new Bookmark(version, first.get(2), Integer.parseInt(first.get(3)), first.get(4), marks);
  }

  /** The topic may have later versions, so this fits no layout, and a snapshot follows. */
  Bookmark inDoubt() {
    return new Bookmark(version, "", partitionCount, errors, marks);
  }

  Map<TopicPartition, OffsetAndMetadata> offsets(Topic topic, String prefix) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    Map<Integer, TopicTail.Mark> all = new HashMap<>(marks);
    all.putIfAbsent(0, new TopicTail.Mark(-1, 0, 0));
    all.forEach((partition, mark) ->
        offsets.put(
            topic.partition(partition),
            new OffsetAndMetadata(
                mark.offset() + 1,
                prefix
                    + version
                    + " "
                    + mark.version()
                    + (partition == 0 ? " " + layout + " " + partitionCount + " " + errors : "")
                    + " "
                    + mark.tombstoneMillis())));
    return offsets;
  }
}
