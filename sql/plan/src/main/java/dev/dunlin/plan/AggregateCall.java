package dev.dunlin.plan;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate, over the rows for which {@code filter} is true and {@code argument} is not NULL.
 * {@code count(*)} counts the constant true.
 *
 * @param reading for {@link Kind#ORDERED}, and null for the other kinds
 */
public record AggregateCall(
    Kind kind, Expr argument, boolean distinct, Expr filter, Type type, @Nullable Reading reading) {
  /**
   * The aggregates that have state of their own. The binder writes the others in terms of these.
   */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    ORDERED
  }

  public AggregateCall(Kind kind, Expr argument, boolean distinct, Expr filter, Type type) {
    this(kind, argument, distinct, filter, type, null);
  }

  public AggregateCall map(UnaryOperator<Expr> change) {
    return new AggregateCall(
        kind, change.apply(argument), distinct, change.apply(filter), type, reading);
  }

  /** Whether it can give an error from rows that have none. */
  public boolean mayOverflow() {
    if (reading != null) {
      return reading.form() == Reading.Form.JOINED;
    }
    return kind == Kind.SUM && !(type.kind() == Type.Kind.NUMERIC && type.precision() == Type.ANY);
  }
}
