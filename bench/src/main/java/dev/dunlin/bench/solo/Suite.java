package dev.dunlin.bench.solo;

import dev.dunlin.bench.support.Scripts;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.util.List;

/** Events, whose tables and queries lie beside the class as schema.sql and queries.sql. */
public interface Suite {
  /** Events a second. */
  long rate();

  /** Events {@code from} up to {@code to - 1}. */
  List<TableRows> events(long from, long to);

  default List<String> schema() {
    return Scripts.statements(Scripts.read(getClass(), "schema"));
  }

  /** The queries with these names, or all of them if there is no name. */
  default List<StandingQuery> queries(List<String> names) {
    List<StandingQuery> all =
        QuerySet.parse("queries", Scripts.read(getClass(), "queries")).queries();
    List<String> known = all.stream().map(StandingQuery::name).toList();
    if (!known.containsAll(names)) {
      throw new IllegalArgumentException("the queries are " + String.join(", ", known));
    }
    return all.stream().filter(query -> names.isEmpty() || names.contains(query.name())).toList();
  }
}
