package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each partition of each source, the place of the last row that this shard has taken. It is
 * saved with the rows, and kept for as long as the source exists.
 *
 * <p>It follows from the log's records alone. So each half of a shard has that of the whole, and
 * rightly: all the whole's rows up to it were taken.
 *
 * <p>Places are counted apart for each leader epoch. Brokers that lose records give their offsets
 * to others in a later epoch, and those must not pass for repeats. A row's partition has its epoch
 * in the upper 32 bits, plus one.
 */
final class SourcePlaces {
  /** A partition with an epoch. Its weights add up to the place after the last. */
  private static final List<Type> TYPES = List.of(Type.BIGINT);

  private final Map<Long, Map<Long, Long>> nextBySource = new TreeMap<>();

  /** For each source and partition, the latest epoch that has a place. */
  private final Map<Long, Map<Long, Long>> epochsBySource = new TreeMap<>();

  private final Map<Long, BatchBuilder> changes = new TreeMap<>();

  private final LsmTree state;

  SourcePlaces(LsmTree state) {
    this.state = state;
  }

  /** Takes a piece, and gives those of its rows that are new. */
  Mutation.Sourced sift(Mutation.Sourced piece) {
    Map<Long, Long> next = placesOf(piece.source());
    long[] partitions = piece.partitions();
    long[] places = piece.places();
    int[] fresh = new int[places.length];
    int count = 0;
    for (int row = 0; row < places.length; ) {
      long partition = partitions[row];
      long first = next.getOrDefault(partition, 0L);
      long firstFresh = firstFresh(piece.source(), partition, next);
      for (; row < places.length && partitions[row] == partition; row++) {
        fresh[count] = row;
        count += places[row] >= firstFresh ? 1 : 0;
      }
      long after = places[row - 1] + 1;
      if (piece.passes() && after > first) {
        next.put(partition, after);
        noteEpoch(piece.source(), partition);
        changes
            .computeIfAbsent((long) piece.source(), _ -> new BatchBuilder(TYPES, 1))
            .add(after - first, partition);
      }
    }
    return count == places.length
        ? piece
        : (Mutation.Sourced) piece.withRows(piece.rows().gather(fresh, 0, count));
  }

  long next(Question.SourcePlace question) {
    return firstFresh(question.source(), question.partition(), placesOf(question.source()));
  }

  void close(long epoch) {
    changes.forEach((source, rows) -> stored(source).add(epoch, rows.build()));
    changes.clear();
  }

  void removeDropped(Connectors connectors) {
    nextBySource.keySet().removeIf(connectors::isDropped);
    epochsBySource.keySet().removeIf(connectors::isDropped);
  }

  private RowSet stored(long source) {
    return state.open(Store.SOURCE_PLACES.number(source), Store.SMALL).withoutPastVersions();
  }

  private Map<Long, Long> placesOf(long source) {
    return nextBySource.computeIfAbsent(
        source,
        _ -> {
          Map<Long, Long> next = new HashMap<>();
          stored(source)
              .latest()
              .scan(
                  Arc.WHOLE,
                  rows -> {
                    long[] partitions = ((LongColumn) rows.column(0)).values();
                    for (int row = 0; row < partitions.length; row++) {
                      next.merge(partitions[row], rows.weights()[row], Long::sum);
                      noteEpoch(source, partitions[row]);
                    }
                  });
          return next;
        });
  }

  /** A place that was saved with no epoch holds for every epoch. */
  private long firstFresh(long source, long partition, Map<Long, Long> next) {
    long bare = Integer.toUnsignedLong((int) partition);
    long latest = epochsBySource.getOrDefault(source, Map.of()).getOrDefault(bare, 0L);
    return partition >>> Integer.SIZE < latest
        ? Long.MAX_VALUE
        : Math.max(next.getOrDefault(partition, 0L), next.getOrDefault(bare, 0L));
  }

  private void noteEpoch(long source, long partition) {
    epochsBySource
        .computeIfAbsent(source, _ -> new HashMap<>())
        .merge(Integer.toUnsignedLong((int) partition), partition >>> Integer.SIZE, Math::max);
  }
}
