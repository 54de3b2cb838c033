package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.ClientServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Format 5 has registered a transaction's name, and kept no answers. */
@Timeout(120)
class CutOffTransactionTest {
  private static final String NAME = "SET write_id = 'till:1'";
  private static final String TRANSACTION = "BEGIN; INSERT INTO t VALUES (1), (2); COMMIT";

  @Test
  void repeatsSaveOnceOneThatSentNoRow(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Connection first = withRegistration(cluster.database(0));
        Connection second = withRegistration(cluster.database(1))) {
      run(first, "CREATE TABLE t (n INT)");
      assertThat(rows(second, "TABLE t")).isEmpty();
      for (Connection repeat : new Connection[] {first, second, first}) {
        run(repeat, NAME);
        run(repeat, TRANSACTION);
        assertThat(rows(repeat, "TABLE t")).containsExactlyInAnyOrder("1", "2");
      }
      run(second, NAME);
      assertThat(stateOf(second, TRANSACTION.replace("(2)", "(3)"))).isEqualTo("22023");
    }
  }

  /** Format 5 kept no answers, and the repeat's own are those of a write that is not saved. */
  @Test
  void aRepeatThatWasGivenOtherAnswersDoesNotCommit(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Connection plain = cluster.connect(0);
        Connection repeat = withRegistration(withSavedRows(cluster.database(0), 1))) {
      run(plain, "CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)");
      for (String write :
          List.of("INSERT INTO t (n) VALUES (1) RETURNING id", "DELETE FROM t WHERE n = 1")) {
        run(repeat, NAME);
        run(repeat, "BEGIN; " + write);
        assertThat(stateOf(repeat, "COMMIT")).as(write).isEqualTo("40003");
      }
      run(repeat, NAME);
      run(repeat, "BEGIN; INSERT INTO t (n) VALUES (1); COMMIT");
      assertThat(rows(repeat, "TABLE t")).isEmpty();
    }
  }

  /** Format 5 numbered the tables that only got inserts last. */
  @Test
  void countsAreComparedInTheOrderOfFormat5(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Connection plain = cluster.connect(0);
        Connection repeat = withRegistration(withSavedRows(cluster.database(0), 2, 1))) {
      run(plain, "CREATE TABLE ledger (n INT); CREATE TABLE t (id INT PRIMARY KEY, n INT)");
      run(plain, "INSERT INTO t VALUES (1, 0), (2, 0)");
      run(repeat, NAME);
      run(repeat, "BEGIN; INSERT INTO ledger VALUES (1); UPDATE t SET n = 1; COMMIT");
      for (String writes :
          List.of(
              "INSERT INTO ledger VALUES (1), (2); UPDATE t SET n = 1 WHERE id = 1",
              "INSERT INTO ledger VALUES (1); DELETE FROM t WHERE id = 3; UPDATE t SET n = 1")) {
        run(repeat, NAME);
        run(repeat, "BEGIN; " + writes);
        assertThat(stateOf(repeat, "COMMIT")).as(writes).isEqualTo("40003");
      }
    }
  }

  /** Format 5 remembers only how many keys of a table were written: here 3, and then none. */
  @Test
  void countsThatMayCancelOutAreNotTakenForTheFirst(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Connection plain = cluster.connect(0);
        Connection repeat = withRegistration(withSavedRows(cluster.database(0), 3, 0))) {
      run(plain, "CREATE TABLE ledger (n INT); CREATE TABLE t (id INT PRIMARY KEY, n INT)");
      run(plain, "INSERT INTO t VALUES (1, 0), (2, 0), (3, 1)");
      String undo = "SAVEPOINT s; %s; ROLLBACK TO s";
      for (String writes :
          List.of(
              "DELETE FROM t WHERE n = 0; DELETE FROM t WHERE n = 1",
              "DELETE FROM t WHERE id IN (1, 2, 4); DELETE FROM t WHERE id IN (3, 5)",
              undo.formatted("DELETE FROM t WHERE n = 0") + "; DELETE FROM t WHERE n = 1")) {
        run(repeat, NAME);
        run(repeat, "BEGIN; " + writes);
        assertThat(stateOf(repeat, "COMMIT")).as(writes).isEqualTo("40003");
      }
      for (String writes :
          List.of(
              "DELETE FROM t WHERE id IN (1, 2); INSERT INTO t VALUES (4, 0)",
              "DELETE FROM t WHERE n < 2; " + undo.formatted("INSERT INTO ledger VALUES (1)"))) {
        run(repeat, NAME);
        run(repeat, "BEGIN; " + writes + "; COMMIT");
      }

      // A write that fails moves its table ahead of those that only get inserts.
      run(repeat, NAME);
      run(repeat, "BEGIN; INSERT INTO ledger VALUES (1), (2), (3); SAVEPOINT s");
      assertThat(stateOf(repeat, "UPDATE t SET n = 1 / n WHERE id = 1")).isEqualTo("22012");
      run(repeat, "ROLLBACK TO s");
      assertThat(stateOf(repeat, "COMMIT")).isEqualTo("40003");
      assertThat(rows(repeat, "TABLE t")).hasSize(3);
    }
  }

  /** Every registration seems to be the first, and the first try's tables to have these counts. */
  private static Database withSavedRows(Database real, long... counts) {
    return new ForwardingDatabase(real) {
      @Override
      public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
        return CompletableFuture.completedFuture(description);
      }

      @Override
      public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keys) {
        long count = counts[id.producer().contains("table 0 of") ? 0 : 1];
        return CompletableFuture.completedFuture(new Saved(1, count, keys, Batch.empty(List.of())));
      }
    };
  }

  /** The name's home shard seems to have a registration, as no commit of today leaves one. */
  private static Connection withRegistration(Database real) throws Exception {
    Bytes description = new Bytes(WireWriter.encode(out -> out.writeBytes(new byte[0])));
    Database database =
        new ForwardingDatabase(real) {
          @Override
          public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
            return name.producer().equals("till")
                ? CompletableFuture.completedFuture(Optional.of(new Receipt(0, description)))
                : super.claim(name, token);
          }
        };
    return OneSession.connect(new ClientServer(database, database.memory()));
  }
}
