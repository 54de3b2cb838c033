package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.PinnedRows;
import java.util.List;
import java.util.function.Consumer;

/**
 * Slices that read only pinned rows, so the shard may forget their version.
 *
 * @param isDetached whether they touch nothing else of the shard, so that any thread may take them
 */
record PinnedSlices(List<PinnedRows> pins, boolean isDetached, LongRead.Slices slices)
    implements LongRead.Slices {
  @Override
  public boolean advance(Consumer<Batch> rows) {
    return slices.advance(rows);
  }

  @Override
  public void close() {
    pins.forEach(PinnedRows::close);
  }

  /** At least as many rows as the stores have. */
  long rowCount() {
    return pins.stream().mapToLong(pinned -> pinned.rows().latest().rowCount()).sum();
  }
}
