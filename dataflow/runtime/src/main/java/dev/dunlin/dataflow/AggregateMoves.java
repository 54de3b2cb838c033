package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.Arm;
import dev.dunlin.dataflow.normal.Measure;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.List;

/** Gives live aggregates other feeds: through the helpers of a split, or through a threshold. */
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
        placer.addInlet(
            split.aggregate(),
            family.as(split.hasHelpers() ? Family.Kind.COUNTS : Family.Kind.VALUES));
    int number = aggregate.number();
    Inlet added = aggregate.inlets().getLast();
    if (split.hasHelpers()) {
      List<Feed> old = split.distinctFeeds(graph.nodes());
      graph.replaceFeeds(
          aggregate, old, old.stream().map(feed -> placer.reroute(feed, added)).toList());
      return;
    }
    List<Feed> feeds =
        new ArrayList<>(
            placer.taggedFeeds(family.input(split.rest()), number, aggregate.inlets().getFirst()));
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
      Arm rows = Arm.of(helper.number(), Family.of(helper).output(step, step.measures()));
      feeds.addAll(
          placer.taggedFeeds(family.input(split.fromHelper(measure, rows)), number, added));
    }
    graph.replaceFeeds(aggregate, aggregate.feeds(), feeds);
  }

  /** Starts to move the aggregates of a shuffle behind a threshold, if they can have one. */
  void addThreshold(int aggregate, ThresholdMove.Phase phase) {
    ThresholdDesign.around(aggregate, graph.nodes(), graph.views(), graph.thresholds().excluded())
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
          graph.setThresholds(graph.thresholds().with(threshold.number()));
          step.bounds()
              .forEach(bound ->
                  refeed(graph.nodes().get(bound.aggregate()).operator(), threshold, phase));
        });
  }

  void move(ThresholdMove move, ThresholdOrder order) {
    Operator threshold = move.threshold();
    ThresholdMove.Phase phase = move.phase();
    if (order == ThresholdOrder.OUT) {
      graph.setThresholds(
          graph.thresholds().excluding(move.members().stream().map(Operator::number).toList()));
    }
    if (order == ThresholdOrder.IN
        && phase == ThresholdMove.Phase.ALL_ROWS
        && !graph.thresholds().isLeft(move)) {
      move.members()
          .forEach(member -> refeed(member, threshold, ThresholdMove.Phase.BOUNDED_GROUPS));
    } else if (order == ThresholdOrder.OUT && phase == ThresholdMove.Phase.BOUNDED_GROUPS) {
      move.members().forEach(member -> refeed(member, threshold, ThresholdMove.Phase.ALL_ROWS));
    } else if (order == ThresholdOrder.OUT && phase == ThresholdMove.Phase.ALL_ROWS) {
      move.members()
          .forEach(member ->
              refeed(member, List.of(), Family.of(member).input((Step.Aggregate) member.step())));
      refeed(threshold, threshold.feeds(), move.emptyInput());
    } else if (order == ThresholdOrder.DROP && phase == ThresholdMove.Phase.DRAINED) {
      List<Feed> feeds = move.node().allFeeds();
      feeds.forEach(graph::forget);
      graph.disconnect(feeds);
    }
  }

  private void refeed(Operator member, Operator threshold, ThresholdMove.Phase phase) {
    refeed(member, member.feeds(), ThresholdMove.input(threshold, member, phase));
  }

  private void refeed(Operator member, List<Feed> old, List<Arm> input) {
    graph.replaceFeeds(
        member, old, placer.taggedFeeds(input, member.number(), member.inlets().getFirst()));
  }
}
