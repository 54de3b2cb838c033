package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.stream.IntStream;

/** A column by name, with its value over symbols. */
public record Named(String name, Expr value) {
  public static List<Expr> values(List<Named> columns) {
    return columns.stream().map(Named::value).toList();
  }

  public static List<String> names(List<Named> columns) {
    return columns.stream().map(Named::name).toList();
  }

  static List<Named> zip(List<String> names, List<Expr> values) {
    return IntStream.range(0, names.size())
        .mapToObj(place -> new Named(names.get(place), values.get(place)))
        .toList();
  }
}
