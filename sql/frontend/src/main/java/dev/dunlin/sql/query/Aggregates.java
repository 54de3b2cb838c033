package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The aggregates of one SELECT, each written in terms of {@link AggregateCall}s. */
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
      Set.of("bit_and", "bit_or", "bit_xor", "json_agg", "json_object_agg", "range_agg", "xmlagg");

  /** Other systems estimate it. Here it is exact, since an estimate could not take a row back. */
  private static final String COUNT_DISTINCT = "approx_count_distinct";

  private final Binding binding;
  private final Scope scope;
  private final RepeatedSubqueries subqueries;
  private final SortOrder inputOrder;
  private final Map<AggregateCall, Expr> calls = new LinkedHashMap<>();
  private final Map<List<Expr>, Expr> groupings = new LinkedHashMap<>();

  Aggregates(Binding binding, Scope scope, SortOrder inputOrder, RepeatedSubqueries subqueries) {
    this.subqueries = subqueries;
    this.inputOrder = inputOrder;
    this.binding = binding;
    this.scope = scope;
  }

  static boolean isAggregate(String name) {
    return SUPPORTED.contains(name)
        || UNSUPPORTED.contains(name)
        || name.equals(COUNT_DISTINCT)
        || Regression.NAMES.contains(name)
        || OrderedAggregates.NAMES.contains(name);
  }

  static boolean takesFrames(String name) {
    return SUPPORTED.contains(name);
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
    List<Expr> arguments =
        node.expression().stream()
            .map(argument ->
                name.equals("count") ? countable(argument, inner) : inner.bind(argument))
            .toList();
    return binding.declarations.computedFrom(arguments, bind(name, node, inner, arguments));
  }

  private Expr bind(String name, CallContext node, ExpressionBinder inner, List<Expr> arguments) {
    Expr filter = Ops.and(new ExpressionBinder(binding, scope, "FILTER").conjuncts(node.where()));
    if (OrderedAggregates.NAMES.contains(name)) {
      return new OrderedAggregates(node, name, inner, filter, this::symbol)
          .of(arguments, inputOrder);
    }
    if (node.orderBy() != null) {
      // The order is checked, but changes the result of none of these.
      node.orderBy().sortKey().forEach(key -> inner.bind(key.expression()));
    }

    if (Regression.NAMES.contains(name)) {
      Errors.refuse(node.DISTINCT(), "DISTINCT in " + name);
      return binding.made(
          node, () -> new Regression(binding, name, arguments, filter, this::symbol).result());
    } else if (name.equals(COUNT_DISTINCT) && arguments.size() == 1) {
      return new AggregateFormula(binding, "count", true, filter, this::symbol).of(node, arguments);
    }
    return new AggregateFormula(binding, name, node.DISTINCT() != null, filter, this::symbol)
        .of(node, arguments);
  }

  /** A row such as {@code (a, b)} becomes a text that is the same just for equal rows. */
  private Expr countable(ExpressionContext argument, ExpressionBinder inner) {
    List<ExpressionContext> members = ExpressionBinder.members(argument);
    if (members.size() == 1) {
      return inner.bind(argument);
    }
    List<Expr> parts = new ArrayList<>(List.of(new Expr.Literal(Type.TEXT, ",")));
    for (ExpressionContext member : members) {
      Expr value = Casts.canonical(inner.value(member));
      parts.add(
          Calls.apply(
              ArrayFunctions.ITEM,
              value.type().isArray() ? Casts.explicit(value, Type.TEXT) : value));
    }
    return inner.call(argument.getStart(), "concat_ws", parts);
  }

  /** {@code GROUPING(...)}, which has a bit for each argument that a row's set of keys lacks. */
  Expr grouping(CallContext node) {
    ExpressionBinder inner = new ExpressionBinder(binding, scope, ARGUMENTS).sharing(subqueries);
    List<Expr> keys = node.expression().stream().map(inner::value).toList();
    if (keys.isEmpty() || keys.size() >= Integer.SIZE) {
      throw Errors.syntax(node, "GROUPING must have from 1 to 31 arguments");
    }
    return groupings.computeIfAbsent(keys, _ -> binding.symbols().fresh(Type.INTEGER));
  }

  /** Whether the SELECT has an aggregate or a {@code GROUPING}. */
  boolean isUsed() {
    return !calls.isEmpty() || !groupings.isEmpty();
  }

  /**
   * One row for each group of each set of keys.
   *
   * @param asKey gives the key that an argument of GROUPING names
   */
  Flow group(Flow rows, List<List<Expr>> sets, List<Expr> ties, UnaryOperator<Expr> asKey) {
    List<Expr> keys = sets.stream().flatMap(List::stream).distinct().toList();
    if (!groupings.keySet().stream().flatMap(List::stream).map(asKey).allMatch(keys::contains)) {
      throw new SqlException(
          Errors.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    List<Flow> parts = new ArrayList<>();
    for (List<Expr> set : sets) {
      Flow groups = groupBy(rows, set, ties);
      for (Map.Entry<List<Expr>, Expr> grouping : groupings.entrySet()) {
        long bits = 0;
        for (Expr key : grouping.getKey()) {
          bits = 2 * bits + (set.contains(asKey.apply(key)) ? 0 : 1);
        }
        groups = groups.extend(grouping.getValue(), new Expr.Literal(Type.INTEGER, bits));
      }
      parts.add(groups);
    }
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    if (keys.stream().anyMatch(Symbols::isConstant)) {
      throw SqlException.notSupported("a constant in a grouping set");
    }
    List<Expr> held =
        Stream.of(keys, calls.values(), groupings.values()).flatMap(Collection::stream).toList();
    List<Rel> inputs = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      List<Expr> set = sets.get(part);
      List<Expr> columns = new ArrayList<>(held);
      columns
          .subList(0, keys.size())
          .replaceAll(key -> set.contains(key) ? key : new Expr.Literal(key.type(), null));
      inputs.add(parts.get(part).project(columns));
    }
    return rows.regrouped(new Rel.Union(inputs), held);
  }

  /** A sum of distinct intervals takes the first of those that are equal, as it is written. */
  private Flow groupBy(Flow rows, List<Expr> keys, List<Expr> ties) {
    Flow ranked = rows;
    Map<AggregateCall, Expr> computed = new LinkedHashMap<>();
    for (Map.Entry<AggregateCall, Expr> entry : calls.entrySet()) {
      AggregateCall call = entry.getKey();
      if (call.distinct()
          && call.kind() == AggregateCall.Kind.SUM
          && call.type().equals(Type.INTERVAL)) {
        Expr value = Calls.apply(Ops.CASE, call.filter(), call.argument());
        Expr place = binding.symbols().fresh(Type.BIGINT);
        ranked =
            ranked.rank(
                Rel.RankKind.ROW_NUMBER, Lists.concat(keys, List.of(value)), List.of(), place);
        call =
            new AggregateCall(
                call.kind(),
                value,
                false,
                Calls.apply(Ops.EQUAL, place, Literals.bigint(1)),
                call.type());
      }
      computed.put(call, entry.getValue());
    }
    return ranked.groupAsWritten(keys, ties, computed);
  }

  private Expr symbol(AggregateCall call) {
    Expr symbol = calls.computeIfAbsent(call, _ -> binding.symbols().fresh(call.type()));
    Limits.checkSize(calls.size(), Limits.COLUMNS_MAX, "a SELECT", "aggregates");
    return symbol;
  }
}
