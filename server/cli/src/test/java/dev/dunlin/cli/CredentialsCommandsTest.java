package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The commands on a cluster with credentials. Each that connects is a process, for its environment.
 */
@Timeout(300)
class CredentialsCommandsTest {
  @TempDir Path folder;

  @Test
  void commandsLogInAsTheEnvironmentSays() throws Exception {
    Path credentials = folder.resolve("credentials");
    String printed = Run.dunlin("init", "--credentials", credentials).assertSuccess();
    String password =
        Files.readString(credentials.resolve("admin.pgpass")).strip().replaceAll(".*:", "");
    LocalCluster cluster =
        Run.cluster(folder.resolve("cluster"), 3, "--credentials=" + credentials);
    try {
      String connect = "--connect=" + cluster.addresses().getFirst();
      Map<String, String> admin = Map.of("DUNLIN_CREDENTIALS", credentials.toString());
      Map<String, String> ann =
          Map.of("PGUSER", "ann", "PGPASSWORD", "sesame", "PGSSLROOTCERT", credentials + "/ca.crt");
      assertThat(dunlin(Map.of(), "sql", connect, "-c", "SELECT 1"))
          .contains("needs TLS and a password");
      assertThat(dunlin(admin, "sql", connect, "-c", "CREATE USER ann PASSWORD 'sesame'"))
          .contains("CREATE ROLE");
      assertThat(dunlin(ann, "sql", connect, "-c", "SELECT upper(current_user)")).contains("ANN");
      assertThat(dunlin(ann, "drain", "0", connect)).contains("permission denied");
      assertThat(dunlin(admin, "drain", "0", connect)).contains("add a node first");

      Run.start(cluster.directory(), "--nodes=4").assertSuccess();
      // Shards go on moving to the new node, and one that takes a shard is not ready meanwhile.
      String status;
      do {
        Thread.sleep(100);
        status =
            Run.dunlin("cluster", "status", "--dir", cluster.directory(), "--json").assertSuccess();
      } while (!status.contains("\"ready\":true"));
      assertThat(status).contains("\"node\":3");
      for (NodeProcess node : cluster.nodes()) {
        String shown =
            printed
                + Files.readString(node.logFile())
                + node.process().orElseThrow().info().commandLine();
        assertThat(shown).doesNotContain(password, "sesame", "SCRAM-SHA-256$");
      }

      Run.dunlin("rotate", "--credentials", credentials, "--password").assertSuccess();
      Run.start(cluster.directory()).assertFailure("cannot log in to node 0");
      ProcessHandle first = cluster.nodes().getFirst().process().orElseThrow();
      first.destroyForcibly();
      first.onExit().get();
      Run.start(cluster.directory()).assertSuccess();
    } finally {
      LocalCluster.open(cluster.directory()).stop();
    }
  }

  private static String dunlin(Map<String, String> variables, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("PG") || name.startsWith("DUNLIN"));
    builder.environment().putAll(variables);
    try (BufferedReader output = builder.start().inputReader()) {
      return output.readAllAsString();
    }
  }
}
