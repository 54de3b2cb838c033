package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.outcome;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.expr.Ops;
import dev.dunlin.membership.Tenure;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.serve.ClientServer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Statements whose relations another session changes after they were bound. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OvertakenStatementsTest extends TwoSessions {
  private static final String SWAP =
      "CREATE TABLE u AS SELECT 9 AS id, 9 AS n; DROP TABLE t; ALTER TABLE u RENAME TO t";

  private static final String NEW_TYPE =
      "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n";

  private static final String QUOTED =
      "CREATE FUNCTION top(least_n INT) RETURNS INT LANGUAGE SQL AS 'SELECT max(n) FROM t WHERE n > least_n'";
  private static final String OVER_QUOTED = "CREATE MATERIALIZED VIEW v AS SELECT top(id) FROM t";

  @BeforeEach
  void createTable() throws SQLException {
    run(db, "DROP TABLE IF EXISTS t, u CASCADE");
    run(db, "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 250)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
  void aWaitingViewTakesNoOtherMeaningFromAWidening(String kind) throws SQLException {
    run(db, "CREATE %s v AS SELECT 0::numeric AS x FROM t".formatted(kind));
    run(db, "BEGIN");
    run(db, "CREATE OR REPLACE %s v AS SELECT (sum(n) / 100)::numeric AS x FROM t".formatted(kind));
    assertThat(rows(db, "TABLE v")).containsExactly("2");
    run(other, "ALTER TABLE t ALTER n TYPE bigint");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCopyOfItsOwnOutdatedRowWipesNoSavedWrite(int key) throws SQLException {
    String upsert =
        "INSERT INTO t VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET n = 7".formatted(key);
    run(db, "CREATE TABLE u (id INT PRIMARY KEY, n INT)");
    run(db, "BEGIN;" + upsert);
    run(other, upsert);
    run(db, "INSERT INTO u TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME m TO n",
        "CREATE TABLE fresh AS TABLE t; ALTER TABLE t RENAME TO u; ALTER TABLE fresh RENAME TO t"
      })
  void aCopyThatTakesTheNameOfItsOriginalMissesNoRow(String change) throws SQLException {
    run(db, "BEGIN;" + change);
    run(other, "INSERT INTO t VALUES (2, 2)");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n",
        "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME m TO n",
        "CREATE TABLE fresh AS TABLE t; ALTER TABLE t RENAME TO u; ALTER TABLE fresh RENAME TO t"
      })
  void anUpdateThatSuchACopyOvertakesGoesToTheCopy(String change) throws Exception {
    try (Connection writer = connectTo(changingAtAWrite(change))) {
      run(writer, "UPDATE t SET n = n + 1 WHERE id = 1");
    }
    assertThat(rows(db, "SELECT n FROM t")).containsExactly("251");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t (id, n) VALUES (2, 1)",
        "INSERT INTO t (id, n) VALUES (2, 1), (3, 0), (4, 0)",
        "INSERT INTO t (id, n) SELECT max(id) + 1, 1 FROM t",
        "UPDATE t SET n = n + 1 WHERE id = 1"
      })
  void aNamedWriteThatSuchACopyHasRefusedIsSavedOnceUnderItsName(String write) throws Exception {
    String named = "SET write_id = '%s:1'; %s".formatted(UUID.randomUUID(), write);
    for (int refusals = 0; refusals < 2; refusals++) {
      try (Connection writer = connectTo(changingAtAWrite(NEW_TYPE))) {
        assertThat(SqlCluster.stateOf(writer, named)).isEqualTo("40001");
      }
    }
    for (Connection writer : List.of(db, other)) {
      run(writer, named);
      assertThat(rows(db, "SELECT sum(n) FROM t")).containsExactly("251");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET n = 1", "DELETE FROM t"})
  void anOpenWriteDoesNotStayInTheOriginal(String write) throws SQLException {
    run(db, "BEGIN;" + write);
    run(
        other,
        "CREATE TABLE fresh AS TABLE t; ALTER TABLE t RENAME TO u; ALTER TABLE fresh RENAME TO t");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME TO u", "RENAME n TO m", "ADD least_n INT"})
  void aChangeThatAQuotedBodyWouldNoticeIsRefusedOnceAViewCallsThat(String change)
      throws SQLException {
    run(db, QUOTED);
    run(db, "BEGIN; ALTER TABLE t " + change);
    run(other, OVER_QUOTED);
    assertThat(outcome(db, "COMMIT")).singleElement().isIn("0A000", "40001");
    run(db, "BEGIN; ALTER TABLE t ADD a INT; ALTER TABLE t RENAME a TO b; COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          w q (a, b)                                      | CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT id, last, n FROM u
          (SELECT 1 a, 1 b, 1 c UNION SELECT * FROM w) q  | CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT id, last, n FROM u
          u q (a, c, b)                                   | ALTER TABLE u DROP spare
          (t CROSS JOIN u) q (a, c, b)                    | ALTER TABLE t ADD m INT
          """)
  void soIsOneThatMovesTheColumnsWhichItTakesByPosition(String from, String change)
      throws Exception {
    run(
        db,
        """
        CREATE TABLE u (id INT PRIMARY KEY, spare INT, n INT, last INT);
        CREATE MATERIALIZED VIEW w AS SELECT id, n, last FROM u;
        CREATE FUNCTION top(k INT) RETURNS INT LANGUAGE SQL AS 'SELECT max(b) FROM %s'
        """
            .formatted(from));
    try (Connection author = connectTo(changingAtADefinition(OVER_QUOTED))) {
      assertThat(outcome(author, change)).containsExactly("0A000");
    }
    run(db, "DROP MATERIALIZED VIEW v");
    run(db, change);
    assertThat(outcome(db, OVER_QUOTED)).containsExactly("0A000");
  }

  @Test
  void soIsAViewThatSuchAColumnOvertakes() throws Exception {
    run(db, QUOTED);
    try (Connection author = connectTo(changingAtADefinition("ALTER TABLE t ADD least_n INT"))) {
      assertThat(outcome(author, OVER_QUOTED)).containsExactly("0A000");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE OR REPLACE FUNCTION pick(k INT) RETURNS INT LANGUAGE SQL AS 'SELECT 7' | id",
        "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id, n, 0 AS k FROM t | id",
        "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id, n, 1 AS k FROM t | 0"
      })
  void aViewOverAQuotedBodyEqualsItsQueryWhicheverOvertakesAReplace(String replace, String argument)
      throws Exception {
    String query = "SELECT pick(%s) FROM t".formatted(argument);
    List<String> rivals = List.of(replace, "CREATE MATERIALIZED VIEW v AS " + query);
    for (List<String> order : List.of(rivals, rivals.reversed())) {
      for (String way : List.of("extended", "extended block", "simple", "simple block")) {
        boolean isTransaction = way.endsWith(" block");
        run(
            db,
            """
            CREATE MATERIALIZED VIEW base AS SELECT id, n FROM t;
            CREATE FUNCTION pick(k INT) RETURNS INT LANGUAGE SQL AS 'SELECT n FROM base WHERE id = 1 AND k > 0'
            """);
        String overtaken = (isTransaction ? "BEGIN; %s; COMMIT" : "%s").formatted(order.getFirst());
        Database database = changingAtADefinition(order.getLast());
        // A text of several statements starts its views ahead of their turns.
        try (Connection author =
            OneSession.connect(
                new ClientServer(database, database.memory()),
                "admin&preferQueryMode=" + way.replace(" block", ""))) {
          assertThat(outcome(author, overtaken)).isSubsetOf("0A000");
        }
        assertThat(outcome(db, "TABLE v")).as(overtaken).isIn(rows(db, query), List.of("42P01"));
        run(db, "DROP FUNCTION pick CASCADE; DROP MATERIALIZED VIEW base");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FUNCTION seven() RETURNS INT LANGUAGE SQL AS 'SELECT 7'",
        "VIEW one AS SELECT 1 AS n"
      })
  void aWaitingReplaceThatNamesNoTableIsBoundAgain(String object) throws SQLException {
    run(db, "CREATE " + object);
    run(db, "BEGIN; CREATE OR REPLACE " + object);
    run(other, "GRANT SELECT ON t TO PUBLIC");
    assertThat(outcome(db, "COMMIT")).isEmpty();
    run(db, "DROP " + object.replaceFirst(" (AS|RETURNS) .*", ""));
  }

  private Database changingAtADefinition(String change) {
    AtomicBoolean isChanged = new AtomicBoolean();
    return new ForwardingDatabase(CLUSTER.nodes().database(0)) {
      @Override
      public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
        runOnce(change, isChanged);
        return super.define(definition, author, sentIn);
      }
    };
  }

  @Test
  void aReadFindsTheUsersOwnSchemaThatItsNodeHadNotHeardOf() throws Exception {
    AtomicBoolean isCreated = new AtomicBoolean();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            runOnce("CREATE SCHEMA admin; CREATE TABLE admin.t AS SELECT 7 AS n", isCreated);
            return super.readAnySize(query, least, latest);
          }
        };
    try (Connection reader =
        OneSession.connect(new ClientServer(database, database.memory()), "admin")) {
      assertThat(rows(reader, "SELECT n FROM t")).containsExactly("7");
    } finally {
      run(db, "DROP SCHEMA IF EXISTS admin CASCADE");
    }
  }

  @Test
  void aWaitingViewTakesNoOtherColumn() throws SQLException {
    run(db, "ALTER TABLE t ADD m INT; CREATE VIEW v AS SELECT id AS x FROM t");
    run(db, "BEGIN; CREATE OR REPLACE VIEW v AS SELECT n AS x FROM t");
    run(other, "ALTER TABLE t RENAME n TO old; ALTER TABLE t RENAME m TO n");
    assertThat(outcome(db, "COMMIT")).containsExactly("40001");
  }

  @Test
  void aCopiedSubscriptionEndsThoughAnotherTableTakesItsName() throws SQLException {
    CopyOut lines =
        db.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (SUBSCRIBE t) TO STDOUT");
    var _ = lines.readFromCopy();
    run(other, SWAP);
    assertThat(
            SqlCluster.error(
                    () -> {
                      while (true) {
                        assertThat(new String(lines.readFromCopy(), StandardCharsets.UTF_8))
                            .doesNotEndWith("\t9\t9\n");
                      }
                    })
                .getSQLState())
        .isEqualTo("42P01");
  }

  @Test
  void aLastDropIsGuardedThoughItsCopyHasFoundNothing() throws Exception {
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            var _ = outcome(other, "INSERT INTO t VALUES (2, 2)");
            return super.readAnySize(query, least, latest);
          }
        };
    run(db, "CREATE TABLE u (id INT PRIMARY KEY, n INT); INSERT INTO u TABLE t");
    try (Connection author = connectTo(database)) {
      assertThat(
              SqlCluster.stateOf(
                  author, "INSERT INTO u TABLE t ON CONFLICT DO NOTHING; TABLE u; DROP TABLE t"))
          .isEqualTo("40001");
    }
    assertThat(rows(db, "TABLE t")).hasSize(2);
  }

  @Test
  void aWriteThatIsSavedAfterAMigrationReturnsNothingOfItsFirstBinding() throws Exception {
    String name = "SET write_id = '%s:1'".formatted(UUID.randomUUID());
    String update = "UPDATE t SET n = n + 1 WHERE n > 0 RETURNING n";
    try (Connection writer = connectTo(changingAtAWrite(NEW_TYPE))) {
      run(writer, name);
      assertThat(outcome(writer, update)).containsExactly("251");
    }
    run(other, "ALTER TABLE t RENAME n TO m");
    run(db, name);
    assertThat(outcome(db, update)).singleElement().isIn("251", "40003");
    assertThat(rows(other, "SELECT m FROM t")).containsExactly("251");
  }

  @Test
  void aRepeatGetsNoAnswerFromAReplacedFunction() throws SQLException {
    String define = "CREATE OR REPLACE FUNCTION fee(cents INT) RETURNS INT RETURN cents / ";
    String insert = "INSERT INTO t VALUES (2, 200) RETURNING fee(n)";
    run(other, define + 10);
    for (int turn = 0; turn < 2; turn++) {
      run(db, "SET write_id = 'fee:1'");
      assertThat(rows(db, insert)).containsExactly("20");
    }
    run(other, define + 5);
    run(db, "SET write_id = 'fee:1'");
    assertThat(outcome(db, insert)).containsExactly("20");

    for (int divisor : List.of(5, 2)) {
      run(other, define + divisor);
      run(db, "SET write_id = 'fee:2'");
      assertThat(rows(db, "UPDATE t SET n = fee(n) WHERE id = 2 RETURNING n + 1"))
          .containsExactly("41");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReplaceThatIsTooLargeForOneQueryIsJudgedWithItsOwnRows(int divisor) throws Exception {
    Database small =
        failingJudgments(
            query -> !SplitQuery.of(query).fragments().toString().contains(Ops.KEY_HASH));
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n, %s AS x FROM t GROUP BY n";
    run(db, "UPDATE t SET n = " + (1 - divisor));
    run(db, replace.formatted("max(n)"));
    try (Connection author = connectTo(small)) {
      assertThat(
              outcome(
                  author, "UPDATE t SET n = " + divisor + ";" + replace.formatted("1 / max(n)")))
          .isEqualTo(divisor == 0 ? List.of("22012") : List.of());
    }
  }

  @Test
  void oneThatIsTooLargeEvenInSlicesIsRefusedAndSavesNothing() throws Exception {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT %s AS x FROM t";
    run(db, replace.formatted("max(n)"));
    try (Connection author = connectTo(failingJudgments(_ -> true))) {
      assertThat(outcome(author, "UPDATE t SET n = 0;" + replace.formatted("500 / max(n)")))
          .containsExactly("54000");
      assertThat(rows(db, "SELECT x, n FROM v, t")).containsExactly("250|250");
      run(author, replace.formatted("500.0 / max(n)"));
      run(author, "UPDATE t SET n = 2;" + replace.formatted("500.0 / max(n)"));
      String rename = "; ALTER TABLE v RENAME TO w";
      assertThat(outcome(author, "UPDATE t SET n = 0;" + replace.formatted("5 / max(n)") + rename))
          .containsExactly("54000");
      run(author, "UPDATE t SET n = 1; ALTER TABLE t ALTER id TYPE bigint");
      run(author, replace.formatted("500.0 / count(n)"));
      String unrelated = "CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT id FROM t WHERE id > ";
      run(author, unrelated + 0);
      run(author, "UPDATE t SET n = 3; ALTER TABLE t ALTER n TYPE bigint;" + unrelated + 1);
    }
  }

  private static Database failingJudgments(Predicate<Query> isTooLarge) {
    return new ForwardingDatabase(CLUSTER.nodes().database(0)) {
      @Override
      public CompletableFuture<Answer> read(Query query, long least, boolean latest) {
        return query.keepsErrors() && !query.overlays().isEmpty() && isTooLarge.test(query)
            ? CompletableFuture.failedFuture(new SqlException("54000", "too many groups"))
            : super.read(query, least, latest);
      }
    };
  }

  @Test
  void aReplaceBesideAWriteIsJudgedWithItsOrder() throws SQLException {
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM t ORDER BY ";
    run(db, replace + "n");
    assertThat(outcome(db, "INSERT INTO t VALUES (2, 2);" + replace + "1 / (n - 250)"))
        .containsExactly("22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER MATERIALIZED VIEW v RENAME TO old; ALTER MATERIALIZED VIEW w RENAME TO v",
        "CREATE VIEW s.v AS TABLE w"
      })
  void aReadSeesNoRowsOfACommitThroughTheViewThatItHasPutAside(String swap) throws Exception {
    AtomicBoolean isSwapped = new AtomicBoolean();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            runOnce("UPDATE t SET n = n + 1;" + swap, isSwapped);
            return super.readAnySize(query, least, latest);
          }
        };
    run(db, "CREATE SCHEMA IF NOT EXISTS s; CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
    run(db, "CREATE MATERIALIZED VIEW w AS SELECT n - 1 AS n FROM t");
    try (Connection reader = connectTo(database)) {
      run(reader, "SET search_path = s, public");
      assertThat(rows(reader, "TABLE v")).containsExactly("250");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW v AS SELECT n + 0 AS n FROM t",
        "REVOKE SELECT ON w FROM ann; GRANT SELECT ON w TO PUBLIC"
      })
  void aLatestReadIsNoOlderThanItsPlainViewsAndGrants(String change) throws Exception {
    AtomicLong asked = new AtomicLong();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            asked.set(least);
            return super.readAnySize(query, least, latest);
          }
        };
    run(db, "CREATE VIEW v AS SELECT n FROM t; CREATE VIEW w AS TABLE v");
    run(db, "DROP USER IF EXISTS ann; CREATE USER ann; GRANT SELECT ON w TO ann");
    try (Connection reader =
        OneSession.connect(new ClientServer(database, database.memory()), "ann")) {
      run(reader, "SET read_mode = 'latest'");
      run(db, "UPDATE t SET n = 0;" + change);
      assertThat(rows(reader, "TABLE w")).containsExactly("0");
    }
    assertThat(asked).hasValueGreaterThanOrEqualTo(SqlCluster.number(db, "SHOW last_version"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE first.u (n INT); INSERT INTO first.u VALUES (7)",
        "UPDATE public.u SET n = 7; DROP TABLE second.u"
      })
  void aLatestReadIsNoOlderThanTheMeaningOfItsNames(String change) throws Exception {
    AtomicLong asked = new AtomicLong();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          private final NodeStatus lagging = super.status();

          @Override
          public NodeStatus status() {
            return lagging;
          }

          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            asked.set(least);
            return super.readAnySize(query, least, latest);
          }
        };
    run(
        db,
        "DROP SCHEMA IF EXISTS first, second CASCADE; CREATE SCHEMA first; CREATE SCHEMA second");
    run(db, "CREATE TABLE second.u (n INT); CREATE TABLE u AS SELECT 1 AS n");
    try (Connection reader = connectTo(database)) {
      run(reader, "SET read_mode = 'latest'; SET search_path = first, second, public");
      run(db, change);
      assertThat(rows(reader, "TABLE u")).containsExactly("7");
    }
    assertThat(asked).hasValueGreaterThanOrEqualTo(SqlCluster.number(db, "SHOW last_version"));
  }

  @Test
  void aViewWhosePlanningOutlastsItsTimeOutIsNeverLogged() throws Exception {
    AtomicBoolean isSent = new AtomicBoolean();
    Database slow =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Defined> define(
              Definition definition, long author, Tenure sentIn) {
            var _ =
                new CompletableFuture<>()
                    .completeOnTimeout(true, 301, TimeUnit.MILLISECONDS)
                    .join();
            CompletableFuture<Defined> result = super.define(definition, author, sentIn);
            isSent.set(!result.isCompletedExceptionally());
            return result;
          }
        };
    try (Connection author = connectTo(slow)) {
      run(author, "SET statement_timeout = 300");
      assertThat(outcome(author, "CREATE MATERIALIZED VIEW v AS TABLE t")).containsExactly("57014");
    }
    assertThat(isSent).isFalse();
  }

  @Test
  void aCommitThatIsHeldUpKeepsToItsTimeOut() throws SQLException {
    run(db, "CREATE VIEW v AS TABLE t");
    run(other, "BEGIN; CREATE VIEW w AS TABLE v");
    run(db, "BEGIN; DROP VIEW v; SET LOCAL statement_timeout = 2000");
    assertThat(outcome(db, "COMMIT")).containsExactly("57014");
  }

  @Test
  void aMigrationKeepsItsBackfillWhenPlainViewsComeMeanwhile() throws Exception {
    AtomicInteger backfills = new AtomicInteger();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Defined> define(
              Definition definition, long author, Tenure sentIn) {
            CompletableFuture<Defined> made = super.define(definition, author, sentIn);
            if (definition instanceof Definition.Prepare && backfills.incrementAndGet() == 1) {
              var _ = made.join();
              assertThat(outcome(other, "CREATE VIEW w AS SELECT n FROM t")).isEmpty();
            }
            return made;
          }
        };
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
    try (Connection author = connectTo(database)) {
      run(author, "ALTER TABLE t ALTER n TYPE bigint");
    }
    assertThat(backfills).hasValue(1);
    run(db, "UPDATE t SET n = 5000000000");
    assertThat(rows(db, "SELECT * FROM v, w")).containsExactly("5000000000|5000000000");
  }

  @Test
  void aReadFindsTheTableThatHasTakenItsName() throws Exception {
    AtomicBoolean isSwapped = new AtomicBoolean();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Answer> readAnySize(Query query, long least, boolean latest) {
            runOnce(SWAP, isSwapped);
            return super.readAnySize(query, least, latest);
          }
        };
    try (Connection reader = connectTo(database)) {
      assertThat(rows(reader, "TABLE t")).containsExactly("9|9");
    }
  }

  @Test
  void aWriteFindsTheTableThatHasTakenItsName() throws Exception {
    try (Connection writer = connectTo(changingAtAWrite(SWAP))) {
      run(writer, "UPDATE t SET n = 2 WHERE id IN (1, 9)");
    }
    assertThat(rows(db, "TABLE t")).containsExactly("9|2");
  }

  @Test
  void aStatementIsNotBoundAgainForTheErrorOfAnEarlierOne() throws Exception {
    AtomicBoolean isSwapped = new AtomicBoolean();
    Database database =
        new ForwardingDatabase(CLUSTER.nodes().database(0)) {
          @Override
          public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
            runOnce(SWAP, isSwapped);
            return super.commit(commit, caller);
          }
        };
    try (Connection writer = connectTo(database)) {
      assertThat(
              outcome(
                  writer,
                  "INSERT INTO t VALUES (2, 2); INSERT INTO t VALUES (3, 3) RETURNING _version"))
          .singleElement()
          .isIn("42P01", "40001");
    }
    assertThat(rows(db, "TABLE t")).containsExactly("9|9");
  }

  @Test
  void anInsertThatWasHeldIsToldToRunAgain() throws Exception {
    try (Connection writer = connectTo(changingAtAWrite(SWAP))) {
      assertThat(outcome(writer, "INSERT INTO t VALUES (2, 2)")).containsExactly("40001");
    }
    assertThat(rows(db, "TABLE t")).containsExactly("9|9");
  }

  private Database changingAtAWrite(String change) {
    AtomicBoolean isSwapped = new AtomicBoolean();
    return new ForwardingDatabase(CLUSTER.nodes().database(0)) {
      @Override
      public CompletableFuture<Saved> write(Write write, Caller caller) {
        runOnce(change, isSwapped);
        return super.write(write, caller);
      }
    };
  }

  private void runOnce(String change, AtomicBoolean isSwapped) {
    if (!isSwapped.getAndSet(true)) {
      assertThat(outcome(other, change)).isEmpty();
    }
  }

  private static Connection connectTo(Database database) throws Exception {
    return OneSession.connect(new ClientServer(database, database.memory()));
  }
}
