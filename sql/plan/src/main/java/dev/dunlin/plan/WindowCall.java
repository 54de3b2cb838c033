package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One window function: what the values of {@code argument} in each row's frame come to.
 *
 * @param gap for sessions, the microseconds with no row that end one
 * @param nth only for {@link Kind#NTH}
 */
public record WindowCall(
    Kind kind, Expr argument, Frame frame, Type type, long gap, @Nullable Nth nth) {
  /**
   * One row of a frame, among those for which {@code counts} is true or an error.
   *
   * @param place from 1 at the frame's start, or from -1 at its end
   */
  public record Nth(Expr counts, int place) {
    /** So many rows are kept for each run of a partition. */
    public static final int PLACE_MAX = 1000;
  }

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
    SESSION_LAST,
    /** The value of the row that {@link Nth} names. */
    NTH
  }

  public WindowCall(Kind kind, Expr argument, Frame frame, Type type) {
    this(kind, argument, frame, type, 0);
  }

  public WindowCall(Kind kind, Expr argument, Frame frame, Type type, long gap) {
    this(kind, argument, frame, type, gap, null);
  }

  public WindowCall(Expr argument, Frame frame, Nth nth) {
    this(Kind.NTH, argument, frame, argument.type(), 0, nth);
  }

  /** The argument, and what the frame reads. */
  public List<Expr> expressions() {
    return Lists.concat(
        nth == null ? List.of(argument) : List.of(argument, nth.counts), frame.expressions());
  }

  public WindowCall map(UnaryOperator<Expr> change) {
    return new WindowCall(
        kind,
        change.apply(argument),
        frame.map(change),
        type,
        gap,
        nth == null ? null : new Nth(change.apply(nth.counts), nth.place));
  }
}
