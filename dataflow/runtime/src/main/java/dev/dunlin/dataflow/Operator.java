package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import java.util.List;

/**
 * A step with its place in the plan. A number is never used twice.
 *
 * @param exchangeInputs one for each of the step's inputs, and more once it has been spread
 * @param planVersion that of the view for which it was made
 */
record Operator(
    int number,
    Step step,
    Lineage lineage,
    int stage,
    List<ExchangeInput> exchangeInputs,
    List<Edge> edges,
    int planVersion) {

  Operator(
      int number,
      Step step,
      Lineage lineage,
      int stage,
      List<ExchangeInput> exchangeInputs,
      List<Edge> edges) {
    this(number, step, lineage, stage, exchangeInputs, edges, Relation.View.FIRST_PLAN_VERSION);
  }

  Operator withPlanVersion(int version) {
    return new Operator(number, step, lineage, stage, exchangeInputs, edges, version);
  }

  Operator withInput(Step extended, List<Edge> others) {
    return new Operator(number, extended, lineage, stage, exchangeInputs, others, planVersion);
  }

  Operator withExchangeInputs(List<ExchangeInput> others) {
    return new Operator(number, step, lineage, stage, others, edges, planVersion);
  }

  /**
   * Whether it also stores some of what it works out from its input. One of format 4 cannot start
   * to, since any owner's checkpoint of the same epochs must add up to the same rows.
   */
  boolean storesDerivedRows() {
    return planVersion > Relation.View.FIRST_PLAN_VERSION;
  }

  boolean isThreshold() {
    return step instanceof Step.HavingPrefilter;
  }

  /**
   * Whether it is an aggregate with {@link ValueSplit helpers}, or a top-N with {@link RankSplit
   * one}.
   */
  boolean isSplit() {
    return step instanceof Step.Partitioned
        ? edges.stream().anyMatch(edge -> edge.source() > number)
        : step instanceof Step.Aggregate && exchangeInputs.size() > 1;
  }

  /** Whether the joins that it feeds are in its own stage, and read its rows in place. */
  boolean isArrangement() {
    return step instanceof Step.Join join && join.storage() == Step.Join.Storage.ARRANGEMENT;
  }

  /** Whether the operators that it feeds are in its own stage, and read its store. */
  boolean isReadInPlace() {
    return isArrangement() || step instanceof Step.TimeIndex;
  }

  /** Whether it can get other feeds now. One that may be halted never does. */
  boolean canMove(IntTrie<Node> nodes) {
    return !lineage.amplified()
        && !isFrozen()
        && edges.stream()
            .noneMatch(edge -> nodes.get(edge.source()).taps().find(edge.number()) != null);
  }

  /** The operator with the state that it has, and no more input. */
  Operator frozen() {
    return new Operator(
        number, step, lineage, Stage.TABLES, exchangeInputs, List.of(), planVersion);
  }

  boolean isFrozen() {
    return edges.isEmpty() && !exchangeInputs.isEmpty();
  }
}
