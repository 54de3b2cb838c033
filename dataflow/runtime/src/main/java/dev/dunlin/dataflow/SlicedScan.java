package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shard's part of a view at one version, read a slice at a time while later epochs go on. It
 * outlives the view, but that version must not be forgotten until it is done.
 */
public final class SlicedScan {
  private static final long SLICE_ROWS = 8_192;
  private static final long FIRST_SLICES = 4_096;

  final Holder holder;
  final long version;
  private final ViewPlan view;
  private final Timeline timeline;
  private final List<Integer> key;
  private long cursor;
  private long length = Arc.TURN / FIRST_SLICES;

  /** The operator has caught up to the version. */
  SlicedScan(ViewPlan view, Running operator, long version) {
    this.view = view;
    this.version = version;
    holder = operator.holder;
    timeline = operator.timeline;
    key = Lineage.places(0, operator.node.operator().step().keyTypes().size());
  }

  /** Gives a millisecond's worth of rows or so, as {@link ShardFlow#scan} would. */
  public void advance(Consumer<Batch> rows) {
    long[] rowCount = {0};
    while (!isDone() && rowCount[0] < SLICE_ROWS) {
      long before = rowCount[0];
      Arc arc = new Arc(cursor, Math.min(Arc.TURN, cursor + length));
      timeline.scanKeys(
          version,
          arc,
          key,
          batch -> {
            rowCount[0] += batch.size();
            view.derive(batch, rows);
          });
      cursor = arc.to();
      length = rowCount[0] - before < SLICE_ROWS ? 2 * length : length;
    }
  }

  public boolean isDone() {
    return cursor == Arc.TURN;
  }
}
