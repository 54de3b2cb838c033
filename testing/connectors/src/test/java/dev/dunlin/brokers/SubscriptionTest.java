package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Subscriptions to a real PostgreSQL, whose own tables say what is right. */
@Timeout(300)
class SubscriptionTest {
  private static final AtomicLong NAMES = new AtomicLong();
  private static final String LARGE =
      "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)";

  @TempDir private static Path folder;
  private static PostgresServer server;
  private static LocalCluster cluster;

  private Subscribed pair;

  @BeforeAll
  static void start() throws Exception {
    server = PostgresServer.separate();
    cluster = Subscribed.startCluster(folder.resolve("cluster"), 3, 512);
  }

  @AfterAll
  static void stop() {
    cluster.nodes().forEach(NodeProcess::kill);
  }

  @BeforeEach
  void connect() throws Exception {
    pair = new Subscribed(server, cluster, "t" + NAMES.incrementAndGet());
  }

  @AfterEach
  void drop() throws Exception {
    pair.here("DROP SUBSCRIPTION IF EXISTS @_s");
    assertThat(
            pair.there(
                "SELECT 1 FROM pg_replication_slots WHERE NOT temporary AND database = current_database()"))
        .isEmpty();
  }

  @Test
  void valuesOfEveryTypeArriveInTheSnapshotAndInChanges() throws Exception {
    pair.there(
        """
        CREATE TABLE @ (id int, "Odd ""Name" uuid, b bool, s smallint, l bigint, n numeric(12, 2), w numeric,
          r real, d float8, t text, v varchar(5), day date, at timestamp(3), tz timestamptz, i interval, j jsonb,
          twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY ("Odd ""Name", id));
        CREATE TABLE @_other (code char(3) PRIMARY KEY, raw bytea, list int[])\
        """);
    pair.here("CREATE TABLE @_other (code TEXT PRIMARY KEY, raw TEXT, list TEXT)");
    String insert =
        """
        INSERT INTO @ VALUES (%1$d, gen_random_uuid(), true, -3, -9223372036854775808, 12.30, 1.2300000000000000000001,
          0.1, 0.1::float8 + 0.2, E'a\\tb\\n\\\\N\\013 é', 'ab  ', '2027-01-31', '2027-01-31 01:02:03.456',
          '2027-01-31 01:02:03+05:30', '1 mon -2 days 00:00:03.5', '{"a": [1, null]}');
        INSERT INTO @ (id, "Odd ""Name", t, d) VALUES (-%1$d, gen_random_uuid(), '', 'NaN');
        INSERT INTO @_other VALUES ('%1$d', '\\x00ff', '{1,NULL}')\
        """;
    pair.there(insert.formatted(1));
    pair.subscribe("@, @_other");
    String all =
        "SELECT id, \"Odd \"\"Name\", b, s, l, n, w, r, d, t, v, day, at, tz, i, j FROM @ ORDER BY id";
    pair.awaitSame(all);
    pair.there(
        insert.formatted(2) + "; UPDATE @ SET id = 7 WHERE id = 1; DELETE FROM @ WHERE id = -1");
    pair.awaitSame(all);
    pair.awaitSame("SELECT * FROM @_other ORDER BY 1");
  }

  @ParameterizedTest
  @CsvSource({"DEFAULT", "FULL"})
  void largeValuesThatAnUpdateLeavesOutAreKept(String identity) throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, n int, a text, b text); ALTER TABLE @ REPLICA IDENTITY "
            + identity);
    pair.there(
        "INSERT INTO @ SELECT i, 0, i || %1$s, -i || %1$s FROM generate_series(1, 4) i"
            .formatted(LARGE));
    pair.subscribe("@");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    pair.there(
        """
        UPDATE @ SET n = 1; UPDATE @ SET id = 9 WHERE id = 1; UPDATE @ SET id = 1 WHERE id = 2;
        UPDATE @ SET id = 2, a = 'short' WHERE id = 9; DELETE FROM @ WHERE id = 3;
        INSERT INTO @ VALUES (3, 0, 'new' || %s, NULL); UPDATE @ SET n = n + 1\
        """
            .formatted(LARGE));
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
  }

  @Test
  void partitionsAndTruncatesAreFollowed() throws Exception {
    pair.there(
        """
        CREATE TABLE @ (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF @ FOR VALUES FROM (0) TO (10);
        CREATE TABLE @_plain (id int PRIMARY KEY); INSERT INTO @ VALUES (1, 1), (2, 2); INSERT INTO @_plain VALUES (1)\
        """);
    pair.subscribe("@, @_plain");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    pair.there(
        "CREATE TABLE high PARTITION OF @ FOR VALUES FROM (10) TO (20); UPDATE @ SET id = 11 WHERE id = 1");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    // The reader then finds the catalog as it is after the last of several truncates.
    pair.here("ALTER SUBSCRIPTION @_s DISABLE");
    pair.awaitState("paused", "");
    for (int round = 3; round < 6; round++) {
      pair.there(
          "INSERT INTO @ VALUES (9, 9); TRUNCATE @, @_plain; INSERT INTO @ VALUES (%1$d, 0); INSERT INTO @_plain VALUES (%1$d)"
              .formatted(round));
    }
    pair.here("ALTER SUBSCRIPTION @_s ENABLE");
    pair.awaitSame("SELECT * FROM @, @_plain ORDER BY 1");
  }

  @Test
  void aTransactionLargerThanAnEpochShowsWhole() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, n int); INSERT INTO @ SELECT generate_series(1, 70000), 1");
    pair.subscribe("@");
    String totals = "SELECT count(*), coalesce(sum(n), 0) FROM @";
    Set<List<String>> seen = new HashSet<>();
    for (String after : List.of("70000|70000", "70000|140000")) {
      Rig.await(
          () -> {
            List<String> now = pair.here(totals);
            seen.add(now);
            return now;
          },
          List.of(after));
      pair.there("UPDATE @ SET n = 2 WHERE n = 1");
    }
    assertThat(seen).isSubsetOf(List.of("0|0"), List.of("70000|70000"), List.of("70000|140000"));
  }

  @Test
  void writesToOtherTablesDoNotPileUpAsWal() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY); CREATE TABLE other (id int)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    pair.there("INSERT INTO other SELECT generate_series(1, 1000)");
    String end = pair.there("SELECT pg_current_wal_lsn()").getFirst();
    Rig.await(
        () ->
            pair.there(
                "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE database = current_database()"
                    .formatted(end)),
        List.of("t"));
    assertThat(pair.metrics())
        .contains(pair.named("dunlin_subscription_state{state=\"running\",subscription=\"@_s\"} 1"))
        .contains(pair.named("dunlin_subscription_lag_bytes{subscription=\"@_s\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          was altered, and the table rewritten | ALTER TABLE @ ALTER n TYPE int USING n * 100
          publication p was altered | ALTER PUBLICATION p DROP TABLE @; UPDATE @ SET n = 5; ALTER PUBLICATION p ADD TABLE @
          publication p was altered | ALTER PUBLICATION p SET (publish = ''); UPDATE @ SET n = 5; ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate')
          was truncated or rewritten | TRUNCATE low
          was dropped or detached | DROP TABLE low
          was dropped or detached | CREATE TABLE brief PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (30, 1); DROP TABLE brief
          was truncated or rewritten | CREATE TABLE late PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (30, 1); TRUNCATE late
          has lacked its primary key | ALTER TABLE low ALTER n SET NOT NULL; CREATE UNIQUE INDEX i ON low (n); ALTER TABLE low REPLICA IDENTITY USING INDEX i; UPDATE low SET id = 2; ALTER TABLE low REPLICA IDENTITY DEFAULT
          is gone | SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()
          there is a gap | UPDATE @ SET n = 5; SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE database = current_database()
          """)
  void whatIsNotSentStallsItUntilARefresh(String error, String statements) throws Exception {
    pair.there(
        """
        CREATE TABLE @ (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF @ FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF @ FOR VALUES FROM (10) TO (20); INSERT INTO @ VALUES (1, 1), (11, 1)\
        """);
    pair.subscribe("@");
    checkStall(error, statements);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          may have been unlogged | ALTER TABLE @ SET UNLOGGED; UPDATE @ SET n = 5; ALTER TABLE @ SET LOGGED
          was dropped or renamed | ALTER TABLE @ ADD x int; UPDATE @ SET x = 5; ALTER TABLE @ DROP x
          was dropped or renamed | ALTER TABLE @ ADD x int; UPDATE @ SET x = 5; ALTER TABLE @ DROP x; ALTER TABLE @ ADD x int
          was dropped or renamed | ALTER TABLE @ RENAME n TO t; ALTER TABLE @ RENAME m TO n; ALTER TABLE @ RENAME t TO m; UPDATE @ SET n = 5; ALTER TABLE @ RENAME n TO t; ALTER TABLE @ RENAME m TO n; ALTER TABLE @ RENAME t TO m
          a key or a type | ALTER TYPE pair DROP ATTRIBUTE b
          a key or a type | SET timezone = 'UTC'; ALTER TABLE @ ALTER at TYPE timestamptz
          a key or a type | ALTER TABLE @ REPLICA IDENTITY FULL; ALTER TABLE @ DROP CONSTRAINT @_pkey; INSERT INTO @ VALUES (1, 9); DELETE FROM @ WHERE n = 9; ALTER TABLE @ ADD PRIMARY KEY (id)
          """)
  void aChangeOfSchemaThatLeavesLittleTraceStallsIt(String error, String statements)
      throws Exception {
    pair.there(
        """
        CREATE TYPE pair AS (a int, b int);
        CREATE TABLE @ (id int PRIMARY KEY, n int, m int, p pair, at timestamp);
        INSERT INTO @ VALUES (1, 1), (11, 1); CREATE PUBLICATION p FOR ALL TABLES\
        """);
    pair.here("CREATE TABLE @ (id int PRIMARY KEY, n int, m int, p text, at text, x int)");
    pair.subscribeToExisting("@");
    pair.awaitState("running", "");
    pair.there(
        "TRUNCATE @; INSERT INTO @ VALUES (1, 1, 0, NULL, NULL), (11, 1, 0, (1, 2), '2027-01-01')");
    pair.awaitSame("SELECT m FROM @");
    checkStall(error, statements);
  }

  private void checkStall(String error, String statements) throws Exception {
    String rows = "SELECT id, n FROM @ ORDER BY 1";
    pair.awaitState("running", "");
    pair.here("ALTER SUBSCRIPTION @_s DISABLE");
    Rig.await(
        () ->
            pair.there(
                "SELECT active FROM pg_replication_slots WHERE database = current_database()"),
        List.of("f"));
    try (Connection connection = pair.connectThere()) {
      for (String statement : statements.split(";", -1)) {
        Rig.rows(connection, pair.named(statement));
      }
    }
    pair.there("INSERT INTO @ VALUES (12, 2)");
    pair.here("ALTER SUBSCRIPTION @_s ENABLE");
    pair.awaitState("stalled", error + "%REFRESH PUBLICATION");
    assertThat(pair.here(rows)).containsExactly("1|1", "11|1");

    pair.here("ALTER SUBSCRIPTION @_s REFRESH PUBLICATION");
    pair.awaitSame(rows);
    pair.there("INSERT INTO @ VALUES (13, 3)");
    pair.awaitSame(rows);
  }

  @ParameterizedTest
  @CsvSource({"''", "PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF @ DEFAULT"})
  void anAddedColumnStallsItUntilItIsAddedHere(String layout) throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY) %s; INSERT INTO @ VALUES (1)".formatted(layout));
    pair.subscribe("@");
    pair.awaitSame("SELECT * FROM @");
    pair.there("ALTER TABLE @ ADD late int DEFAULT 7; INSERT INTO @ VALUES (2, 8)");
    pair.awaitState("stalled", "the column \"late\"");
    pair.here("ALTER TABLE @ ADD late int DEFAULT 7");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");

    pair.here("ALTER TABLE @ ADD early text DEFAULT 'x'");
    pair.there("INSERT INTO @ VALUES (3, 9)");
    pair.there("ALTER TABLE @ ADD early text DEFAULT 'x'; INSERT INTO @ VALUES (4, 0, 'y')");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          the type point | CREATE TABLE @ (id int PRIMARY KEY, p point) | SELECT 1
          has no primary key | CREATE TABLE @ (id int) | SELECT 1
          is deferrable | CREATE TABLE @ (id int PRIMARY KEY DEFERRABLE) | SELECT 1
          is not empty | CREATE TABLE @ (id int PRIMARY KEY) | CREATE TABLE @ (id int PRIMARY KEY); INSERT INTO @ VALUES (1)
          has another type | CREATE TABLE @ (id int PRIMARY KEY, n numeric(9, 3)) | CREATE TABLE @ (id int PRIMARY KEY, n numeric(9, 2))
          """)
  void aTableThatCannotBeFollowedIsRefused(String error, String there, String here)
      throws Exception {
    pair.there(there);
    pair.here(here);
    assertThatThrownBy(() -> pair.subscribe("@")).hasMessageContaining(error);
  }

  @Test
  void itsPasswordIsNeverShownAndOnlyAnAdministratorDefinesIt() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY)");
    pair.subscribe("@");
    String uri =
        "postgresql://%s:%s@%s:%s/%s"
            .formatted(
                pair.login("PGUSER"),
                pair.login("PGPASSWORD"),
                pair.login("PGHOST"),
                pair.login("PGPORT"),
                pair.login("PGDATABASE"));
    pair.here("ALTER SUBSCRIPTION @_s CONNECTION '%s'".formatted(uri.replace("@", "@@")));
    pair.there("INSERT INTO @ VALUES (1)");
    pair.awaitSame("SELECT * FROM @");
    assertThat(pair.here("SELECT * FROM dunlin.subscriptions").toString())
        .doesNotContain(pair.login("PGPASSWORD"));
    for (String wrong :
        List.of(
            "CONNECTION 'hunter2' PUBLICATION p",
            "'hunter2'",
            "CONNECTION 'host=h user=u hunter2=1' PUBLICATION p")) {
      assertThatThrownBy(() -> pair.here("CREATE SUBSCRIPTION other " + wrong))
          .hasMessageNotContaining("hunter2");
    }
    assertThatThrownBy(() -> pair.here("DROP TABLE @ CASCADE")).hasMessageContaining("fills it");
    assertThatThrownBy(() -> pair.here("BEGIN; DROP SUBSCRIPTION @_s"))
        .hasMessageContaining("transaction block");
    pair.here("CREATE USER @_user PASSWORD 'a long password'");
    assertThatThrownBy(
            () -> pair.hereAs("@_user&password=a long password", "DROP SUBSCRIPTION @_s"))
        .hasMessageContaining("permission denied");
  }
}
