package dev.dunlin.sim.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Relational steps, done the slow and obvious way. */
final class Rows {
  private Rows() {}

  static List<Row> where(List<Row> rows, Predicate<Row> condition) {
    return rows.stream().filter(condition).toList();
  }

  static List<Row> select(List<Row> rows, UnaryOperator<Row> result) {
    return rows.stream().map(result).toList();
  }

  /** Each group's key, followed by what {@code totals} makes of its rows. */
  static List<Row> group(List<Row> rows, UnaryOperator<Row> key, Function<List<Row>, Row> totals) {
    List<Row> result = new ArrayList<>();
    groups(rows, key).forEach((group, members) -> result.add(group.plus(totals.apply(members))));
    return result;
  }

  /** The first rows of each group, each followed by its place from 1. */
  static List<Row> top(List<Row> rows, UnaryOperator<Row> key, Comparator<Row> order, int count) {
    List<Row> result = new ArrayList<>();
    for (List<Row> members : groups(rows, key).values()) {
      members.sort(order);
      for (int place = 0; place < Math.min(count, members.size()); place++) {
        result.add(members.get(place).plus(place + 1));
      }
    }
    return result;
  }

  /** As in PostgreSQL, NULL sorts above every number. */
  static Comparator<Row> by(int column) {
    return (a, b) ->
        a.has(column) && b.has(column)
            ? a.number(column).compareTo(b.number(column))
            : Boolean.compare(b.has(column), a.has(column));
  }

  static List<Row> join(List<Row> left, List<Row> right, BiPredicate<Row, Row> on) {
    List<Row> result = new ArrayList<>();
    for (Row one : left) {
      for (Row other : right) {
        if (on.test(one, other)) {
          result.add(one.plus(other));
        }
      }
    }
    return result;
  }

  static List<Row> leftJoin(List<Row> left, List<Row> right, int width, BiPredicate<Row, Row> on) {
    Row padding = new Row(Collections.nCopies(width, Row.NULL));
    List<Row> result = new ArrayList<>();
    for (Row one : left) {
      List<Row> matches = join(List.of(one), right, on);
      result.addAll(matches.isEmpty() ? List.of(one.plus(padding)) : matches);
    }
    return result;
  }

  /** SQL's {@code =}, which NULL never passes. */
  static boolean same(Row one, int column, Row other, int otherColumn) {
    return one.has(column) && one.get(column).equals(other.get(otherColumn));
  }

  static long count(List<Row> rows, int column) {
    return numbers(rows, column).count();
  }

  static long countDistinct(List<Row> rows, int column) {
    return numbers(rows, column).distinct().count();
  }

  static long countEqual(List<Row> rows, int column, String value) {
    return where(rows, row -> row.get(column).equals(value)).size();
  }

  static Object sum(List<Row> rows, int column) {
    return reduce(rows, column, BigDecimal::add);
  }

  static Object min(List<Row> rows, int column) {
    return reduce(rows, column, BigDecimal::min);
  }

  static Object max(List<Row> rows, int column) {
    return reduce(rows, column, BigDecimal::max);
  }

  private static Object reduce(
      List<Row> rows, int column, BiFunction<BigDecimal, BigDecimal, BigDecimal> step) {
    return numbers(rows, column).reduce(step::apply).map(Object.class::cast).orElse(Row.NULL);
  }

  private static Stream<BigDecimal> numbers(List<Row> rows, int column) {
    return rows.stream().filter(row -> row.has(column)).map(row -> row.number(column));
  }

  private static Map<Row, List<Row>> groups(List<Row> rows, UnaryOperator<Row> key) {
    Map<Row, List<Row>> groups = new LinkedHashMap<>();
    rows.forEach(row -> groups.computeIfAbsent(key.apply(row), _ -> new ArrayList<>()).add(row));
    return groups;
  }
}
