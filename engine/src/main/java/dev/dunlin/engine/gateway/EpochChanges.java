package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import java.util.List;

/**
 * A relation's changes in every epoch, also where {@link WholeWrites} is to sum them. Those come as
 * weighted rows, with no ops and one cause.
 */
interface EpochChanges extends Subscription {
  static Changes weighted(
      long version, int queryVersion, ChangeCause cause, Batch rows, boolean complete) {
    return new Changes(version, queryVersion, List.of(), List.of(cause), rows, complete);
  }

  static boolean areWeighted(Changes changes) {
    return changes.ops().isEmpty() && !changes.rows().isEmpty();
  }

  /** Whether the last changes leapt over an epoch that the view lacks, since it was suspended. */
  default boolean hasLeftOut(long epoch) {
    return false;
  }

  /** While it is paused, changes wait on the shards, and do not count as unread. */
  void setPaused(boolean isPaused);
}
