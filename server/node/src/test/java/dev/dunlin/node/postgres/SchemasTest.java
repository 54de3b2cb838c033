package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.testkit.PostgresServer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schemas and comments, and the tools that need them. */
class SchemasTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @AfterEach
  void dropAll() throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      for (String schema :
          rows(
              db,
              "SELECT schema_name FROM information_schema.schemata WHERE schema_name <> 'public'")) {
        run(db, "DROP SCHEMA \"%s\" CASCADE".formatted(schema));
      }
      run(db, "DROP TABLE IF EXISTS t, shops CASCADE");
    }
  }

  /** A script has one statement on each line, in which DB stands for the database's name. */
  @ParameterizedTest
  @ValueSource(strings = {"schemas", "dbt", "browsers"})
  void eachStatementEndsAsInPostgres(String script) throws Exception {
    Path file = Path.of(getClass().getResource("scripts/" + script + ".sql").toURI());
    SoftAssertions all = new SoftAssertions();
    try (Connection postgres = PostgresServer.shared().connect();
        Connection dunlin = CLUSTER.connect(0)) {
      for (String line : Files.readAllLines(file)) {
        String sql = line.replace("DB", postgres.getCatalog());
        all.assertThat(SqlCluster.outcome(dunlin, sql))
            .as(sql)
            .isEqualTo(SqlCluster.outcome(postgres, sql));
      }
    }
    all.assertAll();
  }

  @Test
  void aUsersOwnSchemaComesFirstInSqlOnceSheMayUseIt() throws Exception {
    try (Connection admin = CLUSTER.connect(0)) {
      run(admin, "CREATE USER eve; CREATE TABLE t AS SELECT 1 AS n; GRANT ALL ON t TO eve");
      run(
          admin,
          "CREATE SCHEMA eve; CREATE TABLE eve.t AS SELECT 2 AS n; GRANT ALL ON eve.t TO eve");
      try (Connection eve =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:%d/dunlin?user=eve".formatted(CLUSTER.port(0)))) {
        assertThat(rows(eve, "SELECT n, current_schema FROM t")).containsExactly("1|public");
        run(admin, "GRANT USAGE ON SCHEMA eve TO eve");
        assertThat(rows(eve, "SELECT n, current_schema FROM t")).containsExactly("2|eve");

        // A quoted body takes the rights to the table that it finds, not to its author's.
        run(admin, "CREATE FUNCTION top() RETURNS int LANGUAGE SQL AS 'SELECT max(n) FROM t'");
        run(admin, "REVOKE ALL ON eve.t FROM eve");
        assertDenied(eve, "SELECT top()");
        run(admin, "GRANT ALL ON eve.t TO eve; REVOKE ALL ON t FROM eve");
        assertThat(rows(eve, "SELECT top()")).containsExactly("2");
        run(eve, "DELETE FROM t");
      }
      run(admin, "BEGIN; CREATE SCHEMA admin; COMMIT; CREATE TABLE admin.t (n INT)");
      try (HttpClient http = HttpClient.newHttpClient()) {
        URI url = URI.create("http://127.0.0.1:" + CLUSTER.port(0) + "/v1/tables/t/rows");
        http.send(
            HttpRequest.newBuilder(url)
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString("{\"n\": 3}"))
                .build(),
            HttpResponse.BodyHandlers.discarding());
      }
      assertThat(rows(admin, "SELECT n FROM public.t ORDER BY 1")).containsExactly("1", "3");
    }
  }

  @Test
  void aGrantOnATableCountsOnlyWithUsageOfItsSchema() throws Exception {
    try (Connection admin = CLUSTER.connect(0)) {
      run(
          admin,
          "CREATE USER ann; CREATE SCHEMA hers AUTHORIZATION ann; CREATE SCHEMA pay; CREATE TABLE pay.t (n INT); CREATE TABLE t (n INT)");
      run(admin, "GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA pay TO ann");
      try (Connection ann =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:%d/dunlin?user=ann".formatted(CLUSTER.port(0)))) {
        assertDenied(
            ann,
            "TABLE pay.t",
            "INSERT INTO pay.t VALUES (1)",
            "CREATE SCHEMA more",
            "DROP SCHEMA pay CASCADE");
        assertThat(rows(ann, "SELECT tablename FROM pg_tables")).isEmpty();
        run(admin, "GRANT USAGE ON SCHEMA pay TO ann");
        run(
            ann,
            "INSERT INTO pay.t VALUES (1); CREATE VIEW hers.v AS TABLE pay.t; COMMENT ON VIEW hers.v IS 'mine'");
        assertThat(rows(ann, "TABLE hers.v")).containsExactly("1");
        assertDenied(
            ann,
            "TABLE t",
            "CREATE VIEW pay.v AS SELECT 1",
            "CREATE VIEW v AS SELECT 1",
            "ALTER VIEW hers.v SET SCHEMA pay",
            "COMMENT ON TABLE pay.t IS 'x'");
        run(admin, "GRANT CREATE ON SCHEMA pay TO ann");
        run(ann, "CREATE VIEW pay.v AS SELECT 1");
        run(admin, "REVOKE ALL ON SCHEMA pay FROM ann");
        assertDenied(ann, "TABLE pay.t", "TABLE hers.v", "TABLE pay.v");
      }
      run(admin, "DROP VIEW pay.v, hers.v");
      assertThatThrownBy(() -> run(admin, "DROP USER ann"))
          .hasMessageContaining("owns schema hers");
      run(admin, "REASSIGN OWNED BY ann TO admin; DROP USER ann");
    }
  }

  private static void assertDenied(Connection db, String... statements) {
    for (String sql : statements) {
      assertThat(SqlCluster.outcome(db, sql)).as(sql).containsExactly("42501");
    }
  }

  @Test
  void otherInterfacesUseTheFullNameWhichNoNameInPublicCanHave() throws Exception {
    try (Connection db = CLUSTER.connect(0);
        DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
      run(db, "CREATE TABLE \"dot.t\" (id INT PRIMARY KEY)");
      assertThat(SqlCluster.outcome(db, "DROP TABLE dot.t")).containsExactly("42P01");
      assertThat(SqlCluster.outcome(db, "CREATE SCHEMA dot")).containsExactly("42P07");
      run(db, "DROP TABLE \"dot.t\"; CREATE SCHEMA dot; CREATE TABLE dot.t (id INT PRIMARY KEY)");
      assertThat(SqlCluster.outcome(db, "CREATE TABLE \"dot.u\" (id INT)"))
          .containsExactly("0A000");
      client.table("dot.t").upsert(1).get();
      assertThat(rows(db, "TABLE dot.t")).containsExactly("1");
    }
  }

  @Test
  void whatPgDumpWritesLoadsIntoPostgres() throws Exception {
    try (Connection postgres = PostgresServer.shared().connect();
        Connection dunlin = CLUSTER.connect(0)) {
      run(
          dunlin,
          """
          CREATE SCHEMA pay;
          CREATE TABLE pay.t (id SERIAL PRIMARY KEY, n BIGINT GENERATED ALWAYS AS IDENTITY (START WITH 5), code CHAR(2) DEFAULT 'nl',
            fee NUMERIC(6, 2) NOT NULL CHECK (fee > 0), at TIMESTAMPTZ(3) DEFAULT now(), gone INT);
          ALTER TABLE pay.t DROP gone;
          CREATE TABLE t (n INT);
          CREATE INDEX ON pay.t (code);
          CREATE VIEW z AS WITH one AS (SELECT 1) SELECT count(*) FROM t, one;
          CREATE MATERIALIZED VIEW pay.a AS SELECT * FROM z;
          COMMENT ON COLUMN pay.t.fee IS 'in euros'\
          """);
      run(dunlin, "INSERT INTO pay.t (fee) VALUES (1.5)");
      ProcessBuilder dump =
          CLUSTER.client(
              "bash",
              "-c",
              "pg_dump -O --schema-only && pg_dump --data-only -t pay.t; pg_dump >/dev/null");
      ProcessBuilder load = new ProcessBuilder("psql", "-X", "-q", "-v", "ON_ERROR_STOP=1");
      load.environment().putAll(PostgresServer.shared().environment(postgres));
      List<Process> both =
          ProcessBuilder.startPipeline(
              List.of(dump.redirectErrorStream(false), load.redirectErrorStream(true)));
      assertThat(both.getFirst().errorReader().readAllAsString())
          .containsOnlyOnce("ERROR")
          .contains("a second read of rows")
          .doesNotContain("warning");
      String output = both.getLast().inputReader().readAllAsString();
      assertThat(both.getLast().waitFor()).as(output).isZero();
      for (String query :
          List.of(
              "TABLE pay.t",
              "TABLE z",
              "SELECT col_description('pay.t'::regclass, 4)",
              "SELECT indexname FROM pg_indexes WHERE schemaname = 'pay' ORDER BY 1",
              "INSERT INTO pay.t (fee) VALUES (2) RETURNING id, n, code")) {
        assertThat(rows(postgres, query)).as(query).isEqualTo(rows(dunlin, query));
      }
    }
  }
}
