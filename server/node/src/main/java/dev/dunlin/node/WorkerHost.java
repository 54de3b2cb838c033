package dev.dunlin.node;

import dev.dunlin.core.meter.StatementMemory;
import java.util.concurrent.Executor;

/** The host of a thread that runs shards, and so their views. */
final class WorkerHost extends ThreadHost {
  private final long viewBytesMax;

  WorkerHost(StatementMemory memory, Executor background, long viewBytesMax) {
    super(memory, background);
    this.viewBytesMax = viewBytesMax;
  }

  @Override
  public long viewBytesMax() {
    return viewBytesMax;
  }
}
