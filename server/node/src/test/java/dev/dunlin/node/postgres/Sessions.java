package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.run;

import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Relation;
import dev.dunlin.testkit.Dialect;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Random;
import java.util.regex.Pattern;

/** One history's connections to Dunlin, and the version that holds all its changes so far. */
final class Sessions implements AutoCloseable {
  /** Errors that the data causes, and a replace that would break a dependent view. */
  private static final Pattern ERRORS = Pattern.compile("2[123]...|2BP01");

  private final TestCluster cluster;
  private final Random random = new Random(0);
  private final Connection fresh;

  /** Waits for no epoch to read, which makes a history several times faster. */
  private final Connection quick;

  private long version;

  Sessions(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    fresh = cluster.connect(cluster.size() - 1);
    quick = DriverManager.getConnection(cluster.jdbcUrl(0) + "&preferQueryMode=simple");
    run(quick, "SET read_mode = 'latest'");
  }

  long version() {
    return version;
  }

  Answer read(String query) throws SQLException {
    return Answer.of(any(), Dialect.DUNLIN.of(query), ERRORS);
  }

  Answer change(String sql) throws SQLException {
    Connection session = any();
    Answer answer = Answer.of(session, Dialect.DUNLIN.of(sql), ERRORS);
    reach(number(session, "SHOW last_version"));
    return answer;
  }

  /** Later reads must show this version. */
  void reach(long next) throws SQLException {
    version = Math.max(version, next);
    run(quick, "SET min_version = " + version);
  }

  /** A table or materialized view, as it is at {@link #version}. */
  Relation relation(String name) throws SQLException {
    // The read makes this node wait for that version's catalog.
    run(quick, "SELECT FROM " + name + " LIMIT 0");
    return cluster.database(0).catalog().find(name).orElseThrow();
  }

  /** A new connection to any node. */
  Connection connect() throws SQLException {
    return cluster.connect(random.nextInt(cluster.size()));
  }

  @Override
  public void close() throws SQLException {
    fresh.close();
    quick.close();
  }

  private Connection any() {
    return random.nextInt(10) == 0 ? fresh : quick;
  }
}
