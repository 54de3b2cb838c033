package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.sql.syntax.Literals;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The aggregates of two numbers, such as {@code corr}, from exact sums over the rows that have
 * both.
 */
final class Regression {
  static final Set<String> NAMES =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_avgx",
          "regr_avgy",
          "regr_count",
          "regr_intercept",
          "regr_r2",
          "regr_slope",
          "regr_sxx",
          "regr_sxy",
          "regr_syy");

  private static final Expr ZERO = Literals.bigint(0);

  private final String name;
  private final Expr y;
  private final Expr x;
  private final Expr filter;
  private final Function<AggregateCall, Expr> symbols;

  Regression(
      Binding binding,
      String name,
      List<Expr> arguments,
      Expr filter,
      Function<AggregateCall, Expr> symbols) {
    if (arguments.size() != 2
        || !arguments.stream()
            .allMatch(value -> Types.convertsImplicitly(value.type(), Type.DOUBLE))) {
      throw AggregateFormula.undefined(name, arguments);
    }
    List<Expr> exact =
        arguments.stream()
            .map(value ->
                Types.isExact(value.type())
                    ? Casts.explicit(value, Types.asNumeric(value.type()))
                    : apply(PlanFunctions.EXACT_VALUE, binding.coerce(value, Type.DOUBLE)))
            .toList();
    this.name = name;
    this.symbols = symbols;
    y = exact.getFirst();
    x = exact.getLast();
    this.filter = Ops.and(List.of(filter, Ops.isNotNull(y), Ops.isNotNull(x)));
  }

  Expr result() {
    Expr n = count();
    return switch (name) {
      case "regr_count" -> n;
      case "regr_avgx" -> ratio(sum(x), n);
      case "regr_avgy" -> ratio(sum(y), n);
      case "regr_sxx" -> ratio(spread(x, x), n);
      case "regr_sxy" -> ratio(spread(x, y), n);
      case "regr_syy" -> ratio(spread(y, y), n);
      case "covar_pop" -> ratio(ratio(spread(x, y), n), n);
      case "covar_samp" -> ratio(ratio(spread(x, y), n), apply("-", n, Literals.bigint(1)));
      case "regr_slope" -> ratio(spread(x, y), spread(x, x));
      case "regr_intercept" ->
          ratio(
              apply(
                  "-",
                  apply("*", sum(y), sum(apply("*", x, x))),
                  apply("*", sum(x), sum(apply("*", x, y)))),
              spread(x, x));
      case "corr" ->
          ratio(spread(x, y), apply("sqrt", real(apply("*", spread(x, x), spread(y, y)))));
      default ->
          apply(
              Ops.COALESCE,
              ratio(apply("*", spread(x, y), spread(x, y)), apply("*", spread(x, x), spread(y, y))),
              // A level line fits perfectly.
              ratio(spread(x, x), spread(x, x)));
    };
  }

  /** The count times the sum of the products of two values' distances from their means. */
  private Expr spread(Expr one, Expr other) {
    return apply(
        "-", apply("*", count(), sum(apply("*", one, other))), apply("*", sum(one), sum(other)));
  }

  private Expr count() {
    return symbols.apply(Subqueries.count(filter));
  }

  private Expr sum(Expr value) {
    return symbols.apply(
        new AggregateCall(
            AggregateCall.Kind.SUM,
            value,
            false,
            filter,
            Type.numeric(Type.ANY, value.type().scale())));
  }

  private static Expr ratio(Expr dividend, Expr divisor) {
    return apply("/", real(dividend), apply(Ops.NULLIF, real(divisor), ZERO));
  }

  private static Expr real(Expr value) {
    return Casts.explicit(value, Type.DOUBLE);
  }
}
