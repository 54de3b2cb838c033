package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.dunlin.client.Login;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.node.Credentials;
import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Catalog;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Three real nodes for one test class, and short ways to talk to them through JDBC. */
final class SqlCluster implements BeforeAllCallback, AfterAllCallback {
  private final BuildSettings builds;
  private boolean isSecured;
  private boolean hasTinySegments;
  private File folder;
  private TestCluster cluster;

  SqlCluster() {
    this(BuildSettings.DEFAULT);
  }

  SqlCluster(BuildSettings builds) {
    this.builds = builds;
  }

  /** With credentials. Its clients log in as the administrator. */
  static SqlCluster secured() {
    SqlCluster secured = new SqlCluster();
    secured.isSecured = true;
    return secured;
  }

  static SqlCluster withTinySegments() {
    SqlCluster tiny = new SqlCluster();
    tiny.hasTinySegments = true;
    return tiny;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    folder = Files.newTemporaryFolder();
    if (isSecured) {
      new Credentials(credentials()).create(Instant.now(), Duration.ofDays(365));
      cluster = TestCluster.start(folder.toPath(), 3, credentials());
    } else if (hasTinySegments) {
      cluster = TestCluster.startWithTinySegments(folder.toPath(), 3);
    } else {
      cluster = TestCluster.start(folder.toPath(), 3, builds);
    }
  }

  Path credentials() {
    return folder.toPath().resolve("credentials");
  }

  Login admin() {
    return Login.admin(credentials());
  }

  Connection connect(int node, Login login) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port(node) + "/shop?socketTimeout=60",
        login.jdbcProperties());
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    try {
      cluster.close();
    } finally {
      Files.delete(folder);
    }
  }

  Catalog catalog() {
    return cluster.database(0).catalog();
  }

  TestCluster nodes() {
    return cluster;
  }

  int port(int node) {
    return cluster.port(node);
  }

  Connection connect(int node) throws SQLException {
    return connect(node, "");
  }

  Connection connect(int node, String parameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + port(node)
            + "/shop?user=admin&socketTimeout=60"
            + parameters);
  }

  /** A program that finds the first node by PostgreSQL's usual variables. */
  ProcessBuilder client(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    Map<String, String> variables = builder.environment();
    variables.keySet().removeIf(name -> name.startsWith("PG"));
    variables.putAll(
        Map.of(
            "LC_ALL",
            "C",
            "PGHOST",
            "127.0.0.1",
            "PGPORT",
            "" + port(0),
            "PGDATABASE",
            "shop",
            "PGUSER",
            "ann"));
    if (isSecured) {
      String root = credentials().resolve(Login.ROOT_FILE).toString();
      variables.put("PGUSER", Login.ADMIN);
      variables.put("PGPASSFILE", credentials().resolve(Login.PASSWORD_FILE).toString());
      variables.put("PGSSLMODE", "verify-full");
      variables.put("PGSSLROOTCERT", root);
      variables.put("PGCHANNELBINDING", "require");
      variables.put("NODE_EXTRA_CA_CERTS", root);
    }
    return builder;
  }

  /** Returns the update count. */
  static int run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  static List<String> rows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return rows(statement.executeQuery(sql));
    }
  }

  static List<String> rows(ResultSet results) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      rows.add(row(results));
    }
    return rows;
  }

  /** The cells, joined by bars. */
  static String row(ResultSet results) throws SQLException {
    return String.join("|", cells(results));
  }

  static List<String> cells(ResultSet results) throws SQLException {
    List<String> cells = new ArrayList<>();
    for (int c = 1; c <= results.getMetaData().getColumnCount(); c++) {
      cells.add(results.getString(c));
    }
    return cells;
  }

  static long number(Connection connection, String sql) throws SQLException {
    return Long.parseLong(rows(connection, sql).getFirst());
  }

  static ServerErrorMessage error(ThrowingCallable action) {
    Throwable thrown = catchThrowable(action);
    assertThat(thrown).isInstanceOf(PSQLException.class);
    return ((PSQLException) thrown).getServerErrorMessage();
  }

  static String stateOf(Connection connection, String sql) {
    return error(() -> run(connection, sql)).getSQLState();
  }

  /** A statement's rows, if it has any, or else the SQLSTATE of its error. */
  static List<String> outcome(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) ? rows(statement.getResultSet()) : List.of();
    } catch (SQLException error) {
      return List.of(error.getSQLState());
    }
  }
}
