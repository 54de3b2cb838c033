package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives live aggregates and top-Ns other feeds: through the helpers of a split, or through a
 * threshold.
 */
final class AggregateMoves {
  private final Graph graph;
  private final Placer placer;

  AggregateMoves(Graph graph, Placer placer) {
    this.graph = graph;
    this.placer = placer;
  }

  /** Takes an aggregate through the next step of its split. */
  void move(ValueSplit split) {
    Family family = Family.of(split.aggregate());
    Operator aggregate =
        placer.addExchangeInput(
            split.aggregate(),
            family.as(split.hasHelpers() ? Family.Kind.COUNTS : Family.Kind.VALUES));
    int number = aggregate.number();
    ExchangeInput added = aggregate.exchangeInputs().getLast();
    if (split.hasHelpers()) {
      List<Edge> old = split.distinctFeeds(graph.nodes());
      graph.replaceFeeds(
          aggregate, old, old.stream().map(edge -> placer.reroute(edge, added)).toList());
      return;
    }
    List<Edge> edges =
        new ArrayList<>(
            placer.taggedFeeds(
                family.input(split.rest()), number, aggregate.exchangeInputs().getFirst()));
    for (Measure measure : split.measures()) {
      Step.Aggregate step = split.helper(measure);
      Operator helper =
          graph.add(
              placer
                  .placeBefore(
                      aggregate.stage(),
                      graph.newNumber(),
                      step,
                      graph.lineage(step),
                      graph.upstream(step))
                  .withPlanVersion(aggregate.planVersion()));
      FilterProject rows =
          FilterProject.of(helper.number(), Family.of(helper).output(step, step.measures()));
      edges.addAll(
          placer.taggedFeeds(family.input(split.fromHelper(measure, rows)), number, added));
    }
    graph.replaceFeeds(aggregate, aggregate.edges(), edges);
  }

  /** Puts a helper between a top-N and its sources. */
  void move(RankSplit split) {
    Operator top = split.operator();
    Step.Partitioned step = split.helper(graph.rowKey(split.input()));
    Operator helper =
        graph.add(
            placer
                .placeBefore(
                    top.stage(), graph.newNumber(), step, graph.lineage(step), graph.upstream(step))
                .withPlanVersion(top.planVersion()));
    refeed(top, top.edges(), List.of(split.fromHelper(helper)));
  }

  /** Starts to move the aggregates of a shuffle behind a threshold, if they can have one. */
  void addThreshold(int aggregate, PrefilterMove.Phase phase) {
    PrefilterDesign.around(aggregate, graph.nodes(), graph.views(), graph.prefilters().excluded())
        .ifPresent(step -> {
          Operator threshold =
              graph.add(
                  placer
                      .placeThreshold(
                          graph.nodes().get(aggregate).operator().stage(),
                          graph.newNumber(),
                          step,
                          graph.lineage(step),
                          graph.upstream(step))
                      .withPlanVersion(graph.nodes().get(aggregate).operator().planVersion()));
          graph.setThresholds(graph.prefilters().with(threshold.number()));
          step.bounds()
              .forEach(bound ->
                  refeed(graph.nodes().get(bound.aggregate()).operator(), threshold, phase));
        });
  }

  void move(PrefilterMove move, PrefilterOrder order) {
    Operator threshold = move.threshold();
    PrefilterMove.Phase phase = move.phase();
    if (order == PrefilterOrder.OUT) {
      graph.setThresholds(
          graph.prefilters().excluding(move.members().stream().map(Operator::number).toList()));
    }
    if (order == PrefilterOrder.IN
        && phase == PrefilterMove.Phase.ALL_ROWS
        && !graph.prefilters().isLeft(move)) {
      move.members()
          .forEach(member -> refeed(member, threshold, PrefilterMove.Phase.BOUNDED_GROUPS));
    } else if (order == PrefilterOrder.OUT && phase == PrefilterMove.Phase.BOUNDED_GROUPS) {
      move.members().forEach(member -> refeed(member, threshold, PrefilterMove.Phase.ALL_ROWS));
    } else if (order == PrefilterOrder.OUT && phase == PrefilterMove.Phase.ALL_ROWS) {
      move.members()
          .forEach(member ->
              refeed(member, List.of(), Family.of(member).input((Step.Aggregate) member.step())));
      refeed(threshold, threshold.edges(), move.emptyInput());
    } else if (order == PrefilterOrder.DROP && phase == PrefilterMove.Phase.DRAINED) {
      List<Edge> edges = move.node().allFeeds();
      edges.forEach(graph::forget);
      graph.disconnect(edges);
    }
  }

  private void refeed(Operator member, Operator threshold, PrefilterMove.Phase phase) {
    refeed(member, member.edges(), PrefilterMove.input(threshold, member, phase));
  }

  private void refeed(Operator member, List<Edge> old, List<FilterProject> input) {
    graph.replaceFeeds(
        member,
        old,
        placer.taggedFeeds(input, member.number(), member.exchangeInputs().getFirst()));
  }
}
