package dev.dunlin.dataflow.normal;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import java.util.List;

/**
 * One call of an aggregate.
 *
 * @param operands for each arm of the aggregate's input, what the call reads of that arm's source
 */
public record Measure(CallShape shape, List<List<Expr>> operands) {
  static Measure of(AggregateCall written, List<FilterProject> input) {
    AggregateCall call = asFilteredCount(written);
    CallShape shape = CallShape.of(call);
    List<Expr> operands = shape.operands(call.argument(), call.filter());
    return new Measure(
        shape,
        FilterProject.project(input, operands).stream().map(FilterProject::columns).toList());
  }

  /** {@code count(x)} counts the rows where x is not NULL, so it needs no shape of its own. */
  private static AggregateCall asFilteredCount(AggregateCall call) {
    if (call.kind() != AggregateCall.Kind.COUNT
        || call.distinct()
        || call.argument().equals(Ops.TRUE)
        || !call.filter().equals(Ops.TRUE)) {
      return call;
    }
    return new AggregateCall(
        call.kind(), Ops.TRUE, false, FilterProject.isNotNull(call.argument()), call.type());
  }
}
