package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Way;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Appends to both tables in a transaction, and then commits, rolls back or just disconnects. Its
 * items count as sent only with the {@code COMMIT}, so nobody may see them sooner.
 */
record TransactionAppender(Lists lists, Session session, Random random) implements Client {
  /** Another client changed a row of the transaction, and none of it is saved. */
  static final String CONFLICT = "40001";

  private static final int PAUSE_MILLIS_MAX = 60;
  private static final int TRANSACTIONS_PER_NODE = 10;

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!lists.stage.isStopping()) {
        transact(session.open());
        session.wander(TRANSACTIONS_PER_NODE);
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  private void transact(Connection connection) throws InterruptedException {
    List<Lists.Item> items = new ArrayList<>(List.of(lists.newItem(ListTable.KEYLESS)));
    // With the shared row, most commits meet a conflict.
    items.add(lists.newItem(random.nextBoolean() ? ListTable.KEYED : ListTable.KEYLESS));
    long sent = Long.MAX_VALUE;
    Outcome outcome = Outcome.REFUSED;
    long version = 0;
    try {
      connection.setAutoCommit(false);
      for (Lists.Item item : items) {
        Jdbc.execute(connection, item.appendSql());
      }
      if (random.nextBoolean()) {
        readBack(connection, items.getLast());
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
      switch (random.nextInt(8)) {
        case 0 -> session.close();
        case 1 -> connection.rollback();
        default -> {
          sent = lists.stage.recorder.now();
          outcome = Outcome.UNKNOWN;
          connection.commit();
          outcome = Outcome.SAVED;
          connection.setAutoCommit(true);
          version = Jdbc.number(connection, "SHOW last_version");
        }
      }
    } catch (SQLException e) {
      if (outcome == Outcome.UNKNOWN) {
        outcome = Outcome.ofFailure(Session.state(e));
      }
      if (!Session.state(e).equals(CONFLICT)) {
        session.failed("transaction", e);
      }
      session.close();
    } finally {
      for (Lists.Item item : items) {
        lists.ended(Way.TRANSACTION, item, sent, outcome, version);
      }
    }
  }

  private void readBack(Connection connection, Lists.Item item) throws SQLException {
    long found =
        Jdbc.number(
            connection,
            "SELECT count(*) FROM %s WHERE id = %d AND ' ' || items || ' ' LIKE '%% %d %%'"
                .formatted(item.table().sqlName(), item.list(), item.number()));
    if (found != 1) {
      lists.stage.recorder.breach(
          Promise.ONLY_COMMITS_SHOW,
          "%s found its own %s in %d rows on node %d"
              .formatted(session.name, item, found, session.node()));
    }
  }
}
