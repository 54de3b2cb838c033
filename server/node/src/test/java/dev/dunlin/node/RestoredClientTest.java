package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.TableWriter;
import dev.dunlin.core.RelationId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Java client that lives on while its cluster is put back from a backup. */
@Timeout(180)
class RestoredClientTest {
  private static final String CREATE = "CREATE TABLE %s (id INT PRIMARY KEY)";

  @TempDir Path directory;

  @Test
  void itsRowsGoToNoTableOrColumnThatHasTakenThePlaceOfItsOwn() throws Exception {
    Path live = Files.createDirectory(directory.resolve("live"));
    Path backup = directory.resolve("backup");
    try (TestCluster cluster = TestCluster.start(live, 3);
        DunlinClient client = DunlinClient.connect(cluster.addresses())) {
      run(cluster, CREATE.formatted("older"));
      cluster.stopAll();
      copy(live, backup);
      cluster.startStopped();
      run(cluster, CREATE.formatted("payments"));
      TableWriter older = client.table("older");
      run(cluster, "ALTER TABLE older ADD COLUMN amount INT");
      TableWriter wider = client.table("older");
      TableWriter payments = client.table("payments");
      RelationId lostId = client.describe("payments").id();

      cluster.stopAll();
      Files.move(live, directory.resolve("lost"));
      Files.move(backup, live);
      cluster.acceptCopies();
      cluster.startStopped();
      run(cluster, CREATE.formatted("refunds"));
      assertThat(client.describe("refunds").id()).isEqualTo(lostId);

      assertThatThrownBy(() -> payments.upsert(1).join()).hasMessageContaining("dropped");
      run(cluster, "ALTER TABLE older ADD COLUMN fee INT");
      assertThatThrownBy(() -> wider.upsert(1, 100).join()).hasMessageContaining("dropped");
      older.upsert(2).join();
      client.table("older").upsert(2, 5).join();
      client.table("refunds").upsert(3).join();
      try (Connection connection = cluster.connect(0);
          Statement sql = connection.createStatement();
          ResultSet total = sql.executeQuery("SELECT sum(id) FROM refunds")) {
        assertThat(total.next()).isTrue();
        assertThat(total.getInt(1)).isEqualTo(3);
      }
    }
  }

  private static void run(TestCluster cluster, String text) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute(text);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
