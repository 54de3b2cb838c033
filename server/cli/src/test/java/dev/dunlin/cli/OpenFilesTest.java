package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.node.Address;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class OpenFilesTest {
  private static final int FILES_MAX = 600;

  @TempDir Path directory;

  @Test
  void clientsAreRefusedBeforeTheyTakeTheNodesFiles() throws Exception {
    LocalCluster cluster = Run.cluster(directory, 3);
    NodeProcess stopped = cluster.nodes().getFirst();
    Address address = stopped.address();
    ProcessHandle old = stopped.process().orElseThrow();
    old.destroyForcibly();
    old.onExit().join();
    Process limited =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + FILES_MAX + " && exec \"$@\"",
                "sh",
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--cores=1",
                "--dir=" + stopped.folder(),
                "--listen=" + address)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("limited.log").toFile())
            .start();
    List<Connection> sessions = new ArrayList<>();
    try {
      while (limited.isAlive() && stopped.ask().filter(info -> info.ready()).isEmpty()) {
        Thread.sleep(50);
      }
      String url = "jdbc:postgresql://" + address + "/dunlin?user=admin&loginTimeout=30";
      assertThatThrownBy(
              () -> {
                while (sessions.size() < FILES_MAX) {
                  sessions.add(DriverManager.getConnection(url));
                }
              })
          .hasFieldOrPropertyWithValue("SQLState", "53300");
      assertThat(sessions).hasSizeBetween(50, FILES_MAX / 2);
    } finally {
      for (Connection session : sessions) {
        session.close();
      }
      limited.destroyForcibly().waitFor();
      cluster.stop();
    }
  }
}
