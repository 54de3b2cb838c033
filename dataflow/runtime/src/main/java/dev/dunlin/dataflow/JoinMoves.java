package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Sends a side of a live join through another exchange input: to spread it, or to give it more
 * columns.
 */
final class JoinMoves {
  private final Graph graph;
  private final Placer placer;

  /** The joins that may lack columns. It is empty between epochs. */
  private final SortedSet<Integer> joinsToWiden = new TreeSet<>();

  JoinMoves(Graph graph, Placer placer) {
    this.graph = graph;
    this.placer = placer;
  }

  /** Notes an operator whose readers have changed. */
  void mayWiden(int operator) {
    if (graph.step(operator) instanceof Step.Join) {
      joinsToWiden.add(operator);
    }
  }

  /** Takes a join a step onwards or back, by sending one side through another exchange input. */
  void move(Spreading spreading, boolean onwards) {
    reroute(spreading.join().number(), spreading.movingSide(onwards), !onwards);
  }

  /**
   * Gives the joins the columns that their new readers want, the last join first, since it reads
   * the others. One whose rows are on their way waits until those have come.
   */
  void widen(IntPredicate isDue) {
    while (!joinsToWiden.isEmpty() && isDue.test(joinsToWiden.getLast())) {
      int number = joinsToWiden.removeLast();
      Node node = graph.nodes().find(number);
      if (node != null
          && graph.cursors().isUnplanned(number)
          && node.operator().planVersion() >= JoinInputs.PREAGGREGATION_FROM) {
        replan(node);
      } else if (node != null
          && (graph.cursors().isUnplanned(number) || node.operator().canMove(graph.nodes()))) {
        for (int side = 0; side < JoinLayout.SIDES; side++) {
          if (new JoinInputs(node, graph.nodes())
              .isTooNarrow(side, graph.lifetimes(), graph.horizons())) {
            reroute(number, side, JoinInputs.current(node.operator(), side).isByKey());
          }
        }
      }
    }
  }

  /**
   * A join that has no inputs, with those that its readers need. If one side is a small table and
   * the other is large and does not fold, the table is copied from the start, since spreading the
   * join later would move all rows of the large side.
   */
  Operator withInputs(Node bare) {
    Operator join = bare.operator();
    Step.Join step = (Step.Join) join.step();
    JoinInputs inputs = new JoinInputs(bare, graph.nodes());
    int many = inputs.manySide();
    boolean copies =
        !step.isOfFirstPlanVersion()
            && !join.lineage().amplified()
            && inputs.canCopy()
            && graph.step(step.inputs().get(1 - many).getFirst().source())
                instanceof Step.Table(Rel.Scan one)
            && graph.isCopyable(one.relation())
            && step.inputs().get(many).stream()
                .anyMatch(
                    input -> graph.cursors().isLarge(graph.nodes().get(input.source()).operator()))
            && inputs
                .way(many, true, graph.lifetimes(), graph.horizons())
                .preaggregation()
                .isNone();
    for (int side = 0; side < JoinLayout.SIDES; side++) {
      ExchangeInput.JoinSide input =
          placer.exchangeInputFor(
              join, inputs.way(side, !copies, graph.lifetimes(), graph.horizons()));
      List<Edge> edges = placer.edges(JoinInputs.filterProjects(step, input), join.number(), input);
      join =
          join.withExchangeInputs(Step.concat(join.exchangeInputs(), List.of(input)))
              .withInput(step, Step.concat(join.edges(), edges));
    }
    return join;
  }

  /**
   * A join that no plan has had holds no rows, so it gets new inputs, and the old leave no trace.
   */
  private void replan(Node node) {
    JoinInputs inputs = new JoinInputs(node, graph.nodes());
    if (inputs.isTooNarrow(0, graph.lifetimes(), graph.horizons())
        || inputs.isTooNarrow(1, graph.lifetimes(), graph.horizons())) {
      Operator old = node.operator();
      Operator join =
          withInputs(
              node.withOperator(
                  old.withExchangeInputs(List.of()).withInput(old.step(), List.of())));
      graph.put(join);
      graph.connect(join.edges());
      graph.disconnect(old.edges());
      old.exchangeInputs().forEach(placer::release);
    }
  }

  /**
   * Sends a side of a join through the exchange input that is placed so, and has the columns that
   * are read.
   */
  private void reroute(int number, int side, boolean isByKey) {
    Operator join = graph.nodes().get(number).operator();
    ExchangeInput.JoinSide exchangeInput =
        placer.exchangeInputFor(
            join,
            new JoinInputs(graph.nodes().get(number), graph.nodes())
                .way(side, isByKey, graph.lifetimes(), graph.horizons()));
    if (!join.exchangeInputs().contains(exchangeInput)) {
      join = join.withExchangeInputs(Step.concat(join.exchangeInputs(), List.of(exchangeInput)));
    }
    List<Edge> old = JoinInputs.feedsOf(join, side);
    List<Edge> edges =
        placer.edges(
            JoinInputs.filterProjects((Step.Join) join.step(), exchangeInput),
            number,
            exchangeInput);
    if (!graph.cursors().isUnplanned(number)) {
      graph.replaceFeeds(join, old, edges);
      return;
    }
    // The old feeds have carried nothing, so they have nothing to take back.
    List<Edge> kept = JoinInputs.feedsOf(join, 1 - side);
    graph.put(join.withInput(join.step(), Step.concat(kept, edges)));
    graph.connect(edges);
    graph.disconnect(old);
  }
}
