package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.AggregateCall.Kind;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One aggregate as it was written, in terms of count, sum, min and max. */
final class AggregateFormula {
  /** A quotient and its root have the scale of the dividend, which must do for all of a float. */
  private static final Expr LONG_ONE = new Expr.Literal(Type.NUMERIC, BigDecimal.ONE.setScale(20));

  private final Binding binding;
  private final String name;
  private final boolean distinct;
  private final Expr filter;
  private final Function<AggregateCall, Expr> symbols;

  /** {@code symbols} gives what stands for a call, over a group or over a frame. */
  AggregateFormula(
      Binding binding,
      String name,
      boolean distinct,
      Expr filter,
      Function<AggregateCall, Expr> symbols) {
    this.binding = binding;
    this.name = name;
    this.distinct = distinct;
    this.filter = filter;
    this.symbols = symbols;
  }

  Expr of(CallContext node, List<Expr> arguments) {
    if (name.equals("count") && arguments.isEmpty()) {
      if (node.star == null) {
        throw Errors.at(
            node,
            SqlState.WRONG_OBJECT_TYPE,
            "count(*) must be used to call a parameterless aggregate function");
      }
      return count(Ops.TRUE);
    }
    return binding.made(node, () -> of(arguments));
  }

  private Expr of(List<Expr> arguments) {
    if (arguments.size() != 1) {
      throw undefined(name, arguments);
    }
    Expr given = arguments.getFirst();
    boolean addsTimes =
        given.type().equals(Type.TIME) && (name.equals("sum") || name.equals("avg"));
    Expr value = addsTimes ? Casts.implicit(given, Type.INTERVAL) : given;
    boolean isInterval = value.type().equals(Type.INTERVAL);
    return switch (name) {
      case "count" -> count(binding.typed(value));
      case "sum" -> sum(isInterval ? value : number(value));
      case "avg" -> isInterval ? apply("/", sum(value), count(value)) : average(number(value));
      case "min" -> extreme(Kind.MIN, ordered(value));
      case "max" -> extreme(Kind.MAX, ordered(value));
      case "bool_and", "every" -> extreme(Kind.MIN, truth(value));
      case "bool_or" -> extreme(Kind.MAX, truth(value));
      default -> spread(number(value));
    };
  }

  private Expr count(Expr value) {
    boolean everyRow = !distinct && value instanceof Expr.Literal literal && literal.cell() != null;
    return symbol(Kind.COUNT, everyRow ? Ops.TRUE : counted(value), distinct, Type.BIGINT);
  }

  private Expr sum(Expr value) {
    // The canonical form of 30 days is 1 mon, so Aggregates picks one of equal intervals as it is.
    Expr added = value.type().equals(Type.INTERVAL) ? value : counted(value);
    Type type =
        switch (added.type().kind()) {
          case SMALLINT, INTEGER -> Type.BIGINT;
          case BIGINT -> Type.numeric(Type.ANY, 0);
          case NUMERIC -> Type.numeric(Type.ANY, added.type().scale());
          default -> added.type();
        };
    Expr total = symbol(Kind.SUM, added, distinct, type);
    // The canonical forms have lost their trailing zeros.
    return type.kind() == Type.Kind.NUMERIC && !added.equals(value)
        ? apply("round", total, extreme(Kind.MAX, apply("scale", value)))
        : total;
  }

  private Expr average(Expr value) {
    if (!isFloat(value)) {
      return apply("/", exact(sum(value)), count(value));
    }
    // PostgreSQL's total starts from 0 here, so an average is never -0.
    Expr total = apply("+", sum(Casts.explicit(value, Type.DOUBLE)), Literals.bigint(0));
    return apply("/", total, count(value));
  }

  /** From exact sums, because the difference of two rounded ones can lose every digit. */
  private Expr spread(Expr value) {
    if (!isFloat(value)) {
      return spread(exact(value), count(value), UnaryOperator.identity());
    }
    Expr wide = Casts.explicit(value, Type.DOUBLE);
    Expr zero = Literals.bigint(0);
    // NaN for the values that NUMERIC cannot hold, any of which makes the result NaN.
    Expr taint = apply("*", wide, zero);
    Expr finite = apply(Ops.CASE, apply(Ops.NOT_EQUAL, taint, zero), zero, wide);
    // A cast keeps only 15 digits, and close values differ in the rest.
    Expr each = apply(PlanFunctions.EXACT_VALUE, finite);
    Expr result = spread(each, count(value), numerator -> apply("*", numerator, LONG_ONE));
    return apply("+", Casts.explicit(result, Type.DOUBLE), sum(taint));
  }

  private Expr spread(Expr each, Expr howMany, UnaryOperator<Expr> widening) {
    Expr count = exact(howMany);
    Expr total = sum(each);
    Expr squares = sumOfSquares(each);
    Expr numerator =
        hasAnyScale(each)
            ? apply(PlanFunctions.SPREAD, count, total, squares)
            : apply("-", apply("*", count, squares), apply("*", total, total));
    Expr freedom = name.endsWith("_pop") ? count : apply("-", count, Literals.bigint(1));
    Expr zero = Literals.bigint(0);
    Expr denominator = apply("nullif", apply("*", count, freedom), zero);
    Expr variance = apply("/", widening.apply(numerator), denominator);
    Expr result =
        name.startsWith("stddev") ? apply(PlanFunctions.ROOT_AT_SCALE, variance) : variance;
    return apply(Ops.CASE, apply(Ops.EQUAL, variance, zero), exact(zero), result);
  }

  private Expr sumOfSquares(Expr each) {
    if (!distinct) {
      return sum(square(each));
    }
    // A number and its negative have one square, so each sign is summed apart.
    Expr above = apply(Ops.GREATEST, each, Literals.bigint(0));
    Expr below = apply(Ops.LEAST, each, Literals.bigint(0));
    return apply("+", sum(square(above)), sum(square(below)));
  }

  private static Expr square(Expr value) {
    return hasAnyScale(value) ? apply(PlanFunctions.EXACT_SQUARE, value) : apply("*", value, value);
  }

  /** A product of such numbers may be rounded. */
  private static boolean hasAnyScale(Expr value) {
    return value.type().scale() == Type.ANY;
  }

  private Expr extreme(Kind kind, Expr value) {
    return symbol(kind, value, false, value.type());
  }

  private Expr counted(Expr value) {
    return distinct ? Casts.canonical(value) : value;
  }

  private Expr symbol(Kind kind, Expr argument, boolean onlyDistinct, Type type) {
    binding.symbols().complexity().check(argument);
    return symbols.apply(new AggregateCall(kind, argument, onlyDistinct, filter, type));
  }

  private Expr number(Expr value) {
    return switch (value.type().kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> value;
      case UNKNOWN ->
          throw new SqlException(
              Errors.AMBIGUOUS_FUNCTION, "function " + name + "(unknown) is not unique");
      default -> throw undefined(name, List.of(value));
    };
  }

  private Expr ordered(Expr value) {
    return switch (value.type().kind()) {
      case BOOLEAN, UUID, JSON, JSONB -> throw undefined(name, List.of(value));
      case VARCHAR, UNKNOWN -> binding.coerce(value, Type.TEXT);
      case CIDR -> binding.coerce(value, Type.INET);
      default -> value;
    };
  }

  private Expr truth(Expr value) {
    if (!value.type().equals(Type.BOOLEAN) && !value.type().equals(Type.UNKNOWN)) {
      throw undefined(name, List.of(value));
    }
    return binding.coerce(value, Type.BOOLEAN);
  }

  static SqlException undefined(String function, List<Expr> arguments) {
    String types =
        Ops.types(arguments).stream().map(Type::sqlName).collect(Collectors.joining(", "));
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "function " + function + "(" + types + ") does not exist");
  }

  private static boolean isFloat(Expr value) {
    return Floats.isFloat(value.type());
  }

  private static Expr exact(Expr value) {
    return value.type().kind() == Type.Kind.NUMERIC ? value : Casts.explicit(value, Type.NUMERIC);
  }
}
