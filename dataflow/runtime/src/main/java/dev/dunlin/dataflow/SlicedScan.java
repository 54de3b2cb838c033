package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import java.util.function.Consumer;

/**
 * A shard's part of a view at one version, read a slice at a time while later epochs go on. It
 * outlives the view, but that version must not be forgotten until it is done.
 */
public final class SlicedScan {
  private static final long SLICE_ROWS = 8_192;

  private final ViewRead read;
  private final long length;
  private long cursor;

  SlicedScan(ViewRead read) {
    this.read = read;
    length = Math.ceilDiv(Arc.TURN, 1 + read.scanCostRows() / SLICE_ROWS);
  }

  /** Gives a few milliseconds' worth of rows, as {@link ShardFlow#scan} would. */
  public void advance(Consumer<Batch> rows) {
    Arc arc = new Arc(cursor, Math.min(Arc.TURN, cursor + length));
    read.scan(arc, rows);
    cursor = arc.to();
  }

  public boolean isDone() {
    return cursor == Arc.TURN;
  }
}
