package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.UpstreamDatabase;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.postgresql.replication.LogSequenceNumber;

/** The database that a subscription follows: its connections, and the replication slot there. */
final class Publisher {
  private static final int VERSION_MIN = 15;

  /** A new slot waits for the open transactions, and a copy for the locks of a migration. */
  private static final int ANSWER_MILLIS = 90_000;

  /** Values come as text, in a form that no setting of the database or of this JVM may change. */
  private static final String SETTINGS =
      """
      SET search_path = pg_catalog; SET timezone = 'UTC'; SET datestyle = 'ISO, MDY';
      SET intervalstyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
      SET row_security = off; SET statement_timeout = 0; SET lock_timeout = '60s';
      SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0;
      SET synchronous_commit = local; SET jit = off;
      SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'\
      """;

  /**
   * Splits the setting into its names, which PostgreSQL compares in any case. Only a privileged
   * user could read the answer from pg_stat_replication.
   */
  private static final String ADMITS_AS_STANDBY =
      """
      SELECT FROM regexp_matches(current_setting('synchronous_standby_names'), '(?:"[^"]*")+|[^[:space:],()"]+', 'g') name
      WHERE lower(btrim(name[1], '"')) IN ('*', lower(current_setting('application_name')))\
      """;

  private static final String OF_SLOT = " FROM pg_replication_slots WHERE slot_name = ?";
  private static final int DROP_TRIES = 50;
  private static final String OBJECT_IN_USE = "55006";

  /** {@code history} is the system identifier and the timeline, in which positions have meaning. */
  record Identity(String history, long walPosition) {}

  private final Connector subscription;

  Publisher(Connector subscription) {
    this.subscription = subscription;
  }

  String slot() {
    return subscription.option(Option.SLOT).orElseThrow();
  }

  Connection connect() throws SQLException {
    return prepared(new UpstreamDatabase(subscription).connect());
  }

  Connection connectForReplication() throws SQLException {
    Connection connection = prepared(new UpstreamDatabase(subscription).connectForReplication());
    try {
      checkIsNoStandby(connection);
      return connection;
    } catch (SQLException | SqlException failure) {
      connection.close();
      throw failure;
    }
  }

  private static Connection prepared(Connection connection) throws SQLException {
    try {
      if (connection.getMetaData().getDatabaseMajorVersion() < VERSION_MIN) {
        throw SqlException.notSupported("a subscription to PostgreSQL before version 15");
      }
      connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
      execute(connection, SETTINGS);
      return connection;
    } catch (SQLException | SqlException failure) {
      connection.close();
      throw failure;
    }
  }

  static Identity identify(Connection replication) throws SQLException {
    List<String> row = query(replication, "IDENTIFY_SYSTEM").getFirst();
    return new Identity(
        "system %s, timeline %s".formatted(row.get(0), row.get(1)), position(row.get(2)));
  }

  /**
   * As a synchronous standby, a subscription would let commits return that no real standby has, so
   * a failover could lose them. It would also hold up all commits whenever it stalls.
   */
  static void checkIsNoStandby(Connection connection) throws SQLException {
    if (!query(connection, ADMITS_AS_STANDBY).isEmpty()) {
      throw Stalls.of(
          "the database's synchronous_standby_names would make the subscription a standby",
          "Name the real standbys there, with neither * nor dunlin.");
    }
  }

  /** A reader whose node is frozen or cut off would hold the slot for a minute or more. */
  void evictReader(Connection connection) throws SQLException {
    var _ = query(connection, "SELECT pg_terminate_backend(active_pid, 2000)" + OF_SLOT, slot());
  }

  /** It first ends the connection of the slot's reader, which may come back between the steps. */
  void dropSlot(Connection connection) throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        evictReader(connection);
        var _ = query(connection, "SELECT pg_drop_replication_slot(slot_name)" + OF_SLOT, slot());
        return;
      } catch (SQLException failure) {
        if (tries == DROP_TRIES || !OBJECT_IN_USE.equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  /**
   * Throws unless the slot has all that follows a position, since PostgreSQL would skip a gap.
   * Returns the slot's confirmed position.
   */
  long checkSlotHas(long position) throws SQLException {
    List<List<String>> rows;
    try (Connection connection = connect()) {
      rows = query(connection, "SELECT wal_status, confirmed_flush_lsn" + OF_SLOT, slot());
    }
    if (rows.isEmpty() || rows.getFirst().getFirst().equals("lost")) {
      throw Stalls.needsRefresh(
          subscription, "the replication slot %s is gone, or has lost its WAL".formatted(slot()));
    }
    String confirmed = rows.getFirst().get(1);
    if (position(confirmed) > position) {
      throw Stalls.needsRefresh(
          subscription,
          "there is a gap: the tables are at %s, and the replication slot has gone on to %s"
              .formatted(text(position), confirmed));
    }
    return position(confirmed);
  }

  static long flushedPosition(Connection connection) throws SQLException {
    return position(query(connection, "SELECT pg_current_wal_flush_lsn()").getFirst().getFirst());
  }

  static long position(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  static String text(long position) {
    return LogSequenceNumber.valueOf(position).asString();
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Each cell as text, and NULL as an empty one. */
  static List<List<String>> query(Connection connection, String sql, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int p = 0; p < parameters.length; p++) {
        statement.setString(p + 1, parameters[p]);
      }
      ResultSet results = statement.executeQuery();
      List<List<String>> rows = new ArrayList<>();
      while (results.next()) {
        List<String> row = new ArrayList<>();
        for (int c = 1; c <= results.getMetaData().getColumnCount(); c++) {
          row.add(Objects.requireNonNullElse(results.getString(c), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
