package dev.dunlin.node;

import static dev.dunlin.node.ReleasedFolders.assertFails;
import static dev.dunlin.node.ReleasedFolders.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.Definition;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Option;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class SinkOptionsTest {
  @Test
  void aSinkIsPausedThoughItsBrokersDoNotAnswer(@TempDir Path directory) throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        TestCluster cluster = TestCluster.start(directory, 3);
        Connection connection = cluster.connect(0);
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (id INT PRIMARY KEY)");
      Map<Option, String> options =
          Map.of(Option.BROKERS, "127.0.0.1:" + silent.getLocalPort(), Option.TOPIC, "t");
      Connector sink = new Connector(0, Connector.Kind.SINK, "s", "t", options);
      var _ =
          cluster
              .database(0)
              .define(new Definition.ChangeConnector(new ConnectorChange.Create(sink, false)))
              .get();
      sql.execute("ALTER SINK s SET (paused = 'true')");
      assertThat(rows(sql, "SELECT state FROM dunlin.sinks")).containsExactly("paused");
      assertFails(sql, "ALTER SINK s SET (accept_gap = '')", "22023");
    }
  }
}
