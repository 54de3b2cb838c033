package dev.dunlin.bench.churn;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Sends a definition that may be repeated to one node after another, until one reports it done. */
final class Author {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private Author() {}

  /** Gives the position from which the definition governs. */
  static long define(String sql, List<String> addresses, int firstNode)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int node = firstNode; ; node++) {
      try (Connection connection = Jdbc.connect(addresses.get(node % addresses.size()))) {
        Jdbc.execute(connection, sql);
        return Jdbc.number(connection, "SHOW last_version");
      } catch (SQLException e) {
        if (!isPassing(e) || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new BenchException(sql, e);
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private static boolean isPassing(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return state.startsWith("08")
        || state.startsWith("57P")
        || state.equals(SqlState.OUTCOME_UNKNOWN)
        || state.equals(SqlState.OVERLOADED);
  }
}
