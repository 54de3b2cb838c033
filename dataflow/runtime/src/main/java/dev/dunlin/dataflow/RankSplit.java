package dev.dunlin.dataflow;

import dev.dunlin.core.IntTrie;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How a top-N that is at rest can be worked out in two levels. A <em>helper</em> ranks the rows in
 * buckets of each partition, which lie on many shards, and passes on each bucket's first N. The
 * top-N keeps its state and its readers.
 *
 * <p>A row among a partition's first N is among its bucket's too, and so are all rows that rank
 * before it among theirs. So the result is right also while only some rows have gone over.
 */
record RankSplit(Operator operator, List<FilterProject> input, Rel.Rank rank) {

  /** With more places, the buckets would pass on too much to be worth an exchange. */
  private static final long PLACES_MAX = 1_000;

  /** Nothing if it is no top-N, has a helper or is one, or is being built or moved. */
  static Optional<RankSplit> of(int number, IntTrie<Node> nodes) {
    Node node = nodes.find(number);
    return node != null
            && node.operator().step()
                instanceof Step.Partitioned(List<FilterProject> input, Rel.Rank rank)
            && rank.kind() != Rel.RankKind.CAPPED
            && rank.placeMax() <= PLACES_MAX
            && rank.partition().size() < FilterProject.types(input).size()
            && !node.isHelper()
            && !node.operator().isSplit()
            && node.operator().canMove(nodes)
        ? Optional.of(new RankSplit(node.operator(), input, rank))
        : Optional.empty();
  }

  /**
   * Its rows have the partition, a bucket of the columns in {@code rowKey}, and the other columns.
   */
  Step.Partitioned helper(List<Integer> rowKey) {
    int keyCount = rank.partition().size();
    List<Expr> columns = new ArrayList<>(Ops.identity(FilterProject.types(input)));
    columns.add(keyCount, ValueSplit.bucket(rowKey.stream().map(columns::get).toList()));
    Rel rows = new Rel.Values(Ops.types(columns), List.of());
    Rel.Rank shifted =
        (Rel.Rank)
            Rels.map(
                rank,
                _ -> rows,
                expr -> Renumbering.map(expr, index -> index < keyCount ? index : index + 1));
    return new Step.Partitioned(
        FilterProject.project(input, columns),
        Rels.over(shifted, rows, 0, Lineage.places(0, keyCount + 1)));
  }

  /** What the top-N takes from its helper: the rows, without their buckets and places. */
  FilterProject fromHelper(Operator helper) {
    List<Expr> columns = new ArrayList<>(Ops.identity(helper.step().types()));
    columns.removeLast();
    columns.remove(rank.partition().size());
    return FilterProject.of(helper.number(), columns);
  }
}
