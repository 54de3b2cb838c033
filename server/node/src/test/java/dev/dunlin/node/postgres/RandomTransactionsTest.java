package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** One session sends the same random transactions to Dunlin and to PostgreSQL. */
class RandomTransactionsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final long SEED = Long.getLong("dunlin.seed", 1);
  private static final int STEPS = Integer.getInteger("dunlin.steps", 500);

  /** Each # is a small number. Each @ is a new one. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO k VALUES (#, @, 'a')",
          "INSERT INTO k VALUES (#, 0, 'a'), (#, 0, 'a')",
          "INSERT INTO k VALUES (#, @, 'b'), (#, @, NULL) ON CONFLICT DO NOTHING RETURNING *",
          "INSERT INTO k VALUES (#, @, 'c') ON CONFLICT (id) DO UPDATE SET n = k.n + 1 WHERE k.n % 3 > 0 RETURNING n",
          "INSERT INTO pair VALUES ('t#', # % 2, @) ON CONFLICT (x, y) DO UPDATE SET n = excluded.n",
          "INSERT INTO pair SELECT 't' || id, 1, n FROM k WHERE id > # ON CONFLICT DO NOTHING",
          "INSERT INTO bag VALUES (#, 'a'), (#, 'a')",
          "INSERT INTO bag SELECT id, s FROM k WHERE id < # RETURNING *",
          "UPDATE k SET n = n + 1 WHERE id IN (#, #) RETURNING *",
          "UPDATE k SET n = n / (id - #), s = 'd' WHERE n % 2 = 0",
          "UPDATE k SET n = (SELECT count(*) FROM bag WHERE bag.id = k.id) WHERE id > #",
          "UPDATE k SET s = pair.x FROM pair WHERE pair.x = 't' || k.id AND y = 1",
          "UPDATE bag SET id = (id + 1) % 8 WHERE id > # RETURNING id",
          "DELETE FROM k WHERE id = # RETURNING *",
          "DELETE FROM k WHERE id NOT IN (SELECT id FROM bag) AND id < #",
          "DELETE FROM pair WHERE x = 't#' AND y = 1",
          "DELETE FROM bag WHERE id % 3 = # % 3",
          "TRUNCATE bag");

  private static final List<String> READS =
      List.of(
          "SELECT * FROM k WHERE id IN (#, #)",
          "SELECT * FROM k WHERE id = # UNION ALL SELECT * FROM k WHERE id = #",
          "SELECT n FROM pair WHERE x = 't#' AND y = 1",
          "SELECT count(*), sum(n), min(s) FROM k",
          "SELECT s, count(DISTINCT id) FROM bag GROUP BY s",
          "SELECT id, n FROM k ORDER BY n DESC, id LIMIT 2",
          "SELECT k.id, bag.s FROM k FULL JOIN bag USING (id)",
          "SELECT x, y, rank() OVER (PARTITION BY y ORDER BY n) FROM pair",
          "SELECT * FROM counts WHERE id > #",
          "SELECT * FROM biggest");

  private static final List<String> CONTROLS =
      List.of(
          "BEGIN",
          "BEGIN",
          "BEGIN; SAVEPOINT s",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT s",
          "SAVEPOINT s",
          "ROLLBACK TO s",
          "RELEASE s");

  private static final String ALL =
      "SELECT id, n, s FROM k UNION ALL SELECT id, -1, s FROM bag UNION ALL SELECT y, n, x FROM pair";

  private final Random random = new Random(SEED);
  private int lastNumber = 1000;

  @Test
  void everyAnswerAndEverySavedRowIsAsInPostgres() throws SQLException {
    try (Connection dunlin = CLUSTER.connect(0);
        Connection watcher = CLUSTER.connect(1);
        Connection postgres = PostgresServer.shared().connect()) {
      define(dunlin, "MATERIALIZED VIEW");
      define(postgres, "VIEW");
      List<String> history = new ArrayList<>();
      List<String> saved = List.of();
      for (int step = 0; step < STEPS; step++) {
        String sql = next(stateOf(postgres));
        history.add(sql);
        String place =
            "seed " + SEED + ", after " + history.subList(Math.max(0, step - 30), step + 1);
        assertThat(answer(dunlin, sql)).as(place).isEqualTo(answer(postgres, sql));
        assertThat(stateOf(dunlin)).as(place).isEqualTo(stateOf(postgres));
        saved = stateOf(postgres) == TransactionState.IDLE ? answer(postgres, ALL) : saved;
        if (step % 4 == 0 && !saved.isEmpty()) {
          assertThat(answer(watcher, ALL)).as(place).isEqualTo(saved);
        }
      }
    }
  }

  private static void define(Connection db, String view) throws SQLException {
    run(db, "CREATE TABLE k (id INT PRIMARY KEY, n INT, s TEXT)");
    run(db, "CREATE TABLE pair (x TEXT, y INT, n INT, PRIMARY KEY (x, y))");
    run(db, "CREATE TABLE bag (id INT, s TEXT)");
    run(
        db,
        "CREATE "
            + view
            + " counts AS SELECT id, n, count(*) FROM k JOIN bag USING (id) GROUP BY 1, 2");
    run(db, "CREATE " + view + " biggest AS SELECT max(count) FROM counts");
  }

  private String next(TransactionState state) {
    if (state == TransactionState.FAILED) {
      return pick(List.of("ROLLBACK TO s", "ROLLBACK TO s", "COMMIT", "SELECT 1"));
    }
    return switch (random.nextInt(10)) {
      case 0, 1 -> state == TransactionState.IDLE ? pick(CONTROLS.subList(0, 3)) : pick(CONTROLS);
      case 2 -> pick(WRITES) + ";" + pick(WRITES) + ";" + pick(READS);
      case 3, 4, 5 -> pick(READS);
      default -> pick(WRITES);
    };
  }

  private String pick(List<String> forms) {
    return Pattern.compile("[#@]")
        .matcher(forms.get(random.nextInt(forms.size())))
        .replaceAll(
            mark -> "" + (mark.group().equals("#") ? random.nextInt(8) : (lastNumber += 1000)));
  }

  private static TransactionState stateOf(Connection db) throws SQLException {
    return db.unwrap(BaseConnection.class).getTransactionState();
  }

  /** Each statement's rows or count, or else the SQLSTATE. */
  private static List<String> answer(Connection db, String sql) {
    List<String> answer = new ArrayList<>();
    try (Statement statement = db.createStatement()) {
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        answer.add(
            hasRows
                ? rows(statement.getResultSet()).stream().sorted().toList().toString()
                : "" + statement.getUpdateCount());
      }
      return answer;
    } catch (SQLException error) {
      return List.of(error.getSQLState());
    }
  }
}
