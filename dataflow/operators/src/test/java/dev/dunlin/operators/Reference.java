package dev.dunlin.operators;

import static dev.dunlin.core.Lists.concat;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ordering;
import dev.dunlin.operators.Rows.Failed;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Reading;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.JoinKind;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.TimeComparison;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Recomputes a plan from scratch, in the plainest way. It shares only scalar expressions with the
 * operators.
 */
final class Reference {
  private static final Failed OUT_OF_RANGE = Failed.of(SqlState.NUMBER_OUT_OF_RANGE);

  private final List<Rows> relations;
  private final Map<Expr, Evaluator> compiled = new HashMap<>();

  /** A Scan's relation number is an index into {@code relations}. */
  Reference(List<Rows> relations) {
    this.relations = relations;
  }

  Rows run(Rel rel) {
    Rows out = new Rows();
    switch (rel) {
      case Rel.Scan scan -> relations.get(scan.relation().number()).weights.forEach(out::add);
      case Rel.Values values ->
          values.rows().forEach(row -> out.add(evaluate(row, List.of(), List.of()), 1));
      case Rel.Filter filter -> {
        run(filter.input()).weights.forEach(out::add);
        out.weights.keySet().removeIf(row -> !holds(filter.condition(), rel.types(), row));
      }
      case Rel.Project project ->
          run(project.input())
              .weights
              .forEach((row, weight) ->
                  out.add(evaluate(project.columns(), project.input().types(), row), weight));
      case Rel.Join join -> join(join, out);
      case Rel.AsOf join -> asOf(join, out);
      case Rel.Aggregate aggregate -> aggregate(aggregate, out);
      case Rel.Rank rank -> rank(rank, out);
      case Rel.Window window ->
          groups(window.input(), window.partition())
              .values()
              .forEach(partition -> WindowReference.add(this, window, partition, out));
      case Rel.Timed _ -> throw new IllegalArgumentException("the reference has no time");
      case Rel.Repeat repeat -> repeat(repeat, out);
      case Rel.Union union -> union.inputs().forEach(input -> run(input).weights.forEach(out::add));
    }
    return out;
  }

  /** Every copy of every row, in order, with ties broken by value. */
  List<List<Object>> sorted(Rows rows, List<Type> types, List<SortKey> order) {
    List<List<Object>> copies = new ArrayList<>();
    rows.weights.forEach((row, n) -> copies.addAll(Collections.nCopies(n.intValue(), row)));
    Comparator<List<Object>> comparator = byTerms(types, order);
    for (int c = 0; c < types.size(); c++) {
      int column = c;
      comparator = comparator.thenComparing(row -> row.get(column), exactly(types.get(c)));
    }
    copies.sort(comparator);
    return copies;
  }

  Object evaluate(Expr expr, List<Type> types, List<Object> row) {
    if (expr instanceof Expr.Input input) {
      return row.get(input.index());
    }
    Evaluator evaluator = compiled.computeIfAbsent(expr, Evaluator::compile);
    return Rows.cell(evaluator.evaluate(Rows.batch(types, row, 1)), 0);
  }

  private List<Object> evaluate(List<Expr> exprs, List<Type> types, List<Object> row) {
    return exprs.stream().map(expr -> evaluate(expr, types, row)).toList();
  }

  private boolean holds(Expr condition, List<Type> types, List<Object> row) {
    return Objects.equals(evaluate(condition, types, row), 1L);
  }

  private void join(Rel.Join join, Rows out) {
    List<Type> leftTypes = join.left().types();
    List<Type> rightTypes = join.right().types();
    boolean givesPairs = join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI;
    Map<List<Object>, Long> rights = run(join.right()).weights;
    Map<List<Object>, Long> unmatched = new HashMap<>(rights);
    for (Map.Entry<List<Object>, Long> entry : run(join.left()).weights.entrySet()) {
      List<Object> left = entry.getKey();
      boolean matched = false;
      for (List<Object> right : rights.keySet()) {
        if (keysMatch(join.keys(), leftTypes, left, rightTypes, right)
            && holds(join.condition(), concat(leftTypes, rightTypes), concat(left, right))) {
          matched = true;
          unmatched.remove(right);
          if (givesPairs) {
            out.add(concat(left, right), entry.getValue() * rights.get(right));
          }
        }
      }
      if (!givesPairs && matched == (join.kind() == JoinKind.SEMI)) {
        out.add(left, entry.getValue());
      } else if (givesPairs && !matched && join.kind() != JoinKind.INNER) {
        out.add(concat(left, Collections.nCopies(rightTypes.size(), null)), entry.getValue());
      }
    }
    if (join.kind() == JoinKind.FULL) {
      unmatched.forEach(
          (right, n) -> out.add(concat(Collections.nCopies(leftTypes.size(), null), right), n));
    }
  }

  private void asOf(Rel.AsOf join, Rows out) {
    List<Type> leftTypes = join.left().types();
    List<Type> rightTypes = join.right().types();
    Expr inTime =
        new TimeComparison(
                join.leftTime(),
                join.rightTime().shifted(leftTypes.size()),
                join.looksBack(),
                join.isStrict())
            .condition();
    List<List<Object>> rights = sorted(run(join.right()), rightTypes, join.order());
    run(join.left())
        .weights
        .forEach((left, weight) -> {
          List<List<Object>> matches =
              rights.stream()
                  .filter(right ->
                      keysMatch(join.keys(), leftTypes, left, rightTypes, right)
                          && holds(inTime, join.types(), concat(left, right)))
                  .limit(join.count())
                  .toList();
          matches.forEach(right -> out.add(concat(left, right), weight));
          if (matches.isEmpty()) {
            out.add(concat(left, Collections.nCopies(rightTypes.size(), null)), weight);
          }
        });
  }

  private boolean keysMatch(
      List<Rel.JoinKey> keys,
      List<Type> leftTypes,
      List<Object> left,
      List<Type> rightTypes,
      List<Object> right) {
    for (Rel.JoinKey key : keys) {
      Object cell = evaluate(key.left(), leftTypes, left);
      if (cell instanceof Failed
          || (cell == null && !key.nullsMatch())
          || !Objects.equals(cell, evaluate(key.right(), rightTypes, right))) {
        return false;
      }
    }
    return true;
  }

  private Map<List<Object>, Rows> groups(Rel input, List<Expr> keys) {
    Map<List<Object>, Rows> groups = new LinkedHashMap<>();
    List<Type> types = input.types();
    run(input)
        .weights
        .forEach((row, n) ->
            groups.computeIfAbsent(evaluate(keys, types, row), _ -> new Rows()).add(row, n));
    return groups;
  }

  private void aggregate(Rel.Aggregate aggregate, Rows out) {
    Map<List<Object>, Rows> groups = groups(aggregate.input(), aggregate.keys());
    if (aggregate.keys().isEmpty()) {
      groups.putIfAbsent(List.of(), new Rows());
    }
    List<Type> types = aggregate.input().types();
    groups.forEach((key, rows) ->
        out.add(
            concat(key, aggregate.calls().stream().map(c -> call(c, types, rows)).toList()), 1));
  }

  Object call(AggregateCall call, List<Type> types, Rows rows) {
    Map<Object, Long> values = new HashMap<>();
    byte worst = 0;
    for (Map.Entry<List<Object>, Long> entry : rows.weights.entrySet()) {
      Object cell = evaluate(call.filter(), types, entry.getKey());
      boolean passes = Objects.equals(cell, 1L);
      cell = passes ? evaluate(call.argument(), types, entry.getKey()) : cell;
      if (cell instanceof Failed failed) {
        worst = (byte) Math.max(worst, failed.mark());
      } else if (passes && cell != null) {
        values.merge(cell, entry.getValue(), Long::sum);
      }
    }
    if (worst != 0) {
      return new Failed(worst);
    }
    if (call.distinct()) {
      values.replaceAll((_, _) -> 1L);
    }
    Comparator<Object> order = exactly(call.argument().type());
    return switch (call.kind()) {
      case COUNT -> values.values().stream().mapToLong(Long::longValue).sum();
      case MIN -> values.keySet().stream().min(order).orElse(null);
      case MAX -> values.keySet().stream().max(order).orElse(null);
      case SUM -> values.isEmpty() ? null : sum(call, values);
      case ORDERED -> values.isEmpty() ? null : percentile(call.reading(), values, order);
    };
  }

  private static Object percentile(
      Reading reading, Map<Object, Long> values, Comparator<Object> order) {
    List<Object> all = new ArrayList<>();
    values.forEach((cell, n) -> all.addAll(Collections.nCopies(n.intValue(), cell)));
    all.sort(order);
    return all.get((int) reading.place(all.size()));
  }

  private static Object sum(AggregateCall call, Map<Object, Long> values) {
    Type argument = call.argument().type();
    if (argument.equals(Type.INTERVAL)) {
      long[] parts = new long[3];
      values.forEach((cell, n) -> {
        parts[0] += ((Interval) cell).months() * n;
        parts[1] += ((Interval) cell).days() * n;
        parts[2] += ((Interval) cell).micros() * n;
      });
      return new Interval((int) parts[0], (int) parts[1], parts[2]);
    }
    BigDecimal sum = BigDecimal.ZERO;
    double special = 0;
    for (Map.Entry<Object, Long> entry : values.entrySet()) {
      BigDecimal value;
      if (entry.getKey() instanceof BigDecimal number) {
        value = number;
      } else if (argument.equals(Type.DOUBLE)) {
        double number = Double.longBitsToDouble((Long) entry.getKey());
        special += Double.isFinite(number) ? 0 : number;
        value = new BigDecimal(Double.isFinite(number) ? number : 0);
      } else {
        value = BigDecimal.valueOf((Long) entry.getKey(), Math.max(0, argument.scale()));
      }
      sum = sum.add(value.multiply(BigDecimal.valueOf(entry.getValue())));
    }
    if (call.type().equals(Type.DOUBLE)) {
      if (values.keySet().equals(Set.of(Double.doubleToLongBits(-0.0)))) {
        return Double.doubleToLongBits(-0.0);
      }
      boolean overflows = special == 0 && Double.isInfinite(sum.doubleValue());
      return overflows
          ? OUT_OF_RANGE
          : (Object) Double.doubleToLongBits(special == 0 ? sum.doubleValue() : special);
    }
    if (!call.type().heldAsLong()) {
      return sum;
    }
    boolean fits =
        call.type().equals(Type.BIGINT)
            ? sum.unscaledValue().bitLength() < Long.SIZE
            : sum.precision() <= call.type().precision();
    return fits ? (Object) sum.unscaledValue().longValueExact() : OUT_OF_RANGE;
  }

  private void repeat(Rel.Repeat repeat, Rows out) {
    run(repeat.input())
        .weights
        .forEach((row, weight) -> {
          Object count = evaluate(repeat.count(), repeat.input().types(), row);
          if (count instanceof Failed) {
            out.add(concat(row, List.of(count)), weight);
          }
          for (long number = 0; count instanceof Long end && number < end; number++) {
            out.add(concat(row, List.of(number)), weight);
          }
        });
  }

  private void rank(Rel.Rank rank, Rows out) {
    List<Type> types = rank.input().types();
    Comparator<List<Object>> byTerms = byTerms(types, rank.order());
    for (Rows partition : groups(rank.input(), rank.partition()).values()) {
      List<List<Object>> rows = sorted(partition, types, rank.order());
      Object worst = null;
      while (!rows.isEmpty()
          && !rank.order().isEmpty()
          && evaluate(rank.order().getFirst().value(), types, rows.getFirst())
              instanceof Failed failed) {
        worst = worst == null ? failed : worst;
        out.add(concat(rows.removeFirst(), List.of(failed)), Math.min(1, rank.placeMax()));
      }
      long place = 0;
      for (int i = 0; i < rows.size(); i++) {
        boolean tied = i > 0 && byTerms.compare(rows.get(i - 1), rows.get(i)) == 0;
        place =
            switch (rank.kind()) {
              case ROW_NUMBER -> i + 1L;
              case RANK, CAPPED -> tied ? place : i + 1L;
              case DENSE_RANK -> tied ? place : place + 1;
            };
        if (place <= rank.placeMax()) {
          out.add(concat(rows.get(i), List.of(worst == null ? place : worst)), 1);
        }
      }
    }
  }

  Comparator<List<Object>> byTerms(List<Type> types, List<SortKey> order) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : order) {
      Comparator<Object> values = (a, b) -> Ordering.compareObjects(key.value().type(), a, b);
      comparator =
          comparator.thenComparing(
              row -> evaluate(key.value(), types, row),
              withMarks(key.descending() ? values.reversed() : values, key.nullsFirst()));
    }
    return comparator;
  }

  private static Comparator<Object> exactly(Type type) {
    Comparator<Object> values = (a, b) -> Ordering.compareObjects(type, a, b);
    return withMarks(
        values.thenComparing((a, b) ->
            a instanceof Long bits
                ? bits.compareTo((Long) b)
                : a.toString().compareTo(b.toString())),
        false);
  }

  private static Comparator<Object> withMarks(Comparator<Object> values, boolean marksFirst) {
    return (a, b) -> {
      if (mark(a) == 0 && mark(b) == 0) {
        return values.compare(a, b);
      }
      int byMark = Integer.compare(mark(a), mark(b));
      return marksFirst || a instanceof Failed || b instanceof Failed ? -byMark : byMark;
    };
  }

  private static int mark(Object cell) {
    return cell == null ? Marks.NULL : cell instanceof Failed failed ? failed.mark() : 0;
  }
}
