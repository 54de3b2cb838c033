package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Reads views and looks keys up through JDBC, in both modes. */
final class Reader implements Client {
  private static final int PAUSE_MILLIS_MAX = 200;
  private static final int READS_PER_NODE = 10;

  private final Stage stage;
  private final Session session;
  private final Random random;

  Reader(Stage stage, Session session, Random random) {
    this.stage = stage;
    this.session = session;
    this.random = random;
  }

  @Override
  public void run() throws InterruptedException {
    List<Query> queries =
        Arrays.stream(Query.values()).filter(query -> query != Query.PAYMENTS).toList();
    List<Query> keyed =
        Arrays.stream(Query.values())
            .filter(query -> query.kind() != Query.Kind.ONE_OFF && !query.key().isEmpty())
            .toList();
    try (session) {
      while (!stage.isStopping()) {
        Query query = queries.get(random.nextInt(queries.size()));
        try {
          read(query, query.sqlName(), random.nextInt(3) != 0);
          lookUp(Query.PAYMENTS);
          lookUp(keyed.get(random.nextInt(keyed.size())));
        } catch (SQLException e) {
          session.failed("read", e);
        }
        session.wander(READS_PER_NODE);
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  /** Reads until it has an answer that holds every saved write, and gives its version. */
  long readFresh(Query query) throws InterruptedException {
    while (true) {
      session.close();
      try {
        Event.Read read = read(query, query.sqlName(), true);
        if (read.warning().isEmpty()) {
          return read.version();
        }
      } catch (SQLException e) {
        session.failed("read", e);
      }
    }
  }

  /** Reads and records a relation that has the rows of a query. */
  Event.Read read(Query query, String name, boolean waits)
      throws SQLException, InterruptedException {
    return read(query, name, Event.ALL_KEYS, waits);
  }

  /** A lookup goes to one shard. The payment is one that was saved a moment ago. */
  private void lookUp(Query query) throws SQLException, InterruptedException {
    long key = query == Query.PAYMENTS ? stage.newestPayment() : random.nextLong(Rows.MERCHANTS);
    read(query, query.sqlName(), key, random.nextBoolean());
  }

  private Event.Read read(Query query, String name, long key, boolean waits)
      throws SQLException, InterruptedException {
    String where =
        key == Event.ALL_KEYS ? "" : " WHERE " + query.columns().getFirst() + " = " + key;
    String sql =
        query.kind() == Query.Kind.ONE_OFF
            ? "SELECT q.*, t._version, t._query_version FROM (%s) q (%s), %s t"
                .formatted(query.select(0), query.columnList(), Query.TOTALS.sqlName())
            : "SELECT *, _version, _query_version FROM " + name + where;
    int width = query.columns().size();
    try (Statement statement = session.open().createStatement()) {
      statement.execute("SET read_mode = '" + (waits ? "fresh" : "latest") + "'");
      long sent = stage.recorder.now();
      List<List<Long>> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery(sql)) {
        while (result.next()) {
          rows.add(cells(result, width + 2));
        }
      }
      long answered = stage.recorder.now();
      SQLWarning warning = statement.getWarnings();
      if (rows.stream().map(row -> row.subList(width, width + 2)).distinct().count() > 1) {
        stage.recorder.breach(
            Promise.RESULTS_EQUAL_RECOMPUTATION, "one answer had several versions: " + sql);
      }
      // An empty answer has no row to carry its labels.
      long version =
          rows.isEmpty()
              ? Jdbc.number(session.open(), "SHOW min_version")
              : rows.getFirst().get(width);
      Event.Read read =
          new Event.Read(
              session.name,
              session.node(),
              query,
              key,
              waits,
              sent,
              answered,
              version,
              rows.isEmpty() ? 0 : rows.getFirst().getLast(),
              warning == null ? "" : String.valueOf(warning.getMessage()),
              rows.stream().map(row -> row.subList(0, width)).toList());
      session.saw(version);
      stage.recorder.add(read);
      return read;
    }
  }

  private static List<Long> cells(ResultSet result, int width) throws SQLException {
    List<Long> row = new ArrayList<>(width);
    for (int column = 1; column <= width; column++) {
      long value = result.getLong(column);
      row.add(result.wasNull() ? Query.NULL : value);
    }
    return row;
  }
}
