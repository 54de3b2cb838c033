package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One window function: what the values of {@code argument} in each row's frame come to.
 *
 * @param gap for sessions, the microseconds with no row that end one
 */
public record WindowCall(Kind kind, Expr argument, Frame frame, Type type, long gap) {
  /** The binder writes every window function but the rankings in terms of these. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    /** The first value, which may be NULL. */
    FIRST,
    LAST,
    /** Of ascending times, the first one after the last gap. */
    SESSION_FIRST,
    /** Of ascending times, the last one before the first gap. */
    SESSION_LAST
  }

  public WindowCall(Kind kind, Expr argument, Frame frame, Type type) {
    this(kind, argument, frame, type, 0);
  }

  /** The argument, and what the frame reads. */
  public List<Expr> expressions() {
    return Lists.concat(List.of(argument), frame.expressions());
  }

  public WindowCall map(UnaryOperator<Expr> change) {
    return new WindowCall(kind, change.apply(argument), frame.map(change), type, gap);
  }
}
