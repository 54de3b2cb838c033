package dev.dunlin.bench.support;

import dev.dunlin.client.Login;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Short ways to use JDBC. */
public final class Jdbc {
  /** A statement that takes longer fails, so that a stuck cluster cannot hang a run. */
  private static final int SILENCE_SECONDS_MAX = 120;

  private Jdbc() {}

  /** Connects to a node, given as host:port, with PostgreSQL's driver. */
  public static Connection connect(String address) throws SQLException {
    return connect(address, "socketTimeout=" + SILENCE_SECONDS_MAX);
  }

  /** The same, with the driver's options as in a URL. It logs in as the environment says. */
  public static Connection connect(String address, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address + "/dunlin?" + options,
        Login.jdbcProperties(List.of(address)));
  }

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The answer of a query that gives one whole number. */
  public static long number(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getLong(1);
    }
  }
}
