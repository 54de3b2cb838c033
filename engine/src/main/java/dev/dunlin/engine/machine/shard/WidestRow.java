package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import java.util.Arrays;
import java.util.List;

/**
 * About how wide the widest row is that a table has ever had on a shard. It is saved with the rows,
 * since a few wide ones do not show in the mean of the files.
 */
final class WidestRow {
  /** Rows up to this width are never weighed before they are replaced. */
  static final long NARROW_BYTES = 1024;

  private final RowSet stored;
  private long bytes = NARROW_BYTES;

  /** Exact even for narrow rows, but not saved. It is past any row if earlier ones are unknown. */
  private long seenBytes;

  WidestRow(RelationId table, LsmTree state, boolean isEmpty) {
    seenBytes = isEmpty ? 0 : Long.MAX_VALUE;
    stored = state.open(Store.WIDTHS.number(table.number()), Store.SMALL).withoutPastVersions();
    stored
        .latest()
        .scan(
            Arc.WHOLE,
            rows ->
                bytes =
                    Arrays.stream(((LongColumn) rows.column(0)).values()).reduce(bytes, Math::max));
  }

  long bytes() {
    return bytes;
  }

  long seenBytes() {
    return seenBytes;
  }

  void note(long epoch, Batch changes) {
    long widest = RowBytes.widest(changes);
    seenBytes = Math.max(seenBytes, widest);
    if (widest > bytes) {
      bytes = 2 * Long.highestOneBit(widest - 1);
      stored.add(epoch, Batch.inserts(List.of(new LongColumn(new long[] {bytes})), 1));
    }
  }
}
