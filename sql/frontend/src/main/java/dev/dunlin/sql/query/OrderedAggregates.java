package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Reading;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.SortKeyContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Binds the aggregates whose result depends on an order: {@code string_agg} and percentiles. */
final class OrderedAggregates {
  static final List<String> NAMES = List.of("string_agg", "percentile_disc", "percentile_cont");

  private final CallContext node;
  private final String name;
  private final ExpressionBinder binder;
  private final Expr filter;
  private final Function<AggregateCall, Expr> symbols;

  OrderedAggregates(
      CallContext node,
      String name,
      ExpressionBinder binder,
      Expr filter,
      Function<AggregateCall, Expr> symbols) {
    this.node = node;
    this.name = name;
    this.binder = binder;
    this.filter = filter;
    this.symbols = symbols;
  }

  Expr of(List<Expr> arguments, SortOrder inputOrder) {
    return binder.binding.made(
        node,
        () -> name.equals("string_agg") ? joined(arguments, inputOrder) : percentile(arguments));
  }

  /** Each text is kept after the digits that sort it, so the group holds one sorted set. */
  private Expr joined(List<Expr> arguments, SortOrder inputOrder) {
    if (arguments.size() != 2
        || node.withinGroup() != null
        || !Ops.types(arguments).stream()
            .allMatch(type -> Types.convertsImplicitly(type, Type.TEXT))) {
      throw AggregateFormula.undefined(name, arguments);
    }
    Expr text = binder.binding.coerce(arguments.getFirst(), Type.TEXT);
    String separator = (String) constant(arguments.getLast(), Type.TEXT, "a separator").orElse("");
    boolean distinct = node.DISTINCT() != null;
    Expr keyed = apply("||", new Expr.Literal(Type.TEXT, String.valueOf(Reading.KEY_END)), text);
    SortOrder order = SortOrder.written(Sorting.keys(node.orderBy(), binder::value));
    if (!distinct) {
      order =
          order.then(
              order.isEmpty()
                  ? inputOrder
                  : inputOrder.takeWhile(key -> !key.type().equals(Type.JSONB)));
    }
    for (SortKey key : order.keys().reversed()) {
      if (distinct && !key.value().equals(arguments.getFirst())) {
        throw Errors.at(
            node.orderBy().sortKey(0),
            Errors.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      if (key.value().type().equals(Type.JSONB)) {
        throw SqlException.notSupported("string_agg in the order of a jsonb");
      }
      Expr digits =
          apply(
              PlanFunctions.SORT_TEXT,
              key.value(),
              truth(key.descending()),
              truth(key.nullsFirst()));
      keyed = apply("||", digits, keyed);
    }
    return read(keyed, distinct, Reading.joined(separator));
  }

  private Expr percentile(List<Expr> arguments) {
    if (node.withinGroup() == null || node.orderBy() != null || node.DISTINCT() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          name + " needs WITHIN GROUP, with no DISTINCT or other ORDER BY");
    }
    List<SortKeyContext> keys = node.withinGroup().orderBy().sortKey();
    List<Expr> all =
        Lists.concat(arguments, keys.stream().map(key -> binder.value(key.expression())).toList());
    Expr value = all.getLast();
    boolean blends = name.equals("percentile_cont");
    Type type = !blends || value.type().equals(Type.INTERVAL) ? value.type() : Type.DOUBLE;
    if (arguments.size() != 1
        || keys.size() != 1
        || !Types.convertsImplicitly(all.getFirst().type(), Type.DOUBLE)
        || !Types.convertsImplicitly(value.type(), type)) {
      throw AggregateFormula.undefined(name, all);
    }
    Errors.refuse(keys.getFirst().USING(), "ORDER BY ... USING");
    Optional<Object> given = constant(all.getFirst(), Type.DOUBLE, "a fraction");
    double fraction = Floats.value((Long) given.orElse(0L));
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(SqlState.NUMBER_OUT_OF_RANGE, "a percentile must be between 0 and 1");
    }
    Expr values = given.isEmpty() ? new Expr.Literal(type, null) : Casts.implicit(value, type);
    Function<Reading.Form, Expr> at =
        form ->
            read(values, false, new Reading(form, fraction, keys.getFirst().DESC() != null, ""));
    if (!blends) {
      return at.apply(Reading.Form.REACHED);
    }
    Expr count =
        symbols.apply(
            new AggregateCall(AggregateCall.Kind.COUNT, values, false, filter, Type.BIGINT));
    Expr point =
        apply(
            "*",
            new Expr.Literal(Type.DOUBLE, Floats.cell(Type.DOUBLE, fraction)),
            apply("-", count, Literals.bigint(1)));
    Expr part = apply("-", point, apply("floor", point));
    Expr before = at.apply(Reading.Form.BEFORE);
    Expr between =
        apply("+", before, apply("*", apply("-", at.apply(Reading.Form.AFTER), before), part));
    return apply(Ops.CASE, apply(Ops.EQUAL, part, Literals.bigint(0)), before, between);
  }

  private Expr read(Expr values, boolean distinct, Reading reading) {
    return symbols.apply(
        new AggregateCall(
            AggregateCall.Kind.ORDERED, values, distinct, filter, values.type(), reading));
  }

  /** Empty if it is NULL, or not known yet. */
  private Optional<Object> constant(Expr value, Type type, String what) {
    if (!Symbols.isConstant(value)) {
      throw SqlException.notSupported(name + " with " + what + " that is not constant");
    }
    return binder.binding.evaluate(binder.binding.coerce(value, type)).map(Expr.Literal::cell);
  }

  private static Expr truth(boolean value) {
    return value ? Ops.TRUE : Ops.FALSE;
  }
}
