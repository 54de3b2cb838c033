package dev.dunlin.connect.sink;

import dev.dunlin.connect.upstream.UpstreamDatabase;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Keeps a table in PostgreSQL equal to a relation. Each delivery is one transaction, which also
 * compares and sets the table's row in {@code dunlin_sinks}. So the database itself says where to
 * resume, each version counts once, and of two writers one fails.
 */
public final class PostgresSink {
  private static final int ANSWER_MILLIS = 60_000;

  /** One statement of a refill reads the whole table, and a commit runs deferred checks. */
  private static final int WRITE_MILLIS = 600_000;

  /** The classes of error that say nothing of the rows: connections, locks and resources. */
  private static final String PASSING_STATES = "(08|25|40|53|55|57|58)...";

  private final Connector sink;
  private final Connection connection;
  private final TargetDatabase database;
  private final TargetTable target;
  private final String bookmarks;

  private PostgresSink(Connector sink, Relation relation, Connection connection)
      throws SQLException {
    this.sink = sink;
    this.connection = connection;
    database = new TargetDatabase(connection);
    target = new TargetTable(sink, relation, database);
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
        writer.prepareTable();
      }
    } catch (SQLException failure) {
      throw failed(failure);
    }
  }

  /** Ends by throwing. */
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

  /** The statement may yet be rolled back, so a sink that has the table keeps it for now. */
  private void prepareTable() throws SQLException {
    if (!exists(bookmarks)) {
      database.run(
          "CREATE TABLE %s (target text PRIMARY KEY, sink text NOT NULL, stream text NOT NULL, version bigint NOT NULL)"
              .formatted(bookmarks));
    }
    if (!exists(target.quotedName)) {
      target.create();
    }
    var _ = TargetShape.read(target.quotedName, database);
    if (database.hasRows(target.quotedName) && !hasFilledTable()) {
      throw Option.DATABASE_TABLE.invalid(
          "The table has rows, which the sink would delete. Empty it first.");
    }
    database.run(
        "INSERT INTO %s AS b VALUES (?, ?, '', 0) ON CONFLICT (target) DO UPDATE SET stream = ? || b.stream"
            .formatted(bookmarks),
        target.name,
        sink.name(),
        TableBookmark.OUTDATED);
    connection.commit();
  }

  /** A row of dunlin_sinks outlives its table, whose name another may have now. */
  private boolean hasFilledTable() throws SQLException {
    return database
        .run(
            "SELECT 1 FROM pg_class WHERE oid = ?::regclass AND ? IN (oid::text, relfilenode::text)",
            target.quotedName,
            readBookmark().map(TableBookmark::table).orElse(""))
        .isPresent();
  }

  private void follow(SinkHost host, Relation relation) throws SQLException {
    String writerName =
        "dunlin-%016x-%d".formatted(host.database().status().roster().cluster(), sink.id());
    beginAs(writerName);
    // A node that stands still in a transaction would keep its locks for good.
    database.run(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = ? AND usename = current_user AND pid <> pg_backend_pid()",
        writerName);
    if (host.reportedVersion() == 0) {
      takeEmptyTable();
    }
    TableBookmark saved =
        readBookmark()
            .orElseThrow(() ->
                new SqlException(
                        SqlState.SUSPENDED, "dunlin_sinks no longer gives the table to this sink")
                    .withDetail("Drop the sink, and create it again."));
    String layout = writerName + " " + SinkLayout.name(sink, relation);
    String stream = target.lock(layout);
    connection.commit();
    long after = saved.stream().equals(stream) ? saved.version() : 0;
    try (SinkFeed feed = SinkFeed.after(after, relation, host)) {
      while (true) {
        Changes first = feed.begin();
        try (WriteWatch watch = new WriteWatch(host, connection, writerName)) {
          beginAs(writerName);
          // This takes the row's lock before any of the table's.
          moveBookmark(saved, saved);
          if (!target.lock(layout).equals(stream)) {
            throw new SinkLayout.Changed();
          }
          connection.setNetworkTimeout(Runnable::run, WRITE_MILLIS);
          write(first, feed, saved, host, watch);
          TableBookmark next = new TableBookmark(stream, feed.version());
          moveBookmark(saved, next);
          connection.commit();
          connection.setNetworkTimeout(Runnable::run, ANSWER_MILLIS);
          saved = next;
        }
        feed.noteDelivered();
      }
    } catch (SQLException failure) {
      if (!String.valueOf(failure.getSQLState()).matches(PASSING_STATES)) {
        // Those changes may fail at every try. A snapshot succeeds once the rows are right.
        connection.rollback();
        beginAs(writerName);
        moveBookmark(saved, saved.outdated());
        connection.commit();
      }
      throw failure;
    }
  }

  private void beginAs(String writerName) throws SQLException {
    // Whatever the database's default, a query must see what was committed while a lock was
    // awaited.
    database.run("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    // The driver gives a session this machine's zone, by which a TIMESTAMP would be shifted.
    // Rows are compared by their texts, so those need all digits of a float.
    // The queries of the catalog are costed so high that each delivery could compile them.
    database.run(
        "SELECT set_config('application_name', ?, true), set_config('timezone', 'UTC', true), set_config('extra_float_digits', '3', true), set_config('jit', 'off', true)",
        writerName);
  }

  /** With the row's lock, no delivery of the sink that has the table is under way. */
  private void takeEmptyTable() throws SQLException {
    database.run("SELECT 1 FROM %s WHERE target = ? FOR UPDATE".formatted(bookmarks), target.name);
    if (!database.hasRows(target.quotedName)) {
      database.run(
          "UPDATE %s SET sink = ? WHERE target = ?".formatted(bookmarks), sink.name(), target.name);
    }
  }

  private void write(
      Changes first, SinkFeed feed, TableBookmark saved, SinkHost host, WriteWatch watch)
      throws SQLException {
    if (feed.isAtSnapshot()) {
      target.beginSnapshot(saved);
    }
    try (Spool inserts = host.database().newSpool()) {
      for (Optional<Changes> part = Optional.of(first);
          part.isPresent();
          part = watch.excusing(() -> feed.more(false))) {
        target.apply(part.get(), inserts);
        if (part.get().ops().contains(ChangeOp.ERROR)) {
          host.reportLeftOut(
              "The table lacks rows that are in error in the view. A SELECT from the view gives the cause.");
        }
      }
    }
    target.finish(saved);
  }

  /** Empty unless the table is this sink's. */
  private Optional<TableBookmark> readBookmark() throws SQLException {
    return database
        .run(
            "SELECT version || ' ' || stream FROM %s WHERE target = ? AND sink = ?"
                .formatted(bookmarks),
            target.name,
            sink.name())
        .map(text -> text.split(" ", 2))
        .map(words -> new TableBookmark(words[1], Long.parseLong(words[0])));
  }

  private void moveBookmark(TableBookmark from, TableBookmark to) throws SQLException {
    if (database
        .run(
            "UPDATE %s SET stream = ?, version = ? WHERE target = ? AND sink = ? AND stream = ? AND version = ? RETURNING 1"
                .formatted(bookmarks),
            to.stream(),
            to.version(),
            target.name,
            sink.name(),
            from.stream(),
            from.version())
        .isEmpty()) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "another writer has moved the table on");
    }
  }

  private boolean exists(String quotedName) throws SQLException {
    return database.run("SELECT to_regclass(?)", quotedName).isPresent();
  }

  private static SqlException failed(SQLException failure) {
    return new SqlException(SqlState.CONNECTION_FAILURE, "could not write to PostgreSQL")
        .withDetail(String.valueOf(failure.getMessage()));
  }
}
