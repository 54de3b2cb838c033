package dev.dunlin.sql.query;

import static dev.dunlin.core.Invariants.check;
import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.TimeComparison;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Nearest;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a subquery's WHERE that read the query outside it. They are held back, to
 * become the condition of a join between the two. If all are equalities, the subquery may group and
 * rank its rows, by doing so apart for each value of their inner sides.
 *
 * @param keys the equalities, each with its inner side on the left
 * @param ofNoRows for an aggregate without GROUP BY, each call's symbol with its value over no
 *     rows. Such a query has a row even where the join finds none
 * @param nearest if the subquery has only the nearest of its rows, which the join then picks
 */
public record Correlation(
    List<Equality> keys, List<Expr> others, Map<Expr, Expr> ofNoRows, @Nullable Nearest nearest) {
  static final Correlation NONE = new Correlation(List.of(), List.of(), Map.of(), null);

  static Correlation of(List<Expr> conditions, Flow inner) {
    List<Equality> keys = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr condition : conditions) {
      Equality.of(condition, inner::covers, inner::isApartFrom)
          .ifPresentOrElse(keys::add, () -> others.add(condition));
    }
    return new Correlation(keys, others, Map.of(), null);
  }

  List<Expr> conditions() {
    return Stream.concat(keys.stream().map(Equality::condition), others.stream()).toList();
  }

  /** What a step, named for the error, must take its rows apart by. */
  List<Expr> partition(String step) {
    requireAllRows(step);
    check(others.isEmpty(), "a subquery is taken apart before it is tied by equalities");
    return keys.stream().map(Equality::left).toList();
  }

  /** Refuses a step that would miss the row of an aggregate over no rows. */
  void requireAllRows(String step) {
    if (!ofNoRows.isEmpty()) {
      throw SqlException.notSupported(step + " over a correlated aggregate without GROUP BY");
    }
  }

  /** Refuses a correlation, with an error that points at the outer column. */
  void requireNone(Flow inner) {
    inner.lower(conditions());
    if (nearest != null) {
      inner.lower(nearest.time().condition());
    }
  }

  /** This correlation, after an aggregate without GROUP BY. */
  Correlation afterTotal(Map<AggregateCall, Expr> calls) {
    if (keys.isEmpty()) {
      return this;
    }
    Map<Expr, Expr> values = new HashMap<>();
    calls.forEach((call, symbol) ->
        values.put(
            symbol,
            call.kind() == AggregateCall.Kind.COUNT
                ? apply(Ops.COALESCE, symbol, Literals.bigint(0))
                : symbol));
    return new Correlation(keys, others, values, null);
  }

  /**
   * This correlation as an as-of join, if it bounds the first term of an order where the rows
   * begin. The other conditions that are left must hold after the join. They may only bound that
   * term at its other end, since it then makes no difference whether the first rows are picked
   * before.
   */
  Optional<Correlation> toFirstRows(Flow inner, List<SortKey> order, long count) {
    if (order.isEmpty() || count < 1 || count > Rel.AsOf.COUNT_MAX) {
      return Optional.empty();
    }
    List<TimeComparison> starts = new ArrayList<>();
    List<Expr> ends = new ArrayList<>();
    for (Expr condition : others) {
      TimeComparison bound =
          TimeComparison.of(condition, inner::isApartFrom, inner::covers).orElse(null);
      if (bound == null || !risesWith(bound.right(), order.getFirst().value())) {
        return Optional.empty();
      } else if (bound.looksBack() == order.getFirst().descending()) {
        starts.add(bound);
      } else {
        ends.add(condition);
      }
    }
    if (starts.size() != 1) {
      return Optional.empty();
    }
    List<Equality> turned = keys.stream().map(Equality::turned).toList();
    Nearest first = new Nearest(turned, starts.getFirst(), order, (int) count);
    return Optional.of(new Correlation(keys, ends, Map.of(), first));
  }

  /** The same for a lone {@code min} or {@code max}, whose symbol is the nearest row's value. */
  Optional<Correlation> toExtreme(Flow inner, Map<AggregateCall, Expr> calls) {
    if (calls.size() != 1 || others.size() != 1) {
      return Optional.empty();
    }
    Map.Entry<AggregateCall, Expr> only = calls.entrySet().iterator().next();
    AggregateCall call = only.getKey();
    boolean isMax = call.kind() == AggregateCall.Kind.MAX;
    if (!(isMax || call.kind() == AggregateCall.Kind.MIN) || !call.filter().equals(Ops.TRUE)) {
      return Optional.empty();
    }
    return toFirstRows(inner, List.of(new SortKey(call.argument(), isMax, false)), 1)
        .map(first ->
            new Correlation(
                keys, List.of(), Map.of(only.getValue(), only.getValue()), first.nearest));
  }

  /** Whether a side of a comparison is a value, or a cast of it that keeps its order. */
  private static boolean risesWith(Expr side, Expr value) {
    if (side.equals(value)) {
      return true;
    }
    return side instanceof Expr.Call cast
        && Casts.isCast(cast)
        && cast.arguments().getFirst().equals(value)
        && Types.convertsImplicitly(value.type(), cast.type())
        // A time that a zone's clocks skip is a later instant than some that follow it.
        && (cast.function().equals(Ops.CAST) || value.type().equals(Type.DATE));
  }
}
