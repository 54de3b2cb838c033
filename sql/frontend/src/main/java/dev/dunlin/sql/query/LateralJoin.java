package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.Nearest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins rows to a subquery that reads them.
 *
 * @param block whose LIMIT is settled, or left to an as-of join
 * @param outputs the symbols that the join adds, with their values, which may read both sides
 */
record LateralJoin(Binding binding, Block block, Map<Expr, Expr> outputs) {
  /** The inner join. {@code on} is over the rows and the outputs. */
  Flow keepingMatched(Flow rows, List<Expr> on) {
    Correlation correlation = block.correlation();
    if (correlation.nearest() == null && !isTotal()) {
      List<Expr> early =
          on.stream().filter(part -> !binding.symbols().hasSubquery(inlined(part))).toList();
      Flow pairs = rows.join(Rel.JoinKind.INNER, block.flow(), correlatedAnd(early));
      return pairs
          .extend(outputs)
          .filter(on.stream().filter(part -> !early.contains(part)).toList());
    }
    Expr found = binding.symbols().fresh(Type.BOOLEAN);
    return padded(rows, found).filter(matches(found)).extend(outputs).filter(on);
  }

  /** The left join. An as-of join for several rows has no condition to test afterwards. */
  Flow keepingAll(Flow rows, List<Expr> on) {
    Expr found = binding.symbols().fresh(Type.BOOLEAN);
    if (block.correlation().nearest() == null && !isTotal()) {
      JoinTree right = new JoinTree.Leaf(block.flow().extend(found, Ops.TRUE));
      Flow pairs =
          new JoinTree.Joined(Rel.JoinKind.LEFT, new JoinTree.Leaf(rows), right, correlatedAnd(on))
              .plan(binding.symbols(), new ArrayList<>());
      return withOutputs(pairs, found, found);
    }
    return withOutputs(
        padded(rows, found),
        found,
        Ops.and(Lists.concat(matches(found), on.stream().map(this::inlined).toList())));
  }

  /** An aggregate without GROUP BY has a row even where the join finds none. */
  private boolean isTotal() {
    return !block.correlation().ofNoRows().isEmpty();
  }

  private Flow padded(Flow rows, Expr found) {
    Correlation correlation = block.correlation();
    Nearest nearest = correlation.nearest();
    return nearest != null
        ? rows.joinNearest(block.flow(), nearest, found, binding.catalog())
        : rows.join(Rel.JoinKind.LEFT, block.flow(), correlation.conditions())
            .replacing(correlation.ofNoRows());
  }

  private List<Expr> matches(Expr found) {
    return isTotal() ? List.of() : Lists.concat(List.of(found), block.correlation().others());
  }

  private List<Expr> correlatedAnd(List<Expr> on) {
    return Lists.concat(block.correlation().conditions(), on.stream().map(this::inlined).toList());
  }

  private Expr inlined(Expr condition) {
    return condition.mapLeaves(leaf -> outputs.getOrDefault(leaf, leaf));
  }

  /** The outputs are NULL unless the row is {@code matched}. */
  private Flow withOutputs(Flow pairs, Expr found, Expr matched) {
    Map<Expr, Expr> values = new LinkedHashMap<>(outputs);
    if (!matched.equals(Ops.TRUE)) {
      // Padding has made a plain column NULL already, and it may be a part of a key.
      values.replaceAll((_, value) ->
          matched.equals(found) && value instanceof Expr.Input && block.flow().covers(value)
              ? value
              : Ops.onlyIf(matched, value));
    }
    return pairs.extend(values);
  }
}
