package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.chaos.history.ViewChange;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Has a sink keep the history of a view that is replaced all through a run, and reads it last. */
final class Historian {
  private static final Query VIEW = Query.JOINED;
  private static final String SINK = "dunlin_chaos_keeper";
  private static final String TABLE = "dunlin_chaos_history";

  private Historian() {}

  /** Call before the first write, so that the history and the subscribers all start empty. */
  static void create(Session session) throws InterruptedException {
    session.define("DROP TABLE IF EXISTS %1$s, %1$s_state CASCADE".formatted(TABLE));
    session.define(
        "CREATE SINK IF NOT EXISTS %s FROM %s INTO %s".formatted(SINK, VIEW.sqlName(), TABLE));
  }

  /** Waits until the sink has passed a version, and records its table. */
  static void read(Stage stage, Session session, long through) throws InterruptedException {
    String passed =
        "SELECT count(*) FROM dunlin.sinks WHERE name = '%s' AND last_version >= %d"
            .formatted(SINK, through);
    while (true) {
      try (Statement statement = session.open().createStatement()) {
        statement.execute("SET read_mode = 'fresh'");
        if (Jdbc.number(session.open(), passed) > 0) {
          List<ViewChange> changes = changes(statement);
          if (statement.getWarnings() == null) {
            stage.recorder.add(new Event.HistoryRead(VIEW, stage.recorder.now(), through, changes));
            return;
          }
        }
        Session.pause();
      } catch (SQLException e) {
        session.failed("read", e);
      }
    }
  }

  private static List<ViewChange> changes(Statement statement) throws SQLException {
    List<ViewChange> changes = new ArrayList<>();
    try (ResultSet rows =
        statement.executeQuery(
            "SELECT version, query_version, op, old_row, new_row FROM " + TABLE)) {
      while (rows.next()) {
        changes.add(
            new ViewChange(
                rows.getLong(1),
                rows.getLong(2),
                rows.getString(3),
                cells(rows.getString(4)),
                cells(rows.getString(5))));
      }
    }
    return changes;
  }

  private static List<Long> cells(@Nullable String json) {
    if (json == null) {
      return List.of();
    }
    JsonNode row = JsonMapper.shared().readTree(json);
    return VIEW.columns().stream()
        .map(row::path)
        .map(cell -> cell.isNull() ? Query.NULL : cell.asLong())
        .toList();
  }
}
