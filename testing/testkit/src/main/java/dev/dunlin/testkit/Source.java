package dev.dunlin.testkit;

import java.util.List;

/**
 * Something that a random query may read.
 *
 * @param sql a name, or a query
 * @param degree how many tables' sizes, multiplied, bound its size
 */
public record Source(String sql, List<Column> columns, int degree) {
  /** A column's name, or any other expression. */
  public record Column(String name, Family family) {}

  public Source named(String name) {
    return new Source(name, columns, degree);
  }
}
