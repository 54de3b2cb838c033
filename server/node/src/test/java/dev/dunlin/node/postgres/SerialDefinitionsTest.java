package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.serve.ClientServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A commit with definitions, and what others do meanwhile, end as in some serial order. */
class SerialDefinitionsTest extends TwoSessions {

  @BeforeEach
  void createTable() throws SQLException {
    run(
        db,
        "DROP SCHEMA IF EXISTS s CASCADE; DROP TABLE IF EXISTS t, u CASCADE; DROP USER IF EXISTS ann");
    run(
        db,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT); INSERT INTO t VALUES (1, 150, 1), (2, 1, 2)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n + id AS x FROM t",
        "ALTER TABLE t ALTER n TYPE bigint"
      })
  void aViewIsReplacedAndRenamed(String replace) throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT n + m AS x FROM t");
    run(db, "BEGIN; %s; ALTER MATERIALIZED VIEW v RENAME TO w; COMMIT".formatted(replace));
    assertThat(rows(other, "TABLE w ORDER BY 1")).containsExactly("3", "151");
  }

  @Test
  void aViewThatIsRenamedAndReplacedTwiceGivesUpItsName() throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW u AS SELECT id FROM t");
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT id FROM t WHERE id > ";
    run(db, "ALTER MATERIALIZED VIEW u RENAME TO w;" + replace + "0;" + replace + "1");
    assertThat(stateOf(other, "TABLE u")).isEqualTo("42P01");
    run(other, "CREATE TABLE u AS SELECT 7");
    assertThat(rows(other, "TABLE u UNION ALL TABLE w ORDER BY 1")).containsExactly("2", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
  void aDeferredViewFollowsAnotherSessionsMigration(String kind) throws SQLException {
    run(db, "CREATE TABLE u (a INT)");
    run(db, "BEGIN; ALTER TABLE u RENAME a TO b");
    run(db, "CREATE %s v AS SELECT n FROM t; CREATE INDEX ON u (b)".formatted(kind));
    run(other, "ALTER TABLE t ALTER n TYPE bigint");
    run(db, "COMMIT");
    assertThat(CLUSTER.catalog().find("v").orElseThrow().types().getFirst().sqlName())
        .isEqualTo("bigint");
  }

  @Test
  void aFunctionStaysStrict() throws SQLException {
    run(
        db,
        "CREATE FUNCTION uses(k INT) RETURNS bigint STRICT LANGUAGE sql AS 'SELECT count(*) FROM t WHERE n = k'");
    run(db, "ALTER TABLE t ALTER n TYPE bigint");
    assertThat(rows(other, "SELECT uses(NULL), uses(1)")).containsExactly("null|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATERIALIZED VIEW v AS SELECT m / 2 AS a, avg(n) FROM t GROUP BY m HAVING sum(n) / 100 > 1",
        "VIEW v AS SELECT id FROM t GROUP BY id ORDER BY sum(n) / 1000",
        "VIEW v AS SELECT sqrt(sum(n) OVER ()) FROM t",
        "MATERIALIZED VIEW v AS SELECT sum(n) FROM t; CREATE VIEW w AS SELECT sum / 2 AS x FROM v",
        "FUNCTION f(k INT) RETURNS bigint STRICT LANGUAGE sql AS 'SELECT sum(n) / k FROM t'"
      })
  void aWideningThatWouldChangeAnAnswerIsRefused(String view) throws SQLException {
    run(db, "CREATE " + view);
    assertThat(stateOf(db, "ALTER TABLE t ALTER n TYPE bigint")).isEqualTo("2BP01");
  }

  @Test
  void aComparisonWithACharKeepsItsAnswer() throws SQLException {
    run(db, "CREATE TABLE u (a varchar(3), c char(3)); INSERT INTO u VALUES ('x ', 'x')");
    run(db, "CREATE VIEW v AS SELECT a = c AS same FROM u");
    List<String> before = rows(db, "TABLE v");
    run(db, "ALTER TABLE u ALTER a TYPE varchar(4)");
    assertThat(outcome(db, "ALTER TABLE u ALTER a TYPE text")).isSubsetOf("2BP01");
    assertThat(rows(db, "TABLE v")).isEqualTo(before);
  }

  @Test
  void aWideningThatKeepsAllAnswersIsMade() throws SQLException {
    run(
        db,
        """
        CREATE MATERIALIZED VIEW v AS SELECT n / 7 AS a, sum(n) / 100.0 AS b, avg(n) AS c, -sum(n) * 2 % 7 AS d,
          coalesce(abs(sum(n)), 0) || 'c' AS e, rank() OVER (ORDER BY sum(n)) AS f, stddev(n) AS g,
          sum(n)::bigint / 100 AS h, jsonb_build_object('n', sum(n)) AS i, sum(DISTINCT n) AS j
        FROM t WHERE n IN (1, 150) GROUP BY 1 HAVING sum(n) BETWEEN 1 AND 1000\
        """);
    List<String> before = rows(db, "TABLE v ORDER BY 1");
    run(db, "ALTER TABLE t ALTER n TYPE bigint");
    assertThat(rows(db, "TABLE v ORDER BY 1")).isEqualTo(before);
  }

  @Test
  void noSubscriberSeesACommitsRowsThroughTheQueryThatItReplaces() throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT m % 1 AS k, sum(n) FROM t GROUP BY 1");
    try (Follower view = new Follower(CLUSTER.connect(2), "v");
        Follower table = new Follower(CLUSTER.connect(2), "t")) {
      var _ = view.through(view.snapshotVersion());
      run(
          db,
          """
          CREATE TABLE u AS SELECT * FROM t WHERE id = 1; DELETE FROM t WHERE id = 1; UPDATE t SET n = 2;
          CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT m % 1 AS k, sum(n) FROM (TABLE t UNION ALL TABLE u) b GROUP BY 1\
          """);
      long version = number(db, "SHOW last_version");
      assertThat(view.through(version)).singleElement().asString().contains("0|152");
      assertThat(table.through(version).getLast()).allMatch(change -> change.version() == version);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t;"})
  void aDroppedViewEndsBeforeTheRowsOfItsCommit(String again) throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t");
    run(other, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v; FETCH 1 c");
    run(
        db,
        "DROP MATERIALIZED VIEW v; ALTER TABLE t ALTER n TYPE bigint;"
            + again
            + "INSERT INTO t VALUES (3, 5000000000)");
    for (List<String> got = List.of(); !got.equals(List.of("42P01")); ) {
      got = outcome(other, "FETCH 1 c");
      assertThat(got).noneMatch(row -> row.endsWith("|5000000000") || row.equals("25P02"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD w numeric; UPDATE t SET w = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME w TO n",
        "UPDATE t SET m = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n",
        "CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (id INT, n numeric); INSERT INTO t SELECT id, n FROM u; DROP TABLE u"
      })
  void aMigrationWipesNoValueThatItHasNotSeen(String migration) throws SQLException {
    run(db, "BEGIN;" + migration);
    run(other, "INSERT INTO t (id, n) VALUES (3, 30)");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");

    run(other, "BEGIN; INSERT INTO t (id, n) VALUES (4, 40)");
    run(db, migration);
    assertThat(stateOf(other, "COMMIT")).isIn("40001", "42P01");
    run(other, "INSERT INTO t (id, n) VALUES (5, 50); UPDATE t SET n = n + 1");
    assertThat(rows(other, "SELECT n FROM t ORDER BY id")).containsExactly("151", "2", "31", "51");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET m = m + 1; ALTER TABLE t DROP n",
        "UPDATE t SET m = m + 1 WHERE id = 1 RETURNING m; DELETE FROM t WHERE id = 2; ALTER TABLE t DROP n",
        "INSERT INTO t VALUES (4, 4) RETURNING n; INSERT INTO t VALUES (5); ALTER TABLE t DROP n",
        "UPDATE t SET n = NULL; ALTER TABLE t DROP n",
        "UPDATE u SET m = m + 1 WHERE id > 0; ALTER TABLE u DROP n",
        "SELECT * FROM t; DROP TABLE t"
      })
  void aDropThatCarriesNoValueOverHasNoConflict(String migration) throws SQLException {
    run(db, "CREATE TABLE u AS TABLE t");
    run(db, "BEGIN;" + migration);
    run(other, "INSERT INTO t VALUES (3, 30); INSERT INTO u VALUES (3, 30)");
    assertThat(outcome(db, "COMMIT")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t VALUES (3, 1) | SELECT 1
          INSERT INTO t VALUES (3) | TABLE t
          INSERT INTO t VALUES (3) ON CONFLICT (id) DO UPDATE SET m = 0 | INSERT INTO t VALUES (4)
          INSERT INTO t VALUES (3); SAVEPOINT s | INSERT INTO t VALUES (4); ROLLBACK TO s
          """)
  void aMigrationWipesNoValueThatEqualsTheDefault(String before, String after) throws SQLException {
    run(db, "ALTER TABLE t ALTER n SET DEFAULT 1");
    run(other, "BEGIN;" + before);
    try (Connection sameNode = CLUSTER.connect(1)) {
      run(sameNode, "ALTER TABLE t ADD w numeric; UPDATE t SET w = n; ALTER TABLE t DROP n");
    }
    run(other, after);
    assertThat(outcome(other, "COMMIT")).containsExactly("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET m = n WHERE id IN (1, 2, 3)",
        "UPDATE t SET m = n WHERE id = 3",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET m = t.n",
        "UPDATE t SET m = 0 RETURNING n; INSERT INTO u VALUES (150)",
        "DELETE FROM t WHERE id IN (1, 3) RETURNING n + 1; INSERT INTO u VALUES (151)",
        "UPDATE u SET m = 0 RETURNING n; INSERT INTO t VALUES (4, 4, 4)"
      })
  void aColumnThatAWriteHasReadIsGuarded(String copy) throws SQLException {
    run(db, "CREATE TABLE u AS TABLE t");
    String migration = "BEGIN; %s; ALTER TABLE t DROP n; ALTER TABLE u DROP n".formatted(copy);
    run(db, migration);
    run(other, "INSERT INTO t VALUES (3, 30); INSERT INTO u VALUES (3, 30)");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
    run(db, migration + "; COMMIT");
  }

  @Test
  void anUndoneWriteHasNoConflictWithADrop() throws SQLException {
    String undone = "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (9, 9); ROLLBACK TO s;";
    try (Connection sameNode = CLUSTER.connect(0)) {
      run(db, undone + "INSERT INTO t VALUES (3)");
      run(sameNode, "ALTER TABLE t DROP n");
      run(db, "COMMIT");
      run(db, undone);
      run(sameNode, "ALTER TABLE t ADD w numeric; UPDATE t SET w = m; ALTER TABLE t DROP m");
      run(db, "INSERT INTO t VALUES (4, 4); COMMIT");
    }
    assertThat(rows(db, "TABLE t ORDER BY 1")).containsExactly("1|1", "2|2", "3|null", "4|4");
  }

  @Test
  void aLargeCommitChangesAType() throws SQLException {
    run(db, "INSERT INTO t SELECT i, 1 FROM generate_series(3, 270000) i");
    run(
        db,
        "ALTER TABLE t ADD w numeric; UPDATE t SET w = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME w TO n");
    run(other, "UPDATE t SET n = n + 1");
    assertThat(rows(other, "SELECT sum(n) FROM t")).containsExactly("540149");
  }

  @Test
  void aTableWithNoKeyAndNoRowsIsGuardedToo() throws SQLException {
    run(db, "CREATE TABLE u (n INT)");
    run(db, "BEGIN; ALTER TABLE u ADD w numeric; UPDATE u SET w = n; ALTER TABLE u DROP n");
    run(other, "INSERT INTO u VALUES (3)");
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
  }

  @Test
  void aCopyIsRefusedIfOneOfItsColumnsHasBeenDropped() throws SQLException {
    var copy = other.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t (id, n) FROM STDIN");
    copy.writeToCopy(new byte[] {'3', '\t', '9', '\n'}, 0, 4);
    try (Connection sameNode = CLUSTER.connect(1)) {
      run(sameNode, "ALTER TABLE t DROP n");
    }
    assertThat(SqlCluster.error(copy::endCopy).getSQLState()).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT 1 | DROP SCHEMA IF EXISTS s CASCADE | CREATE SCHEMA s; CREATE TABLE s.x AS SELECT 1
          CREATE SCHEMA s | GRANT USAGE ON SCHEMA s TO PUBLIC | DROP SCHEMA s; CREATE SCHEMA s
          SELECT 1 | DROP USER IF EXISTS ann | CREATE USER ann
          SELECT 1 | ALTER TABLE t DROP n | ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n
          SELECT 1 | ALTER TABLE t DROP n, DROP IF EXISTS x | ALTER TABLE t RENAME m TO x
          SELECT 1 | ALTER TABLE t ALTER n TYPE bigint | ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME m TO n
          SELECT 1 | DROP TABLE t | ALTER TABLE t RENAME TO u
          CREATE MATERIALIZED VIEW v AS TABLE t | DROP MATERIALIZED VIEW v | ALTER MATERIALIZED VIEW v RENAME TO w
          SELECT 1 | COMMENT ON TABLE t IS 'old' | ALTER TABLE t RENAME TO u; CREATE TABLE t (id INT)
          ALTER TABLE t ADD a timestamptz, ADD b timestamptz | ALTER TABLE t SET (event_time = 'a', retention = '1 day') | ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a
          """)
  void aDeferredDefinitionActsOnlyOnWhatItNamed(String setup, String deferred, String meanwhile)
      throws SQLException {
    run(db, setup);
    run(db, "BEGIN;" + deferred);
    run(other, meanwhile);
    assertThat(stateOf(db, "COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | UPDATE t SET m = 0 WHERE id = 1 | m | 22012
          0 | UPDATE t SET m = 1 WHERE id = 1 | m |
          0 | ALTER TABLE t ADD x INT DEFAULT 0; UPDATE t SET x = 1 | x |
          0 | INSERT INTO t VALUES (3, 3, 3) | m | 22012
          """)
  void aReplaceIsJudgedOnTheRowsThatItsCommitLeaves(
      int saved, String write, String divisor, String state) throws SQLException {
    run(db, "UPDATE t SET m = " + saved + " WHERE id = 1");
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t");
    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n FROM t WHERE n / %s >= 0"
            .formatted(divisor);
    assertThat(outcome(db, write + ";" + replace))
        .isEqualTo(state == null ? List.of() : List.of(state));
    assertThat(rows(other, "TABLE v ORDER BY 1")).containsExactly("1|150", "2|1");
  }

  @Test
  void aReplaceWithRowsIsJudgedAfterItsBackfill() throws Exception {
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Defined> define(
              Definition definition, long author, Tenure sentIn) {
            if (definition instanceof Definition.Prepare) {
              assertThat(outcome(other, "UPDATE t SET m = 0 WHERE id = 2")).isEmpty();
            }
            return super.define(definition, author, sentIn);
          }
        };
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t");
    try (Connection author = OneSession.connect(new ClientServer(database, database.memory()))) {
      run(author, "BEGIN; UPDATE t SET n = 5 WHERE id = 1");
      run(author, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n / m AS n FROM t");
      assertThat(outcome(author, "COMMIT")).containsExactly("22012");
    }
    assertThat(rows(db, "TABLE v ORDER BY 1")).containsExactly("1|150", "2|1");
  }

  @Test
  void aViewWithABadRowIsReplacedTwiceAfterAWrite() throws SQLException {
    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, %d / (m - 1) AS x FROM t;";
    run(db, replace.formatted(2));
    run(db, "INSERT INTO t VALUES (3, 3, 3);" + replace.formatted(4) + replace.formatted(8));
    assertThat(rows(other, "SELECT x FROM v WHERE id = 3")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER m TYPE bigint",
        "ALTER TABLE t ADD y INT DEFAULT 1; ALTER TABLE t ALTER m TYPE bigint",
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, 101 / m AS x FROM t"
      })
  void aReplaceIsNotBlamedForARowThatFailsWithoutIt(String replace) throws SQLException {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, 100 / m AS x FROM t");
    run(db, "CREATE MATERIALIZED VIEW w AS SELECT id, x + 1 AS x FROM v");
    run(db, "INSERT INTO t VALUES (3, 3, 0);" + replace);
    assertThat(rows(other, "SELECT x FROM w WHERE id = 2")).containsExactly("51");
    assertThat(stateOf(other, "SELECT x FROM w WHERE id = 3")).isEqualTo("22012");
  }

  @Test
  void aViewReadsTheOneThatItsTextHasCreatedBeforeIt() throws SQLException {
    run(db, "CREATE SCHEMA s; CREATE MATERIALIZED VIEW v AS TABLE t");
    try (Connection simple = CLUSTER.connect(0, "&preferQueryMode=simple")) {
      run(simple, "SET search_path = s, public");
      run(
          simple,
          "CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE id = 1; CREATE MATERIALIZED VIEW w AS SELECT count(*) FROM v");
      assertThat(rows(simple, "TABLE w")).containsExactly("1");
    }
  }

  @Test
  void aViewDependsOnAllThatItsTextNames() throws SQLException {
    run(
        db,
        "CREATE TABLE u (id INT); CREATE MATERIALIZED VIEW v AS WITH unused AS (TABLE u) TABLE t");
    run(db, "CREATE MATERIALIZED VIEW w AS WITH unused AS (TABLE v) TABLE t");
    assertThat(stateOf(db, "DROP TABLE u")).isEqualTo("2BP01");
    assertThat(stateOf(db, "CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE w")).isEqualTo("42P17");
    run(db, "DROP TABLE u CASCADE");
    assertThat(stateOf(db, "TABLE w")).isEqualTo("42P01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE MATERIALIZED VIEW i AS TABLE t",
        "TABLE \"f()\"",
        "ALTER TABLE \"f()\" RENAME TO g"
      })
  void anIndexOrAFunctionDoesNotPassForAView(String statement) throws SQLException {
    run(
        db,
        "CREATE INDEX i ON t (n); CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT max(n) FROM t'");
    assertThat(stateOf(db, statement)).isEqualTo("42809");
  }

  @Test
  void aDroppedSinkDeliversNoRowOfItsCommit() throws Exception {
    BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
    HttpServer hook =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hook.createContext(
        "/",
        request -> {
          bodies.add(new String(request.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          request.sendResponseHeaders(204, -1);
          request.close();
        });
    hook.start();
    try {
      String create =
          "CREATE SINK hook FROM t WITH (url = 'http://127.0.0.1:%d/')"
              .formatted(hook.getAddress().getPort());
      for (int round = 0; round < 4; round++) {
        run(db, "UPDATE t SET n = %d;".formatted(7770 + round) + create);
        for (String body = ""; !body.contains("\"n\":777" + round); ) {
          body = bodies.poll(60, TimeUnit.SECONDS);
          assertThat(body).doesNotContain("123456789");
        }
        run(db, "DROP SINK hook; UPDATE t SET n = 123456789");
      }
    } finally {
      hook.stop(0);
    }
  }

  @Test
  void aViewIsBoundAgainIfTheDraftThatItReadsWas() throws Exception {
    AtomicBoolean interrupts = new AtomicBoolean();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Catalog> confirmCatalog() {
            if (interrupts.getAndSet(false)) {
              assertThat(outcome(db, "CREATE USER ann")).isEmpty();
            }
            return super.confirmCatalog();
          }
        };
    run(db, "CREATE VIEW v AS SELECT n FROM t");
    try (Connection author = OneSession.connect(new ClientServer(database, database.memory()))) {
      run(author, "BEGIN; CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE id = 1");
      interrupts.set(true);
      run(author, "CREATE VIEW w AS TABLE v; COMMIT");
    }
    assertThat(rows(db, "TABLE w")).containsExactly("150");
  }
}
