package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Holds back a partition that was added to the topic. Keys move to it from the older ones, so their
 * earlier records there must be saved first: all that those had when its first record was seen.
 *
 * <p>That proves the order only for Debezium, which is a topic's one producer. Of several, one may
 * still write a key to its old partition after another has moved it, and the topic does not show
 * that. So their records need the same proof as those of any two partitions.
 */
final class NewPartitions {
  private final Shift shift;
  private final Topic topic;
  private final PartitionEnds ends;

  /** The offsets that each waits for, once it has a record. */
  private final Map<Integer, Optional<Map<Integer, Long>>> held = new TreeMap<>();

  NewPartitions(Shift shift, Topic topic, PartitionEnds ends, Relation.Table table) {
    this.shift = shift;
    this.topic = topic;
    this.ends = ends;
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

  /** For a source whose records are saved in the order of their database's transactions. */
  void release() {
    held.keySet()
        .forEach(part -> ends.arrivalsOf(part).placeAfter(RecordArrivals.AFTER_ALL_VERSIONS));
    held.clear();
  }

  boolean holds(int part) {
    return held.containsKey(part);
  }

  void review() {
    held.replaceAll((part, awaited) ->
        awaited.isEmpty() && ends.readable().getOrDefault(part, 0L) > 0
            ? Optional.of(topic.ends(part))
            : awaited);
    for (int part : List.copyOf(held.keySet())) {
      if (requireNonNull(held.get(part)).filter(shift::hasSaved).isPresent()) {
        held.remove(part);
        if (shift.connector.isDebezium()) {
          // A read's version holds all that is saved, which this node's last one may not.
          ends.arrivalsOf(part).placeAfter(shift.answer(Progress.ALL).version());
        }
      }
    }
  }
}
