package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.function.JsonSets;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.SortText;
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

/** Binds the aggregates whose result depends on an order: lists, picks and percentiles. */
final class OrderedAggregates {
  static final List<String> NAMES =
      List.of(
          "string_agg",
          "array_agg",
          "jsonb_agg",
          "jsonb_object_agg",
          "max_by",
          "min_by",
          "arg_max",
          "arg_min",
          "mode",
          "percentile_disc",
          "percentile_cont");
  static final List<String> WITHIN_GROUP =
      List.of("string_agg", "mode", "percentile_disc", "percentile_cont");

  private static final Expr KEY_END = text(String.valueOf(Reading.KEY_END));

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
        () ->
            switch (name) {
              case "string_agg" -> joined(arguments, inputOrder);
              case "array_agg" -> listed(exactly(1, arguments).getFirst(), inputOrder);
              case "jsonb_agg", "jsonb_object_agg" ->
                  json(exactly(name.equals("jsonb_agg") ? 1 : 2, arguments), inputOrder);
              case "mode" -> mostFrequent(arguments);
              case "percentile_disc", "percentile_cont" -> percentiles(arguments);
              default -> picked(exactly(2, arguments));
            });
  }

  private List<Expr> exactly(int count, List<Expr> arguments) {
    if (arguments.size() != count) {
      throw AggregateFormula.undefined(name, arguments);
    }
    return arguments.stream().map(binder.binding::typed).toList();
  }

  private Expr listed(Expr value, SortOrder inputOrder) {
    Optional<SortKey> order = orderOfDistinctDocuments(List.of(value));
    if (order.isPresent()) {
      return arrayOfDistinctDocuments(order.get());
    }
    Type array = Type.arrayOf(value.type());
    return enclosed(
        "{}", joined(apply(ArrayFunctions.ITEM, value), ",", List.of(value), inputOrder), array);
  }

  private Expr json(List<Expr> arguments, SortOrder inputOrder) {
    Optional<SortKey> order = orderOfDistinctDocuments(arguments);
    if (order.isPresent()) {
      return distinctDocuments(order.get(), filter);
    }
    Expr text = apply(Ops.COALESCE, jsonText(arguments.getLast()), text("null"));
    if (arguments.size() == 1) {
      return enclosed("[]", joined(text, ",", arguments, inputOrder), Type.JSONB);
    }
    // The builder refuses a NULL for a key.
    Expr member = jsonText(apply("jsonb_build_object", arguments.getFirst(), arguments.getLast()));
    Expr one = new Expr.Literal(Type.INTEGER, -1L);
    return enclosed(
        "{}",
        joined(apply("left", apply("right", member, one), one), ",", arguments, inputOrder),
        Type.JSONB);
  }

  /** Empty unless the call lists distinct documents, sorted by nothing else. */
  private Optional<SortKey> orderOfDistinctDocuments(List<Expr> arguments) {
    if (node.DISTINCT() == null || !Ops.types(arguments).equals(List.of(Type.JSONB))) {
      return Optional.empty();
    }
    List<SortKey> keys =
        Lists.concat(
            Sorting.keys(node.orderBy(), binder::value),
            List.of(new SortKey(arguments.getFirst(), false, false)));
    return Optional.of(keys.getFirst())
        .filter(_ -> keys.stream().map(SortKey::value).allMatch(arguments::contains));
  }

  /** A NULL is counted apart, since a JSON array has it as a null of its own. */
  private Expr arrayOfDistinctDocuments(SortKey order) {
    Expr document = order.value();
    Expr items =
        apply(
            JsonSets.ITEMS,
            distinctDocuments(order, Ops.and(List.of(filter, Ops.isNotNull(document)))));
    Expr none = new Expr.Literal(Type.JSONB, null);
    return apply(
        Ops.CASE,
        apply(Ops.EQUAL, count(document), count(Ops.TRUE)),
        items,
        order.nullsFirst()
            ? apply("array_prepend", none, items)
            : apply("array_append", items, none));
  }

  /** They are sorted as they are, since the digits for that would be many times as long. */
  private Expr distinctDocuments(SortKey order, Expr condition) {
    Expr document = order.value();
    // Only at the top does an empty array come before all else.
    Expr rank =
        apply(
            Ops.CASE,
            apply(Ops.IS_NULL, document),
            Literals.bigint(order.nullsFirst() == order.descending() ? 2 : -1),
            apply(Ops.EQUAL, document, new Expr.Literal(Type.JSONB, "[]")),
            Literals.bigint(0),
            Literals.bigint(1));
    Expr items =
        symbols.apply(
            new AggregateCall(
                AggregateCall.Kind.ORDERED,
                apply("jsonb_build_array", rank, document),
                true,
                condition,
                Type.TEXT,
                new Reading(Reading.Form.JOINED, 0, order.descending(), ",")));
    return enclosed("[]", items, Type.JSONB);
  }

  private static Expr jsonText(Expr value) {
    return Casts.explicit(apply("to_jsonb", value), Type.TEXT);
  }

  private static Expr enclosed(String brackets, Expr items, Type type) {
    return Casts.convert(
        apply(
            "||", apply("||", text(brackets.substring(0, 1)), items), text(brackets.substring(1))),
        type);
  }

  private static Expr text(String text) {
    return new Expr.Literal(Type.TEXT, text);
  }

  /**
   * The extreme of texts that each have a row's key, then its value to break ties, and its value.
   */
  private Expr picked(List<Expr> arguments) {
    Expr value = arguments.getFirst();
    Type array = Type.arrayOf(value.type());
    Expr key = arguments.getLast();
    boolean isMax = name.contains("max");
    Expr keyed = Ops.onlyIf(Ops.isNotNull(key), contender(key, value, isMax));
    Expr best =
        symbols.apply(
            new AggregateCall(
                isMax ? AggregateCall.Kind.MAX : AggregateCall.Kind.MIN,
                keyed,
                false,
                filter,
                Type.TEXT));
    Expr item = apply("right", best, apply("-", apply("strpos", best, KEY_END)));
    return apply(ArrayFunctions.ELEMENT, enclosed("{}", item, array), Literals.bigint(1));
  }

  /** In a tie, a NULL loses to any value. */
  private Expr contender(Expr key, Expr value, boolean isMax) {
    Expr item = apply(ArrayFunctions.ITEM, value);
    SortKey first = new SortKey(key, false, isMax);
    if (value.type().equals(Type.JSONB)) {
      SortKey nullLoses = new SortKey(apply(Ops.IS_NULL, value), isMax, false);
      return apply(
          PlanFunctions.AROUND_SORT_KEY,
          sorted(List.of(first, nullLoses), text("")),
          value,
          keyed(List.of(), item));
    }
    return keyed(
        breaksTies(value) ? List.of(first, new SortKey(value, false, isMax)) : List.of(first),
        item);
  }

  private Expr mostFrequent(List<Expr> arguments) {
    if (node.withinGroup() == null) {
      return read(
          exactly(1, arguments).getFirst(),
          false,
          new Reading(Reading.Form.MOST_FREQUENT, 0, false, ""));
    }
    List<SortKeyContext> keys = node.withinGroup().orderBy().sortKey();
    List<Expr> all =
        Lists.concat(arguments, keys.stream().map(key -> binder.value(key.expression())).toList());
    return read(
        exactly(1, all).getFirst(),
        false,
        new Reading(Reading.Form.MOST_FREQUENT, 0, keys.getFirst().DESC() != null, ""));
  }

  private Expr percentiles(List<Expr> arguments) {
    if (arguments.size() != 1 || !arguments.getFirst().type().isArray()) {
      return percentile(arguments);
    }
    Type type = Type.arrayOf(Type.DOUBLE);
    Optional<Object> fractions = constant(arguments.getFirst(), type, "a fraction");
    List<Expr> each =
        ArrayCells.elements(type, (String) fractions.orElse("{}"))
            .map(fraction -> percentile(List.of(new Expr.Literal(Type.DOUBLE, fraction))))
            .toList();
    Expr all =
        each.isEmpty()
            ? new Expr.Literal(
                Type.arrayOf(percentile(List.of(new Expr.Literal(Type.DOUBLE, null))).type()),
                fractions.orElse(null))
            : Functions.call(ArrayFunctions.OF, each);
    Expr values = binder.value(node.withinGroup().orderBy().sortKey(0).expression());
    return Ops.onlyIf(apply(Ops.GREATER, count(values), Literals.bigint(0)), all);
  }

  private Expr count(Expr values) {
    return symbols.apply(
        new AggregateCall(AggregateCall.Kind.COUNT, values, false, filter, Type.BIGINT));
  }

  private Expr joined(List<Expr> arguments, SortOrder inputOrder) {
    if (Ops.types(arguments).contains(Type.BYTEA)) {
      throw SqlException.notSupported("string_agg of bytea");
    }
    if (arguments.size() != 2
        || node.withinGroup() != null
        || !Ops.types(arguments).stream()
            .allMatch(type -> Types.convertsImplicitly(type, Type.TEXT))) {
      throw AggregateFormula.undefined(name, arguments);
    }
    Expr text = binder.binding.coerce(arguments.getFirst(), Type.TEXT);
    String separator = (String) constant(arguments.getLast(), Type.TEXT, "a separator").orElse("");
    return joined(text, separator, arguments.subList(0, 1), inputOrder);
  }

  /** Each text is kept after the digits that sort it, so the group holds one sorted set. */
  private Expr joined(Expr text, String separator, List<Expr> arguments, SortOrder inputOrder) {
    boolean distinct = node.DISTINCT() != null;
    SortOrder order = SortOrder.written(Sorting.keys(node.orderBy(), binder::value));
    if (!distinct) {
      order =
          order.then(
              order.isEmpty() ? inputOrder : inputOrder.takeWhile(OrderedAggregates::hasSortText));
    } else if (!arguments.containsAll(order.values())) {
      throw Errors.at(
          node.orderBy().sortKey(0),
          Errors.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (distinct && !arguments.stream().allMatch(OrderedAggregates::hasSortText)) {
      throw AggregateFormula.undefined(name, arguments);
    }
    if (!name.equals("string_agg")) {
      // The text of a value does not sort as the value does, and equal values may have two texts.
      order =
          order.then(
              SortOrder.ascending(arguments).takeWhile(value -> distinct || breaksTies(value)));
    }
    return read(keyed(order.keys(), text), distinct, Reading.joined(separator));
  }

  private static boolean hasSortText(Expr value) {
    return SortText.exists(value.type());
  }

  /** The digits that sort a document or an array are many times as long as its text. */
  private static boolean breaksTies(Expr value) {
    return !value.type().isJson() && !value.type().isArray();
  }

  private Expr keyed(List<SortKey> order, Expr text) {
    return sorted(order, apply("||", KEY_END, text));
  }

  /** A text, after the digits that sort it. */
  private Expr sorted(List<SortKey> order, Expr text) {
    Expr keyed = text;
    for (SortKey key : order.reversed()) {
      if (!hasSortText(key.value())) {
        throw SqlException.notSupported(
            name + " in the order of a " + key.value().type().sqlName());
      }
      keyed =
          apply(
              "||",
              apply(
                  PlanFunctions.SORT_TEXT,
                  key.value(),
                  truth(key.descending()),
                  truth(key.nullsFirst())),
              keyed);
    }
    return keyed;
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
    Type type =
        !blends
            ? value.type()
            : List.of(Type.INTERVAL, Type.TIME).contains(value.type())
                ? Type.INTERVAL
                : Type.DOUBLE;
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
    Expr point =
        apply(
            "*",
            new Expr.Literal(Type.DOUBLE, Floats.cell(Type.DOUBLE, fraction)),
            apply("-", count(values), Literals.bigint(1)));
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
