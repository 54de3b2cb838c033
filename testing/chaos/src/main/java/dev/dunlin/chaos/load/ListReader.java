package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.ListTable;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Reads lists from their tables and from a view. It selects no {@code _version}. */
record ListReader(Lists lists, Session session, Random random) implements Client {
  private static final int PAUSE_MILLIS_MAX = 150;
  private static final int READS_PER_NODE = 10;
  private static final int FIRST_ADDED_COLUMN = 3;

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!lists.stage.isStopping()) {
        ListTable table = random.nextBoolean() ? ListTable.KEYED : ListTable.KEYLESS;
        read(
            table,
            table == ListTable.KEYLESS && random.nextBoolean() ? Lists.VIEW : table.sqlName(),
            random.nextInt(4) == 0 ? random.nextLong(lists.current() + 1) : lists.current(),
            random.nextInt(4) != 0);
        session.wander(READS_PER_NODE);
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  /** Reads every list up to this one, until each has given a fresh answer. */
  void readAll(long lastList) throws InterruptedException {
    for (long list = 0; list <= lastList; list++) {
      for (ListTable table : ListTable.values()) {
        while (!read(table, table.sqlName(), list, true)) {
          session.close();
        }
      }
    }
  }

  /** Says whether it got an answer. With no {@code _version}, a warning excuses no old rows. */
  private boolean read(ListTable table, String relation, long list, boolean waits)
      throws InterruptedException {
    try (Statement statement = session.open().createStatement()) {
      statement.execute("SET read_mode = '" + (waits ? "fresh" : "latest") + "'");
      long sent = lists.stage.recorder.now();
      List<Long> items = new ArrayList<>();
      Set<List<Long>> added = new LinkedHashSet<>();
      try (ResultSet rows =
          statement.executeQuery("SELECT * FROM " + relation + " WHERE id = " + list)) {
        while (rows.next()) {
          items.addAll(Lists.parse(rows.getString("items")));
          if (!relation.equals(Lists.VIEW)) {
            added.add(addedCells(rows));
          }
        }
      }
      long answered = lists.stage.recorder.now();
      long version = Jdbc.number(statement.getConnection(), "SHOW min_version");
      session.saw(version);
      lists.stage.recorder.add(
          new Event.ListRead(
              session.node(),
              table,
              list,
              waits,
              sent,
              answered,
              version,
              items,
              List.copyOf(added)));
      return true;
    } catch (SQLException e) {
      session.failed("read a list", e);
      return false;
    }
  }

  private static List<Long> addedCells(ResultSet row) throws SQLException {
    List<Long> cells = new ArrayList<>();
    for (int column = FIRST_ADDED_COLUMN; column <= row.getMetaData().getColumnCount(); column++) {
      cells.add(row.getLong(column));
    }
    return cells;
  }
}
