package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.SortKey;
import java.util.List;
import java.util.stream.Stream;

/** Builds the expressions that test for errors and pass them on. */
public final class ErrorExprs {
  private ErrorExprs() {}

  /** True, unless one of these is an error: then the largest such error. */
  public static Expr any(List<Expr> causes) {
    return unless(Ops.TRUE, causes);
  }

  /** A term of an ORDER BY that puts first the rows where {@code fault} is an error. */
  public static SortKey first(Expr fault) {
    return new SortKey(isError(fault), true, false);
  }

  static Expr unless(Expr value, List<Expr> causes) {
    if (causes.isEmpty()) {
      return value;
    }
    List<Expr> arguments = Stream.concat(Stream.of(value), causes.stream().distinct()).toList();
    return new Expr.Call(Ops.UNLESS_ERROR, arguments, value.type());
  }

  public static Expr isError(Expr value) {
    return test(Ops.IS_ERROR, List.of(value));
  }

  /** An aggregate that is an error for as long as any of its rows has one in {@code argument}. */
  public static AggregateCall count(Expr argument) {
    return new AggregateCall(AggregateCall.Kind.COUNT, argument, false, Ops.TRUE, Type.BIGINT);
  }

  /** A call whose result is a BOOLEAN. */
  static Expr test(String function, List<Expr> arguments) {
    return new Expr.Call(function, List.copyOf(arguments), Type.BOOLEAN);
  }
}
