package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Handshake;
import dev.dunlin.client.Login;
import dev.dunlin.client.Subscriber;
import dev.dunlin.client.TableWriter;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.Verifier;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/**
 * Users and grants, through real clients. The administrator and the users are on different nodes.
 */
@Timeout(120)
class UsersTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.secured();

  private static final String DENIED = SqlState.PERMISSION_DENIED;

  private Connection admin;
  private Connection ann;
  private Connection bob;

  @BeforeEach
  void createUsers() throws SQLException {
    admin = CLUSTER.connect(0, CLUSTER.admin());
    run(
        admin,
        """
        DROP TABLE IF EXISTS pay, secret, revised CASCADE; DROP USER IF EXISTS ann, bob;
        CREATE USER ann PASSWORD 'ann-pässword'; CREATE ROLE bob WITH LOGIN ENCRYPTED PASSWORD 'bob-pässword';
        CREATE TABLE pay (id INT PRIMARY KEY, amount INT); INSERT INTO pay VALUES (1, 10);
        CREATE TABLE secret (id INT PRIMARY KEY, word TEXT); INSERT INTO secret VALUES (1, 'hidden')\
        """);
    ann = CLUSTER.connect(1, login("ann"));
    bob = CLUSTER.connect(2, login("bob"));
  }

  @AfterEach
  void disconnect() throws SQLException {
    for (Connection connection : List.of(admin, ann, bob)) {
      connection.close();
    }
  }

  @Test
  void anOwnerCannotGiveOthersNewRowsByAReplace() throws SQLException {
    run(admin, "GRANT SELECT ON pay, secret TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(ann, "CREATE MATERIALIZED VIEW low AS SELECT id::text AS x FROM pay");
    run(ann, "CREATE VIEW high AS TABLE low");
    run(ann, "CREATE OR REPLACE MATERIALIZED VIEW low AS SELECT amount::text AS x FROM pay");
    run(admin, "GRANT SELECT ON high TO bob");
    assertDenied(
        ann,
        """
        CREATE OR REPLACE MATERIALIZED VIEW low AS SELECT word AS x FROM secret
        CREATE OR REPLACE VIEW high AS SELECT word AS x FROM secret\
        """);
    assertThat(rows(bob, "TABLE high")).containsExactly("10");
  }

  @Test
  void aBarredUsersIdleSessionsEnd() throws Exception {
    String sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename IN ('ann', 'bob')";
    assertThat(rows(admin, sessions)).containsExactly("2");
    run(admin, "ALTER USER ann NOLOGIN; DROP USER bob");
    while (!rows(admin, sessions).equals(List.of("0"))) {
      Thread.sleep(100);
    }
    run(admin, "ALTER USER ann LOGIN");
    assertThatThrownBy(() -> run(ann, "SELECT 1")).isInstanceOf(SQLException.class);
  }

  @Test
  void aGrantDoesNotReachBackBeforeIt() throws SQLException {
    String before = rows(admin, "SELECT _version FROM secret").getFirst();
    run(admin, "UPDATE secret SET word = 'masked'");
    run(admin, "GRANT SELECT ON secret TO ann");
    String after = rows(ann, "SELECT _version FROM secret").getFirst();
    run(admin, "UPDATE secret SET word = 'later'");
    String resume = "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE secret AFTER %s; FETCH 3 FROM c";
    assertThatThrownBy(() -> run(ann, resume.formatted(before)))
        .hasMessageContaining("before this user");
    run(ann, resume.formatted(after));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON secret TO ann",
        "CREATE OR REPLACE MATERIALIZED VIEW mine AS SELECT id, 'none' AS word FROM pay"
      })
  void aViewShowsNoChangesFromWhileItsOwnerWasRevoked(String reopening) throws SQLException {
    run(admin, "GRANT SELECT ON pay, secret TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(admin, "INSERT INTO pay VALUES (77, 1)");
    run(ann, "CREATE MATERIALIZED VIEW mine AS TABLE secret");
    run(ann, "DECLARE kept CURSOR WITH HOLD FOR SUBSCRIBE mine; FETCH 1 FROM kept; CLOSE kept");
    String before = rows(ann, "SELECT _version FROM mine").getFirst();
    run(admin, "REVOKE SELECT ON secret FROM ann");
    run(admin, "UPDATE secret SET word = 'not for ann'");
    run(admin, "UPDATE secret SET word = 'masked'");
    run(admin, reopening);
    String after = rows(ann, "SELECT _version FROM mine").getFirst();
    String resume = "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE mine AFTER %s; FETCH 1 FROM c";
    assertThatThrownBy(() -> run(ann, resume.formatted(before)))
        .hasMessageContaining("before this user");
    run(admin, "DELETE FROM secret; DELETE FROM pay");
    run(ann, resume.formatted(after));
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "mine"})
  void anOpenSubscriptionEndsAtARevokeThatItHasSleptThrough(String relation) throws SQLException {
    run(admin, "GRANT SELECT ON secret TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(ann, "CREATE MATERIALIZED VIEW mine AS TABLE secret");
    run(
        ann,
        "DECLARE slept CURSOR WITH HOLD FOR SUBSCRIBE %s; FETCH 1 FROM slept".formatted(relation));
    run(admin, "GRANT SELECT ON pay TO ann");
    run(ann, "FETCH 1 FROM slept");
    run(admin, "REVOKE SELECT ON secret FROM ann");
    run(admin, "UPDATE secret SET word = 'not for ann'");
    run(admin, "UPDATE secret SET word = 'masked'");
    run(admin, "GRANT SELECT ON secret TO ann");
    assertThatThrownBy(() -> run(ann, "FETCH 1 FROM slept"))
        .hasMessageContaining("permission denied");
  }

  @Test
  void errorsAndCountsTellNothingOfRowsThatTheUserMayNotRead() throws SQLException {
    run(
        admin,
        "CREATE MATERIALIZED VIEW ratios AS SELECT word, 1 / (count(*) - 1) AS n FROM secret GROUP BY word");
    run(admin, "CREATE VIEW total AS SELECT sum(n) FROM ratios; GRANT SELECT ON total TO bob");
    assertThatThrownBy(() -> run(bob, "TABLE total"))
        .hasMessageContaining("division by zero")
        .hasMessageNotContaining("hidden");

    run(admin, "GRANT SELECT ON secret TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(ann, "CREATE MATERIALIZED VIEW probe AS SELECT id, 1 / (length(word) - 6) FROM secret");
    String errors = "SELECT count(error_rows) FROM dunlin.queries WHERE name = 'probe'";
    assertThat(rows(ann, errors)).containsExactly("1");
    run(admin, "REVOKE SELECT ON secret FROM ann");
    assertThat(rows(ann, errors)).containsExactly("0");
  }

  @Test
  void aRowWhoseConditionFailsIsShownOnlyToWhoMayReadItsTable() throws Exception {
    run(admin, "CREATE TABLE revised (email TEXT PRIMARY KEY, tenant TEXT)");
    run(admin, "INSERT INTO revised VALUES ('own', '5'), ('hidden', 'six')");
    run(admin, "CREATE MATERIALIZED VIEW kept AS SELECT * FROM revised WHERE tenant::int = 5");
    run(
        admin,
        "CREATE VIEW grouped AS SELECT email, count(*) FROM revised WHERE tenant::int = 5 GROUP BY 1");
    run(admin, "GRANT SELECT ON kept, grouped TO ann, bob; GRANT ALL ON pay TO ann");
    run(admin, "GRANT SELECT ON revised TO bob");
    for (String sql :
        List.of(
            "TABLE kept",
            "TABLE grouped",
            "INSERT INTO pay SELECT length(email), length(tenant) FROM kept")) {
      assertThatThrownBy(() -> run(ann, sql))
          .hasMessageContaining("A row is in error")
          .hasMessageNotContaining("hidden");
    }
    assertThatThrownBy(() -> run(bob, "TABLE kept")).hasMessageContaining("hidden");

    for (Connection user : List.of(ann, bob)) {
      run(user, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE kept");
    }
    assertThat(nextChanges(ann)).containsExactlyInAnyOrder("insert|own|5", "error|null|null");
    assertThat(nextChanges(bob)).contains("error|hidden|null");
    try (DunlinClient client = client("ann")) {
      Batch snapshot = client.subscribe("kept").next().rows();
      assertThat(IntStream.range(0, snapshot.size()).mapToObj(snapshot.column(0)::cell))
          .containsExactlyInAnyOrder("own", null);
    }
    run(admin, "REVOKE SELECT ON revised FROM bob");
    run(admin, "UPDATE revised SET tenant = CASE email WHEN 'own' THEN 'five' ELSE '6' END");
    assertThat(nextChanges(ann))
        .containsExactlyInAnyOrder("delete|own|5", "clear|null|null", "error|null|null");
    assertThatThrownBy(() -> nextChanges(bob)).hasMessageContaining("permission denied");
  }

  @Test
  void whichQueriesFailTellsNothingOfARowWhoseConditionFails() throws Exception {
    String query = "SELECT * FROM revised WHERE tenant::int = 5";
    run(admin, "CREATE TABLE revised (email TEXT PRIMARY KEY, tenant TEXT)");
    run(admin, "INSERT INTO revised VALUES ('own', '5'), ('hidden', 'six')");
    run(admin, "CREATE MATERIALIZED VIEW kept AS " + query + "; CREATE VIEW plain AS " + query);
    run(admin, "GRANT SELECT ON kept, plain TO ann, bob; GRANT SELECT ON revised TO bob");
    run(admin, "GRANT CREATE ON SCHEMA public TO ann");
    String guess = "SELECT * FROM %s WHERE email <> 'hidden'";
    run(ann, "CREATE VIEW her_plain AS " + guess.formatted("kept"));
    run(ann, "CREATE MATERIALIZED VIEW her_kept AS " + guess.formatted("kept"));
    run(ann, "CREATE MATERIALIZED VIEW her_other AS " + guess.formatted("plain"));
    // This binds her view again, in the administrator's session.
    run(admin, "CREATE OR REPLACE MATERIALIZED VIEW kept AS " + query + " AND email <> ''");
    List<String> views = List.of("kept", "plain", "her_plain", "her_kept", "her_other");
    String lookup = "SELECT email FROM %s WHERE email = 'own'";
    for (String view : views) {
      assertThatThrownBy(() -> run(ann, lookup.formatted(view)), view)
          .hasMessageContaining("A row is in error");
    }
    assertThat(rows(bob, lookup.formatted("kept"))).containsExactly("own");
    run(ann, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE her_kept");
    assertThat(nextChanges(ann)).containsExactlyInAnyOrder("insert|own|5", "error|null|null");

    run(admin, "UPDATE revised SET tenant = CASE email WHEN 'own' THEN '05' ELSE '6' END");
    assertThat(nextChanges(ann)).containsExactlyInAnyOrder("replace|own|05", "clear|null|null");
    for (String view : views) {
      assertThat(rows(ann, lookup.formatted(view))).as(view).containsExactly("own");
    }
  }

  @Test
  void aUsersOwnPlainViewsAddNoFurtherMask() throws Exception {
    run(admin, "CREATE VIEW v0 AS SELECT id FROM secret WHERE word::int = 5");
    run(admin, "GRANT SELECT ON v0 TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(ann, "CREATE VIEW v1 AS SELECT * FROM v0 WHERE id > 1; CREATE VIEW v2 AS TABLE v1");
    assertThat(rows(ann, "EXPLAIN SELECT * FROM v2"))
        .filteredOn(step -> step.contains("masked"))
        .hasSize(1);
    assertThatThrownBy(() -> run(ann, "TABLE v2")).hasMessageContaining("A row is in error");
  }

  @Test
  void aTransactionsOwnWritesLetNoExpressionFailOnARowThatAViewLeavesOut() throws Exception {
    run(admin, "INSERT INTO pay VALUES (8, 10), (9, 90)");
    run(
        admin,
        "CREATE MATERIALIZED VIEW kept AS SELECT amount FROM pay GROUP BY 1 HAVING count(*) > 1");
    run(admin, "CREATE MATERIALIZED VIEW other AS SELECT id FROM secret");
    run(admin, "GRANT SELECT ON kept, other TO ann; GRANT INSERT ON pay TO ann");
    run(ann, "BEGIN; INSERT INTO pay VALUES (2, 20)");
    String probe = "SELECT 1 FROM kept WHERE 1 / (amount - 90) = 0 UNION ALL TABLE other";
    assertThat(rows(ann, probe)).containsExactly("1", "1");
  }

  @Test
  void aResumeShowsNoFailedRowOfAQueryThatWasReplaced() throws Exception {
    String query = "MATERIALIZED VIEW kept AS SELECT id, id + 1 AS n FROM %s WHERE %s";
    run(admin, "CREATE " + query.formatted("secret", "word::int = 5"));
    run(admin, "GRANT SELECT ON kept, pay TO ann, bob; GRANT SELECT ON secret TO bob");
    run(bob, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE kept");
    assertThat(nextChanges(bob)).containsExactly("error|1|null");
    String before = rows(admin, "SELECT _version FROM pay").getFirst();
    run(admin, "CREATE OR REPLACE " + query.formatted("pay", "id > 1"));
    assertThat(nextChanges(bob)).containsExactly("delete|1|null");
    run(ann, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE kept AFTER " + before);
    assertThatThrownBy(() -> nextChanges(ann)).hasMessageContaining("from before a replace");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT town, count(*) FROM revised WHERE tenant::int = 5 GROUP BY 1",
        "SELECT DISTINCT t.town, r.id FROM revised t LEFT JOIN revised r"
            + " ON r.town = t.town AND r.tenant::int = 5 WHERE t.id <= 20000"
            + " AND t.id = coalesce(r.id, t.id)"
      })
  void noRowGoesMissingToTellTheGroupOfAHiddenOne(String query) throws Exception {
    run(admin, "CREATE TABLE revised (id INT PRIMARY KEY, tenant TEXT, town INT)");
    // So many that a version comes in several parts.
    run(admin, "INSERT INTO revised SELECT i, '5', i FROM generate_series(1, 20000) i");
    run(admin, "CREATE MATERIALIZED VIEW towns AS " + query + "; GRANT SELECT ON towns TO ann");
    String subscribe = "CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE towns";
    String before = rows(ann, "SELECT max(_version) FROM towns").getFirst();
    run(admin, "INSERT INTO revised VALUES (0, '6', 1); DELETE FROM revised WHERE id = 2");
    run(ann, subscribe + " AFTER " + before);
    assertThat(nextChanges(ann)).singleElement().asString().startsWith("delete|2|");
    run(ann, subscribe);
    int count = 0;
    while (count < 19_999) {
      List<String> part = rows(ann, "FETCH 30000 FROM c");
      count += (int) part.stream().filter(row -> row.contains("|insert|")).count();
    }
    assertThat(count).isEqualTo(19_999);

    // A version with no changes is passed on, but its progress row is still owed at the error.
    Thread.sleep(300);
    var _ = rows(admin, "SELECT id FROM revised WHERE id = 1");
    run(admin, "INSERT INTO revised VALUES (30000, 'six', 19000)");
    assertEndsWithNoRow(ann);
    run(ann, subscribe);
    assertEndsWithNoRow(ann);
    String inDoubt = rows(admin, "SELECT max(_version) FROM revised").getFirst();
    run(admin, "DELETE FROM revised WHERE id = 3");
    assertThat(stateOf(ann, subscribe + " WITHOUT SNAPSHOT; FETCH 1 FROM c")).isEqualTo("22P02");
    try (DunlinClient client = client("ann")) {
      assertThatThrownBy(() -> client.subscribe("towns").next()).hasMessageContaining("invalid");
    }

    run(admin, "DELETE FROM revised WHERE id = 30000");
    run(ann, subscribe + " AFTER " + inDoubt);
    assertEndsWithNoRow(ann);
    run(ann, subscribe);
    assertThat(rows(ann, "FETCH 1 FROM c").getFirst()).contains("|insert|");
  }

  @Test
  void aRuleWhoseHavingFailsEndsNoSubscriptionToAllAlerts() throws Exception {
    String spread =
        "CREATE OR REPLACE MATERIALIZED VIEW spread AS SELECT card FROM revised GROUP BY card HAVING max(amount) / %s > 500";
    run(admin, "CREATE TABLE revised (id INT PRIMARY KEY, card INT, amount INT)");
    run(admin, "INSERT INTO revised VALUES (1, 7, 2000)");
    run(admin, spread.formatted("min(amount)"));
    run(
        admin,
        "CREATE MATERIALIZED VIEW alerts AS SELECT 'large' AS rule, card FROM revised WHERE amount > 1000 UNION ALL SELECT 'spread', card FROM spread");
    run(admin, "GRANT SELECT ON alerts TO ann, bob");
    String subscribe = "CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE alerts";
    run(ann, subscribe);
    run(bob, subscribe + " WHERE rule = 'large'");
    String before = rows(ann, "SELECT _version FROM alerts").getFirst();
    run(admin, "INSERT INTO revised VALUES (2, 8, 0)");
    run(admin, "INSERT INTO revised VALUES (3, 9, 3000)");
    List<String> told = List.of("insert|large|7", "error|null|null", "insert|large|9");
    assertThat(nextChanges(ann, 3)).containsExactlyElementsOf(told);
    assertThat(nextChanges(bob, 3)).containsExactlyElementsOf(told);
    assertThat(rows(admin, "SELECT card FROM alerts WHERE rule = 'large'")).containsOnly("7", "9");
    assertThat(stateOf(admin, "SELECT card FROM alerts WHERE rule = 'spread'")).isEqualTo("22012");

    run(ann, subscribe + " AFTER " + before);
    assertThat(nextChanges(ann, 2)).containsExactlyElementsOf(told.subList(1, 3));
    run(ann, subscribe + " WHERE rule = 'large'");
    assertThat(nextChanges(ann)).containsExactlyInAnyOrderElementsOf(told);

    run(admin, spread.formatted("nullif(min(amount), 0)"));
    assertThat(nextChanges(ann)).containsExactly("clear|null|null");
    assertThat(nextChanges(bob)).containsExactly("clear|null|null");

    run(ann, subscribe + " AFTER " + before);
    assertThat(nextChanges(ann, 3)).containsExactly(told.get(1), told.get(2), "clear|null|null");
  }

  @Test
  void aFilteredSubscriberOutlivesTheDeleteOfARowInError() throws Exception {
    run(
        admin,
        "CREATE TABLE revised (id INT PRIMARY KEY, n INT); INSERT INTO revised VALUES (1, 0)");
    run(admin, "CREATE MATERIALIZED VIEW ratios AS SELECT id, 6 / n AS q FROM revised");
    run(admin, "CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE ratios WHERE q = 3");
    assertThat(nextChanges(admin)).containsExactly("error|1|null");
    run(admin, "DELETE FROM revised");
    assertThat(nextChanges(admin)).containsExactly("delete|1|null");
  }

  private static List<String> nextChanges(Connection user, int count) throws SQLException {
    List<String> changes = new ArrayList<>();
    while (changes.size() < count) {
      changes.addAll(nextChanges(user));
    }
    return changes;
  }

  private static void assertEndsWithNoRow(Connection user) {
    assertThatThrownBy(
            () -> {
              while (true) {
                assertThat(rows(user, "FETCH 1 FROM c").getFirst()).contains("|progress|");
              }
            })
        .hasFieldOrPropertyWithValue("SQLState", "22P02")
        .hasMessageContaining("start from a snapshot");
  }

  @ParameterizedTest
  @CsvSource({
    "MATERIALIZED VIEW, REVOKE SELECT ON revised FROM ann",
    "VIEW, REVOKE SELECT ON revised FROM ann",
    "MATERIALIZED VIEW, REASSIGN OWNED BY ann TO bob"
  })
  void aViewIsMaskedOnceItsOwnerMayNotReadTheTables(String kind, String loss) throws Exception {
    run(admin, "CREATE TABLE revised (email TEXT PRIMARY KEY, tenant TEXT)");
    run(admin, "INSERT INTO revised VALUES ('other', '5')");
    run(admin, "CREATE %s kept AS SELECT * FROM revised WHERE tenant::int = 5".formatted(kind));
    run(admin, "GRANT SELECT ON kept TO ann, bob; GRANT SELECT ON revised TO ann");
    run(admin, "GRANT CREATE ON SCHEMA public TO ann");
    String guess = "MATERIALIZED VIEW %1$s AS SELECT * FROM kept WHERE email = '%1$s'";
    run(ann, "CREATE " + guess.formatted("hidden"));
    run(ann, "CREATE " + guess.formatted("other"));
    run(ann, "CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM other");
    run(admin, loss);
    Connection owner = loss.startsWith("REASSIGN") ? bob : ann;
    assertThat(rows(owner, "TABLE other")).containsExactly("other|5");

    run(admin, "INSERT INTO revised VALUES ('hidden', 'six')");
    for (String view : List.of("hidden", "other", "above")) {
      assertThat(stateOf(owner, "TABLE " + view)).as(view).isEqualTo("22P02");
    }
    run(admin, "CREATE OR REPLACE " + guess.formatted("other"));
    assertThat(stateOf(owner, "TABLE other")).isEqualTo("22P02");
    run(admin, "DELETE FROM revised WHERE email = 'hidden'");
    assertThat(rows(owner, "TABLE above")).containsExactly("1");
  }

  /** Those of the next version that has any, without their versions. */
  private static List<String> nextChanges(Connection user) throws SQLException {
    List<String> changes = new ArrayList<>();
    while (true) {
      String change = rows(user, "FETCH 1 FROM c").getFirst().split("\\|", 3)[2];
      if (!change.startsWith("progress")) {
        changes.add(change);
      } else if (!changes.isEmpty()) {
        return changes;
      }
    }
  }

  @Test
  void sessionsEndAtAShortBarAndIdleOnesAtANewPassword() throws Exception {
    run(admin, "ALTER USER ann NOLOGIN; ALTER USER ann LOGIN; ALTER USER bob PASSWORD 'other'");
    while (!rows(admin, "SELECT 1 FROM pg_stat_activity WHERE usename IN ('ann', 'bob')")
        .isEmpty()) {
      Thread.sleep(100);
    }
    try (Connection again = CLUSTER.connect(1, login("ann"))) {
      assertThat(rows(again, "SELECT current_user")).containsExactly("ann");
    }
  }

  @Test
  void aSubscriptionEndsAtARevokeOfEverythingThatItHasSleptThrough() throws SQLException {
    run(admin, "GRANT pg_read_all_data TO ann");
    run(ann, "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE secret; FETCH 1 FROM c");
    run(admin, "REVOKE pg_read_all_data FROM ann; GRANT pg_read_all_data TO ann");
    assertThat(stateOf(ann, "FETCH 1 FROM c")).isEqualTo(DENIED);
  }

  @ParameterizedTest
  @CsvSource({
    "ALL ON revised, INSERT ON revised, ann, false",
    "ALL ON revised, UPDATE ON revised, ann, false",
    "ALL ON revised, ALL ON revised, PUBLIC, false",
    "pg_write_all_data, pg_write_all_data, ann, false",
    "ALL ON revised, DELETE ON revised, ann, true",
    "ALL ON revised, ALL ON pay, ann, true"
  })
  void aCopyEndsAtARevokeOfWhatItNeedsThoughAGrantFollows(
      String held, String revoked, String user, boolean isSaved) throws SQLException {
    run(
        admin,
        "CREATE TABLE revised (id INT PRIMARY KEY, rev INT NOT NULL) WITH (revision = 'rev')");
    run(admin, "GRANT %s TO %s".formatted(held, user));
    CopyManager copies = ann.unwrap(PGConnection.class).getCopyAPI();
    CopyIn load = copies.copyIn("COPY revised FROM STDIN");
    load.writeToCopy("1\t1\n".getBytes(UTF_8), 0, 4);
    run(admin, "REVOKE %1$s FROM %2$s; GRANT %1$s TO %2$s".formatted(revoked, user));
    if (isSaved) {
      load.endCopy();
    } else {
      assertThatThrownBy(load::endCopy).hasMessageContaining("permission denied");
    }
    load = copies.copyIn("COPY revised FROM STDIN");
    load.writeToCopy("2\t1\n".getBytes(UTF_8), 0, 4);
    load.endCopy();
    assertThat(rows(admin, "SELECT id FROM revised ORDER BY 1"))
        .isEqualTo(isSaved ? List.of("1", "2") : List.of("2"));
  }

  @Test
  void aDeleteThatIsDeniedFailsNoUpsertBesideIt() throws SQLException {
    run(admin, "GRANT INSERT, UPDATE ON pay TO ann");
    List<CompletableFuture<?>> writes;
    try (DunlinClient client =
        DunlinClient.connect(
            CLUSTER.nodes().addresses(),
            ClientOptions.DEFAULT.withLogin(login("ann")).withLinger(Duration.ofMinutes(1)))) {
      TableWriter pay = client.table("pay");
      writes = List.of(pay.upsert(2, 20), pay.delete(1), pay.upsert(3, 30), pay.upsert(4, 40));
    }
    assertThat(writes.stream().map(CompletableFuture::isCompletedExceptionally))
        .containsExactly(false, true, false, false);
    assertThat(rows(admin, "SELECT id FROM pay ORDER BY 1")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void noViewPassesForACatalogAndNoActivityShowsAKey() throws SQLException {
    run(admin, "GRANT SELECT ON pay TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(ann, "CREATE VIEW pg_stat_activity AS SELECT 'forged' AS query FROM pay");
    assertDenied(
        ann,
        "CREATE SINK s FROM pay WITH (brokers = '127.0.0.1:1', topic = 't', ssl_key = 'PRIVATE')");
    assertThat(rows(admin, "SELECT query FROM pg_stat_activity WHERE usename = 'ann'"))
        .singleElement()
        .asString()
        .isEqualTo("CREATE SINK s FROM pay WITH (brokers = ...");
    assertThat(rows(ann, "TABLE public.pg_stat_activity")).containsExactly("forged");
    run(ann, "CREATE VIEW pg_type AS TABLE pay");
    assertThat(rows(bob, "SELECT typname FROM pg_type WHERE oid = 23")).containsExactly("int4");
    run(admin, "CREATE TABLE pg_settings (setting TEXT); GRANT ALL ON public.pg_settings TO bob");
    assertThat(stateOf(bob, "UPDATE pg_settings SET setting = 'on'")).isEqualTo("0A000");
    run(admin, "DROP TABLE public.pg_settings");
  }

  @Test
  void nothingReadsARelationThatWasNotGranted() throws SQLException {
    run(admin, "GRANT ALL ON pay TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(
        admin,
        "CREATE MATERIALIZED VIEW words AS SELECT word FROM secret; CREATE VIEW plain AS TABLE secret");
    assertDenied(
        ann,
        """
        TABLE secret; TABLE public.words; TABLE plain; SELECT word::int FROM secret; SELECT count(*) FROM secret
        SELECT * FROM pay WHERE EXISTS (SELECT 1 FROM secret); WITH s AS (TABLE secret) SELECT 1
        SUBSCRIBE secret; SUBSCRIBE words AFTER 1; COPY secret TO STDOUT; COPY (SUBSCRIBE words) TO STDOUT
        DECLARE c CURSOR WITH HOLD FOR TABLE secret; PREPARE p AS TABLE secret
        EXPLAIN words; EXPLAIN SELECT * FROM secret; EXPLAIN CREATE MATERIALIZED VIEW v AS TABLE secret
        CREATE VIEW v AS TABLE secret; CREATE MATERIALIZED VIEW v AS TABLE plain
        INSERT INTO pay SELECT 2, length(word) FROM secret; UPDATE pay SET amount = 1 FROM secret
        DELETE FROM pay USING secret; TABLE dunlin.hot_keys; TABLE dunlin.nodes; TABLE dunlin.shards\
        """);
    for (String table :
        List.of("dunlin.queries", "dunlin.query_versions", "pg_matviews", "pg_views")) {
      assertThat(rows(ann, "SELECT * FROM " + table)).as(table).isEmpty();
      assertThat(rows(admin, "SELECT * FROM " + table)).as(table).hasSize(1);
    }
    assertThat(rows(ann, "SELECT DISTINCT table_name FROM information_schema.columns"))
        .containsExactly("pay");
    assertThat(rows(ann, "TABLE dunlin.users")).containsExactly("ann|t|f|t|f|f");

    run(admin, "GRANT SELECT ON plain, words TO PUBLIC; GRANT pg_read_all_data TO bob");
    assertThat(rows(ann, "SELECT * FROM plain, words")).containsExactly("1|hidden|hidden");
    assertThat(rows(ann, "EXPLAIN words"))
        .isNotEmpty()
        .noneMatch(line -> line.contains("operator"));
    assertThat(rows(bob, "TABLE secret")).containsExactly("1|hidden");
    assertDenied(ann, "TABLE secret; SELECT * FROM plain, secret");
  }

  @Test
  void onlyAnAdministratorMakesANodeConnectOut() throws Exception {
    run(
        admin,
        "GRANT ALL ON pay TO ann; GRANT pg_read_all_data TO ann; GRANT CREATE ON SCHEMA public TO ann");
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertDenied(
          ann,
          """
          CREATE SOURCE s INTO pay WITH (%1$s); CREATE SINK s FROM pay WITH (%1$s)
          DROP SINK IF EXISTS s; TABLE dunlin.sources; TABLE dunlin.sinks\
          """
              .formatted("topic = 't', brokers = '127.0.0.1:" + broker.getLocalPort() + "'"));
      broker.setSoTimeout(1);
      assertThatThrownBy(broker::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void readingWritingCreatingAndAdministeringAreApart() throws Exception {
    run(
        admin,
        "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann; GRANT pg_write_all_data TO bob");
    assertDenied(
        ann,
        "INSERT INTO pay VALUES (2, 2); UPDATE pay SET amount = 0; DELETE FROM pay; COPY pay FROM STDIN");
    run(bob, "INSERT INTO pay VALUES (2, 20)");
    assertDenied(
        bob,
        """
        TABLE pay; INSERT INTO pay VALUES (3, 3) RETURNING *; UPDATE pay SET amount = 1 / (amount - 10) WHERE id = 1
        DELETE FROM pay WHERE id = 1 AND amount = 10; INSERT INTO pay VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = pay.amount\
        """);
    for (Connection user : List.of(ann, bob)) {
      assertDenied(
          user,
          """
          TRUNCATE pay; CREATE VIEW v AS SELECT 1; CREATE MATERIALIZED VIEW v AS TABLE pay; CREATE TABLE t (id INT)
          CREATE TABLE t AS SELECT 1 AS one; ALTER TABLE pay ADD x INT; DROP TABLE pay; CREATE USER eve; DROP USER ann
          ALTER USER CURRENT_USER SUPERUSER; ALTER USER admin PASSWORD 'x'; GRANT ALL ON pay TO ann, bob
          GRANT pg_read_all_data TO bob; REVOKE ALL ON pay FROM ann; REASSIGN OWNED BY ann TO bob\
          """);
    }
    assertThat(rows(ann, "TABLE pay ORDER BY id")).containsExactly("1|10", "2|20");

    run(
        admin,
        "CREATE TABLE revised (id INT PRIMARY KEY, rev INT NOT NULL) WITH (revision = 'rev'); GRANT INSERT ON revised TO ann");
    assertDenied(
        ann, "INSERT INTO revised VALUES (1, 1); TABLE revised; ALTER USER bob PASSWORD 'x'");
    run(admin, "ALTER USER ann SUPERUSER");
    run(ann, "TRUNCATE pay; REVOKE pg_write_all_data FROM bob");
    assertDenied(bob, "INSERT INTO pay VALUES (3, 30)");
  }

  @Test
  void anAnalystChangesOnlyItsOwnViews() throws SQLException {
    run(admin, "GRANT SELECT ON pay TO ann, bob; GRANT CREATE ON SCHEMA public TO ann, bob");
    run(
        ann,
        "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM pay; CREATE VIEW plain AS TABLE pay");
    assertDenied(bob, "TABLE total");
    run(admin, "GRANT ALL ON total, plain TO bob");
    run(bob, "CREATE MATERIALIZED VIEW twice AS SELECT 2 * sum AS sum FROM total");
    assertDenied(
        bob,
        """
        CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) AS sum FROM pay; DROP MATERIALIZED VIEW total CASCADE
        CREATE OR REPLACE VIEW plain AS TABLE pay; DROP VIEW plain\
        """);
    assertDenied(ann, "DROP MATERIALIZED VIEW total CASCADE; GRANT SELECT ON total TO PUBLIC");
    run(ann, "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(amount + 1) FROM pay");
    assertThat(rows(bob, "TABLE twice")).containsExactly("22");

    run(admin, "REVOKE SELECT ON pay FROM ann");
    assertDenied(
        ann,
        "TABLE total; TABLE plain; SUBSCRIBE total; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT 1::bigint AS sum");
    assertDenied(bob, "TABLE twice");
    assertThat(stateOf(admin, "DROP USER ann")).isEqualTo(SqlState.DEPENDENTS_EXIST);
    run(admin, "REASSIGN OWNED BY ann TO admin; DROP USER ann");
    assertThat(rows(bob, "TABLE twice")).containsExactly("22");

    run(admin, "DROP VIEW plain; CREATE VIEW plain AS TABLE secret");
    assertDenied(bob, "TABLE plain");
  }

  @Test
  void aViewDoesNotComeToReadARelationThatWasNamedLater() throws SQLException {
    run(admin, "GRANT SELECT ON secret TO ann; GRANT CREATE ON SCHEMA public TO ann");
    run(
        ann,
        "CREATE VIEW counted AS SELECT count(*) FROM pg_matviews; CREATE VIEW pg_matviews AS TABLE secret");
    run(admin, "REVOKE SELECT ON secret FROM ann");
    assertThat(rows(ann, "TABLE counted")).containsExactly("0");
    run(ann, "DROP VIEW counted");
  }

  @Test
  void aRevokeEndsWhatIsOpen() throws Exception {
    run(admin, "GRANT SELECT, INSERT ON pay TO ann");
    run(ann, "PREPARE p AS TABLE pay; DECLARE c CURSOR WITH HOLD FOR TABLE pay");
    try (Connection following = CLUSTER.connect(2, login("ann"));
        Connection loading = CLUSTER.connect(2, login("ann"));
        DunlinClient client = client("ann")) {
      CopyOut feed =
          following
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE pay) TO STDOUT");
      assertThat(new String(feed.readFromCopy(), UTF_8)).contains("insert");
      CopyIn load = loading.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY pay FROM STDIN");
      load.writeToCopy("5\t5\n".getBytes(UTF_8), 0, 4);
      Subscriber subscriber = client.subscribe("pay");
      assertThat(subscriber.next().rows().size()).isOne();

      run(admin, "REVOKE ALL ON pay FROM ann; INSERT INTO pay VALUES (2, 20)");
      assertThatThrownBy(
              () -> {
                while (!new String(feed.readFromCopy(), UTF_8).contains("insert")) {}
              })
          .hasMessageContaining("permission denied");
      assertThatThrownBy(
              () -> {
                while (subscriber.next().rows().isEmpty()) {}
              })
          .hasMessageContaining("permission denied");
      assertThatThrownBy(load::endCopy).hasMessageContaining("permission denied");
    }
    assertDenied(ann, "EXECUTE p; FETCH ALL c");
    assertThat(rows(admin, "SELECT id FROM pay ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void aDropOrANewPasswordEndsSessions() throws Exception {
    run(admin, "GRANT SELECT ON pay TO ann");
    try (DunlinClient client = client("ann")) {
      Subscriber subscriber = client.subscribe("pay");
      assertThat(subscriber.next().rows().size()).isOne();
      run(
          admin,
          "DROP USER ann; CREATE USER ann PASSWORD 'other'; GRANT SELECT ON pay TO ann; INSERT INTO pay VALUES (2, 20)");
      assertThat(stateOf(ann, "TABLE pay")).isEqualTo("57P01");
      assertThatThrownBy(
              () -> {
                while (subscriber.next().rows().isEmpty()) {}
              })
          .isInstanceOf(SqlException.class);
    }

    try (Connection second = CLUSTER.connect(0, login("bob"))) {
      // As psql's \password does, this sends a verifier and not the password.
      bob.unwrap(PGConnection.class)
          .alterUserPassword("bob", "fresh".toCharArray(), "scram-sha-256");
      assertThat(rows(bob, "SELECT current_user")).containsExactly("bob");
      assertThat(stateOf(second, "SELECT 1")).isEqualTo("57P01");
    }
    assertThatThrownBy(() -> CLUSTER.connect(0, login("bob")))
        .hasMessageContaining("authentication failed");
    CLUSTER.connect(0, login("bob", "fresh")).close();
    run(admin, "ALTER USER bob NOLOGIN");
    assertThat(stateOf(bob, "SELECT 1")).isEqualTo("57P01");
    assertThatThrownBy(() -> CLUSTER.connect(0, login("bob", "fresh")))
        .hasMessageContaining("not permitted");
  }

  @Test
  void theJavaClientIsHeldToTheSameGrants() throws Exception {
    run(admin, "GRANT INSERT, UPDATE ON pay TO ann");
    try (DunlinClient client = client("ann")) {
      client.table("pay").upsert(2, 20).join();
      assertThatThrownBy(() -> client.table("pay").delete(1).join())
          .hasMessageContaining("permission denied");
      assertThatThrownBy(() -> client.subscribe("pay").next())
          .hasMessageContaining("permission denied");
      assertThatThrownBy(() -> client.describe("secret")).hasMessageContaining("permission denied");
    }
    String address = CLUSTER.nodes().addresses().getFirst();
    for (Request request :
        List.of(
            new Request.Status(),
            new Request.Drain(new NodeId(0)),
            new Request.Remove(new NodeId(0), true))) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(0))) {
        Handshake.Streams streams = Handshake.open(socket, Optional.of(login("ann")));
        Frames.write(request.encode(1), streams.output());
        streams.output().flush();
        WireReader frame = new WireReader(Frames.read(streams.input(), Frames.RESPONSE_BYTES_MAX));
        assertThat(frame.readLong()).isOne();
        assertThat(((Response.Failed) Response.decode(frame)).error().state()).isEqualTo(DENIED);
      }
    }
    assertThat(
            DunlinClient.status(address, Optional.of(CLUSTER.admin()), Duration.ofSeconds(30))
                .members())
        .hasSize(3);
    assertThat(rows(admin, "SELECT id FROM pay ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void eachUserHasItsOwnWriteIds() throws SQLException {
    run(admin, "CREATE TABLE revised (who TEXT); GRANT INSERT ON revised TO PUBLIC");
    for (Connection user : List.of(ann, bob, admin, ann, bob, admin)) {
      run(user, "SET write_id = 'till:1'; INSERT INTO revised VALUES (current_user)");
    }
    assertThat(rows(admin, "TABLE revised ORDER BY 1")).containsExactly("admin", "ann", "bob");
  }

  @Test
  void usersOutliveARestartAndTheirPasswordsAreNowhere() throws Exception {
    run(admin, "GRANT SELECT ON pay TO ann");
    for (String sql :
        List.of(
            "CREATE USER eve PASSWORD hunter2",
            "CREATE USER eve 'hunter2'",
            "CREATE USER ann PASSWORD 'hunter2'")) {
      assertThatThrownBy(() -> run(admin, sql)).hasMessageNotContaining("hunter2");
    }
    CLUSTER.nodes().stopAll();
    try (Stream<Path> files = Files.walk(CLUSTER.credentials().getParent())) {
      StringBuilder all = new StringBuilder();
      for (Path file :
          files
              .filter(path -> Files.isRegularFile(path) && !path.startsWith(CLUSTER.credentials()))
              .toList()) {
        all.append(
            new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).replace("\0", ""));
      }
      assertThat(all.indexOf("SCRAM-SHA-256$")).isNotNegative();
      assertThat(List.of("ann-p", "hunter2")).allMatch(secret -> all.indexOf(secret) < 0);
    } finally {
      CLUSTER.nodes().startStopped();
    }
    try (Connection again = CLUSTER.connect(2, login("ann"))) {
      assertThat(rows(again, "TABLE pay")).containsExactly("1|10");
      assertThat(rows(again, "TABLE dunlin.grants")).containsExactly("pay|ann|SELECT");
      assertDenied(again, "TABLE secret");
    }
  }

  @Test
  void aPasswordCanBeCheckedWithoutScram() {
    Logins logins = new Logins(CLUSTER.nodes().database(1), Optional.of(Verifier.of("root")));
    assertThat(
            logins
                .withPassword("ann", InetAddress.getLoopbackAddress(), "ann-pässword")
                .user()
                .has(Power.SUPERUSER))
        .isFalse();
    assertThat(logins.withPassword("admin", InetAddress.getLoopbackAddress(), "root").user())
        .isEqualTo(User.ADMIN);
    for (String user : List.of("ann", "admin", "nobody")) {
      assertThatThrownBy(
              () -> logins.withPassword(user, InetAddress.getLoopbackAddress(), "bob-pässword"))
          .hasMessageContaining("authentication failed");
    }
  }

  /** {@code statements} are apart by semicolons or lines. */
  private static void assertDenied(Connection user, String statements) {
    for (String sql : statements.split("[;\n]", -1)) {
      assertThatThrownBy(() -> run(user, sql), "%s", sql)
          .as(sql)
          .isInstanceOfSatisfying(
              SQLException.class,
              error -> assertThat(error.getSQLState()).as(sql + ": " + error).isEqualTo(DENIED));
    }
  }

  private static Login login(String user) {
    return login(user, user + "-pässword");
  }

  private static Login login(String user, String password) {
    return new Login(user, password, CLUSTER.credentials().resolve(Login.ROOT_FILE));
  }

  private static DunlinClient client(String user) {
    return DunlinClient.connect(
        CLUSTER.nodes().addresses(), ClientOptions.DEFAULT.withLogin(login(user)));
  }
}
