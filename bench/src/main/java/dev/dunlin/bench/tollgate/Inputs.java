package dev.dunlin.bench.tollgate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Rows for one table, to be sent as one write.
 *
 * @param plannedNanos when each row is due, counted from the start of its stretch
 * @param revisions which rows correct the past: all but payments that are new and on time
 */
public record Inputs(Table table, Batch rows, LongColumn plannedNanos, BitSet revisions) {
  /** The rows of one of so many generators, if it has any. A key always goes to the same one. */
  public Optional<Inputs> share(int place, int count) {
    if (count == 1) {
      return Optional.of(this);
    }
    long[] keys = ((LongColumn) rows.column(0)).values();
    int[] own =
        IntStream.range(0, rows.size())
            .filter(row -> Math.floorMod(keys[row], count) == place)
            .toArray();
    return own.length == 0 ? Optional.empty() : Optional.of(gather(own, 0, own.length));
  }

  /** The rows whose numbers are in {@code places}, from {@code from} up to {@code to - 1}. */
  public Inputs gather(int[] places, int from, int to) {
    BitSet someRevisions = new BitSet();
    long[] planned = new long[to - from];
    for (int row = 0; row < planned.length; row++) {
      someRevisions.set(row, revisions.get(places[from + row]));
      planned[row] = plannedNanos.values()[places[from + row]];
    }
    return new Inputs(table, rows.gather(places, from, to), new LongColumn(planned), someRevisions);
  }
}
