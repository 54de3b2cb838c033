package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.Step;
import java.util.List;

/**
 * A step with its place in the plan. A number is never used twice.
 *
 * @param inlets one for each of the step's inputs, and more once it has been spread
 */
record Operator(
    int number, Step step, Lineage lineage, int stage, List<Inlet> inlets, List<Feed> feeds) {
  Operator withInput(Step extended, List<Feed> others) {
    return new Operator(number, extended, lineage, stage, inlets, others);
  }

  Operator withInlets(List<Inlet> others) {
    return new Operator(number, step, lineage, stage, others, feeds);
  }

  /** Whether it is an aggregate with {@link ValueSplit helpers}. */
  boolean isSplit() {
    return step instanceof Step.Aggregate && inlets.size() > 1;
  }

  /** Whether it can get other feeds now. One that may be halted never does. */
  boolean canMove(IntTrie<Node> nodes) {
    return !lineage.amplified()
        && !isFrozen()
        && feeds.stream()
            .noneMatch(feed -> nodes.get(feed.source()).taps().find(feed.number()) != null);
  }

  /** The operator with the state that it has, and no more input. */
  Operator frozen() {
    return new Operator(number, step, lineage, Stage.TABLES, inlets, List.of());
  }

  boolean isFrozen() {
    return feeds.isEmpty() && !inlets.isEmpty();
  }
}
