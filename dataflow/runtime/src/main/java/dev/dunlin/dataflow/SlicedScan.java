package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.segment.PinnedRows;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shard's part of a view at one version, read a slice at a time while later epochs go on. It has
 * pinned the stores of the view's operator, so it outlives both the view and the version.
 */
public final class SlicedScan {
  private final Steps steps;
  private final List<PinnedRows> pins;
  private boolean isDone;

  SlicedScan(Steps steps, List<PinnedRows> pins) {
    this.steps = steps;
    this.pins = pins;
  }

  /** Gives a few milliseconds' worth of rows, as {@link ShardFlow#scan} would. */
  public void advance(Consumer<Batch> rows) {
    isDone = isDone || !steps.advance(rows);
    if (isDone) {
      close();
    }
  }

  /** Lets go of its stores. A scan that is done has. */
  public void close() {
    isDone = true;
    pins.forEach(PinnedRows::close);
  }

  public boolean isDone() {
    return isDone;
  }

  public List<PinnedRows> pins() {
    return pins;
  }
}
