package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs the cases in {@code drivers/} with the real psycopg and node {@code pg}, which log in over
 * TLS. {@code ./dunlin test} installs those.
 */
@Timeout(300)
class DriversTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.secured();

  private static final Path ROOT = Path.of("../..").toAbsolutePath();

  @Test
  void psycopgAndSqlAlchemy() throws Exception {
    Path installed = ROOT.resolve(".build/.python-tools/bin/python3");
    assertThat(run(Files.exists(installed) ? installed.toString() : "python3", "psycopg_cases.py"))
        .containsPattern("Ran [1-9]\\d* tests");
  }

  @Test
  void nodePg() throws Exception {
    assertThat(run("node", "--test-reporter=tap", "pg-cases.js")).containsPattern("# pass [1-9]");
  }

  private static String run(String... command) throws Exception {
    Process process =
        CLUSTER.client(command).directory(ROOT.resolve("testing/drivers").toFile()).start();
    try (BufferedReader reader = process.inputReader()) {
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> reader.lines().collect(Collectors.joining("\n")));
      try {
        int status = process.waitFor();
        assertThat(status).as(output.get()).isZero();
      } finally {
        process.destroy();
      }
      return output.get();
    }
  }
}
