package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class JavaSubscriberTest {
  @Test
  void itKeepsItsColumnsThroughAResume(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Connection db = cluster.connect(1);
        Statement sql = db.createStatement()) {
      sql.execute("CREATE TABLE visits (id INT PRIMARY KEY)");
      try (DunlinClient client =
              DunlinClient.connect(
                  cluster.addresses().subList(0, 1),
                  ClientOptions.DEFAULT.withLearnsMembers(false));
          Subscriber subscriber = client.subscribe("visits")) {
        assertThat(subscriber.next().rows().size()).isZero();
        sql.execute("ALTER TABLE visits ADD COLUMN score INT DEFAULT 7");
        cluster.restart(0);
        cluster.awaitReady();
        sql.execute("INSERT INTO visits VALUES (1)");
        Changes changes;
        do {
          changes = subscriber.next();
        } while (changes.rows().isEmpty());
        assertThat(changes.rows().row(0)).containsExactly(1L);
      }
    }
  }
}
