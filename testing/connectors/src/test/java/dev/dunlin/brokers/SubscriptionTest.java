package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.core.Hashing;
import dev.dunlin.testkit.PostgresServer;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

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

  @Test
  void aMissingTableIsMadeInItsSchemaAndKeepsItsPadding() throws Exception {
    pair.there(
        "CREATE SCHEMA @_pay; CREATE TABLE @ (id serial PRIMARY KEY); CREATE TABLE @_pay.@ (code char(3) PRIMARY KEY, at time(2), doc json, raw bytea); GRANT USAGE ON SCHEMA @_pay TO PUBLIC");
    String insert =
        "INSERT INTO @ DEFAULT VALUES; INSERT INTO @_pay.@ VALUES ('%s', '24:00', '{\"a\":  1}', '\\x00ff')";
    pair.there(insert.formatted("a"));
    pair.subscribe("@, @_pay.@");
    pair.awaitSame("TABLE @");
    pair.there(insert.formatted("bc"));
    pair.awaitSame("SELECT * FROM @_pay.@, public.@ ORDER BY code, id");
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
  void updatesThatLeaveOutLargeValuesShareVersions() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, n int, a text)");
    pair.there(
        "INSERT INTO @ SELECT i, 0, i || %s FROM generate_series(1, 100) i".formatted(LARGE));
    pair.subscribe("@");
    disable();
    pair.there(
        "DO 'BEGIN FOR i IN 1..100 LOOP UPDATE @ SET n = 1 WHERE id = i; COMMIT; END LOOP; END'");
    try (SinkMigrationsTest.Hook hook = new SinkMigrationsTest.Hook()) {
      pair.here(
          "CREATE SINK @_w FROM @ WITH (url = '%s', snapshot = 'false')".formatted(hook.url()));
      pair.here("ALTER SUBSCRIPTION @_s ENABLE");
      pair.awaitSame("SELECT sum(n), sum(length(a)) FROM @");
      Callable<List<Long>> versions =
          () ->
              hook.bodies.stream()
                  .flatMap(body -> body.get("changes").valueStream())
                  .map(change -> change.get("_version").asLong())
                  .toList();
      Rig.await(() -> versions.call().size() >= 100, true);
      assertThat(Set.copyOf(versions.call())).hasSizeLessThan(50);
      pair.here("DROP SINK @_w");
    }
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
    awaitConfirmed();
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
          the truncate of a partition | BEGIN; CREATE TABLE late PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (30, 1); TRUNCATE late; COMMIT
          the truncate of a partition | BEGIN; SAVEPOINT s; CREATE TABLE late PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (30, 1), (31, 1); TRUNCATE late; INSERT INTO @ VALUES (30, 2); COMMIT
          the truncate of a partition | BEGIN; TRUNCATE @; INSERT INTO @ VALUES (2, 1), (14, 1); TRUNCATE low; COMMIT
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          the rename of a label | mood | 'new' | ALTER TYPE mood RENAME VALUE 'new' TO 'glad'
          the rename of a label | mood | 'new' | ALTER TYPE mood RENAME VALUE 'new' TO 'glad'; ALTER TYPE mood ADD VALUE 'new'
          the rename of a label | moods | '{calm,new}' | ALTER TYPE mood RENAME VALUE 'new' TO 'glad'
          a key or a type | wrapped | ROW('new') | ALTER TYPE mood RENAME VALUE 'new' TO 'glad'
          a label that was renamed | mood | 'calm' | ALTER TYPE mood RENAME VALUE 'calm' TO 'glad'; ALTER TYPE mood RENAME VALUE 'new' TO 'calm'
          """)
  void aLabelThatIsRenamedBetweenTwoLooksStallsIt(
      String error, String type, String value, String renames) throws Exception {
    pair.there(
        """
        CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN moods AS mood[]; CREATE TYPE wrapped AS (m mood);
        CREATE TABLE @ (id int PRIMARY KEY, n int, v %s); INSERT INTO @ VALUES (1, 1), (11, 1)\
        """
            .formatted(type));
    pair.here("CREATE TABLE @ (id int PRIMARY KEY, n int, v text)");
    pair.subscribe("@");
    checkStall(
        error,
        "ALTER TYPE mood ADD VALUE 'new'; UPDATE @ SET v = %s; %s".formatted(value, renames));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE @ ALTER n TYPE int USING n * 100
          DROP TABLE low
          TRUNCATE low
          ALTER TABLE @ DETACH PARTITION low
          ALTER TABLE @ ADD x int DEFAULT 5
          """)
  void noPartShowsOfATransactionThatAlsoChangesRowsWithNoEvent(String silent) throws Exception {
    pair.there(
        """
        CREATE TABLE @ (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE @_other (id int PRIMARY KEY);
        CREATE TABLE low PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (1, 1)\
        """);
    pair.subscribe("@, @_other");
    pair.awaitState("running", "");
    // The stream has then described this table, and does not do so again.
    pair.there("INSERT INTO @_other VALUES (1)");
    pair.awaitSame("TABLE @_other");
    pair.there(silent + "; INSERT INTO @_other VALUES (2)");
    pair.awaitState("stalled", "");
    assertThat(pair.here("TABLE @_other")).containsExactly("1");
  }

  @Test
  void aMigrationThatWaitsForAStandbyIsJudgedOnceItShows() throws Exception {
    pair = new Subscribed(PostgresServer.separate(), cluster, "t" + NAMES.incrementAndGet());
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, n int)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    pair.there("INSERT INTO @ VALUES (1, 5)");
    pair.awaitSame("TABLE @");

    setStandbys("absent");
    FutureTask<List<String>> migration =
        new FutureTask<>(() ->
            pair.there(
                "ALTER TABLE @ ALTER n TYPE int USING n * 100; INSERT INTO @ VALUES (2, 700)"));
    Thread.startVirtualThread(migration);
    pair.awaitState("stalled", "waits for a standby");
    setStandbys("");
    migration.get();
    pair.awaitState("stalled", "rewritten");
    assertThat(pair.here("TABLE @")).containsExactly("1|5");
  }

  private void setStandbys(String names) throws Exception {
    pair.there("ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names));
    pair.there("SELECT pg_reload_conf()");
    Rig.await(() -> pair.there("SHOW synchronous_standby_names"), List.of(names));
    // Commits go by what the checkpointer has read.
    pair.there("CHECKPOINT");
  }

  @Test
  void itIsNeverASynchronousStandby() throws Exception {
    pair = new Subscribed(PostgresServer.separate(), cluster, pair.named("@"));
    pair.there("CREATE TABLE @ (id int PRIMARY KEY)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    setStandbys("*");
    FutureTask<?> write = new FutureTask<>(() -> pair.there("INSERT INTO @ VALUES (1)"));
    Thread.startVirtualThread(write);
    pair.awaitState("stalled", "Name the real standbys");
    Rig.await(() -> pair.there("SELECT FROM pg_stat_replication"), List.of());
    assertThat(write.state()).isEqualTo(Future.State.RUNNING);
    setStandbys("");
    write.get();
    pair.awaitSame("TABLE @");

    pair.awaitState("running", "");
    setStandbys("dunlin");
    pair.awaitState("stalled", "Name the real standbys");
    pair.here("DROP SUBSCRIPTION @_s");
    pair.here("TRUNCATE @");
    for (String names : List.of("ANY 1 (a,*)", "a, Dunlin", "2 (a, \"DUNLIN\")", "\"*\"")) {
      setStandbys(names);
      assertThatThrownBy(() -> pair.createSubscription(""))
          .hasMessageContaining("Name the real standbys");
    }
    assertThat(pair.there("TABLE pg_replication_slots")).isEmpty();
    setStandbys("dunlin_2, \"dunlin-3\", \"a dunlin, *\"");
    pair.createSubscription("");
    pair.awaitSame("TABLE @");
  }

  @Test
  void aSilentDatabaseShowsAsAStallBeforeItsConnectionIsGivenUp() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    String sender =
        pair.there(
                "SELECT active_pid FROM pg_replication_slots WHERE NOT temporary AND database = current_database()")
            .getFirst();
    assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + sender).start().waitFor()).isZero();
    try {
      pair.awaitState("stalled", "has long been waiting");
    } finally {
      new ProcessBuilder("sh", "-c", "kill -CONT " + sender).start().waitFor();
    }
    pair.awaitState("running", "");
  }

  @Test
  void aTableThatWasAPartitionForAWhileStallsIt() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, n int); INSERT INTO @ VALUES (1, 1), (11, 1); CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)");
    pair.subscribeToExisting("@");
    checkStall(
        "as a partition",
        "CREATE TABLE whole (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); ALTER TABLE whole ATTACH PARTITION @ DEFAULT; UPDATE @ SET n = 5; ALTER TABLE whole DETACH PARTITION @; DROP TABLE whole");
  }

  @ParameterizedTest
  @CsvSource({"'', @", "PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF @ DEFAULT, rest"})
  void aReloadThatIsNotLoggedStallsIt(String layout, String unlogged) throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY) %s; INSERT INTO @ VALUES (1); CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)"
            .formatted(layout));
    pair.subscribeToExisting("@");
    pair.awaitState("running", "");
    pair.there(
        "TRUNCATE @; ALTER TABLE %s SET UNLOGGED; INSERT INTO @ VALUES (2); ALTER TABLE %1$s SET LOGGED; INSERT INTO @ VALUES (3)"
            .formatted(unlogged));
    pair.awaitState("stalled", "rows that were not sent");
    assertThat(pair.here("TABLE @")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE @ SET n = 5
          DELETE FROM @ WHERE id = 2
          SAVEPOINT s; UPDATE @ SET id = 4 WHERE id = 2
          """)
  void aReloadThatIsChangedUnloggedStallsIt(String change) throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY, n int); INSERT INTO @ VALUES (1, 1), (11, 1); CREATE PUBLICATION p FOR ALL TABLES");
    pair.subscribeToExisting("@");
    checkStall(
        "unlogged",
        "BEGIN; TRUNCATE @; INSERT INTO @ VALUES (2, 2), (3, 3); ALTER TABLE @ SET UNLOGGED; %s; ALTER TABLE @ SET LOGGED; COMMIT"
            .formatted(change));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | ALL TABLES      | BEGIN; SAVEPOINT s; TRUNCATE @; COMMIT
          false | ALL TABLES      | TRUNCATE @; GRANT SELECT ON @ TO public
          false | ALL TABLES      | VACUUM FULL @
          false | TABLE @         | ALTER TABLE @ ADD late int
          true  | ALL TABLES      | CREATE TABLE later (k int PRIMARY KEY); TRUNCATE @, later
          true  | TABLE @ (id, n) | UPDATE @ SET n = 2
          true  | TABLE @         | CREATE TABLE high (LIKE @); ALTER TABLE @ ATTACH PARTITION high DEFAULT; INSERT INTO @ (id) VALUES (100)
          """)
  void statementsWhoseChangesAreAllSentDoNotStallIt(
      boolean isPartitioned, String published, String statements) throws Exception {
    pair.there(
        "CREATE TABLE @ (old int, id int PRIMARY KEY, n numeric, note text, last int) %s; ALTER TABLE @ DROP old, DROP last"
            .formatted(isPartitioned ? "PARTITION BY RANGE (id)" : ""));
    if (isPartitioned) {
      pair.there("CREATE TABLE low PARTITION OF @ FOR VALUES FROM (0) TO (100)");
    }
    pair.there(
        "INSERT INTO @ VALUES (1, 1.50); CREATE PUBLICATION p FOR %s WITH (publish_via_partition_root)"
            .formatted(published));
    pair.subscribeToExisting("@");
    disable();
    pair.here("ALTER TABLE @ ADD late int");
    runEachThere(statements);
    pair.there("INSERT INTO @ VALUES (2, 2)");
    pair.here("ALTER SUBSCRIPTION @_s ENABLE");
    pair.awaitSame("SELECT id, n FROM @ ORDER BY 1");
  }

  @Test
  void reloadsBesideOtherWritesDoNotStallIt() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, n int); CREATE PUBLICATION p FOR ALL TABLES");
    pair.subscribeToExisting("@");
    pair.awaitState("running", "");
    try (Connection connection = pair.connectThere()) {
      // Queries then see commits that the stream cannot have yet.
      Rig.rows(connection, "SET synchronous_commit = off");
      for (int n = 0; n < 1500; n++) {
        String write =
            "INSERT INTO @ SELECT %d, %d FROM pg_sleep(0.001) ON CONFLICT (id) DO UPDATE SET n = excluded.n"
                .formatted(n % 70, n);
        Rig.rows(connection, pair.named((n % 150 == 0 ? "TRUNCATE @; " : "") + write));
      }
    }
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
  }

  @Test
  void updatesOfAllOtherRowsDoNotHideADroppedPartition() throws Exception {
    pair.there(
        """
        CREATE TABLE @ (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF @ FOR VALUES FROM (0) TO (1); CREATE TABLE high PARTITION OF @ DEFAULT;
        INSERT INTO @ SELECT generate_series(0, 2000), 0 UNION SELECT %d, 0\
        """
            .formatted(keyInTheBucketOfZero()));
    pair.there("CREATE PUBLICATION p FOR TABLE @ WITH (publish_via_partition_root)");
    pair.subscribeToExisting("@");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    disable();
    pair.there("DROP TABLE low");
    whileRepeating(
        // A snapshot's position then lies inside the next update.
        List.of("SET synchronous_commit = off; UPDATE high SET n = n + 1"),
        () -> {
          pair.here("ALTER SUBSCRIPTION @_s ENABLE");
          pair.awaitState("stalled", "dropped or detached");
        });
  }

  /** A comparison sums rows in buckets, by the low bits of this hash of their keys. */
  private static long keyInTheBucketOfZero() {
    LongUnaryOperator bucket = id -> Hashing.combine(Hashing.combine(0, id), -2) & 0xFFFF;
    return LongStream.iterate(1, id -> id + 1)
        .filter(id -> bucket.applyAsLong(id) == bucket.applyAsLong(0))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void tablesThatAreTruncatedAllTheTimeDoNotHoldUpTheOthers() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY); CREATE TABLE @_a (LIKE @ INCLUDING ALL); CREATE TABLE @_b (LIKE @ INCLUDING ALL); CREATE PUBLICATION p FOR ALL TABLES");
    pair.subscribeToExisting("@, @_a, @_b");
    pair.awaitState("running", "");
    whileRepeating(
        List.of(
            "TRUNCATE @_a; INSERT INTO @_a VALUES (1)",
            "TRUNCATE @_b, @_a; INSERT INTO @_b VALUES (2)",
            "SELECT pg_sleep(0.005)"),
        () -> {
          for (int id = 0; id < 3; id++) {
            pair.there("INSERT INTO @ VALUES (%d)".formatted(id));
            pair.awaitSame("SELECT * FROM @ ORDER BY 1");
          }
        });
    pair.awaitSame("TABLE @_a UNION ALL TABLE @_b");
  }

  private interface Steps {
    void run() throws Exception;
  }

  private void whileRepeating(List<String> statements, Steps steps) throws Exception {
    AtomicBoolean isDone = new AtomicBoolean();
    try (Connection connection = pair.connectThere()) {
      FutureTask<Boolean> writer =
          new FutureTask<>(() -> {
            while (!isDone.get()) {
              for (String statement : statements) {
                Rig.rows(connection, pair.named(statement));
              }
            }
            return true;
          });
      Thread.startVirtualThread(writer);
      try {
        steps.run();
      } finally {
        isDone.set(true);
        var _ = writer.get();
      }
    }
  }

  @Test
  void arraysArriveAndThoseThatDunlinLacksStallIt() throws Exception {
    pair.there(
        "CREATE TABLE @ (id int[] PRIMARY KEY, t text[], n numeric(5, 2)[], v varchar(3)[], c char(2)[], at timestamptz[], b bytea[], j jsonb[], f float8[])");
    String insert =
        "INSERT INTO @ VALUES ('%s', ARRAY['a \"\\,', NULL, 'NULL', ''], '{1.5}', '{\"a \"}', '{a}', '{2027-01-05}', ARRAY['\\x00ff'::bytea], ARRAY['{\"a\": 1}'::jsonb], '{NaN,0.1}')";
    pair.there(insert.formatted("{}"));
    pair.subscribe("@");
    String all = "SELECT id, t, n, v, c, at, b, j, f FROM @ ORDER BY 1";
    pair.awaitSame(all);
    pair.there(insert.formatted("{1,2}"));
    pair.awaitSame(all);
    pair.there(insert.formatted("[0:0]={1}"));
    pair.awaitState("stalled", "with a TEXT column");
  }

  @Test
  void itsTableTakesNoRetention() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, at timestamptz)");
    pair.subscribe("@");
    assertThatThrownBy(
            () -> pair.here("ALTER TABLE @ SET (event_time = 'at', retention = '1 day')"))
        .hasMessageContaining("fills it");
  }

  @Test
  void aRowThatIsSavedWhileItIsCreatedStays() throws Exception {
    pair.here("CREATE TABLE @ (id int PRIMARY KEY)");
    createWhileATransactionIsOpen(1, () -> pair.here("INSERT INTO @ VALUES (7)"));
    pair.awaitState("stalled", "is not empty");
    assertThat(pair.here("TABLE @")).containsExactly("7");
  }

  @Test
  void twoThatCreateItAtOnceLeaveOneThatWorks() throws Exception {
    createWhileATransactionIsOpen(2, () -> "nothing");
    pair.awaitSame("TABLE @");
    awaitSlots(1);
  }

  /** An open transaction holds up every new slot of its server, so this takes one of its own. */
  private void createWhileATransactionIsOpen(int clients, Callable<?> meanwhile) throws Exception {
    pair = new Subscribed(PostgresServer.separate(), cluster, pair.named("@"));
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE @; CREATE USER @ SUPERUSER PASSWORD 'a b'");
    List<FutureTask<?>> statements = new ArrayList<>();
    try (Connection open = pair.connectThere()) {
      Rig.rows(open, pair.named("BEGIN; INSERT INTO @ VALUES (1)"));
      for (int client = 1; client <= clients; client++) {
        FutureTask<?> create =
            new FutureTask<>(() -> {
              pair.createSubscription("IF NOT EXISTS");
              return true;
            });
        statements.add(create);
        Thread.startVirtualThread(create);
        // None relies on the draft of another, whose node may be gone.
        awaitSlots(client);
      }
      meanwhile.call();
      Rig.rows(open, "COMMIT");
    }
    for (FutureTask<?> statement : statements) {
      statement.get();
    }
  }

  @Test
  void aStatementThatIsNotLoggedLeavesNoSlot() throws Exception {
    pair.here("CREATE TABLE @_other (id int)");
    createWhileATransactionIsOpen(
        1,
        () ->
            pair.here(
                "CREATE SINK @_s FROM @_other WITH (url = 'http://%s/', paused = 'true')"
                    .formatted(cluster.addresses().getFirst())));
    pair.here("DROP SINK @_s");
    awaitSlots(0);
  }

  @Test
  void aDropDuringARefreshLeavesNoSlot() throws Exception {
    pair = new Subscribed(PostgresServer.separate(), cluster, pair.named("@"));
    pair.there("CREATE TABLE @ (id int PRIMARY KEY)");
    pair.subscribe("@");
    pair.awaitState("running", "");
    FutureTask<?> refresh =
        new FutureTask<>(() -> pair.here("ALTER SUBSCRIPTION @_s REFRESH PUBLICATION"));
    try (Connection open = pair.connectThere()) {
      Rig.rows(open, pair.named("BEGIN; INSERT INTO @ VALUES (1)"));
      Thread.startVirtualThread(refresh);
      awaitSlots(2);
      pair.here("DROP SUBSCRIPTION @_s");
    }
    assertThatThrownBy(refresh::get).hasCauseInstanceOf(SQLException.class);
    awaitSlots(0);
  }

  private void awaitSlots(int count) throws Exception {
    Rig.await(() -> pair.there("SELECT 1 FROM pg_replication_slots").size(), count);
  }

  @Test
  void newLabelsAndPartitionsWhoseRowsChangeLaterDoNotStallIt() throws Exception {
    pair.there(
        """
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE @ (id int, at timestamptz DEFAULT now(), v mood, vs mood[], PRIMARY KEY (at, id)) PARTITION BY RANGE (id)\
        """);
    pair.here("CREATE TABLE @ (id int, at timestamptz, v text, vs text, PRIMARY KEY (at, id))");
    pair.subscribe("@");
    disable();
    pair.there("ALTER TYPE mood ADD VALUE 'so, so'");
    pair.there(
        """
        CREATE TABLE part PARTITION OF @ DEFAULT;
        INSERT INTO @ (id, v, vs) SELECT generate_series(1, 6000), 'so, so', '{calm,NULL,"so, so"}'\
        """);
    pair.there("UPDATE @ SET v = 'calm' WHERE id % 3 = 0");
    pair.there("DELETE FROM @ WHERE id % 5 = 0; UPDATE @ SET id = -id WHERE id % 7 = 0");
    pair.here("ALTER SUBSCRIPTION @_s ENABLE");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    assertThat(pair.here("SELECT count(last_error) FROM dunlin.subscriptions WHERE name = '@_s'"))
        .containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aDatabaseThatIsRestoredFromItsFilesStallsIt(boolean losesRow, boolean gainsRow)
      throws Exception {
    PostgresServer own = PostgresServer.separate();
    pair = new Subscribed(own, cluster, pair.named("@"));
    String rows = "SELECT * FROM @ ORDER BY 1";
    pair.there(
        "CREATE TABLE @ (id int PRIMARY KEY); CREATE TABLE other (id int); INSERT INTO @ VALUES (1)");
    pair.subscribe("@");
    pair.awaitSame(rows);
    own.copyFiles();
    pair.there("INSERT INTO @ SELECT 2 WHERE " + losesRow);
    pair.there("INSERT INTO other SELECT generate_series(1, 5000)");
    awaitConfirmed();
    disable();
    List<String> before = pair.here(rows);

    own.restoreFiles();
    pair.there("INSERT INTO @ SELECT 3 WHERE " + gainsRow);
    pair.there("INSERT INTO other SELECT generate_series(1, 50000); INSERT INTO @ VALUES (4)");
    pair.here("ALTER SUBSCRIPTION @_s ENABLE");
    pair.awaitState("stalled", "as after a restore%REFRESH PUBLICATION");
    assertThat(pair.here(rows)).isEqualTo(before);
    pair.here("ALTER SUBSCRIPTION @_s REFRESH PUBLICATION");
    pair.awaitSame(rows);
  }

  @Test
  void clientsCannotWriteToItsTablesUntilItIsDropped() throws Exception {
    pair.there("CREATE TABLE @ (id int PRIMARY KEY, n int); INSERT INTO @ VALUES (1, 1)");
    pair.here("CREATE TABLE @ (id int PRIMARY KEY, n int)");
    String refusal = pair.named("subscription \"@_s\" fills it");
    try (Connection early = pair.connectHere("admin")) {
      Rig.rows(early, pair.named("BEGIN; INSERT INTO @ VALUES (2, 2)"));
      pair.subscribe("@");
      pair.awaitSame("SELECT * FROM @");
      assertThatThrownBy(() -> Rig.rows(early, "COMMIT")).hasMessageContaining(refusal);
      CopyManager copies = early.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(
              () -> copies.copyIn(pair.named("COPY @ FROM STDIN"), new StringReader("2\t2\n")))
          .hasMessageContaining(refusal);
    }
    for (String write :
        List.of(
            "INSERT INTO @ VALUES (2, 2)",
            "BEGIN; UPDATE @ SET n = 2",
            "DELETE FROM @",
            "TRUNCATE @",
            "DELETE FROM @_s_state")) {
      assertThatThrownBy(() -> pair.here(write)).hasMessageContaining(refusal);
    }
    assertThat(pair.post("/v1/tables/@/rows", "{\"id\": 2, \"n\": 2}")).contains("fills it");
    assertThat(pair.here("SELECT * FROM @")).containsExactly("1|1");
    pair.here("DROP SUBSCRIPTION @_s");
    assertThat(pair.here("DELETE FROM @ RETURNING id")).containsExactly("1");
  }

  @Test
  void tlsChecksTheDatabasesCertificate(@TempDir Path own, @TempDir Path other) throws Exception {
    TestCertificate certificate = TestCertificate.make(own);
    PostgresServer secured = PostgresServer.separate();
    secured.requireTls(certificate.certificatePem(), certificate.keyPem());
    pair = new Subscribed(secured, cluster, pair.named("@"));
    pair.there("CREATE TABLE @ (id int PRIMARY KEY); INSERT INTO @ VALUES (0)");
    pair.subscribe("@");
    pair.awaitSame("SELECT * FROM @");
    BinaryOperator<String> connection =
        (host, mode) ->
            "ALTER SUBSCRIPTION @_s CONNECTION 'host=%s port=%s dbname=%s user=@ password=''a b'' %s'"
                .formatted(host, pair.login("PGPORT"), pair.login("PGDATABASE"), mode);
    UnaryOperator<String> trust = "ALTER SUBSCRIPTION @_s SET (database_ssl_ca = '%s')"::formatted;
    String stranger = TestCertificate.make(other).certificatePem();
    assertThatThrownBy(() -> pair.here(connection.apply("localhost", "sslmode=disable")))
        .hasMessageContaining("no encryption");
    assertThatThrownBy(() -> pair.here(connection.apply("localhost", "sslmode=verify-full")))
        .hasMessageContaining("PKIX");
    pair.here(connection.apply("localhost", "sslmode=require"));
    assertThatThrownBy(() -> pair.here(trust.apply(stranger))).hasMessageContaining("PKIX");
    pair.here(trust.apply(certificate.certificatePem()));
    assertThatThrownBy(() -> pair.here(connection.apply("127.0.0.1", "")))
        .hasMessageContaining("could not be verified");
    pair.here(connection.apply("127.0.0.1", "sslmode=verify-ca"));
    pair.here(connection.apply("localhost", ""));
    pair.there("INSERT INTO @ SELECT generate_series(1, 5000)");
    pair.awaitSame("SELECT count(*) FROM @");
  }

  @Test
  void aMigrationIsRepeatedHereWhileTheViewsStay() throws Exception {
    String sums = "SELECT %s, count(*) FROM @ GROUP BY 1 ORDER BY 1";
    pair.there(
        "CREATE TABLE @ (junk text, id int PRIMARY KEY, n int); INSERT INTO @ VALUES ('a', 1, 7)");
    pair.subscribe("@");
    pair.here("CREATE MATERIALIZED VIEW @_v AS " + sums.formatted("n"));
    pair.awaitSame("SELECT * FROM @");
    String migration = "ALTER TABLE @ DROP junk, ALTER n TYPE bigint; ALTER TABLE @ RENAME n TO m";
    pair.there(migration + "; INSERT INTO @ VALUES (2, 9000000000)");
    pair.here(migration);
    pair.awaitState("stalled", "dropped or renamed here%REFRESH PUBLICATION");
    pair.here("ALTER SUBSCRIPTION @_s REFRESH PUBLICATION");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    pair.there("INSERT INTO @ VALUES (3, 9000000000)");
    pair.awaitSame("SELECT * FROM @ ORDER BY 1");
    assertThat(pair.here("SELECT n, count FROM @_v ORDER BY 1"))
        .isEqualTo(pair.there(sums.formatted("m")));
    assertThatThrownBy(() -> pair.here("ALTER TABLE @ RENAME TO @_other"))
        .hasMessageContaining("needs it as it is");
  }

  private void disable() throws Exception {
    pair.awaitState("running", "");
    pair.here("ALTER SUBSCRIPTION @_s DISABLE");
    Rig.await(
        () ->
            pair.there(
                "SELECT active FROM pg_replication_slots WHERE database = current_database()"),
        List.of("f"));
  }

  private void awaitConfirmed() throws Exception {
    String end = pair.there("SELECT pg_current_wal_lsn()").getFirst();
    Rig.await(
        () ->
            pair.there(
                "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE database = current_database()"
                    .formatted(end)),
        List.of("t"));
  }

  private void runEachThere(String statements) throws SQLException {
    try (Connection connection = pair.connectThere()) {
      for (String statement : statements.split(";", -1)) {
        Rig.rows(connection, pair.named(statement));
      }
    }
  }

  private void checkStall(String error, String statements) throws Exception {
    String rows = "SELECT id, n FROM @ ORDER BY 1";
    disable();
    runEachThere(statements);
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
          has another type | CREATE TABLE @ (id int PRIMARY KEY, at timestamp) | CREATE TABLE @ (id int PRIMARY KEY, at timestamp(3))
          is deferrable | CREATE TABLE @ (id int PRIMARY KEY DEFERRABLE) | SELECT 1
          is not empty | CREATE TABLE @ (id int PRIMARY KEY) | CREATE TABLE @ (id int PRIMARY KEY); INSERT INTO @ VALUES (1)
          has another type | CREATE TABLE @ (id int PRIMARY KEY, c char(5)[]) | CREATE TABLE @ (id int PRIMARY KEY, c char(2)[])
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
