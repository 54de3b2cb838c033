package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Promise;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Pays from a wallet of its own into a till that all tellers share, so their commits race in their
 * second table. Each payment also files a slip, and moves the older ones to an archive. It is a
 * named transaction, which is sent again until it has succeeded.
 */
final class Teller implements Client {
  static final int COUNT = 2;

  private static final int PAUSE_MILLIS_MAX = 300;
  private static final int PAYMENTS_PER_NODE = 5;

  private final Stage stage;
  private final int number;
  private final Random random;
  private final Session session;

  /** Not from the seed, since the cluster remembers the names of an earlier run. */
  private final String producer = "teller-" + UUID.randomUUID();

  private long paid;

  Teller(Stage stage, int number, Random random) {
    this.stage = stage;
    this.number = number;
    this.random = random;
    session = new Session(stage, "teller-" + number, random);
  }

  static void createTables(Session session) throws InterruptedException {
    for (String table : List.of("wallets", "till", "slips", "old_slips")) {
      session.define("DROP TABLE IF EXISTS dunlin_chaos_" + table);
      String key = table.endsWith("slips") ? "" : " PRIMARY KEY";
      session.define(
          "CREATE TABLE IF NOT EXISTS dunlin_chaos_%s (teller INT%s, n BIGINT)"
              .formatted(table, key));
    }
    session.define(
        "INSERT INTO dunlin_chaos_wallets SELECT i, 0 FROM generate_series(0, %d) i ON CONFLICT DO NOTHING"
            .formatted(COUNT - 1));
    session.define("INSERT INTO dunlin_chaos_till VALUES (0, 0) ON CONFLICT DO NOTHING");
  }

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!stage.isStopping()) {
        while (!pay(paid + 1)) {
          audit(1);
        }
        paid++;
        if (random.nextInt(4) == 0) {
          var _ = pay(paid);
        }
        audit(0);
        session.wander(PAYMENTS_PER_NODE);
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
    }
  }

  /** Says whether it is known to be saved. */
  private boolean pay(long payment) throws InterruptedException {
    Connection connection = session.open();
    try {
      Jdbc.execute(connection, "BEGIN; SET write_id = '%s:%d'".formatted(producer, payment));
      long left =
          Jdbc.number(
              connection,
              "UPDATE dunlin_chaos_wallets SET n = n - 1 WHERE teller = %d RETURNING n"
                  .formatted(number));
      Jdbc.execute(
          connection,
          """
          UPDATE dunlin_chaos_till SET n = n + 1 WHERE teller = 0;
          INSERT INTO dunlin_chaos_old_slips SELECT * FROM dunlin_chaos_slips WHERE teller = %1$d;
          DELETE FROM dunlin_chaos_slips WHERE teller = %1$d;
          INSERT INTO dunlin_chaos_slips VALUES (%1$d, %2$d);
          COMMIT\
          """
              .formatted(number, payment));
      if (left != -payment) {
        stage.recorder.breach(
            Promise.COUNTED_ONCE,
            "%s was told that payment %d left %d".formatted(session.name, payment, left));
      }
      return true;
    } catch (SQLException e) {
      if (!Session.state(e).equals(TransactionAppender.CONFLICT)) {
        session.failed("transaction", e);
        session.close();
      }
      return false;
    }
  }

  /** One version must have all of each payment, and at most so many beyond those that are known. */
  private void audit(int unknown) throws InterruptedException {
    String sql =
        """
        SELECT (SELECT sum(n) FROM dunlin_chaos_wallets) + (SELECT n FROM dunlin_chaos_till),
          (SELECT -n FROM dunlin_chaos_wallets WHERE teller = %1$d), count(*), count(DISTINCT n)
        FROM (TABLE dunlin_chaos_slips UNION ALL TABLE dunlin_chaos_old_slips) slips WHERE teller = %1$d\
        """
            .formatted(number);
    try (Statement statement = session.open().createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      long spent = row.getLong(2);
      if (row.getLong(1) != 0
          || row.getLong(3) != spent
          || row.getLong(4) != spent
          || spent < paid
          || spent > paid + unknown) {
        stage.recorder.breach(
            Promise.ONLY_COMMITS_SHOW,
            "after %d payments, %s has spent %d and has %d slips for %d of them, and all accounts total %d"
                .formatted(
                    paid, session.name, spent, row.getLong(3), row.getLong(4), row.getLong(1)));
      }
    } catch (SQLException e) {
      session.failed("read", e);
    }
  }
}
