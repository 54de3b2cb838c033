package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * How an aggregate that is at rest can hand the values of its {@code min}, {@code max} and {@code
 * count(DISTINCT)} to <em>helpers</em>: aggregates whose groups also depend on the value, and so
 * lie on many shards. The aggregate keeps its state and its readers.
 *
 * <ol>
 *   <li>Each row's values go to the helpers, which pass on the extreme of each bucket, or each
 *       distinct value once. The aggregate takes those like any other values, so it is right while
 *       only some rows have gone over.
 *   <li>Then no value reaches it by two ways, and each distinct one goes on as a mere count.
 * </ol>
 */
record ValueSplit(Operator aggregate, Step.Aggregate step) {
  /** A remainder has a sign, so there are nearly twice as many buckets. */
  private static final long BUCKET_DIVISOR = 32;

  /** Nothing if it is no aggregate that has a step left, or if it is being built or moved. */
  static Optional<ValueSplit> of(int number, IntTrie<Node> nodes) {
    Node node = nodes.find(number);
    if (node == null || !(node.operator().step() instanceof Step.Aggregate step)) {
      return Optional.empty();
    }
    ValueSplit split = new ValueSplit(node.operator(), step);
    boolean hasStep =
        split.hasHelpers() ? !split.distinctFeeds(nodes).isEmpty() : !split.measures().isEmpty();
    return hasStep
            && !node.isHelper()
            && PrefilterMove.thresholdOf(node.operator(), nodes).isEmpty()
            && node.operator().canMove(nodes)
        ? Optional.of(split)
        : Optional.empty();
  }

  boolean hasHelpers() {
    return aggregate.isSplit();
  }

  /** Those that get a helper each. */
  List<Measure> measures() {
    return step.measures().stream().filter(each -> isExtreme(each) || isCount(each)).toList();
  }

  /** The feeds that bring it distinct values from helpers. */
  List<Edge> distinctFeeds(IntTrie<Node> nodes) {
    return aggregate.edges().stream()
        .filter(edge ->
            ((ExchangeInput.Partials) edge.exchangeInput()).family().kind() == Family.Kind.VALUES
                && ((Step.Aggregate) nodes.get(edge.source()).operator().step())
                    .measures()
                    .isEmpty())
        .toList();
  }

  /** What it still takes from its sources. */
  Step.Aggregate rest() {
    List<Measure> split = measures();
    return new Step.Aggregate(
        step.input(),
        step.measures().stream()
            .map(each -> split.contains(each) ? idle(each, step.input().size()) : each)
            .toList(),
        step.windows());
  }

  Step.Aggregate helper(Measure measure) {
    List<FilterProject> filterProjects = new ArrayList<>();
    for (FilterProject filterProject : step.input()) {
      List<Expr> operands = measure.operands().get(filterProjects.size());
      List<Expr> finer = isCount(measure) ? operands : List.of(bucket(operands.subList(0, 1)));
      filterProjects.add(
          new FilterProject(
              filterProject.source(),
              filterProject.conditions(),
              Step.concat(filterProject.columns(), finer)));
    }
    return new Step.Aggregate(
        filterProjects, isCount(measure) ? List.of() : List.of(measure), step.windows());
  }

  /** What it takes from a measure's helper, whose keys and measures are these {@code rows}. */
  Step.Aggregate fromHelper(Measure measure, FilterProject rows) {
    int keyCount = step.keyTypes().size();
    List<Expr> columns = rows.columns();
    List<Expr> operands =
        isCount(measure)
            ? columns.subList(keyCount, columns.size())
            : measure.shape().operands(columns.getLast(), Ops.TRUE);
    return new Step.Aggregate(
        List.of(FilterProject.of(rows.source(), columns.subList(0, keyCount))),
        step.measures().stream()
            .map(each ->
                each.equals(measure) ? new Measure(each.shape(), List.of(operands)) : idle(each, 1))
            .toList(),
        step.windows());
  }

  private static Measure idle(Measure measure, int armCount) {
    return new Measure(
        measure.shape(), Collections.nCopies(armCount, measure.shape().idleOperands()));
  }

  static Expr bucket(List<Expr> values) {
    Expr hash = new Expr.Call(Ops.KEY_HASH, values, Type.BIGINT);
    return Functions.call("%", List.of(hash, new Expr.Literal(Type.BIGINT, BUCKET_DIVISOR)));
  }

  private static boolean isExtreme(Measure measure) {
    AggregateCall.Kind kind = measure.shape().kind();
    return kind == AggregateCall.Kind.MIN || kind == AggregateCall.Kind.MAX;
  }

  private static boolean isCount(Measure measure) {
    return measure.shape().kind() == AggregateCall.Kind.COUNT && measure.shape().distinct();
  }
}
