package dev.dunlin.serve.sink;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.upstream.UpstreamDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Keeps a table in PostgreSQL equal to a relation. Each delivery is one transaction, which also
 * compares and sets the table's row in {@code dunlin_sinks}. So the database itself says where to
 * resume, each version counts once, and of two writers one fails.
 */
public final class PostgresSink {
  private static final int ANSWER_MILLIS = 600_000;

  private final Connector sink;
  private final Connection connection;
  private final TargetTable target;
  private final String bookmarks;

  private PostgresSink(Connector sink, Relation relation, Connection connection)
      throws SQLException {
    this.sink = sink;
    this.connection = connection;
    target = new TargetTable(sink, relation, connection);
    bookmarks = target.beside("dunlin_sinks");
    connection.setAutoCommit(false);
  }

  /**
   * Creates a new sink's table if that is missing. Its first snapshot must destroy nobody's rows.
   */
  static void prepare(Connector sink, Relation relation, boolean isNew) {
    try (Connection connection = new UpstreamDatabase(sink).connect()) {
      PostgresSink writer = new PostgresSink(sink, relation, connection);
      if (isNew) {
        writer.takeTable();
      }
    } catch (SQLException failure) {
      throw failed(failure);
    }
  }

  /** Ends by throwing, or if the relation has other columns now. */
  public static void run(SinkHost host) {
    Connector sink = host.connector();
    Catalog catalog = host.database().catalog();
    Relation relation = ConnectorTables.relationOf(sink, catalog);
    ConnectorTables.check(sink, catalog);
    try (Connection connection = new UpstreamDatabase(sink).connect()) {
      connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
      new PostgresSink(sink, relation, connection).follow(host, relation);
    } catch (SQLException failure) {
      throw failed(failure);
    }
  }

  private void takeTable() throws SQLException {
    if (!exists(bookmarks)) {
      run(
          "CREATE TABLE %s (target text PRIMARY KEY, sink text NOT NULL, stream text NOT NULL, version bigint NOT NULL)"
              .formatted(bookmarks));
    }
    if (!exists(target.quotedName)) {
      target.create();
    }
    if (run("SELECT 1 FROM %s LIMIT 1".formatted(target.quotedName)).isPresent()
        && run(
                "SELECT 1 FROM %s WHERE target = ? AND sink = ?".formatted(bookmarks),
                target.name,
                sink.name())
            .isEmpty()) {
      throw Option.DATABASE_TABLE.invalid(
          "The table has rows, which the sink would delete. Empty it first.");
    }
    run(
        "INSERT INTO %s VALUES (?, ?, '', 0) ON CONFLICT (target) DO UPDATE SET sink = excluded.sink, stream = ''"
            .formatted(bookmarks),
        target.name,
        sink.name());
    connection.commit();
  }

  private void follow(SinkHost host, Relation relation) throws SQLException {
    String writerName =
        "dunlin-%016x-%d".formatted(host.database().status().roster().cluster(), sink.id());
    // A node that stands still in a transaction would keep its locks for good.
    run(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = ? AND usename = current_user AND pid <> pg_backend_pid()",
        writerName);
    // A bookmark counts only for this sink, these columns, and the table as long as nobody
    // truncates it.
    String stream =
        "%s %s %s"
            .formatted(
                writerName,
                target.layout(),
                run(
                        "SELECT coalesce(pg_relation_filenode(?::regclass), ?::regclass::oid)",
                        target.quotedName,
                        target.quotedName)
                    .orElseThrow());
    long saved =
        run(
                "UPDATE %s SET version = CASE stream WHEN ? THEN version ELSE 0 END, stream = ? WHERE target = ? AND sink = ? RETURNING version"
                    .formatted(bookmarks),
                stream,
                stream,
                target.name,
                sink.name())
            .map(Long::parseLong)
            .orElseThrow(() ->
                new SqlException(
                        SqlState.SUSPENDED, "dunlin_sinks no longer gives the table to this sink")
                    .withDetail("Drop the sink, and create it again."));
    connection.commit();
    try (SinkFeed feed = SinkFeed.after(saved, relation, host)) {
      do {
        Changes first = feed.begin();
        run("SELECT set_config('application_name', ?, true)", writerName);
        // This takes the row's lock before any of the table's.
        moveBookmark(stream, saved, saved);
        write(first, feed, host);
        moveBookmark(stream, saved, feed.version());
        connection.commit();
        saved = feed.version();
      } while (feed.noteDelivered());
    } catch (TargetTable.CannotApply stuck) {
      // Those changes would fail at every try. A snapshot succeeds once the rows are right.
      connection.rollback();
      moveBookmark(stream, saved, 0);
      connection.commit();
      throw stuck;
    }
  }

  private void write(Changes first, SinkFeed feed, SinkHost host) throws SQLException {
    if (feed.isAtSnapshot()) {
      // Unlike a TRUNCATE, this lets readers see the old rows until the commit.
      run("DELETE FROM " + target.quotedName);
    }
    try (Spool inserts = host.database().newSpool()) {
      for (Optional<Changes> part = Optional.of(first); part.isPresent(); part = feed.more(false)) {
        target.apply(part.get(), inserts);
      }
    }
    target.flush();
  }

  private void moveBookmark(String stream, long from, long to) throws SQLException {
    if (run(
            "UPDATE %s SET version = ? WHERE target = ? AND stream = ? AND version = ? RETURNING 1"
                .formatted(bookmarks),
            to,
            target.name,
            stream,
            from)
        .isEmpty()) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "another writer has moved the table on");
    }
  }

  private boolean exists(String quotedName) throws SQLException {
    return run("SELECT to_regclass(?)", quotedName).isPresent();
  }

  /** Gives the first cell, if there is one. */
  private Optional<String> run(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int at = 0; at < values.length; at++) {
        statement.setObject(at + 1, values[at]);
      }
      return statement.execute() && statement.getResultSet().next()
          ? Optional.ofNullable(statement.getResultSet().getString(1))
          : Optional.empty();
    }
  }

  private static SqlException failed(SQLException failure) {
    return new SqlException(SqlState.CONNECTION_FAILURE, "could not write to PostgreSQL")
        .withDetail(String.valueOf(failure.getMessage()));
  }
}
