package dev.dunlin.engine.machine.shard;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The highest forgotten sequences of the producers that {@link Forgotten} has no room for. */
final class SpilledTraces {
  /** A producer's hash, and its sequence. Both halves of a shard keep all. */
  static final Layout LAYOUT = Layout.keyed(List.of(0)).withPlacement(Placement.everywhere());

  private final RowSet stored;
  private boolean isEmpty;

  SpilledTraces(LsmTree state) {
    stored = state.open(Store.SPILLED_TRACES.number(0), LAYOUT).withoutPastVersions();
    isEmpty = stored.latest().rowCount() == 0;
  }

  long highest(long producer) {
    return isEmpty
        ? Long.MIN_VALUE
        : read(new long[] {producer}).stream()
            .mapToLong(rows -> longs(rows, 1)[0])
            .findAny()
            .orElse(Long.MIN_VALUE);
  }

  /** Takes the sequences of some producers, by their hashes. */
  void add(long epoch, LongLongHashMap sequences) {
    if (sequences.isEmpty()) {
      return;
    }
    long[] producers = Arrays.stream(sequences.keys().toArray()).sorted().toArray();
    for (Batch old : read(producers)) {
      for (int row = 0; row < old.size(); row++) {
        long producer = longs(old, 0)[row];
        sequences.put(producer, Math.max(sequences.get(producer), longs(old, 1)[row]));
      }
      stored.add(epoch, old.negate());
    }
    long[] highest = Arrays.stream(producers).map(sequences::get).toArray();
    stored.add(
        epoch,
        Batch.inserts(
            List.of(new LongColumn(producers), new LongColumn(highest)), producers.length));
    isEmpty = false;
  }

  private List<Batch> read(long[] producers) {
    List<Batch> found = new ArrayList<>();
    stored.latest().get(List.of(new LongColumn(producers)), producers.length, found::add);
    return found;
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
