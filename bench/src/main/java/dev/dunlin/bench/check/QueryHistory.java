package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Each replaced view's query versions, by their first positions. They come from the cluster, since
 * a replace whose node was killed may have taken effect without an answer. The answers that did
 * come must be among them.
 */
public final class QueryHistory {
  public static final QueryHistory NONE = new QueryHistory();

  record Version(int number, String select) {}

  private final Map<String, NavigableMap<Long, Version>> byView = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();

  private QueryHistory() {}

  /** Asks each of the nodes, which must agree. */
  public static QueryHistory read(List<String> nodes, List<Replacement> told) throws SQLException {
    QueryHistory history = new QueryHistory();
    history.byView.putAll(ask(nodes.getFirst()));
    for (String node : nodes.subList(1, nodes.size())) {
      if (!ask(node).equals(history.byView)) {
        history.problems.add(
            "%s and %s list other query versions".formatted(node, nodes.getFirst()));
      }
    }
    for (Replacement one : told) {
      Version listed = history.of(one.query().name()).get(one.version());
      if (listed == null || !listed.select().equals(one.query().select())) {
        history.problems.add(
            "%s was replaced at position %d, where the cluster lists %s"
                .formatted(one.query().name(), one.version(), listed));
      }
    }
    return history;
  }

  List<String> problems() {
    return problems;
  }

  /** Empty for a view that has had only one. */
  NavigableMap<Long, Version> of(String view) {
    return byView.getOrDefault(view, Collections.emptyNavigableMap());
  }

  /** The replaced views' queries at a position. */
  List<StandingQuery> at(long position) {
    return byView.keySet().stream()
        .flatMap(view ->
            Stream.ofNullable(of(view).floorEntry(position))
                .map(entry -> new StandingQuery(view, entry.getValue().select())))
        .toList();
  }

  int numberAt(String view, long position) {
    Map.Entry<Long, Version> governing = of(view).floorEntry(position);
    return governing == null ? 1 : governing.getValue().number();
  }

  private static Map<String, NavigableMap<Long, Version>> ask(String node) throws SQLException {
    Map<String, NavigableMap<Long, Version>> byView = new TreeMap<>();
    try (Connection connection = Jdbc.connect(node);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                """
                SELECT name, first_version, query_version, sql FROM dunlin.query_versions
                WHERE query_version > 1 OR last_version IS NOT NULL ORDER BY query_version
                """)) {
      while (rows.next()) {
        byView
            .computeIfAbsent(rows.getString(1), _ -> new TreeMap<>())
            .put(rows.getLong(2), new Version(rows.getInt(3), rows.getString(4)));
      }
    }
    return byView;
  }
}
