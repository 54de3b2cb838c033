package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.operators.state.Steps;
import java.util.function.Consumer;

/**
 * A shard's part of a view at one version, read a slice at a time while later epochs go on. It
 * outlives the view, but that version must not be forgotten until it is done.
 */
public final class SlicedScan {
  private final Steps steps;
  private boolean isDone;

  SlicedScan(Steps steps) {
    this.steps = steps;
  }

  /** Gives a few milliseconds' worth of rows, as {@link ShardFlow#scan} would. */
  public void advance(Consumer<Batch> rows) {
    isDone = isDone || !steps.advance(rows);
  }

  public boolean isDone() {
    return isDone;
  }
}
