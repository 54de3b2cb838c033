package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.GroupBound;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.state.Floors;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * How aggregates go behind a prefilter that is at rest, and come out again, while their views stay
 * live. A prefilter can judge a group only when it has all its rows, so each way takes two scans:
 *
 * <ol>
 *   <li>Each row of the source leaves the aggregates and enters the prefilter, which passes it on.
 *   <li>Cell by cell, the aggregates give up the groups that are below their bounds.
 * </ol>
 */
record PrefilterMove(Node node, Step.HavingPrefilter step, List<Operator> members) {
  /** What the members get from their prefilter. */
  enum Phase {
    ALL_ROWS,
    BOUNDED_GROUPS,
    /** Nothing, since they take their rows from the source again. */
    DRAINED
  }

  /** Nothing if it is no prefilter, or if rows are on their way. */
  static Optional<PrefilterMove> of(int number, IntTrie<Node> nodes) {
    Node node = nodes.find(number);
    if (node == null || !(node.operator().step() instanceof Step.HavingPrefilter step)) {
      return Optional.empty();
    }
    List<Operator> members =
        node.allFeeds().stream().map(edge -> nodes.get(edge.target()).operator()).toList();
    return node.operator().canMove(nodes)
            && members.stream().allMatch(member -> member.canMove(nodes))
        ? Optional.of(new PrefilterMove(node, step, members))
        : Optional.empty();
  }

  /** The prefilter that an operator takes rows from. */
  static Optional<Operator> thresholdOf(Operator operator, IntTrie<Node> nodes) {
    return operator.edges().stream()
        .map(edge -> nodes.get(edge.source()).operator())
        .filter(Operator::isThreshold)
        .findFirst();
  }

  /** Whether a member is given every group that a reader with these floors may show. */
  static boolean serves(Operator threshold, Operator member, Floors floors) {
    List<GroupBound.Total> totals =
        boundOf((Step.HavingPrefilter) threshold.step(), member).totals();
    List<PrefilterDesign.Limit> limits = PrefilterDesign.limits(member, floors);
    return !limits.isEmpty()
        && limits.stream()
            .allMatch(limit ->
                totals.stream()
                    .anyMatch(
                        total -> total.call() == limit.call() && total.least() <= limit.least()));
  }

  /** A member's input, in its family's columns, while it gets all rows or only bounded groups. */
  static List<FilterProject> input(Operator threshold, Operator member, Phase phase) {
    Step.HavingPrefilter step = (Step.HavingPrefilter) threshold.step();
    List<Expr> stored = step.input().getFirst().columns();
    Set<Expr> conditions = new LinkedHashSet<>();
    conditions.add(
        isFor(step, phase == Phase.ALL_ROWS ? Step.HavingPrefilter.ALL_ROWS : member.number()));
    if (phase == Phase.ALL_ROWS) {
      conditions.addAll(boundOf(step, member).conditions());
    }
    // A column that only filters read may equal a part of an operand, and is not given.
    List<Expr> given = stored.subList(0, step.givenCount());
    FilterProject own = Family.of(member).input((Step.Aggregate) member.step()).getFirst();
    return List.of(
        new FilterProject(
            threshold.number(),
            conditions,
            own.columns().stream().map(column -> PrefilterDesign.over(column, given)).toList()));
  }

  Operator threshold() {
    return node.operator();
  }

  Phase phase() {
    if (hasCondition(threshold().edges().getFirst(), Ops.FALSE)) {
      return Phase.DRAINED;
    }
    return hasCondition(node.allFeeds().getFirst(), isFor(step, Step.HavingPrefilter.ALL_ROWS))
        ? Phase.ALL_ROWS
        : Phase.BOUNDED_GROUPS;
  }

  /** An input that brings no row. With no feed at all, it could not take the old rows back. */
  List<FilterProject> emptyInput() {
    FilterProject input = step.input().getFirst();
    return List.of(new FilterProject(input.source(), Set.of(Ops.FALSE), input.columns()));
  }

  private static GroupBound boundOf(Step.HavingPrefilter step, Operator member) {
    return step.bounds().stream()
        .filter(bound -> bound.aggregate() == member.number())
        .findFirst()
        .orElseThrow();
  }

  private static Expr isFor(Step.HavingPrefilter step, long tag) {
    Expr last = new Expr.Input(step.types().size() - 1, Type.BIGINT);
    return new Expr.Call(
        Ops.EQUAL, List.of(last, new Expr.Literal(Type.BIGINT, tag)), Type.BOOLEAN);
  }

  private static boolean hasCondition(Edge edge, Expr condition) {
    return edge.conditions().stream()
        .anyMatch(compiledExpression -> compiledExpression.expression().equals(condition));
  }
}
