package dev.dunlin.dataflow;

import dev.dunlin.dataflow.normal.Step;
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
          && (graph.cursors().isUnplanned(number) || node.operator().canMove(graph.nodes()))) {
        for (int side = 0; side < JoinLayout.SIDES; side++) {
          if (new JoinInputs(node, graph.nodes()).isTooNarrow(side)) {
            reroute(number, side, JoinInputs.current(node.operator(), side).isByKey());
          }
        }
      }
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
            join, new JoinInputs(graph.nodes().get(number), graph.nodes()).way(side, isByKey));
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
