package dev.dunlin.engine.lookup;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import java.util.List;

/** Only so many of a plan's rows matter, in this order. */
record FirstRows(List<SortKey> order, long count) {
  static final FirstRows ALL = new FirstRows(List.of(), Long.MAX_VALUE);

  static FirstRows of(Query query) {
    return new FirstRows(
        query.order(), query.offset() + Math.min(query.limit(), Long.MAX_VALUE - query.offset()));
  }

  /** What a step needs of its input. */
  static FirstRows neededBy(Rel step) {
    if (step instanceof Rel.Rank rank && rank.kind() == Rel.RankKind.ROW_NUMBER) {
      return rank.partition().isEmpty() ? new FirstRows(rank.order(), rank.placeMax()) : ALL;
    }
    if (step instanceof Rel.Aggregate total
        && total.keys().isEmpty()
        && total.calls().size() == 1) {
      AggregateCall call = total.calls().getFirst();
      boolean isMax = call.kind() == AggregateCall.Kind.MAX;
      if ((isMax || call.kind() == AggregateCall.Kind.MIN) && call.filter().equals(Ops.TRUE)) {
        return new FirstRows(List.of(new SortKey(call.argument(), isMax, false)), 1);
      }
    }
    return ALL;
  }

  FirstRows through(List<Expr> columns) {
    return new FirstRows(
        order.stream().map(key -> key.map(value -> value.through(columns))).toList(), count);
  }
}
