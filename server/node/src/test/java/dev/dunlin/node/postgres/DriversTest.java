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
 * Runs the cases in {@code drivers/} with the real psycopg, asyncpg, psql 18 and node {@code pg},
 * which log in over TLS. {@code ./dunlin test} installs those.
 */
@Timeout(300)
class DriversTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.secured();

  static final Path ROOT = Path.of("../..").toAbsolutePath();

  @Test
  void psycopgAndSqlAlchemy() throws Exception {
    assertThat(run(python(), "psycopg_cases.py")).containsPattern("Ran [1-9]\\d* tests");
  }

  @Test
  void asyncpg() throws Exception {
    assertThat(run(python(), "asyncpg_cases.py")).containsPattern("Ran [1-9]\\d* tests");
  }

  /** Each release of psql asks the catalog in its own way. */
  @Test
  void psql18DescribesRelations() throws Exception {
    String psql = installed(".psql-18/bin/psql", "psql");
    assertThat(run(psql, "--version")).containsPattern("\\) 18\\.");
    String create =
        "CREATE TABLE shops (id INT PRIMARY KEY, fee INT CHECK (fee > 0));"
            + "CREATE MATERIALIZED VIEW fees AS SELECT sum(fee) FROM shops";
    assertThat(run(psql, "-X", "-c", create, "-c", "\\d shops", "-c", "\\d+ fees"))
        .contains("\"shops_pkey\" PRIMARY KEY", "CHECK ((fee > 0))", "SELECT sum(fee) FROM shops")
        .doesNotContain("ERROR");
  }

  @Test
  void pandas() throws Exception {
    assertThat(run(python(), "pandas_cases.py")).contains("Ran 1 test");
  }

  @Test
  void sequelize() throws Exception {
    assertThat(run("node", "--test-reporter=tap", "sequelize-cases.js")).contains("# pass 1");
  }

  @Test
  void nodePg() throws Exception {
    assertThat(run("node", "--test-reporter=tap", "pg-cases.js")).containsPattern("# pass [1-9]");
  }

  private static String python() {
    return installed(".python-tools/bin/python3", "python3");
  }

  static String installed(String path, String onPath) {
    Path program = ROOT.resolve(".build").resolve(path);
    return Files.exists(program) ? program.toString() : onPath;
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
