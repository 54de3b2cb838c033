package dev.dunlin.testkit;

import dev.dunlin.testkit.Source.Column;
import java.util.List;

/**
 * One shape of SELECT. {@link RandomQueries} draws from a list of them, at any level of a query.
 */
interface QueryForm {
  /**
   * A query that has one right answer, with these columns' names and families. It may select from
   * {@code from}, and may use {@link Dialect#either} where PostgreSQL needs other words.
   */
  String select(RandomQueries queries, List<Column> columns, RandomQueries.From from);
}
