package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tells a {@link Graph} which scans and edges have to wait because of a join. */
final class JoinAnalysis {
  private final Graph graph;
  private final Cursors cursors;

  /** The joins that have lost an input with stand-ins in this epoch. */
  private final Set<Integer> hadStandIns = new TreeSet<>();

  JoinAnalysis(Graph graph, Cursors cursors) {
    this.graph = graph;
    this.cursors = cursors;
  }

  void endEpoch() {
    hadStandIns.clear();
  }

  void noteDisconnected(Edge edge) {
    if (bringsStandIns(edge)) {
      hadStandIns.add(edge.target());
    }
  }

  /** Whether a scan of an operator must wait. It reads the version before its epoch. */
  boolean holdsBackScan(Node source) {
    return JoinInputs.holdsBackScan(source) || hadStandIns.contains(source.operator().number());
  }

  /** Whether an edge needs single values of which its source may have only stand-ins. */
  boolean meetsStandIns(Edge edge) {
    Operator source = graph.nodes().get(edge.source()).operator();
    return mayHaveStandIns(source)
        && JoinInputs.hasStandInsFor(source, source.exchangeInputs(), List.of(edge));
  }

  /**
   * Whether an operator reads a join that may have stand-ins. Its new edges may then have to wait,
   * so the old ones must retire in step with them.
   */
  boolean readsStandIns(int operator) {
    Node node = graph.nodes().find(operator);
    return node != null
        && node.operator().edges().stream()
            .anyMatch(edge -> mayHaveStandIns(graph.nodes().get(edge.source()).operator()));
  }

  /**
   * Whether a feed brings a join's many side from a table that its other side comes from too. In
   * one scan, each step could revise all rows of the earlier ones.
   */
  boolean needsOtherSideFirst(Edge edge) {
    Node target = graph.nodes().get(edge.target());
    if (!(target.operator().step() instanceof Step.Join join)
        || !(edge.exchangeInput() instanceof ExchangeInput.JoinSide exchangeInput)
        || exchangeInput.side() != new JoinInputs(target, graph.nodes()).manySide()) {
      return false;
    }
    Set<RelationId> own = graph.nodes().get(edge.source()).operator().lineage().tables();
    return join.inputs().get(1 - exchangeInput.side()).stream()
        .flatMap(filterProject ->
            graph.nodes().get(filterProject.source()).operator().lineage().tables().stream())
        .anyMatch(own::contains);
  }

  /** The tables of the joins whose steps may have flooded an operator. */
  Set<RelationId> tablesOfJoinsFilling(int flooded) {
    Set<RelationId> tables = new TreeSet<>();
    for (Node source : graph.nodes().values()) {
      List<Integer> targets =
          source.taps().values().stream().map(tap -> tap.edge().target()).toList();
      if (source.operator().step() instanceof Step.Join
          && Node.downstream(graph.nodes(), targets).contains(flooded)) {
        tables.addAll(source.operator().lineage().tables());
      }
    }
    return tables;
  }

  /** Whether the last version of a join may have them. See {@link Preaggregation}. */
  private boolean mayHaveStandIns(Operator source) {
    return !cursors.isUnplanned(source.number())
        && (hadStandIns.contains(source.number())
            || source.edges().stream().anyMatch(JoinAnalysis::bringsStandIns));
  }

  private static boolean bringsStandIns(Edge edge) {
    return edge.exchangeInput() instanceof ExchangeInput.JoinSide side
        && !side.preaggregation().summed().isEmpty();
  }
}
