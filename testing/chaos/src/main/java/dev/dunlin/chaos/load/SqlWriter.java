package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes payments through JDBC, one statement at a time. Subclasses decide how to retry. */
abstract class SqlWriter implements Client {
  static final String TABLE = Query.PAYMENTS.sqlName();
  private static final int KEYS = 20;
  private static final int PAUSE_MILLIS_MAX = 40;
  private static final int WRITES_PER_NODE = 30;

  /** How one attempt ended. The state is empty if it was saved. */
  record Attempt(Outcome outcome, String state, int node, long version) {}

  final Stage stage;
  final Session session;
  final Random random;
  final Rows rows;

  SqlWriter(Stage stage, String name, Random random) {
    this.stage = stage;
    this.random = random;
    session = new Session(stage, name, random);
    rows = new Rows(stage, Query.PAYMENTS, KEYS, random);
  }

  /** Makes one write to the key of this row, and gives the key back if that is safe. */
  abstract void write(List<Long> before) throws InterruptedException;

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!stage.isStopping()) {
        write(rows.take());
        session.wander(WRITES_PER_NODE);
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  static String insert(List<List<Long>> values) {
    return insert(Query.PAYMENTS, values);
  }

  static String insert(Query table, List<List<Long>> values) {
    return values.stream()
        .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", ", "INSERT INTO " + table.sqlName() + " VALUES ", ""));
  }

  /** The statement that leaves this row, whatever was there. */
  static String overwrite(List<Long> row) {
    if (Rows.isAbsent(row)) {
      return "DELETE FROM " + TABLE + " WHERE id = " + row.getFirst();
    }
    return Query.PAYMENTS.columns().stream()
        .skip(1)
        .map(column -> column + " = EXCLUDED." + column)
        .collect(
            Collectors.joining(
                ", ", insert(List.of(row)) + " ON CONFLICT (id) DO UPDATE SET ", ""));
  }

  /** Sends a statement once. An error in {@code expectedState} is not recorded as a failure. */
  Attempt attempt(String sql, @Nullable String writeId, String expectedState)
      throws InterruptedException {
    Connection connection = session.open();
    int node = session.node();
    try (Statement statement = connection.createStatement()) {
      if (writeId != null) {
        statement.execute("SET write_id = '" + writeId + "'");
      }
      try (ResultSet result = statement.executeQuery(sql + " RETURNING _version")) {
        if (result.next()) {
          return new Attempt(Outcome.SAVED, "", node, result.getLong(1));
        }
      }
      stage.recorder.breach(Promise.SAVED_IS_KEPT, "node " + node + " found no row for " + sql);
      return new Attempt(Outcome.UNKNOWN, SqlState.CONNECTION_FAILURE, node, 0);
    } catch (SQLException e) {
      String state = Session.state(e);
      if (!state.equals(expectedState)) {
        session.failed("write", e);
      }
      return new Attempt(Outcome.ofFailure(state), state, node, 0);
    }
  }

  /** Sends a write once with no name, and records it. */
  Attempt send(String sql, List<List<Long>> values, String expectedState)
      throws InterruptedException {
    session.open();
    long sent = stage.recorder.now();
    Attempt attempt = attempt(sql, null, expectedState);
    record(values, sent, attempt.node(), attempt.outcome(), attempt.version());
    return attempt;
  }

  /** Gives the write's number. */
  long record(List<List<Long>> values, long sent, int node, Outcome outcome, long version) {
    long number = stage.nextNumber();
    List<Long> positions =
        outcome == Outcome.SAVED ? Collections.nCopies(values.size(), version) : List.of();
    stage.recorder.add(
        new Event.Write(
            session.name,
            number,
            node,
            Query.PAYMENTS,
            values,
            sent,
            stage.recorder.now(),
            outcome,
            positions));
    return number;
  }
}
