package dev.dunlin.bench;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a run's tables and views, through PostgreSQL's JDBC driver. */
final class Definitions {
  /** Its presence says that the Tollgate tables are a benchmark's, and may be dropped. */
  private static final String MARKER = "made_by_dunlin_bench";

  /** A definition takes a few epochs, however many are under way. */
  private static final int CONNECTIONS_MIN = 32;

  private static final int CONNECTIONS_MAX = 256;

  private Definitions() {}

  /** Replaces an earlier run's tables, but never somebody's own. */
  static void createTables(String address, DunlinClient client) {
    try (Connection connection = Jdbc.connect(address)) {
      boolean ranBefore = exists(client, MARKER);
      for (Table table : Table.values()) {
        if (!exists(client, table.sqlName())) {
          continue;
        }
        if (!ranBefore) {
          throw new BenchException(
              "the cluster has a table \""
                  + table.sqlName()
                  + "\" that no benchmark made: use an empty cluster");
        }
        Jdbc.execute(connection, "DROP TABLE " + table.sqlName() + " CASCADE");
      }
      if (!ranBefore) {
        Jdbc.execute(connection, "CREATE TABLE " + MARKER + " (id INT PRIMARY KEY)");
      }
      for (String statement : QuerySet.schema()) {
        Jdbc.execute(connection, statement);
      }
    } catch (SQLException e) {
      throw new BenchException("could not create the tables", e);
    }
  }

  static void createViews(List<String> addresses, List<StandingQuery> queries)
      throws InterruptedException {
    List<Integer> lanes =
        IntStream.range(
                0,
                Math.min(
                    Math.clamp(2L * addresses.size(), CONNECTIONS_MIN, CONNECTIONS_MAX),
                    queries.size()))
            .boxed()
            .toList();
    List<StandingQuery> left = queries;
    // A view over another view fails until that one is there, and goes into the next round.
    while (!left.isEmpty()) {
      List<StandingQuery> round = left;
      left =
          Parallel.map(
                  "could not create the views",
                  lanes,
                  lanes.size(),
                  lane -> create(addresses.get(lane % addresses.size()), round, lane, lanes.size()))
              .stream()
              .flatMap(List::stream)
              .toList();
      if (left.size() == round.size()) {
        throw new BenchException(
            "view " + left.getFirst().name() + " reads a table or view that does not exist");
      }
    }
  }

  /** Creates every {@code step}-th view, and gives those that name something unknown. */
  private static List<StandingQuery> create(
      String address, List<StandingQuery> queries, int first, int step) throws SQLException {
    List<StandingQuery> early = new ArrayList<>();
    try (Connection connection = Jdbc.connect(address)) {
      for (int i = first;
          i < queries.size() && !Thread.currentThread().isInterrupted();
          i += step) {
        try {
          Jdbc.execute(connection, queries.get(i).createStatement());
        } catch (SQLException e) {
          if (!SqlState.UNDEFINED_TABLE.equals(e.getSQLState())) {
            throw new BenchException(queries.get(i).name(), e);
          }
          early.add(queries.get(i));
        }
      }
    }
    return early;
  }

  private static boolean exists(DunlinClient client, String name) {
    try {
      client.describe(name);
      return true;
    } catch (SqlException e) {
      if (e.state().equals(SqlState.UNDEFINED_TABLE)) {
        return false;
      }
      throw e;
    }
  }
}
