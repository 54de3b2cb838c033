package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one shard can tell of builds, runaways and hot keys. It differs from run to run, so it takes
 * effect only through what is logged because of it.
 *
 * @param passed the views on trial that have all their input, and have not halted
 * @param halts for each halted operator that views are read from, the first epoch that it lacks
 * @param swelling the joins whose result here has grown well past their input
 * @param exploding those of them whose result has grown past all reason
 * @param bytes the state of each operator that comes after a join that multiplies
 * @param joins the many-to-one joins that may have to go to another layout
 */
public record Survey(
    List<RelationId> passed,
    SortedMap<Integer, Long> halts,
    List<Integer> swelling,
    List<Integer> exploding,
    Map<Integer, Long> bytes,
    List<Join> joins,
    Optional<Values> values,
    List<PrefilterStep> thresholds,
    ScanStep lastStep) {
  /**
   * An epoch in which scans have moved.
   *
   * @param load what that has added to the epoch's rows, as a share of what one pass may hold
   * @param cpuNanos what the scans and the operators that they fill have taken
   */
  public record ScanStep(long epoch, double load, long cpuNanos) {}

  /** A {@link Planner#moveThreshold} that would gain, and how many rows speak for it. */
  public record PrefilterStep(int operator, PrefilterOrder order, long leadRows) {}

  /** An aggregate that can be split, and how far one of its groups leads this shard's input. */
  public record Values(int operator, long leadRows) {}

  /**
   * A join on this shard.
   *
   * @param leadRows how far one key is ahead of all the others together, on the many side
   * @param oneSideRows the size of the other side, in which a very wide row counts as several
   * @param manySideChanges the rows that the many side has taken lately, or 0 if only a hot key may
   *     move it
   * @param settledChanges the rows that the many side has taken while the other has barely changed
   */
  public record Join(
      int operator,
      JoinLayout layout,
      long leadRows,
      long oneSideRows,
      long manySideChanges,
      long oneSideChanges,
      long settledChanges) {}

  /** The pairs for each stored row past which a join explodes, if it has many pairs in all. */
  private static final int EXPLODING_PAIRS_PER_ROW = 1_000;

  private static final long SWELLING_PAIRS_MIN = 1_000;
  private static final long EXPLODING_PAIRS_MIN = 32_000_000;

  static Survey of(
      SharedPlan plan,
      long finished,
      ShardOperators operators,
      Halts halted,
      HotValues hotValues,
      PrefilterAdvisor advisor,
      BusyJoins busyJoins,
      ScanStep lastStep,
      boolean measure) {
    List<RelationId> passed =
        plan.fills().onTrial().stream()
            .filter(view ->
                !plan.fills().filling().contains(plan.tailOf(view))
                    && !halted.has(plan.tailOf(view)))
            .toList();
    Survey survey =
        new Survey(
            passed,
            new TreeMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new TreeMap<>(),
            new ArrayList<>(),
            hotValues.survey(plan),
            advisor.survey(plan, operators),
            lastStep);
    for (int number : halted.operators()) {
      if (halted.kindOf(number) == Overrun.Kind.BURST
          && halted.firstEpochOf(number) <= finished
          && plan.takesInput(number)
          && operators.get(number).node.viewCount() > 0) {
        survey.halts.put(number, halted.firstEpochOf(number));
      }
    }
    for (int number : measure ? plan.downstream(plan.multiplying()) : Set.<Integer>of()) {
      if (operators.has(number)) {
        survey.bytes.put(number, operators.get(number).operatorInstance.storedBytes());
      }
    }
    busyJoins.visit(
        operators,
        (operator, join) ->
            plan.multiplying().contains(operator.number)
                ? survey.addIfSwelling(operator.number, join)
                : survey.addIfMovable(operator, join, plan));
    return survey;
  }

  private boolean addIfSwelling(int number, JoinInstance join) {
    if (!join.hasGained(SWELLING_PAIRS_MIN, FanOutLimit.PAIRS_PER_ROW)) {
      return false;
    }
    swelling.add(number);
    if (join.hasGained(EXPLODING_PAIRS_MIN, EXPLODING_PAIRS_PER_ROW)) {
      exploding.add(number);
    }
    return true;
  }

  /** Says whether the join is between two layouts, and so needs an order even if no row comes. */
  private boolean addIfMovable(Running operator, JoinInstance join, SharedPlan plan) {
    Operator latest = operator.node.operator();
    JoinLayout layout = JoinLayout.of(latest);
    if (join.maySpread() || layout != JoinLayout.BY_KEY) {
      Spreading.of(operator.number, plan.nodes())
          .filter(step -> step.canSpread() || step.layout() == JoinLayout.SPREAD)
          .ifPresent(step -> joins.add(join.survey(operator.number, step.layout())));
    }
    return layout == JoinLayout.COPIED
        || (layout == JoinLayout.SPREAD && Spreading.of(operator.number, plan.nodes()).isEmpty());
  }
}
