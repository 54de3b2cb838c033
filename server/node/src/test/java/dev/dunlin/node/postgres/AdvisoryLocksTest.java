package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Definition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Advisory locks, and the real Flyway that takes turns by them. */
@Timeout(180)
class AdvisoryLocksTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** Each line has a session's node, its statement, and any row or SQLSTATE that it must give. */
  private static final String STEPS =
      """
      0 SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(1) => t|t
      1 SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(0, 1), pg_advisory_unlock(1) => f|t|f
      0 SELECT count(*) FROM pg_class WHERE relname LIKE '%advisory%' => 0
      0 CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 day')
      0 CREATE MATERIALIZED VIEW v AS SELECT k FROM t
      1 ALTER TABLE t ALTER k TYPE BIGINT
      1 CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) FROM t
      0 DROP TABLE t CASCADE
      0 SELECT pg_advisory_unlock(1) => t
      1 SET statement_timeout = '200ms'
      1 SELECT pg_advisory_lock(1) => 57014
      1 RESET statement_timeout
      0 SELECT pg_advisory_unlock(1), pg_advisory_unlock(1) => t|f
      1 SELECT pg_try_advisory_xact_lock(1) => t
      0 BEGIN
      0 SELECT pg_try_advisory_xact_lock(1), pg_advisory_unlock(1), pg_try_advisory_lock(2) => t|f|t
      1 SELECT pg_try_advisory_lock(1) => f
      0 ROLLBACK
      1 SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2) => t|f
      1 DISCARD ALL
      0 SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(0, 1) => t|t
      0 SELECT pg_advisory_unlock_all()
      1 SELECT pg_try_advisory_lock(2), pg_try_advisory_lock(NULL) IS NULL => t|t
      1 SELECT pg_try_advisory_lock('x') => 22P02
      1 SELECT pg_try_advisory_lock(1, 2, 3) => 42883
      1 SELECT pg_try_advisory_lock(k) FROM generate_series(100, 200) k => 54000
      1 SET ROLE admin
      1 SET ROLE other => 0A000
      """;

  @Test
  void oneSessionOfTheClusterHoldsAKey() throws Exception {
    try (Connection first = CLUSTER.connect(0);
        Connection second = CLUSTER.connect(1)) {
      for (String line : STEPS.lines().toList()) {
        Connection session = line.startsWith("0") ? first : second;
        String[] parts = line.substring(2).split(" => ", 2);
        if (parts.length == 1) {
          run(session, parts[0]);
        } else if (parts[1].matches("\\d\\w{4}")) {
          assertThat(stateOf(session, parts[0])).as(line).isEqualTo(parts[1]);
        } else {
          assertThat(rows(session, parts[0])).as(line).containsExactly(parts[1]);
        }
      }
      run(first, "CREATE USER reader");
    }
    String url = CLUSTER.nodes().jdbcUrl(0).replace("user=admin", "user=reader");
    try (Connection reader = DriverManager.getConnection(url)) {
      assertThat(stateOf(reader, "SELECT pg_advisory_lock(1)")).isEqualTo("42501");
    }
  }

  @Test
  void aSessionWhoseLockWasTakenBackIsEnded() throws Exception {
    try (Connection holder = CLUSTER.connect(0)) {
      run(holder, "SELECT pg_advisory_lock(7)");
      var holders = List.copyOf(((CatalogVersion) CLUSTER.catalog()).holders());
      var _ = CLUSTER.nodes().database(1).define(new Definition.Rollback(holders)).get();
      assertThat(stateOf(holder, "SELECT 1")).isEqualTo("57P03");
    }
  }

  @Test
  void aLockEndsWithItsNodeAndIsInNoBackup(@TempDir Path directory) throws Exception {
    try (Place place = Place.of(directory.resolve("backup").toString(), Map.of())) {
      try (TestCluster old = TestCluster.start(directory.resolve("old"), 4);
          Connection holder = old.connect(3);
          Connection next = old.connect(0);
          PreparedStatement lock = next.prepareStatement("SELECT pg_advisory_lock(?)")) {
        run(holder, "SELECT pg_advisory_lock(5)");
        var _ = Backup.run(old.addresses(), Optional.empty(), place, _ -> {});
        old.stop(3);
        lock.setLong(1, 5);
        lock.execute();
        assertThat(rows(next, "SELECT pg_advisory_unlock(5)")).containsExactly("t");
      }
      try (TestCluster restored = TestCluster.start(directory.resolve("new"), 3)) {
        var _ = Restore.run(restored.addresses(), Optional.empty(), place, _ -> {});
        try (Connection sql = restored.connect(0)) {
          assertThat(rows(sql, "SELECT pg_try_advisory_lock(5)")).containsExactly("t");
        }
      }
    }
  }

  @Test
  void threeRunsOfFlywayAtOnceMakeEachMigrationOnce(@TempDir Path scripts) throws Exception {
    Files.writeString(scripts.resolve("V1__tables.sql"), "CREATE TABLE pay (n INT);");
    Files.writeString(scripts.resolve("V2__rows.sql"), "INSERT INTO pay VALUES (5), (50);");
    Files.writeString(scripts.resolve("V3__wider.sql"), "ALTER TABLE pay ALTER n TYPE BIGINT;");
    String rules =
        """
        CREATE OR REPLACE VIEW large AS SELECT n FROM pay WHERE n > #;
        CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT count(*) FROM large;\
        """;
    Files.writeString(scripts.resolve("R__rules.sql"), rules.replace("#", "10"));
    try (Connection sql = CLUSTER.connect(0)) {
      List<CompletableFuture<Integer>> runs =
          IntStream.range(0, 3)
              .mapToObj(node ->
                  CompletableFuture.supplyAsync(
                      () -> migrate(node, scripts), Thread::startVirtualThread))
              .toList();
      assertThat(runs.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(4);
      assertThat(rows(sql, "TABLE alerts")).containsExactly("1");
      Files.writeString(scripts.resolve("R__rules.sql"), rules.replace("#", "1"));
      assertThat(migrate(1, scripts)).isOne();
      assertThat(rows(sql, "TABLE alerts")).containsExactly("2");
      assertThat(migrate(2, scripts)).isZero();
    }
  }

  /** Its baseline's row comes before its table's key. */
  @Test
  void flywayTakesOverASchemaThatIsInUse(@TempDir Path scripts) throws Exception {
    Files.writeString(scripts.resolve("V1__tables.sql"), "CREATE TABLE pay (n INT);");
    Files.writeString(scripts.resolve("V2__rows.sql"), "INSERT INTO pay VALUES (5);");
    try (Connection sql = CLUSTER.connect(0)) {
      run(sql, "CREATE SCHEMA used; CREATE TABLE used.pay (n INT)");
      var _ = flyway(1, scripts, "used").baselineOnMigrate(true).load().migrate();
      assertThat(rows(sql, "SELECT type FROM used.flyway_schema_history ORDER BY installed_rank"))
          .containsExactly("BASELINE", "SQL");
      assertThat(rows(sql, "TABLE used.pay")).containsExactly("5");
    }
  }

  private static int migrate(int node, Path scripts) {
    return flyway(node, scripts, "public").load().migrate().migrationsExecuted;
  }

  private static FluentConfiguration flyway(int node, Path scripts, String schema) {
    return Flyway.configure()
        .dataSource(CLUSTER.nodes().jdbcUrl(node), "admin", "")
        .schemas(schema)
        .locations("filesystem:" + scripts);
  }
}
