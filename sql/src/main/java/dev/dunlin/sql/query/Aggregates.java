package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.AggregateCall.Kind;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** The aggregates of one SELECT, each written in terms of count, sum, min and max. */
final class Aggregates {
  static final String ARGUMENTS = "the arguments of an aggregate";

  private static final Set<String> SUPPORTED =
      Set.of(
          """
          count sum avg min max bool_and bool_or every variance var_samp var_pop stddev stddev_samp
          stddev_pop\
          """
              .split("\\s+", -1));

  private static final Set<String> UNSUPPORTED =
      Set.of(
          """
          array_agg bit_and bit_or bit_xor corr covar_pop covar_samp json_agg json_object_agg
          jsonb_agg jsonb_object_agg mode percentile_cont percentile_disc range_agg regr_avgx
          regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy
          string_agg xmlagg\
          """
              .split("\\s+", -1));

  private final Binding binding;
  private final Scope scope;
  private final Map<AggregateCall, Expr> calls = new LinkedHashMap<>();

  Aggregates(Binding binding, Scope scope) {
    this.binding = binding;
    this.scope = scope;
  }

  static boolean isAggregate(String name) {
    return SUPPORTED.contains(name) || UNSUPPORTED.contains(name);
  }

  /** Each call with its symbol, in the order of their first use. */
  Map<AggregateCall, Expr> calls() {
    return calls;
  }

  Expr bind(String name, CallContext node) {
    if (UNSUPPORTED.contains(name)) {
      throw Errors.unsupported(node, "the aggregate " + name);
    }
    ExpressionBinder inner = new ExpressionBinder(binding, scope, ARGUMENTS);
    List<Expr> arguments = node.expression().stream().map(inner::bind).toList();
    if (node.orderBy() != null) {
      // The order is checked, but changes the result of none of these.
      node.orderBy().sortKey().forEach(key -> inner.bind(key.expression()));
    }
    Expr filter = Ops.and(new ExpressionBinder(binding, scope, "FILTER").conjuncts(node.where()));
    Call call = new Call(name, node.DISTINCT() != null, filter);
    if (name.equals("count") && arguments.isEmpty()) {
      if (node.star == null) {
        throw Errors.at(
            node,
            SqlState.WRONG_OBJECT_TYPE,
            "count(*) must be used to call a parameterless aggregate function");
      }
      return call.count(Ops.TRUE);
    }
    return binding.made(node, () -> call.of(arguments));
  }

  private static boolean isFloat(Expr value) {
    return value.type().equals(Type.REAL) || value.type().equals(Type.DOUBLE);
  }

  private static Expr exact(Expr value) {
    return value.type().kind() == Type.Kind.NUMERIC ? value : Casts.explicit(value, Type.NUMERIC);
  }

  /** One call as it was written. */
  private final class Call {
    private final String name;
    private final boolean distinct;
    private final Expr filter;

    Call(String name, boolean distinct, Expr filter) {
      this.name = name;
      this.distinct = distinct;
      this.filter = filter;
    }

    Expr of(List<Expr> arguments) {
      if (arguments.size() != 1) {
        throw undefined(arguments);
      }
      Expr value = arguments.getFirst();
      return switch (name) {
        case "count" -> count(binding.typed(value));
        case "sum" -> sum(number(value));
        case "avg" -> average(number(value));
        case "min" -> extreme(Kind.MIN, ordered(value));
        case "max" -> extreme(Kind.MAX, ordered(value));
        case "bool_and", "every" -> extreme(Kind.MIN, truth(value));
        case "bool_or" -> extreme(Kind.MAX, truth(value));
        default -> spread(number(value));
      };
    }

    Expr count(Expr value) {
      boolean everyRow =
          !distinct && value instanceof Expr.Literal literal && literal.cell() != null;
      return symbol(Kind.COUNT, everyRow ? Ops.TRUE : counted(value), distinct, Type.BIGINT);
    }

    private Expr sum(Expr value) {
      Expr added = counted(value);
      Type type =
          switch (added.type().kind()) {
            case SMALLINT, INTEGER -> Type.BIGINT;
            case BIGINT -> Type.numeric(Type.ANY, 0);
            case NUMERIC -> Type.numeric(Type.ANY, added.type().scale());
            default -> added.type();
          };
      return symbol(Kind.SUM, added, distinct, type);
    }

    private Expr average(Expr value) {
      return isFloat(value)
          ? apply("/", sum(Casts.explicit(value, Type.DOUBLE)), count(value))
          : apply("/", exact(sum(value)), count(value));
    }

    /** From exact sums, because the difference of two rounded ones can lose every digit. */
    private Expr spread(Expr value) {
      if (!isFloat(value)) {
        return spread(exact(value), count(value));
      }
      Expr wide = Casts.explicit(value, Type.DOUBLE);
      Expr zero = Literals.bigint(0);
      // NaN for the values that NUMERIC cannot hold, any of which makes the result NaN.
      Expr taint = apply("*", wide, zero);
      Expr finite = apply(Ops.CASE, apply(Ops.NOT_EQUAL, taint, zero), zero, wide);
      // A cast keeps 15 digits, which would make distinct values the same.
      Expr each = exact(distinct ? Casts.explicit(finite, Type.TEXT) : finite);
      return apply("+", Casts.explicit(spread(each, count(value)), Type.DOUBLE), sum(taint));
    }

    private Expr spread(Expr each, Expr howMany) {
      Expr count = exact(howMany);
      Expr total = sum(each);
      Expr numerator = apply("-", apply("*", count, sumOfSquares(each)), apply("*", total, total));
      Expr freedom = name.endsWith("_pop") ? count : apply("-", count, Literals.bigint(1));
      Expr zero = Literals.bigint(0);
      Expr denominator = apply("nullif", apply("*", count, freedom), zero);
      Expr variance = apply("/", numerator, denominator);
      Expr result =
          name.startsWith("stddev")
              ? apply("round", apply("sqrt", variance), apply("scale", variance))
              : variance;
      return apply(Ops.CASE, apply(Ops.EQUAL, variance, zero), exact(zero), result);
    }

    private Expr sumOfSquares(Expr each) {
      if (!distinct) {
        return sum(apply("*", each, each));
      }
      // A number and its negative have one square, so each sign is summed apart.
      Expr above = apply(Ops.GREATEST, each, Literals.bigint(0));
      Expr below = apply(Ops.LEAST, each, Literals.bigint(0));
      return apply("+", sum(apply("*", above, above)), sum(apply("*", below, below)));
    }

    private Expr extreme(Kind kind, Expr value) {
      return symbol(kind, value, false, value.type());
    }

    private Expr counted(Expr value) {
      return distinct ? Casts.canonical(value) : value;
    }

    private Expr symbol(Kind kind, Expr argument, boolean onlyDistinct, Type type) {
      binding.symbols().complexity().check(argument);
      Expr symbol =
          calls.computeIfAbsent(
              new AggregateCall(kind, argument, onlyDistinct, filter, type),
              _ -> binding.symbols().fresh(type));
      Limits.checkSize(calls.size(), Limits.COLUMNS_MAX, "a SELECT", "aggregates");
      return symbol;
    }

    private Expr number(Expr value) {
      return switch (value.type().kind()) {
        case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> value;
        case INTERVAL -> throw SqlException.notSupported(name + "(interval)");
        case UNKNOWN ->
            throw new SqlException(
                Errors.AMBIGUOUS_FUNCTION, "function " + name + "(unknown) is not unique");
        default -> throw undefined(List.of(value));
      };
    }

    private Expr ordered(Expr value) {
      return switch (value.type().kind()) {
        case BOOLEAN, UUID, JSONB -> throw undefined(List.of(value));
        case VARCHAR, UNKNOWN -> binding.coerce(value, Type.TEXT);
        default -> value;
      };
    }

    private Expr truth(Expr value) {
      if (!value.type().equals(Type.BOOLEAN) && !value.type().equals(Type.UNKNOWN)) {
        throw undefined(List.of(value));
      }
      return binding.coerce(value, Type.BOOLEAN);
    }

    private SqlException undefined(List<Expr> arguments) {
      String types =
          Ops.types(arguments).stream().map(Type::sqlName).collect(Collectors.joining(", "));
      return new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + types + ") does not exist");
    }
  }
}
