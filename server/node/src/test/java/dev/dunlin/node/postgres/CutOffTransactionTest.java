package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.node.TestCluster;
import dev.dunlin.serve.ClientServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Format 5 has registered a transaction's name, and was stopped before it sent a row. */
@Timeout(120)
class CutOffTransactionTest {
  private static final String NAME = "SET write_id = 'till:1'";
  private static final String TRANSACTION = "BEGIN; INSERT INTO t VALUES (1), (2); COMMIT";

  @Test
  void itsRepeatsSaveItOnce(@TempDir Path folder) throws Exception {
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
