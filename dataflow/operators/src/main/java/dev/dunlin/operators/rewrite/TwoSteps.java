package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An aggregate as two: one over finer groups, and one that adds those up. The first also groups by
 * what DISTINCT calls read, and leaves those calls to the second.
 */
final class TwoSteps {
  private final List<AggregateCall> calls;
  private final List<Expr> keys;
  private final List<AggregateCall> partialCalls = new ArrayList<>();

  /** The calls all {@link #splitsExactly split exactly}. */
  TwoSteps(List<Expr> fineKeys, List<AggregateCall> calls) {
    this.calls = calls;
    keys = new ArrayList<>(fineKeys);
    for (AggregateCall call : calls) {
      if (call.distinct()) {
        Stream.of(call.argument(), call.filter()).filter(e -> !keys.contains(e)).forEach(keys::add);
      } else {
        partialCalls.add(partial(call));
      }
    }
  }

  /** A part's sum of floats would be rounded, and its sum of intervals might overflow. */
  static boolean splitsExactly(AggregateCall call) {
    Type.Kind kind = call.argument().type().kind();
    return call.distinct()
        || switch (call.kind()) {
          case COUNT, MIN, MAX -> true;
          case SUM ->
              kind != Type.Kind.REAL && kind != Type.Kind.DOUBLE && kind != Type.Kind.INTERVAL;
          case ORDERED -> false;
        };
  }

  Rel first(Rel input) {
    return first(input, List.of());
  }

  /** Its columns start with the fine keys. */
  Rel first(Rel input, List<GroupWindow> windows) {
    return new Rel.Aggregate(input, keys, partialCalls).withWindows(windows);
  }

  Rel second(Rel partials, List<Expr> coarseKeys) {
    return second(partials, coarseKeys, List.of());
  }

  /** The whole aggregate, from rows that start with the columns of the first step. */
  Rel second(Rel partials, List<Expr> coarseKeys, List<GroupWindow> windows) {
    List<Expr> columns = Ops.identity(partials.types());
    List<AggregateCall> totals = new ArrayList<>();
    List<Expr> results = new ArrayList<>(Ops.identity(Ops.types(coarseKeys)));
    int nextPartial = keys.size();
    for (AggregateCall call : calls) {
      Expr result = new Expr.Input(results.size(), call.type());
      if (call.distinct()) {
        totals.add(call.map(expr -> columns.get(keys.indexOf(expr))));
      } else {
        boolean counts = call.kind() == AggregateCall.Kind.COUNT;
        AggregateCall.Kind kind = counts ? AggregateCall.Kind.SUM : call.kind();
        totals.add(
            new AggregateCall(kind, columns.get(nextPartial++), false, Ops.TRUE, call.type()));
        if (counts) {
          Expr zero = new Expr.Literal(call.type(), 0L);
          result = new Expr.Call(Ops.COALESCE, List.of(result, zero), call.type());
        }
      }
      results.add(result);
    }
    return new Rel.Project(
        new Rel.Aggregate(partials, coarseKeys, totals).withWindows(windows), results);
  }

  /** A part's sum has no bound, since the whole may fit its type when a part does not. */
  private static AggregateCall partial(AggregateCall call) {
    if (call.kind() != AggregateCall.Kind.SUM) {
      return call;
    }
    Type argument = call.argument().type();
    int scale = argument.kind() == Type.Kind.NUMERIC ? argument.scale() : 0;
    return new AggregateCall(
        call.kind(), call.argument(), false, call.filter(), Type.numeric(Type.ANY, scale));
  }
}
