package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The real dbt deploys the example's 30 rules through the adapter, over TLS, and then edits. */
@Timeout(600)
class DbtTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.secured();

  private static final String VERSIONS =
      "SELECT name, query_version FROM dunlin.queries ORDER BY 1";

  @TempDir Path project;

  @Test
  void aRunReplacesJustWhatHasChanged() throws Exception {
    copyExample();
    Files.writeString(
        project.resolve("models/report.sql"),
        "{{ config(materialized='table', grants={'select': ['pager']}) }} SELECT count(*) FROM {{ ref('risky_mcc') }} -- of today");
    try (Connection sql = CLUSTER.connect(0, CLUSTER.admin())) {
      run(sql, Files.readString(project.resolve("schema.sql")));
      run(sql, "CREATE USER pager; INSERT INTO merchants VALUES (1, 7995)");
      run(
          sql,
          "INSERT INTO pay (id, card, merchant, amount, status, at) VALUES (1, 7, 1, 1200, 'approved', now()), (2, 8, 2, 600, 'approved', now()), (3, 9, 2, 700, 'held', now())");
      assertThat(dbt(0, "build")).contains("ERROR=0 SKIP=0");
      run(sql, "GRANT SELECT ON risk.alerts TO pager");
      List<String> grants = rows(sql, "SELECT * FROM dunlin.grants ORDER BY 1");
      assertThat(grants).containsExactly("risk.alerts|pager|SELECT", "risk.report|pager|SELECT");
      List<String> deployed = rows(sql, VERSIONS);
      assertThat(deployed).hasSize(32);

      try (Follower pager = new Follower(CLUSTER.connect(1, CLUSTER.admin()), "risk.alerts")) {
        assertThat(changes(pager, sql)).contains("insert large_payment|1", "insert risky_trade|1");

        assertThat(dbt(0, "build")).contains("ERROR=0 SKIP=0");
        assertThat(rows(sql, VERSIONS)).isEqualTo(deployed);
        assertThat(changes(pager, sql)).isEmpty();

        edit("functions/is_large.sql", "1000", "500");
        edit("models/rules/card_count_10m.sql", ">= 12", ">= 13");
        edit("seeds/risky_mcc.csv", "7995,3", "7995,1");
        dbt(0, "build", "--exclude-resource-type", "test", "unit_test");
        assertThat(rows(sql, "SELECT name FROM dunlin.queries WHERE query_version > 1 ORDER BY 1"))
            .containsExactly("risk.alerts", "risk.card_count_10m", "risk.large_payment");
        assertThat(changes(pager, sql))
            .containsExactlyInAnyOrder("insert large_payment|2", "delete risky_trade|1");

        run(sql, "ALTER TABLE pay ADD channel TEXT");
        edit("models/staging/approved.sql", "= 'approved'", "<> 'declined'");
        dbt(
            0,
            "build",
            "--full-refresh",
            "--select",
            "approved",
            "risky_mcc",
            "large_payment",
            "report");
        assertThat(rows(sql, "SELECT count(channel) FROM risk.approved")).containsExactly("0");
        assertThat(changes(pager, sql)).containsExactly("insert large_payment|3");

        deployed = rows(sql, VERSIONS);
        edit(
            "models/rules/large_payment.sql", "SELECT", "{{ config(materialized='view') }} SELECT");
        edit("models/rules/card_spend_1h.sql", "SELECT card", "SELECT card AS other");
        edit("seeds/risky_mcc.csv", "weight", "factor");
        String failures =
            dbt(
                1,
                "build",
                "--full-refresh",
                "--select",
                "large_payment",
                "card_spend_1h",
                "risky_mcc");
        assertThat(failures).contains("ERROR=3", "2BP01");
        assertThat(rows(sql, VERSIONS)).isEqualTo(deployed);
        assertThat(changes(pager, sql)).isEmpty();
      }
      assertThat(rows(sql, "SELECT * FROM dunlin.grants ORDER BY 1")).isEqualTo(grants);
      assertThat(
              rows(sql, "SELECT op FROM risk.alert_history WHERE cause <> 'snapshot' ORDER BY 1"))
          .containsExactly("delete", "insert", "insert");
    }
    dbt(0, "docs", "generate", "--no-compile");
    assertThat(project.resolve("target/catalog.json"))
        .content()
        .contains(
            "MATERIALIZED VIEW", "It's what the pager follows", "The rule's name", "numeric(12,2)");
  }

  private static List<String> changes(Follower pager, Connection sql) throws Exception {
    long now = number(sql, "SELECT max(_version) FROM pay");
    return pager.through(now).stream().flatMap(List::stream).map(Object::toString).toList();
  }

  private void copyExample() throws Exception {
    Path example = DriversTest.ROOT.resolve("examples/dbt");
    try (Stream<Path> files = Files.walk(example)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, project.resolve(example.relativize(file)));
      }
    }
  }

  private void edit(String file, String old, String next) throws Exception {
    String text = Files.readString(project.resolve(file));
    assertThat(text).contains(old);
    Files.writeString(project.resolve(file), text.replace(old, next));
  }

  private String dbt(int status, String... arguments) throws Exception {
    List<String> command =
        Lists.concat(List.of(DriversTest.installed(".dbt/bin/dbt", "dbt")), List.of(arguments));
    Path log = project.resolve("output.txt");
    ProcessBuilder builder =
        CLUSTER
            .client(command.toArray(String[]::new))
            .directory(project.toFile())
            .redirectOutput(log.toFile());
    builder
        .environment()
        .put("PYTHONPATH", DriversTest.ROOT.resolve("integrations/dbt").toString());
    builder.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    Process process = builder.start();
    try {
      int found = process.waitFor();
      assertThat(found).as("%s", Files.readString(log)).isEqualTo(status);
    } finally {
      process.destroy();
    }
    return Files.readString(log);
  }
}
