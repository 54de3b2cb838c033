package dev.dunlin.dataflow;

import dev.dunlin.core.Type;
import dev.dunlin.dataflow.match.CompiledExpression;
import dev.dunlin.dataflow.normal.CallShape;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.FixedWindow;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.plan.AggregateCall;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How much of a column its readers can tell apart. The less that is, the more rows fold. */
sealed interface ColumnDetail {
  /** Every value. */
  record Exact() implements ColumnDetail {}

  /** Only which of these windows a time is in. */
  record Rounded(Windows windows) implements ColumnDetail {}

  /** Only the sum over rows that are otherwise the same, and whether a value is NULL. */
  record Summed() implements ColumnDetail {}

  /** The least detail that serves the readers of both. */
  default ColumnDetail and(ColumnDetail other) {
    if (this instanceof Rounded(Windows first) && other instanceof Rounded(Windows second)) {
      Windows common = first.commonParts(second);
      return common.stride() > 1 ? new Rounded(common) : new Exact();
    }
    return equals(other) ? this : new Exact();
  }

  /** For each column of their source that some edges read, what they need of it. */
  static Map<Integer, ColumnDetail> neededBy(List<Edge> edges) {
    Map<Integer, ColumnDetail> needed = new TreeMap<>();
    for (Edge edge : edges) {
      for (CompiledExpression condition : edge.conditions()) {
        add(condition.expression(), false, needed);
      }
      BitSet summed = summedColumns(edge);
      for (int place = 0; place < edge.columns().size(); place++) {
        add(edge.columns().get(place).expression(), summed.get(place), needed);
      }
    }
    return needed;
  }

  private static void add(Expr expression, boolean isSummed, Map<Integer, ColumnDetail> needed) {
    if (expression instanceof Expr.Input(int column, Type type)) {
      needed.merge(
          column, isSummed && addsUpExactly(type) ? new Summed() : new Exact(), ColumnDetail::and);
    } else if (FixedWindow.of(expression).orElse(null)
        instanceof FixedWindow(Expr.Input time, Windows windows)) {
      needed.merge(time.index(), new Rounded(windows), ColumnDetail::and);
    } else if (expression instanceof Expr.Call call) {
      call.arguments().forEach(each -> add(each, call.function().equals(Ops.IS_NULL), needed));
    }
  }

  /** Those of an edge's own columns that are the arguments of sums. */
  private static BitSet summedColumns(Edge edge) {
    BitSet summed = new BitSet();
    if (edge.exchangeInput() instanceof ExchangeInput.Partials partials) {
      int place = Family.TAG_COLUMNS + partials.family().keyTypes().size();
      for (CallShape call : partials.family().calls()) {
        if (call.kind() == AggregateCall.Kind.SUM && !call.distinct()) {
          summed.set(place);
        }
        place += call.idleOperands().size();
      }
    }
    return summed;
  }

  private static boolean addsUpExactly(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> type.heldAsLong();
      default -> false;
    };
  }
}
