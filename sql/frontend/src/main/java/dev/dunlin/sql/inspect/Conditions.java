package dev.dunlin.sql.inspect;

import static java.util.Objects.requireNonNull;

import dev.dunlin.expr.Ops;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.sql.grammar.SqlParser.BetweenContext;
import dev.dunlin.sql.grammar.SqlParser.ComparatorContext;
import dev.dunlin.sql.grammar.SqlParser.ComparisonContext;
import dev.dunlin.sql.grammar.SqlParser.DistinctFromContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.InContext;
import dev.dunlin.sql.grammar.SqlParser.IsContext;
import dev.dunlin.sql.grammar.SqlParser.LikeContext;
import dev.dunlin.sql.grammar.SqlParser.LogicalContext;
import dev.dunlin.sql.grammar.SqlParser.NestedContext;
import dev.dunlin.sql.grammar.SqlParser.NotContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.grammar.SqlParser.QuantifiedContext;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the comparisons, tests and logic in a catalog query. */
record Conditions(Expressions values) {
  Value bind(ExpressionContext node) {
    return switch (node) {
      case LogicalContext logical -> {
        List<Value> terms = values.bindAll(terms(node, logical.operator.getType()));
        yield Value.test(() -> decide(logical.OR() != null, terms, Value::get));
      }
      case NotContext not -> values.bind(not.expression()).negatedIf(true);
      case ComparisonContext test ->
          compare(
              operator(test.comparator()),
              values.bind(test.expression(0)),
              values.bind(test.expression(1)));
      case BetweenContext between when between.SYMMETRIC() == null -> {
        Value value = values.bind(between.expression());
        List<Value> both =
            List.of(
                compare(Ops.GREATER_OR_EQUAL, value, values.bind(between.operand(0))),
                compare(Ops.LESS_OR_EQUAL, value, values.bind(between.operand(1))));
        yield Value.test(() -> decide(false, both, Value::get)).negatedIf(between.NOT() != null);
      }
      case InContext in ->
          quantify(Ops.EQUAL, true, values.bind(in.expression()), choices(in))
              .negatedIf(in.NOT() != null);
      case QuantifiedContext test -> {
        Value value = values.bind(test.expression());
        if (test.query() == null) {
          values.noteArray(test.row().expression(0), value.sort());
        }
        yield quantify(
            operator(test.comparator()),
            test.ALL() == null,
            value,
            test.query() != null
                ? values.column(test.query())
                : values.bind(test.row().expression(0)));
      }
      case LikeContext like when like.SIMILAR() == null -> {
        List<Value> arguments = new ArrayList<>(List.of(values.bind(like.expression())));
        like.operand().forEach(operand -> arguments.add(values.bind(operand)));
        yield new Routines(values.frame())
            .call(node, like.LIKE() != null ? "like" : "ilike", arguments)
            .negatedIf(like.NOT() != null);
      }
      case IsContext is -> {
        Value value = values.bind(is.expression());
        Boolean wanted = (is.TRUE() == null && is.FALSE() == null) ? null : is.TRUE() != null;
        yield Value.test(() -> Objects.equals(value.get(), wanted))
            .negatedIf(is.NOT() != null || is.NOTNULL() != null);
      }
      case DistinctFromContext distinct -> {
        List<Value> sides = values.bindAll(distinct.expression());
        Value equal = compare(Ops.EQUAL, sides.getFirst(), sides.getLast());
        yield Value.test(
                () -> equal.holds() || Value.getAll(sides).stream().allMatch(Objects::isNull))
            .negatedIf(distinct.NOT() == null);
      }
      default -> throw Errors.unsupported(node, "this condition in a catalog query");
    };
  }

  /** The terms of a run of AND or of OR, also through parentheses. */
  static List<ExpressionContext> terms(ExpressionContext node, int operator) {
    List<ExpressionContext> terms = new ArrayList<>();
    Deque<ExpressionContext> waiting = new ArrayDeque<>(List.of(node));
    while (!waiting.isEmpty()) {
      ExpressionContext next = waiting.pop();
      if (next instanceof LogicalContext link && link.operator.getType() == operator) {
        link.expression().reversed().forEach(waiting::push);
      } else if (next instanceof PlainContext plain
          && plain.operand() instanceof NestedContext nested
          && nested.row().expression(1) == null) {
        waiting.push(nested.row().expression(0));
      } else {
        terms.add(next);
      }
    }
    return terms;
  }

  static Value compare(String operator, Value left, Value right) {
    Comparison comparison = requireNonNull(Comparison.named(operator));
    return Value.test(() -> test(comparison, left.get(), right.get()));
  }

  private Value choices(InContext in) {
    if (in.query() != null) {
      return values.column(in.query());
    }
    List<Value> listed = values.bindAll(in.row().expression());
    return new Value(Sort.TEXT.array(), () -> Value.getAll(listed));
  }

  private static Value quantify(String operator, boolean any, Value value, Value array) {
    Comparison comparison = requireNonNull(Comparison.named(operator));
    return array.map(
        Sort.BOOLEAN,
        elements -> {
          Object cell = value.get();
          return decide(
              any, CatalogCells.list(elements), element -> test(comparison, cell, element));
        });
  }

  private static @Nullable Boolean test(
      Comparison comparison, @Nullable Object left, @Nullable Object right) {
    return (left == null || right == null)
        ? null
        : comparison.holds(CatalogCells.compare(left, right));
  }

  /** OR if {@code decisive} is true, and AND if it is false. */
  private static <T extends @Nullable Object> @Nullable Boolean decide(
      boolean decisive, List<T> terms, Function<T, @Nullable Object> truth) {
    Boolean result = !decisive;
    for (T term : terms) {
      Object value = CatalogCells.as(Sort.BOOLEAN, truth.apply(term));
      if (value == null) {
        result = null;
      } else if (value.equals(decisive)) {
        return decisive;
      }
    }
    return result;
  }

  private static String operator(ComparatorContext node) {
    return ExpressionBinder.operator(node.getStart());
  }
}
