package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.OutcomeStore.longs;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@link SourcePlaces} of the shards of a cluster that was backed up. A source reads on from an
 * offset before which all was saved, and some of those shards had gone further. One restored shard
 * may cover several of them, so each row is judged by the range that its key is in.
 */
final class RestoredPlaces {
  /** {@code partition} has the leader epoch in its upper half, as a source's rows have it. */
  private record Place(HashRange range, long partition, long next) {
    boolean hasPassed(long rowPartition, long rowPlace) {
      return rowPlace < firstFresh(rowPartition);
    }

    /** A place that was saved with no epoch holds for every epoch. */
    long firstFresh(long rowPartition) {
      long epoch = partition >>> Integer.SIZE;
      long rowEpoch = rowPartition >>> Integer.SIZE;
      return rowEpoch < epoch ? Long.MAX_VALUE : rowEpoch == epoch || epoch == 0 ? next : 0;
    }
  }

  /** By source, and then by the number of the partition. */
  private final Map<Long, Map<Integer, Set<Place>>> bySource = new TreeMap<>();

  private final LsmTree state;

  RestoredPlaces(LsmTree state) {
    this.state = state;
  }

  void load(long source, Batch rows, long epoch) {
    Map<Integer, Set<Place>> known = placesOf(source);
    boolean[] isNew = new boolean[rows.size()];
    for (int row = 0; row < isNew.length; row++) {
      isNew[row] = add(known, rows, row);
    }
    stored(source).add(epoch, rows.where(row -> isNew[row]));
  }

  /**
   * The piece without the rows that the backup had. Once a source is past those, it hashes none.
   */
  Mutation.Sourced sift(Mutation.Sourced piece, List<Integer> key) {
    Map<Integer, Set<Place>> known = placesOf(piece.source());
    long[] partitions = piece.partitions();
    long[] places = piece.places();
    if (known.isEmpty() || !mayHavePassedAny(known, partitions, places)) {
      return piece;
    }
    long[] hashes = Hashing.hash(piece.rows().columns(key), places.length);
    return (Mutation.Sourced)
        piece.withRows(
            piece
                .rows()
                .where(row ->
                    known.getOrDefault((int) partitions[row], Set.of()).stream()
                        .filter(place -> place.range().holds(hashes[row]))
                        .noneMatch(place -> place.hasPassed(partitions[row], places[row]))));
  }

  /** The first place that none of those shards had passed. */
  long next(Question.SourcePlace question) {
    return placesOf(question.source()).getOrDefault((int) question.partition(), Set.of()).stream()
        .mapToLong(place -> place.firstFresh(question.partition()))
        .reduce(0, Math::max);
  }

  void removeDropped(Connectors connectors) {
    bySource.keySet().removeIf(connectors::isDropped);
  }

  /** Places rise within a partition's run of rows, so its first row tells. */
  private static boolean mayHavePassedAny(
      Map<Integer, Set<Place>> known, long[] partitions, long[] places) {
    for (int row = 0; row < places.length; row++) {
      if (row == 0 || partitions[row] != partitions[row - 1]) {
        for (Place place : known.getOrDefault((int) partitions[row], Set.of())) {
          if (place.hasPassed(partitions[row], places[row])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private Map<Integer, Set<Place>> placesOf(long source) {
    return bySource.computeIfAbsent(
        source,
        _ -> {
          Map<Integer, Set<Place>> known = new HashMap<>();
          stored(source)
              .latest()
              .scan(
                  Arc.WHOLE,
                  rows -> {
                    for (int row = 0; row < rows.size(); row++) {
                      var _ = add(known, rows, row);
                    }
                  });
          return known;
        });
  }

  private static boolean add(Map<Integer, Set<Place>> known, Batch rows, int row) {
    Place place = new Place(HashRange.of(rows, row), longs(rows, 2)[row], longs(rows, 3)[row]);
    return known.computeIfAbsent((int) place.partition(), _ -> new HashSet<>()).add(place);
  }

  private RowSet stored(long source) {
    return state.open(Store.RESTORED_PLACES.number(source), Store.SMALL).withoutPastVersions();
  }
}
