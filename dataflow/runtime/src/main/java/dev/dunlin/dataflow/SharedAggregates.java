package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.operators.state.Floors;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the aggregate of a {@link Graph} that a new reader can share, or extends one for it. */
final class SharedAggregates {
  private final Graph graph;
  private final Placer placer;
  private final Map<List<FilterProject>, List<Integer>> aggregatesByInput = new HashMap<>();
  private boolean mayExtend = true;

  SharedAggregates(Graph graph, Placer placer) {
    this.graph = graph;
    this.placer = placer;
  }

  void offer(Step.Aggregate aggregate, int number) {
    aggregatesByInput.computeIfAbsent(aggregate.input(), _ -> new ArrayList<>()).add(number);
  }

  void withdraw(Step.Aggregate aggregate, int number) {
    aggregatesByInput.computeIfPresent(
        aggregate.input(),
        (_, others) -> {
          others.removeIf(other -> other == number);
          return others.isEmpty() ? null : others;
        });
  }

  /** Makes a change that adds no measure to an aggregate that exists. */
  void withoutExtending(Runnable change) {
    mayExtend = false;
    change.run();
    mayExtend = true;
  }

  /**
   * An aggregate over the same groups that has all these measures, or room for the missing ones.
   */
  Operator share(Step.Aggregate wanted, Function<Operator, Floors> floorsOf) {
    List<Integer> candidates =
        aggregatesByInput.computeIfAbsent(wanted.input(), _ -> new ArrayList<>());
    List<Integer> fitting =
        candidates.stream()
            .filter(number -> mayShare((Step.Aggregate) graph.step(number), wanted))
            .toList();
    for (int number : fitting) {
      Operator operator = graph.nodes().get(number).operator();
      if (((Step.Aggregate) graph.step(number)).measures().containsAll(wanted.measures())
          && PrefilterMove.thresholdOf(operator, graph.nodes())
              .map(threshold -> PrefilterMove.serves(threshold, operator, floorsOf.apply(operator)))
              .orElse(true)) {
        return operator;
      }
    }
    for (int number : fitting) {
      Operator operator = graph.nodes().get(number).operator();
      Step.Aggregate merged = ((Step.Aggregate) operator.step()).merge(wanted);
      if (mayExtend
          && Family.of(operator).hasRoomFor(merged.calls())
          && !graph.isTapped(operator)
          && !operator.isSplit()
          && PrefilterMove.thresholdOf(operator, graph.nodes()).isEmpty()) {
        return extend(operator, merged);
      }
    }
    Operator operator = graph.create(wanted);
    candidates.add(operator.number());
    return operator;
  }

  /** A slow measure halts its whole operator, which must not take views with it that lack it. */
  private boolean mayShare(Step.Aggregate held, Step.Aggregate wanted) {
    return graph.planVersion() == Relation.View.FIRST_PLAN_VERSION
        || (held.windows().equals(wanted.windows()) && openEnded(held).equals(openEnded(wanted)));
  }

  private static Set<Measure> openEnded(Step.Aggregate aggregate) {
    return aggregate.measures().stream()
        .filter(
            measure -> measure.operands().stream().flatMap(List::stream).anyMatch(OpenEnded::isIn))
        .collect(Collectors.toSet());
  }

  /**
   * Gives an aggregate's idle calls some work, by replacing its feeds. A shard sends what the
   * sources hold through the new feeds and takes it back through the old ones, which leaves exactly
   * the new measures. Each row goes over whole, so the old measures are right all along.
   */
  private Operator extend(Operator old, Step.Aggregate step) {
    List<Edge> edges =
        placer.taggedFeeds(
            Family.of(old).input(step), old.number(), old.exchangeInputs().getFirst());
    Runnable change =
        () -> graph.replaceFeeds(old.withInput(step, old.edges()), old.edges(), edges);
    if (graph.joins().readsStandIns(old.number())) {
      graph.cursors().withTaps(change);
    } else {
      change.run();
    }
    return graph.nodes().get(old.number()).operator();
  }
}
