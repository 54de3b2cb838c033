package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * Replaces views that have readers and subscribers, and asks other nodes where each version began.
 * Two race each other.
 */
final class Replacer implements Client {
  private static final int PAUSE_MILLIS_MAX = 2000;

  private final Stage stage;
  private final Random random;
  private final Session session;
  private final Set<List<Object>> recorded = new HashSet<>();

  Replacer(Stage stage, Session session, Random random) {
    this.stage = stage;
    this.session = session;
    this.random = random;
  }

  @Override
  public void run() throws InterruptedException {
    List<Query> views =
        Query.all(Query.Kind.VIEW).stream()
            .filter(view -> view.changesWith().equals(Optional.of(view)))
            .toList();
    try (session) {
      while (!stage.isStopping()) {
        Query view = views.get(random.nextInt(views.size()));
        long floor = Query.FLOORS.get(random.nextInt(Query.FLOORS.size()));
        session.define(view.replace(floor));
        stage.recorder.add(
            new Event.Replaced(view, floor, stage.recorder.now(), session.version()));
        listVersions();
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  /** Asks nodes at random until one answers. */
  void listVersions() throws InterruptedException {
    while (true) {
      session.close();
      try (Statement statement = session.open().createStatement()) {
        // The table is the node's own, so first make sure that it has not been voted out.
        statement.execute("SELECT * FROM " + Query.TOTALS.sqlName());
        try (ResultSet rows =
            statement.executeQuery(
                "SELECT name, query_version, first_version, sql FROM dunlin.query_versions WHERE sql IS NOT NULL")) {
          while (rows.next()) {
            keep(rows.getString(1), rows.getLong(2), rows.getLong(3), rows.getString(4));
          }
        }
        return;
      } catch (SQLException e) {
        session.failed("read", e);
      }
    }
  }

  private void keep(String name, long number, long firstVersion, String sql) {
    for (Query view : Query.all(Query.Kind.VIEW)) {
      if (view.sqlName().equals(name)
          && recorded.add(List.of(session.node(), view, number, firstVersion, sql))) {
        stage.recorder.add(
            new Event.QueryVersion(
                session.node(), view, stage.recorder.now(), number, firstVersion, sql));
      }
    }
  }
}
