package dev.dunlin.engine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.engine.message.Slice;
import java.util.List;

/**
 * What a shard would like to let go of next. It only advises the hub: the log says what does go.
 *
 * @param slices of its tables that have a retention
 * @param outcomes the next slice of its remembered writes
 * @param earliestOutcome none of those is of an earlier epoch
 * @param wantsDate whether it has kept something since its last date
 */
public record ExpiryPlan(
    List<Due> slices,
    Arc outcomes,
    long earliestOutcome,
    EpochDates.Dates dates,
    boolean wantsDate) {
  static final ExpiryPlan NONE =
      new ExpiryPlan(List.of(), Arc.EMPTY, Long.MAX_VALUE, EpochDates.Dates.NONE, false);

  /** A slice that may have something to expire, once the clock has passed a time. */
  public record Due(long afterMicros, Slice.OnArc slice) {}
}
