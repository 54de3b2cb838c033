package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.PostgresServer;
import java.io.Writer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code pg_dump} writes means the same in PostgreSQL, or PostgreSQL refuses it. */
class DumpTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String ROW = "INSERT INTO s.pay VALUES (1, 100, 97, '2027-01-01 23:30+00')";

  private Connection db;

  @BeforeEach
  void createTable() throws Exception {
    db = CLUSTER.connect(0);
    define("CREATE SCHEMA s; SET search_path = s");
    define("CREATE TABLE pay (id INT PRIMARY KEY, gross INT, net INT, at TIMESTAMPTZ)");
  }

  @AfterEach
  void dropAll() throws Exception {
    run(db, "DROP SCHEMA s CASCADE");
    run(db, "DROP SCHEMA IF EXISTS u CASCADE");
    db.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW v (payment, \"An amount\") AS SELECT id, gross, at::date FROM pay",
        "CREATE MATERIALIZED VIEW v WITH (timezone = 'Europe/Paris') AS SELECT sum(net) FROM pay",
        "CREATE VIEW v AS SELECT id, at < now() + interval '900 years' AS past FROM pay ORDER BY net",
        "CREATE VIEW v AS SELECT pay.net, p.gross FROM pay, s.pay p; ALTER TABLE pay RENAME net TO old; ALTER TABLE pay RENAME gross TO net",
        "CREATE MATERIALIZED VIEW v AS TABLE pay; ALTER TABLE pay ADD fee INT",
        "CREATE MATERIALIZED VIEW m AS SELECT net FROM pay GROUP BY id; CREATE VIEW w AS SELECT gross FROM pay GROUP BY id; CREATE VIEW v AS TABLE w",
        "CREATE FUNCTION z(n INT) RETURNS INT RETURN n / 10; CREATE FUNCTION y(n INT) RETURNS INT AS 'SELECT n + 1' LANGUAGE SQL; CREATE FUNCTION a(k INT) RETURNS INT RETURN (SELECT z(net) FROM pay WHERE id = k GROUP BY id); CREATE VIEW v AS SELECT a(id), s.z(y(net)) FROM pay",
        "CREATE FUNCTION d() RETURNS DATE RETURN ('2020-01-01'); CREATE FUNCTION n() RETURNS INT RETURN NULL; CREATE FUNCTION q() RETURNS INT AS 'SELECT ''1''' LANGUAGE SQL; CREATE VIEW v AS SELECT d(), n(), q()",
        "ALTER TABLE pay RENAME TO t; CREATE VIEW v AS SELECT t.id FROM t; ALTER TABLE t RENAME TO pay; CREATE TABLE t (id INT)",
        "CREATE VIEW v AS SELECT *, count(*) FROM pay GROUP BY id; ALTER TABLE pay ADD fee INT",
        "CREATE MATERIALIZED VIEW v AS SELECT p.n, pay.gross FROM ONLY pay, pay p (i, g, n) GROUP BY p.i, pay.id, ROLLUP (p.g); ALTER TABLE pay RENAME gross TO old",
        "CREATE FUNCTION z(k INT) RETURNS INT RETURN (SELECT s.pay.net FROM pay WHERE id = k GROUP BY id); CREATE VIEW w AS SELECT id, net FROM pay GROUP BY id; CREATE VIEW v AS SELECT z(s.pay.id), s.pay.*, w.net AS n FROM s.pay, w; ALTER TABLE pay RENAME net TO old",
        "CREATE VIEW v AS SELECT (SELECT s.pay.net + pay.net FROM (SELECT 1 AS net) pay) AS n, count(s.pay.*), pay.gross FROM pay GROUP BY id, 1; ALTER TABLE pay RENAME net TO old",
        "CREATE VIEW v AS SELECT (SELECT s.pay.net) + 1 AS n FROM pay GROUP BY (SELECT s.pay.net); ALTER TABLE pay RENAME net TO old",
        "CREATE SCHEMA u; CREATE TABLE u.pay (id INT PRIMARY KEY, net INT); CREATE VIEW v AS SELECT s.pay.net, u.pay.net AS other, count(u.pay.*) FROM s.pay LEFT JOIN u.pay USING (id) GROUP BY s.pay.id, u.pay.id; ALTER TABLE pay RENAME net TO old",
        "ALTER TABLE pay ADD tags VARCHAR(3)[] DEFAULT '{a,b}'; CREATE VIEW v AS SELECT tags[2] FROM pay",
        "CREATE TABLE t (id INT, gone INT, d DATE DEFAULT '2027-01-01' CHECK (d - 1 < d + interval '1 day' AND - -id > -1)); ALTER TABLE t DROP gone; CREATE VIEW v AS TABLE t",
        "CREATE INDEX ON pay ((id::text), (net + 1), coalesce(net, 0)) WHERE id::text LIKE '1%'; CREATE VIEW v AS TABLE pay",
        "CREATE TABLE t (d DATE DEFAULT current_date, l TIMESTAMP(0) DEFAULT localtimestamp, u UUID DEFAULT gen_random_uuid(), w VARCHAR(36) DEFAULT gen_random_uuid(), x CHAR(36) DEFAULT gen_random_uuid(), n NUMERIC(6, 2) DEFAULT -1, f REAL DEFAULT 0.1, j JSONB DEFAULT '{}', z TIMESTAMPTZ DEFAULT current_timestamp + interval '1 day'); CREATE VIEW v AS TABLE t",
        "CREATE TABLE t (c CHAR(2) CHECK (c IN ('a', 'b')), e VARCHAR(9) CHECK (e LIKE '%@%' AND e NOT ILIKE 'x!%' ESCAPE '!' AND e ~ '.' AND length(trim(e)) BETWEEN 1 AND 9), d DATE CHECK (extract(year FROM d) > 2000), f FLOAT8 CHECK (f > 0.5), b BIGINT CHECK (b * 2 > 0), a INT[] CHECK (1 = ANY (a) AND a[1] > 0 AND cardinality(a) > 0), j JSONB CHECK (j ->> 'a' IS NOT NULL)); CREATE VIEW v AS TABLE t",
        "SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE t (d DATE DEFAULT now()); SET TIME ZONE 'UTC'; CREATE VIEW v AS TABLE t"
      })
  void aDumpMeansTheSame(String definitions) throws Exception {
    define(definitions);
    try (Connection postgres = PostgresServer.shared().connect()) {
      loadInto(postgres);
      if (definitions.contains("MATERIALIZED VIEW v")) {
        run(postgres, "REFRESH MATERIALIZED VIEW s.v");
      }
      for (String query :
          List.of(
              "TABLE s.v",
              "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 's.pay'::regclass AND attnum > 0 ORDER BY attnum",
              "SELECT attname FROM pg_attribute WHERE attrelid = 's.v'::regclass AND attnum > 0 ORDER BY attnum")) {
        assertThat(rows(postgres, query)).as(query).isEqualTo(rows(db, query));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW v WITH (timezone = 'Europe/Paris') AS SELECT at::date FROM pay",
        "CREATE VIEW v WITH (timezone = 'Europe/Paris') AS SELECT at::date FROM pay",
        "SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW v AS SELECT id FROM pay WHERE at > '2027-01-01'",
        "SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE t (at TIMESTAMPTZ CHECK (at::date > '2027-01-01'))",
        "SET TIME ZONE 'Asia/Tokyo'; CREATE FUNCTION f() RETURNS TIMESTAMPTZ RETURN '2027-01-01'::timestamptz",
        "SET TIME ZONE 'Asia/Tokyo'; CREATE INDEX ON pay ((at::date))",
        "CREATE TABLE t (k INT, z TIMESTAMPTZ); CREATE VIEW v AS SELECT net FROM pay ASOF JOIN t ON id = k AND at >= z"
      })
  void whatPostgresWouldReadOtherwiseIsMarked(String definitions) throws Exception {
    define(definitions);
    assertThat(refusedDump("syntax error at or near \"ONLY\"")).contains("ONLY IN DUNLIN /*");
    assertThat(textOf(dump("--table=s.pay"))).contains("CREATE TABLE s.pay");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE VIEW v AS SELECT window_start, count(*) FROM TUMBLE(pay, at, interval '1 hour') GROUP BY 1 | TUMBLE(s.pay, | missing FROM-clause entry",
        "CREATE VIEW v AS SELECT id FROM pay QUALIFY row_number() OVER (ORDER BY id) = 1 | s.pay QUALIFY | syntax error",
        "CREATE FUNCTION n() RETURNS BIGINT RETURN (SELECT approx_count_distinct(id) FROM pay) | approx_count_distinct(id) FROM s.pay | approx_count_distinct(integer) does not exist",
        "CREATE INDEX ON pay ((at::date)) | ON s.pay USING | must be marked IMMUTABLE",
        "CREATE MATERIALIZED VIEW v AS TABLE pay; CREATE INDEX ON v (concat(id, net)) | concat(id, net) | must be marked IMMUTABLE",
        "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL) WITH (revision = 'n') | revision=n | unrecognized parameter",
        "CREATE TABLE t (at TIMESTAMPTZ NOT NULL) WITH (event_time = 'at', retention = '1 day') | retention= | unrecognized parameter"
      })
  void whatPostgresLacksIsDumpedAsItIs(String definitions, String text, String error)
      throws Exception {
    define(definitions);
    assertThat(refusedDump(error)).contains(text).doesNotContain("ONLY IN DUNLIN");
    ProcessBuilder rows = dump("--data-only");
    rows.command().add(definitions.contains("TABLE t ") ? "--table=s.t" : "--schema=s");
    assertThat(textOf(rows)).contains("COPY s.");
  }

  @Test
  void aReaderCanDumpWhatSheCannotCheck() throws Exception {
    define(
        """
        CREATE USER dumper; GRANT USAGE ON SCHEMA s TO dumper; CREATE VIEW v AS TABLE pay;
        GRANT SELECT ON v TO dumper; CREATE FUNCTION n() RETURNS BIGINT RETURN (SELECT count(*) FROM dunlin.nodes)\
        """);
    ProcessBuilder dump = dump("--schema-only");
    dump.command().add("--username=dumper");
    assertThat(textOf(dump)).contains("CREATE VIEW s.v", "lacks the rights");
  }

  @Test
  void aDumpOfRowsNeedsNoDefinition() throws Exception {
    define("SET TIME ZONE 'Asia/Tokyo'; CREATE INDEX ON pay ((at::date))");
    assertThat(errorsOf(dump("--data-only").start())).isEmpty();
  }

  @Test
  void aDumpHasFunctionsAndGrants() throws Exception {
    define(
        """
        CREATE FUNCTION fee(n INT, INT) RETURNS NUMERIC STRICT RETURN coalesce(n, 5) / $2;
        CREATE FUNCTION net_of(k INT) RETURNS INT RETURN (SELECT net FROM pay WHERE id = k);
        CREATE FUNCTION word() RETURNS TEXT LANGUAGE SQL AS 'SELECT ''a'' || count(*) FROM pay';
        CREATE VIEW worded AS SELECT word();
        ALTER TABLE pay RENAME net TO old; CREATE TABLE t (id SERIAL);
        GRANT USAGE ON SCHEMA s TO PUBLIC; GRANT SELECT, INSERT ON t TO PUBLIC\
        """);
    try (Connection postgres = PostgresServer.shared().connect()) {
      loadInto(postgres);
      run(postgres, "SET search_path = s");
      String calls = "SELECT fee(9, 2), fee(NULL, 1), net_of(1), word(), (TABLE worded)";
      assertThat(rows(postgres, calls)).isEqualTo(rows(db, calls));
      assertThat(
              rows(
                  postgres,
                  "SELECT has_schema_privilege('public', 'public', 'USAGE'), has_schema_privilege('public', 's', 'USAGE'), has_table_privilege('public', 't', 'INSERT'), has_sequence_privilege('public', 't_id_seq', 'USAGE'), has_table_privilege('public', 't', 'DELETE')"))
          .containsExactly("t|t|t|t|f");
    }
    define("CREATE USER \"A b\"; GRANT UPDATE ON pay TO \"A b\"");
    assertThat(dump("--schema-only").start().inputReader().readAllAsString())
        .contains("GRANT UPDATE ON TABLE s.pay TO \"A b\";")
        .doesNotContain("REVOKE", "AUTHORIZATION");
  }

  @Test
  void dumpsHaveRolesWithTheirMembersLimitsAndDefaultPrivileges() throws Exception {
    define(
        """
        CREATE ROLE dumped_team CONNECTION LIMIT 7; CREATE USER "Dumped Ann" IN ROLE dumped_team;
        GRANT pg_read_all_data TO dumped_team; ALTER ROLE dumped_team SET cpu_share = 20;
        ALTER ROLE dumped_team SET statement_timeout = '5s'; CREATE USER dumped_bob;
        ALTER DEFAULT PRIVILEGES FOR ROLE dumped_team IN SCHEMA s GRANT SELECT ON TABLES TO dumped_bob\
        """);
    String roles = textOf(dumpOfRoles("admin"));
    try (Connection postgres = PostgresServer.shared().connect()) {
      for (String line :
          roles.lines().filter(each -> each.matches("[A-Z].*(?i:dumped).*")).toList()) {
        run(postgres, line.replace(" GRANTED BY dunlin", ""));
      }
      loadInto(postgres);
      String settings =
          "SELECT rolname, rolcanlogin, rolconnlimit, array_to_string(rolconfig, ','), pg_has_role(rolname, 'dumped_team', 'MEMBER') FROM pg_roles WHERE rolname ILIKE 'dumped%' ORDER BY rolname COLLATE \"C\"";
      assertThat(rows(postgres, settings))
          .containsExactly(
              "Dumped Ann|t|-1|null|t",
              "dumped_bob|t|-1|null|f",
              "dumped_team|f|7|dunlin.cpu_share=20,statement_timeout=5000|t");
      assertThat(rows(postgres, "SELECT pg_has_role('Dumped Ann', 'pg_read_all_data', 'MEMBER')"))
          .containsExactly("t");
      assertThat(
              rows(postgres, "SELECT defaclnamespace::regnamespace, defaclacl FROM pg_default_acl"))
          .containsExactly("s|{dumped_bob=r/dumped_team}");
      run(postgres, "DROP OWNED BY dumped_team; DROP ROLE dumped_team, \"Dumped Ann\", dumped_bob");
    }
    assertThat(textOf(dumpOfRoles("dumped_bob")))
        .contains("dumped_bob")
        .doesNotContain("Ann", "team");
    define("DROP USER \"Dumped Ann\", dumped_bob, dumped_team");
  }

  private static ProcessBuilder dumpOfRoles(String user) {
    return CLUSTER
        .client(
            "pg_dumpall",
            "--username=" + user,
            "--database=dunlin",
            "--roles-only",
            "--no-role-passwords")
        .redirectErrorStream(false);
  }

  /** PostgreSQL reads a view's inputs as its owner, who may have no grant on them there. */
  @Test
  void aViewIsDumpedWithTheOwnerOfItsInputs() throws Exception {
    define(
        """
        CREATE USER dump_ann; GRANT pg_read_all_data TO dump_ann;
        GRANT USAGE, CREATE ON SCHEMA s TO dump_ann\
        """);
    try (Connection ann = CLUSTER.connect(0, "&user=dump_ann")) {
      run(ann, "CREATE VIEW s.v AS TABLE s.pay");
      run(ann, "CREATE MATERIALIZED VIEW s.m AS TABLE s.pay");
    }
    ProcessBuilder owned = dump("--schema-only");
    owned.command().remove("--no-owner");
    assertThat(textOf(owned))
        .contains("s.pay OWNER TO dunlin;", "s.v OWNER TO dunlin;", "s.m OWNER TO dunlin;")
        .doesNotContain("REVOKE", "AUTHORIZATION");
  }

  @Test
  void theCustomFormatWorks() throws Exception {
    assertThat(
            errorsOf(
                dump("--format=custom").redirectOutput(ProcessBuilder.Redirect.DISCARD).start()))
        .isEmpty();
  }

  @Test
  void aColumnsSequenceCanBeLookedUp() throws Exception {
    define("CREATE TABLE t (id INT GENERATED ALWAYS AS IDENTITY (START WITH 100))");
    assertThat(
            rows(
                db,
                "SELECT json_build_object('start', seqstart, 'cycle', seqcycle) FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('t', 'id')::regclass::oid"))
        .containsExactly("{\"start\" : 100, \"cycle\" : false}");
    assertThat(rows(db, "SELECT 't_id_seq'::regclass::oid::regclass::text"))
        .containsExactly("t_id_seq");
  }

  /** The text of a dump that succeeds, and that PostgreSQL refuses with this error. */
  private static String refusedDump(String error) throws Exception {
    String text = textOf(dump("--schema-only"));
    try (Connection postgres = PostgresServer.shared().connect()) {
      Process load = loader(postgres).start();
      try (Writer in = load.outputWriter()) {
        in.write(text);
      }
      assertThat(errorsOf(load)).contains(error);
    }
    return text;
  }

  private static String textOf(ProcessBuilder command) throws Exception {
    Process dump = command.start();
    String text = dump.inputReader().readAllAsString();
    assertThat(errorsOf(dump)).isEmpty();
    return text;
  }

  private static ProcessBuilder loader(Connection postgres) throws Exception {
    ProcessBuilder load = new ProcessBuilder("psql", "-X", "-q", "-v", "ON_ERROR_STOP=1");
    load.environment().putAll(PostgresServer.shared().environment(postgres));
    return load;
  }

  private void loadInto(Connection postgres) throws Exception {
    for (Process each :
        ProcessBuilder.startPipeline(List.of(dump("--schema-only"), loader(postgres)))) {
      assertThat(errorsOf(each)).isEmpty();
    }
    run(db, ROW);
    run(postgres, ROW);
  }

  private void define(String statements) throws Exception {
    for (String statement : statements.split(";", -1)) {
      run(db, statement);
    }
  }

  private static ProcessBuilder dump(String option) {
    return CLUSTER
        .client("pg_dump", "--username=admin", "--no-owner", option)
        .redirectErrorStream(false);
  }

  private static String errorsOf(Process process) throws Exception {
    String errors = process.errorReader().readAllAsString();
    assertThat(process.waitFor() == 0).as(errors).isEqualTo(errors.isEmpty());
    return errors;
  }
}
