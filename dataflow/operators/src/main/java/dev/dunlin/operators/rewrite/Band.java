package dev.dunlin.operators.rewrite;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a join's conditions say of two times or whole numbers: {@code right - left} lies from {@code
 * low} to {@code high}. Both expressions are over the two sides' columns together.
 */
public record Band(Expr left, Expr right, long low, long high) {
  private static final long UNBOUNDED = 1L << 60;

  /**
   * A sum of terms, each added once or taken away once, and of a constant of at least {@code low}.
   */
  private static final class Sum {
    final List<Expr> added = new ArrayList<>();
    final List<Expr> taken = new ArrayList<>();
    double low;

    void add(Expr expr, boolean negated) {
      if (expr instanceof Expr.Literal(Type _, Interval span)) {
        // A month has 28 to 31 days, and a step from a month's last days is cut short by up to 3.
        double days = span.days() + 29.5 * span.months();
        double spread = span.months() == 0 ? 0 : 1.5 * Math.abs((double) span.months()) + 3;
        addConstant(days * Timestamps.DAY + span.micros(), spread * Timestamps.DAY, negated);
      } else if (expr instanceof Expr.Literal(Type _, Long value) && isWhole(expr.type())) {
        addConstant(value.doubleValue(), 0, negated);
      } else if (expr instanceof Expr.Call call && isLinear(call)) {
        List<Expr> parts = call.arguments();
        add(parts.get(0), negated);
        add(parts.get(1), negated != call.function().equals("-"));
        if (call.function().equals(ZonedFunctions.ADD)) {
          // A zone's clocks have moved by as much as a day.
          addConstant(0, Timestamps.DAY, false);
        }
      } else {
        (negated ? taken : added).add(expr);
      }
    }

    private void addConstant(double middle, double spread, boolean negated) {
      // Room for rounding, which is none below nine years of microseconds.
      double room = spread + Math.floor(Math.abs(middle) / (1L << 48));
      low += (negated ? -middle : middle) - room;
    }

    private static boolean isLinear(Expr.Call call) {
      return List.of("+", "-", ZonedFunctions.ADD).contains(call.function())
          && call.arguments().size() > 1
          && !(Types.isTimestamp(call.type()) && Ops.types(call.arguments()).contains(Type.DATE))
          && (isWhole(call.type()) || call.type().equals(Type.INTERVAL));
    }
  }

  /** The narrowest band that is bounded on both sides, if there is one. */
  static Optional<Band> of(List<Expr> conjuncts, int leftWidth) {
    Map<List<Expr>, Band> bands = new LinkedHashMap<>();
    for (Expr conjunct : conjuncts) {
      Band half = half(conjunct, leftWidth);
      if (half != null) {
        bands.merge(List.of(half.left, half.right), half, Band::within);
      }
    }
    return bands.values().stream()
        .filter(band -> band.low > -UNBOUNDED && band.high < UNBOUNDED)
        .min(Comparator.comparingLong(Band::width));
  }

  /** The bounds from below that the conjuncts set on one right column by one left column. */
  public static Stream<Band> lowerBounds(List<Expr> conjuncts, int leftWidth) {
    return conjuncts.stream()
        .flatMap(conjunct -> Stream.ofNullable(half(conjunct, leftWidth)))
        .filter(half ->
            half.low > -UNBOUNDED
                && half.left instanceof Expr.Input
                && half.right instanceof Expr.Input);
  }

  long width() {
    return Math.max(1, high - low + 1);
  }

  private Band within(Band other) {
    return new Band(left, right, Math.max(low, other.low), Math.min(high, other.high));
  }

  private static @Nullable Band half(Expr conjunct, int leftWidth) {
    if (!(conjunct instanceof Expr.Call(String function, List<Expr> sides, Type _))) {
      return null;
    }
    boolean less = function.equals(Ops.LESS) || function.equals(Ops.LESS_OR_EQUAL);
    if (!less && !function.equals(Ops.GREATER) && !function.equals(Ops.GREATER_OR_EQUAL)) {
      return null;
    }
    // The conjunct says that this sum is not above zero.
    Sum sum = new Sum();
    sum.add(sides.getFirst(), !less);
    sum.add(sides.getLast(), less);
    if (sum.added.size() != 1 || sum.taken.size() != 1 || Math.abs(sum.low) >= UNBOUNDED) {
      return null;
    }
    Expr added = sum.added.getFirst();
    Expr taken = sum.taken.getFirst();
    long bound = (long) Math.ceil(-sum.low);
    if (isOn(added, false, leftWidth) && isOn(taken, true, leftWidth)) {
      return new Band(taken, added, -UNBOUNDED, bound);
    }
    return isOn(added, true, leftWidth) && isOn(taken, false, leftWidth)
        ? new Band(added, taken, -bound, UNBOUNDED)
        : null;
  }

  /** A term that could fail would fail as a key, even for a row that has no partner. */
  private static boolean isOn(Expr term, boolean isLeft, int leftWidth) {
    BitSet read = term.inputs();
    return isWhole(term.type())
        && !Failures.mayFail(term)
        && !read.isEmpty()
        && (isLeft ? read.length() <= leftWidth : read.nextSetBit(0) >= leftWidth);
  }

  private static boolean isWhole(Type type) {
    return Integers.isInteger(type) || Types.isTimestamp(type) || type.equals(Type.DATE);
  }
}
