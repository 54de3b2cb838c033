package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.RelationId;
import java.util.List;
import java.util.Map;

/**
 * What a shard would like to let go of next. It only advises the event loop: the log says what does
 * go.
 *
 * @param epoch the last that the shard had closed
 * @param steps for each table that has a retention
 * @param tables the sweeps of its tables that have a retention
 * @param outcomes the sweep of its remembered writes
 * @param earliestOutcome none of those is of an earlier epoch
 * @param wantsDate whether it has kept something since its last date
 */
public record ExpiryPlan(
    long epoch,
    Map<RelationId, Step> steps,
    List<Due> tables,
    Progress outcomes,
    long earliestOutcome,
    EpochDates.Dates dates,
    boolean wantsDate) {
  static final ExpiryPlan NONE =
      new ExpiryPlan(
          0,
          Map.of(),
          List.of(),
          new Progress(0, 0, 0, -1, 0, 0),
          Long.MAX_VALUE,
          EpochDates.Dates.NONE,
          false);

  public boolean hasDueStep() {
    return steps.values().stream().anyMatch(Step::isDue);
  }

  /**
   * The next step of a table's horizon.
   *
   * @param limit how far it may go
   * @param isDue whether the shard has rows that the clock has passed
   * @param isCrowded whether so many rows have the cutoff's very time that sweeps must take them
   */
  public record Step(long limit, boolean isDue, boolean isCrowded) {
    public static final Step HELD = new Step(Long.MIN_VALUE, false, false);

    /** It goes nowhere yet, but epochs keep coming for it. */
    Step held() {
      return new Step(Long.MIN_VALUE, isDue, isCrowded);
    }
  }

  /** A sweep that may have something to expire, once the clock has passed a time. */
  public record Due(
      RelationId table, boolean isOfTombstones, long afterMicros, Progress progress) {}

  /**
   * Where a sweep has got to.
   *
   * @param rowCount about how many rows its store has
   * @param writtenRows how many it has been given since the sweep began
   * @param density the rows that its last slice took for each point of the arc, or below 0 if that
   *     is not known
   * @param rowBytes about how wide its rows are
   * @param writtenBytes those of the written rows
   */
  public record Progress(
      long cursor,
      long rowCount,
      long writtenRows,
      double density,
      long rowBytes,
      long writtenBytes) {}
}
