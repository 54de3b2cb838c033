package dev.dunlin.connect.kafka;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The reader's part in ordering a key's records across partitions, which the shards do by the
 * {@linkplain Mutation.Sourced stamps}. It finds out what they may forget, and stalls the source if
 * they have met records that nothing orders.
 */
final class PartitionOrder {
  private static final long SAMPLE_MILLIS = 10_000;

  /** Where all partitions ended, some time after a version was finished. */
  private record Sample(long version, Map<Integer, Long> ends) {}

  private final Shift shift;
  private final Topic topic;
  private final Relation.Table table;
  private final boolean isNeeded;
  private Optional<Future<Optional<Batch>>> tie = Optional.empty();
  private boolean hasUncheckedRows;
  private Sample sample = new Sample(0, Map.of());
  private long sampleAtMillis = Shift.nowMillis();
  private long settledVersion;
  private final TreeMap<Long, Long> pastVersions = new TreeMap<>();

  PartitionOrder(Shift shift, Topic topic, Relation.Table table) {
    this.shift = shift;
    this.topic = topic;
    this.table = table;
    isNeeded = table.key().isPresent() && shift.connector.partitions() > 1;
    askForTie();
  }

  /** Empty if this source's rows need no stamps. */
  OptionalLong settledVersion() {
    return isNeeded ? OptionalLong.of(settledVersion) : OptionalLong.empty();
  }

  void rowsWereSent() {
    hasUncheckedRows = true;
  }

  /**
   * Throws if the shards had a tie at the last review. So the reader seldom waits for an answer.
   */
  void review(boolean isAllSaved) {
    if (tie.isPresent()) {
      Optional<Batch> found = shift.await(tie.get());
      tie = Optional.empty();
      if (found.isPresent()
          && !MovedKeys.isAccepted(shift.connector, shift.connector.partitions())) {
        throw stall(found.get());
      }
      // Only after that check, since the shards forget settled ties too.
      advanceSettledVersion();
    }
    if (hasUncheckedRows) {
      hasUncheckedRows = !isAllSaved;
      askForTie();
    }
  }

  private void askForTie() {
    if (isNeeded) {
      tie = Optional.of(shift.database.sourceTie(shift.connector.id(), table.id()));
    }
  }

  private void advanceSettledVersion() {
    if (Shift.nowMillis() >= sampleAtMillis) {
      sampleAtMillis = Shift.nowMillis() + SAMPLE_MILLIS;
      // Kafka may yet show records that it had when a later version was finished.
      pastVersions.put(Shift.nowMillis(), shift.database.status().version());
      var old = pastVersions.floorEntry(Shift.nowMillis() - RecordArrivals.HIDDEN_MILLIS_MAX);
      if (old == null) {
        return;
      }
      pastVersions.headMap(old.getKey()).clear();
      long version = old.getValue();
      if (shift.hasSaved(sample.ends())) {
        settledVersion = sample.version();
        sample = new Sample(version, topic.ends(topic.shape().partitions()));
      }
    }
  }

  private SqlException stall(Batch found) {
    List<Integer> key = table.primaryKey();
    List<Object> cells = found.row(0).stream().map(Objects::requireNonNull).toList();
    String keyText =
        IntStream.range(0, key.size())
            .mapToObj(c -> TextFormat.format(table.types().get(key.get(c)), cells.get(c)))
            .collect(Collectors.joining(", "));
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "keys have moved between the topic's partitions, and nothing tells which of two records is the newer")
        .withDetail(
            "The key (%s) has different records in two partitions, or a bad one. One has the timestamp %s, and is in partition %s. Send each key to one partition, and pause the producers while you add partitions, or use a table with a revision column. To go on by the timestamps, which is right only if the producers' clocks agree, use %s"
                .formatted(
                    keyText,
                    cells.get(key.size() + 1),
                    cells.get(key.size()),
                    MovedKeys.acceptStatement(shift.connector)));
  }
}
