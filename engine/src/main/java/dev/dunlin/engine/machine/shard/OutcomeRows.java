package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.segment.Snapshot;

/** A store of remembered writes, as their {@link Sweep} sees it. Each row starts with its epoch. */
sealed interface OutcomeRows permits OutcomeStore, PlainOutcomes {
  /** Without the pieces that are yet to be flushed. */
  Snapshot rows();

  boolean hasOpenPieces();

  void flush(long epoch, Sweep sweep);

  void remove(long epoch, Batch rows);
}
