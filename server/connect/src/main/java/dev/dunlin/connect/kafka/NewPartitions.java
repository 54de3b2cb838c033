package dev.dunlin.connect.kafka;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Holds back a partition that was added to the topic. Keys move to it from the older ones, so their
 * earlier records there must be saved first: all that those had when its first record was seen.
 */
final class NewPartitions {
  private final Shift shift;
  private final Topic topic;

  /** The offsets that each waits for, once it has a record. */
  private final Map<Integer, Optional<Map<Integer, Long>>> held = new TreeMap<>();

  NewPartitions(Shift shift, Topic topic, Relation.Table table) {
    this.shift = shift;
    this.topic = topic;
    Set<Integer> first = Offsets.startsOf(shift.connector).keySet();
    for (int part : shift.parts) {
      if (table.key().isPresent() && !first.contains(part) && shift.position(part) == 0) {
        // The older partitions' later records wait for this one's backlog, so it cannot wait for
        // them.
        TreeMap<Integer, Long> backlog = new TreeMap<>(Offsets.backlogEndsOf(shift.connector));
        held.put(
            part,
            backlog.containsKey(part) ? Optional.of(backlog.headMap(part)) : Optional.empty());
      }
    }
  }

  /** The partitions from this one on are all new, and have not begun to be read. */
  static int firstUnread(Connector source, Map<Integer, Progress> saved) {
    Stream<Integer> begun =
        saved.values().stream().filter(row -> row.position() > 0).map(Progress::part);
    return Stream.concat(Offsets.startsOf(source).keySet().stream(), begun)
        .mapToInt(part -> part + 1)
        .max()
        .orElse(1);
  }

  void release() {
    held.clear();
  }

  boolean holds(int part) {
    return held.containsKey(part);
  }

  /** {@code ends} are those of the shift's partitions. */
  void review(Map<Integer, Long> ends) {
    held.replaceAll((part, awaited) ->
        awaited.isEmpty() && ends.getOrDefault(part, 0L) > 0
            ? Optional.of(topic.ends(part))
            : awaited);
    held.values().removeIf(awaited -> awaited.filter(shift::hasSaved).isPresent());
  }
}
