package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.TimeComparison;
import dev.dunlin.sql.grammar.SqlParser.DerivedTableContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.JoinKindContext;
import dev.dunlin.sql.grammar.SqlParser.MatchConditionContext;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.Nearest;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the joins whose right rows depend on each left row: to a LATERAL subquery, and ASOF. */
final class DependentJoins {
  private final FromBinder from;
  private final Scope outer;
  private final Binding binding;

  DependentJoins(FromBinder from, Scope outer, Binding binding) {
    this.from = from;
    this.outer = outer;
    this.binding = binding;
  }

  /** {@code node} is null after a comma. */
  FromBinder.Source lateral(
      FromBinder.Source left, DerivedTableContext item, @Nullable JoinContext node) {
    Scope scope = outer.with(left.ranges(), left.columns());
    Block written = binding.nested(() -> QueryBinder.bind(item.query(), scope, binding));
    List<Expr> values = Outputs.typed(written.outputs(), binding);
    Map<Expr, Expr> outputs = new LinkedHashMap<>();
    for (Expr value : values) {
      Expr symbol = binding.symbols().fresh(value.type());
      outputs.put(symbol, value);
      binding.declarations.addColumn(
          symbol, binding.declared(written.outputs().get(outputs.size() - 1).value()));
    }
    Range range =
        Range.of("", Named.zip(Named.names(written.outputs()), List.copyOf(outputs.keySet())))
            .as(item.alias());
    FromBinder.Source right =
        new FromBinder.Source(left.tree(), List.of(range), range.columns(), SortOrder.NONE);
    boolean keepsAll = node != null && keepsAll(node.joinKind(), "to a LATERAL subquery");
    FromBinder.Pairing pairing = from.pairing(left, right, node, item);
    List<Expr> on = Ops.conjuncts(Ops.and(pairing.on()));
    Block block =
        written
            .asNearest()
            // Otherwise a row would be padded once for each match that a later condition rules out.
            .filter(first ->
                !keepsAll
                    || written.limit() == 1
                    || (on.isEmpty() && first.correlation().others().isEmpty()))
            .orElseGet(() -> written.settled(binding));
    LateralJoin join = new LateralJoin(binding, block, outputs);
    JoinTree tree = left.tree();
    SortOrder order = left.order();
    if (!written.order().isEmpty() && written.limit() != 1) {
      // Each left row's matches come together, and in the subquery's order.
      RowIdentity.Digested apart = RowIdentity.of(left.ranges()).digested(tree, order, binding);
      tree = apart.tree();
      order =
          order
              .then(SortOrder.ascending(apart.values()))
              .then(written.order().takeWhile(written.flow()::covers));
    }
    return new FromBinder.Source(
        new JoinTree.Lateral(
            tree, rows -> keepsAll ? join.keepingAll(rows, on) : join.keepingMatched(rows, on)),
        pairing.ranges(),
        pairing.columns(),
        order);
  }

  FromBinder.Source asOf(FromBinder.Source left, FromBinder.Source right, JoinContext node) {
    MatchConditionContext match = node.matchCondition();
    // The systems that have MATCH_CONDITION keep a row that matches nothing.
    boolean keepsAll =
        node.joinKind() == null ? match != null : keepsAll(node.joinKind(), "with ASOF");
    FromBinder.Pairing pairing = from.pairing(left, right, node, node);
    List<Expr> on = new ArrayList<>(pairing.on());
    if (match != null) {
      on.addAll(from.conditions(match.expression(), pairing.ranges(), pairing.columns()));
    }
    JoinTree tree =
        new JoinTree.Lateral(
            left.tree(),
            rows ->
                nearest(
                    rows,
                    right.tree().plan(binding.symbols(), new ArrayList<>()),
                    on,
                    keepsAll,
                    node));
    return new FromBinder.Source(tree, pairing.ranges(), pairing.columns(), left.order());
  }

  /** All conditions apply before the nearest row is picked. */
  private Flow nearest(Flow left, Flow right, List<Expr> on, boolean keepsAll, JoinContext node) {
    List<Equality> keys = new ArrayList<>();
    List<TimeComparison> times = new ArrayList<>();
    List<Expr> onLeft = new ArrayList<>();
    List<Expr> onRight = new ArrayList<>();
    for (Expr condition : on) {
      if (right.covers(condition) || left.covers(condition)) {
        (right.covers(condition) ? onRight : onLeft).add(condition);
      } else {
        Equality.of(condition, left::covers, right::covers).ifPresent(keys::add);
        TimeComparison.of(condition, left::covers, right::covers).ifPresent(times::add);
      }
    }
    if (times.size() != 1 || keys.size() + onLeft.size() + onRight.size() != on.size() - 1) {
      throw Errors.unsupported(node, "this condition of an ASOF JOIN")
          .withDetail(
              "It takes one inequality between the two sides, such as p.at >= r.since, and any"
                  + " equalities and conditions on one side. For more, write JOIN LATERAL"
                  + " (... ORDER BY ... LIMIT 1).");
    }
    TimeComparison time = times.getFirst();
    if (!onLeft.isEmpty()) {
      time =
          new TimeComparison(
              Ops.onlyIf(Ops.and(onLeft), time.left()),
              time.right(),
              time.looksBack(),
              time.isStrict());
    }
    Expr found = binding.symbols().fresh(Type.BOOLEAN);
    return left.joinNearest(
            right.filter(onRight), new Nearest(keys, time, List.of(), 1), found, binding.catalog())
        .filter(keepsAll ? List.of() : List.of(found));
  }

  private static boolean keepsAll(@Nullable JoinKindContext kind, String what) {
    if (kind != null && (kind.RIGHT() != null || kind.FULL() != null)) {
      throw Errors.unsupported(kind, "a RIGHT or FULL JOIN " + what)
          .withDetail(
              "Write an inner or a LEFT JOIN, with the rows that look up their matches first.");
    }
    return kind != null && kind.LEFT() != null;
  }
}
