package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.node.Address;
import dev.dunlin.testkit.PostgresServer;
import java.io.Reader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * The example's connector, as it is, on a database with all kinds of tables. Each must be followed
 * exactly, or its source must refuse or stall. The tests share the connector, and no table.
 */
@ExtendWith(SharedRig.class)
@Timeout(300)
class UpstreamChecksTest {
  private static final String PREFIX = "checked";
  private static final String PLAIN = "(id INT PRIMARY KEY, n INT)";
  private static final String BY_MONTH = "(id INT, month INT, PRIMARY KEY (id, month))";
  private static final String LARGE =
      "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 40000) g)";

  @TempDir static Path folder;
  private static Rig rig;
  private static Connection postgres;
  private static Map<String, String> login;
  private static Path example;
  private static Jvm connect;
  private static int connectPort;

  @BeforeAll
  @Timeout(300)
  static void start(Rig shared) throws Exception {
    rig = shared;
    postgres = PostgresServer.shared().connect();
    login = PostgresServer.shared().environment(postgres);
    upstream(RealDebeziumTest.script("checked.sql"));
    upstream(RealDebeziumTest.script("kinds.sql").replace("kinds", "up_kinds"));
    example =
        Files.writeString(
            folder.resolve("checked.properties"),
            Files.readString(RealDebeziumTest.EXAMPLE)
                + "topic.prefix=%1$s\nslot.name=%1$s\n".formatted(PREFIX));
    connectPort = Address.freeLoopbackRange(1).getFirst().port();
    connect = KafkaConnect.start(folder, rig, example, 200, login, connectPort);
    // Only the stream can make this topic, so the snapshot is over once it is there.
    Rig.await(
        () -> upstream("SELECT active FROM pg_replication_slots WHERE slot_name = 'checked'"),
        List.of("t"));
    upstream("INSERT INTO streamed VALUES (1)");
    awaitTopic(PREFIX + ".public.streamed");
    // So every other source shares its database with one.
    follow("ledger", PLAIN, "");
  }

  @AfterAll
  static void stop() throws SQLException {
    connect.close();
    postgres.close();
  }

  @Test
  void theDatabasesOwnWritesGoOnAndItsTablesAreNotAltered() throws Exception {
    upstream("CREATE TABLE later (n INT); INSERT INTO later VALUES (1)");
    for (String table :
        List.of(
            "keyless", "later", "heir", "unfollowed_deferred", "full_generated", "half_keyed")) {
      assertThat(upstream("UPDATE %s SET n = 2 RETURNING n".formatted(table))).containsExactly("2");
      assertThat(upstream("DELETE FROM %s RETURNING n".formatted(table))).containsExactly("2");
    }
    assertThat(
            upstream("SELECT relreplident FROM pg_class WHERE relname IN ('keyless', 'streamed')"))
        .containsOnly("d");
  }

  @Test
  void writesToAnotherDatabaseDoNotPileUpBehindTheSlot() throws Exception {
    try (Connection other = PostgresServer.shared().connect()) {
      Rig.rows(other, "CREATE TABLE busy AS SELECT generate_series(1, 1000)");
    }
    String end = upstream("SELECT pg_current_wal_insert_lsn()").getFirst();
    Rig.await(
        () ->
            upstream(
                "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE slot_name = 'checked'"
                    .formatted(end)),
        List.of("t"));
  }

  @Test
  void nullsTruncatesAndLargeRowsArrive() throws Exception {
    follow("wide", "(id INT PRIMARY KEY, n INT, body TEXT, tags JSONB)");
    String query = "SELECT id, n, md5(body), %s(tags) FROM up_wide ORDER BY id";
    for (String change :
        List.of(
            "INSERT INTO up_wide VALUES (2, NULL, %s, ARRAY(SELECT md5(g::text) FROM generate_series(1, 500) g))"
                .formatted(LARGE),
            "UPDATE up_wide SET n = 5",
            "TRUNCATE up_wide; INSERT INTO up_wide (id) VALUES (3)")) {
      upstream(change);
      Rig.await(
          () -> rig.sql(query.formatted("jsonb_array_length")),
          upstream(query.formatted("cardinality")));
    }
    awaitRunning("wide");
  }

  @Test
  void manyTypesAndTheirExtremesArriveWithNoCheckWaived() throws Exception {
    String tables = RealDebeziumTest.script("dunlin.sql");
    int start = tables.indexOf('(', tables.indexOf("TABLE kinds"));
    follow("kinds", tables.substring(start, tables.indexOf(';', start)), "");
    String query = "SELECT " + RealDebeziumTest.COMPARED.get("kinds") + " FROM up_kinds ORDER BY 1";
    for (String change :
        List.of(
            "SELECT add_up_kinds(20)",
            "UPDATE up_kinds SET done = false; DELETE FROM up_kinds WHERE id = 11",
            "UPDATE up_kinds SET id = id + 100")) {
      upstream(change);
      Rig.await(() -> rig.sql(query), upstream(query));
    }
    awaitRunning("kinds");
    assertThat(rig.sql("SELECT reason FROM up_kinds_rejects")).isEmpty();
    rig.sql("DROP SOURCE up_kinds");
  }

  @Test
  void aPartitionedTableIsFollowedAndWhatIsNotSentOfItShows() throws Exception {
    follow("parted", BY_MONTH);
    rig.sql("ALTER SOURCE up_parted SET (accept_table = 'true')");
    for (String change :
        List.of(
            "INSERT INTO up_parted VALUES (3, 2); DELETE FROM up_parted WHERE id = 2",
            "CREATE TABLE parted_3 PARTITION OF up_parted FOR VALUES IN (3); UPDATE up_parted SET month = 3 WHERE id = 1",
            "TRUNCATE up_parted; INSERT INTO up_parted VALUES (7, 1), (8, 2)")) {
      upstream(change);
      awaitEqual("parted");
    }
    // A wrong alarm for one of the changes above would take the place of this one.
    upstream("TRUNCATE parted_2");
    awaitStall("parted", "public.parted_2 was truncated");
    rig.sql("DELETE FROM up_parted WHERE month = 2");
    rig.sql("ALTER SOURCE up_parted SET (accept_table = 'true')");
    awaitRunning("parted");

    upstream("DROP TABLE parted_1");
    awaitStall("parted", "was dropped or detached");
    rig.sql("DELETE FROM up_parted WHERE month = 1");
    rig.sql("ALTER SOURCE up_parted SET (accept_table = 'true')");
    awaitRunning("parted");

    upstream(
        """
        CREATE TABLE loaded (LIKE up_parted); INSERT INTO loaded VALUES (9, 9);
        ALTER TABLE up_parted ATTACH PARTITION loaded FOR VALUES IN (9)\
        """);
    awaitStall("parted", "public.loaded was attached");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "deferred  | (id INT PRIMARY KEY, n INT)     | is deferrable",
        "by_index  | (id INT PRIMARY KEY, n INT)     | does not send the key",
        "generated | (id INT PRIMARY KEY, twice INT) | It is generated",
        "floats    | (id INT PRIMARY KEY, xs JSONB)  | REPLICA IDENTITY FULL",
        "rekeyed   | (id INT, n INT PRIMARY KEY)     | the primary key of public.up_rekeyed is (id)",
        "withdrawn | (id INT PRIMARY KEY, n INT)     | are not published"
      })
  void aTableWhoseEventsCannotTellIsRefused(String name, String columns, String cause)
      throws Exception {
    if (name.equals("withdrawn")) {
      upstream("ALTER PUBLICATION dbz_publication DROP TABLE up_withdrawn");
    }
    assertThatThrownBy(() -> follow(name, columns, "transactions, arrays, placeholders, rows"))
        .hasMessageContaining(cause)
        .hasMessageNotContaining("unchecked");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "retyped  | ALTER TABLE up_retyped ALTER n TYPE int USING n * 100 | was altered, and the table rewritten",
        "replaced | ALTER TABLE up_replaced DROP n, ADD n int             | was replaced by another",
        "renamed  | ALTER TYPE size RENAME VALUE 'small' TO 'tiny'        | has a label that was renamed",
        "narrowed | ALTER TABLE up_narrowed RENAME n TO m                 | was dropped or renamed",
        "inherited | CREATE TABLE child () INHERITS (up_inherited) | other tables inherit",
        "unlogged | CREATE UNLOGGED TABLE unlogged_2 PARTITION OF up_unlogged DEFAULT | is unlogged",
        "aside | ALTER TABLE up_aside RENAME TO away; DELETE FROM away; ALTER TABLE away RENAME TO up_aside | the name, schema or owner",
        "readded | ALTER PUBLICATION dbz_publication DROP TABLE up_readded; DELETE FROM up_readded; ALTER PUBLICATION dbz_publication ADD TABLE up_readded | in again",
        "relinked | ALTER TABLE up_relinked DETACH PARTITION relinked_1; UPDATE relinked_1 SET n = 7; ALTER TABLE up_relinked ATTACH PARTITION relinked_1 FOR VALUES IN (1) | was dropped or detached",
        "toggled | ALTER TABLE up_toggled REPLICA IDENTITY USING INDEX up_toggled_n_key; UPDATE up_toggled SET id = 2; ALTER TABLE up_toggled REPLICA IDENTITY DEFAULT | may have been its replica identity",
        "dropped  | DROP TABLE up_dropped                                 | has no table public.up_dropped"
      })
  void aChangeThatSendsNoEventStallsTheSource(String name, String change, String cause)
      throws Exception {
    follow(name, "(id INT PRIMARY KEY, n TEXT)");
    if (List.of("relinked", "unlogged").contains(name)) {
      rig.sql("ALTER SOURCE up_%s SET (accept_table = 'true')".formatted(name));
      awaitRunning(name);
    }
    upstream(change);
    awaitStall(name, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "early_drop  | DROP TABLE early_drop_1 | was dropped or detached",
        "early_type  | ALTER TABLE up_early_type ALTER n TYPE int USING n * 100 | was added or altered",
        "early_label | ALTER TYPE mood RENAME VALUE 'glad' TO 'sad' | was added or renamed",
        "early_name  | ALTER TABLE up_early_name RENAME TO gone; DELETE FROM gone; ALTER TABLE gone RENAME TO up_early_name | another name",
        "early_gap   | ALTER PUBLICATION dbz_publication DROP TABLE up_early_gap; DELETE FROM up_early_gap; ALTER PUBLICATION dbz_publication ADD TABLE up_early_gap | took the table in",
        "early_index | ALTER TABLE up_early_index REPLICA IDENTITY USING INDEX up_early_index_n_key; UPDATE up_early_index SET id = 2; ALTER TABLE up_early_index REPLICA IDENTITY DEFAULT | may have been the replica identity"
      })
  void soDoesOneBetweenTheSnapshotAndTheSourcesCreation(String name, String change, String cause)
      throws Exception {
    upstream(change);
    follow(name, "(id INT PRIMARY KEY, n TEXT)");
    awaitStall(name, cause);
    rig.awaitRows("SELECT count(*) > 0 FROM up_" + name, "t");
    rig.sql("DELETE FROM up_" + name);
    for (String row : upstream("SELECT format('(%s, %L)', id, n) FROM up_" + name)) {
      rig.sql("INSERT INTO up_" + name + " VALUES " + row);
    }
    rig.sql("ALTER SOURCE up_%s SET (accept_table = 'true')".formatted(name));
    awaitRunning(name);
  }

  @ParameterizedTest
  @CsvSource({
    "bits, TEXT",
    "body, JSONB",
    "weight, DOUBLE PRECISION",
    "opens, TIME",
    "flags, TEXT",
    "weights, DOUBLE PRECISION[]",
    "hours, TEXT[]",
    "notes, JSONB[]"
  })
  void aColumnThatWouldGetAnotherValueIsRefused(String column, String type) throws Exception {
    rig.sql("CREATE TABLE typed_%1$s (id INT PRIMARY KEY, %1$s %2$s)".formatted(column, type));
    String create =
        "CREATE SOURCE typed_%1$s INTO typed_%1$s WITH (%2$s)"
            .formatted(column, options("shop", PREFIX + ".public.up_typed"));
    assertThatThrownBy(() -> rig.sql(create)).hasMessageContainingAll(column, "other values");
  }

  @Test
  void aRowGoesThoughItsTransactionRewroteItWithNoEvent() throws Exception {
    follow("recoded", "(id INT PRIMARY KEY, code TEXT)");
    upstream(
        """
        BEGIN; INSERT INTO up_recoded VALUES (1, 'a'), (2, '2');
        ALTER TABLE up_recoded ALTER code TYPE text USING upper(code);
        DELETE FROM up_recoded WHERE id = 1; COMMIT\
        """);
    awaitEqual("recoded");
  }

  @Test
  void aValueThatEarlierSettingsChangedShows() throws Exception {
    Rig.await(() -> rig.end(PREFIX + ".public.up_defaulted"), 1500L);
    rig.send(
        PREFIX + ".public.up_defaulted", 0, "{'id':1400}", "{'op':'u','after':{'id':1400,'n':30}}");
    follow("defaulted", PLAIN);
    awaitStall("defaulted", "key (1400) has another value");
  }

  @Test
  void soDoesOneInATableWhoseKeyIsADomain() throws Exception {
    followWithAFalseValue("numbered");
    awaitStall("numbered", "key (1) has another value");
  }

  @Test
  void soDoesOneInATableThatWasAcceptedBeforeItsRowsWereCompared() throws Exception {
    followWithAFalseValue("accepted");
    for (String cause : List.of("was dropped or detached", "key (1) has another value")) {
      awaitStall("accepted", cause);
      rig.sql("ALTER SOURCE up_accepted SET (accept_table = 'true')");
    }
  }

  private static void followWithAFalseValue(String name) throws Exception {
    String topic = PREFIX + ".public.up_" + name;
    Rig.await(() -> rig.end(topic), 1L);
    rig.send(topic, 0, "{'id':1}", "{'op':'u','after':{'id':1,'n':30}}");
    follow(name, PLAIN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"brief | INT | 2000", "brief_decimal | NUMERIC(9, 2) | 2000.50"})
  void soDoesARowOfAPartitionThatNoCheckSaw(String name, String type, String key) throws Exception {
    follow(name, "(id %s PRIMARY KEY, n INT)".formatted(type));
    rig.sql("ALTER SOURCE up_%s SET (accept_table = 'true')".formatted(name));
    upstream(
        """
        BEGIN; CREATE TABLE %1$s_1 PARTITION OF up_%1$s FOR VALUES IN (%2$s);
        INSERT INTO up_%1$s VALUES (%2$s); DROP TABLE %1$s_1; COMMIT\
        """
            .formatted(name, key));
    awaitStall(name, "key (%s) is not in the database".formatted(key));
  }

  @Test
  void soDoesAnotherValueOfAnyType() throws Exception {
    String columns =
        """
        id NUMERIC(9, 2) PRIMARY KEY, body TEXT, share FLOAT8, weight TEXT, doc JSONB, raw BYTEA, encoded TEXT, ns INT[], floats JSONB,
        prices JSONB, days DATE[], pairs JSONB, took TEXT, paid TEXT, flag TEXT, host TEXT, code CHAR(5)\
        """;
    // Each has its own table, so that all wait for the same heartbeats. The first column that
    // differs is named, so the last one shows that all before it are taken for equal.
    Map<String, String> changes =
        Map.of(
            "body", "left(body, 200)",
            "share", "1.0000001e-7",
            "doc", "'{\"a\": [1.1]}'",
            "raw", "'\\x00fe'",
            "ns", "'{1, 2}'",
            "floats", "'[1, 0.00001]'",
            "took", "'P1Y'",
            "code", "'abc'");
    for (Map.Entry<String, String> change : changes.entrySet()) {
      String name = "up_valued_" + change.getKey();
      rig.sql("CREATE TABLE %s (%s)".formatted(name, columns));
      rig.sql(
          "CREATE SOURCE %1$s INTO %1$s WITH (%2$s, unchecked = 'rows')"
              .formatted(name, options("shop", PREFIX + ".public.up_valued")));
    }
    for (Map.Entry<String, String> change : changes.entrySet()) {
      String name = "up_valued_" + change.getKey();
      rig.awaitRows("SELECT count(*) FROM " + name, "2");
      rig.sql(
          "UPDATE %s SET %s = %s WHERE id = 100"
              .formatted(name, change.getKey(), change.getValue()));
      rig.sql("ALTER SOURCE %s SET (unchecked = '')".formatted(name));
    }
    for (String column : changes.keySet()) {
      awaitStall("valued_" + column, "key (100.00) has another value of \"%s\"".formatted(column));
      rig.sql("DROP SOURCE up_valued_" + column);
    }
  }

  @Test
  void aColumnThatCannotBeComparedShows() throws Exception {
    rig.sql("CREATE TABLE up_spotted (id NUMERIC(9, 2) PRIMARY KEY, spot JSONB)");
    rig.sql(
        "CREATE SOURCE up_spotted INTO up_spotted WITH (%s)"
            .formatted(options("shop", PREFIX + ".public.up_valued")));
    String error = awaitStall("spotted", "has a form of Debezium");
    rig.sql(error.substring(error.lastIndexOf("ALTER SOURCE")));
    awaitRunning("spotted");
  }

  @Test
  void anAcceptedTableIsComparedToTheEndsOfItsLargeValues() throws Exception {
    follow("bulky", "(id INT PRIMARY KEY, body TEXT)");
    rig.awaitRows("SELECT count(*) FROM up_bulky", "200");
    rig.sql("UPDATE up_bulky SET body = left(body, 99999) WHERE id = 199");
    rig.sql("ALTER SOURCE up_bulky SET (accept_table = 'true')");
    awaitStall("bulky", "key (199) has another value");
  }

  @Test
  void aTableWithARetentionMayLackOnlyItsOldRows() throws Exception {
    follow(
        "aging",
        "(id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL) WITH (event_time = 'at', retention = '1 day')");
    rig.awaitRows("SELECT count(*) FROM up_aging", "2");
    rig.sql("DELETE FROM up_aging WHERE id = 3");
    rig.sql("ALTER SOURCE up_aging SET (accept_table = 'true')");
    awaitStall("aging", "key (3) is only in the database");
  }

  @Test
  void soDoesARowThatLeftItsKeyUnderAnIndexThatNoCheckSaw() throws Exception {
    rig.createTopic(PREFIX + ".public.up_fleeting", 1);
    follow("fleeting", PLAIN);
    upstream(
        """
        BEGIN; INSERT INTO up_fleeting VALUES (1, 1); CREATE UNIQUE INDEX passing ON up_fleeting (n);
        ALTER TABLE up_fleeting REPLICA IDENTITY USING INDEX passing; UPDATE up_fleeting SET id = 2;
        ALTER TABLE up_fleeting REPLICA IDENTITY DEFAULT; DROP INDEX passing; COMMIT\
        """);
    awaitStall("fleeting", "key (1) is not in the database");
  }

  @Test
  void aSourceThatMayNotCompareSaysSoAndThenFindsADefaultInPlaceOfAnyNull() throws Exception {
    String topic = PREFIX + ".public.up_private";
    Rig.await(() -> rig.end(topic), 1L);
    rig.send(topic, 0, "{'id':1}", "{'op':'u','after':{'id':1,'n':30}}");
    upstream("CREATE USER onlooker PASSWORD '" + login.get("PGPASSWORD") + "'");
    rig.sql("CREATE TABLE up_private (id INT PRIMARY KEY, n DOUBLE PRECISION)");
    rig.sql(
        "CREATE SOURCE up_private INTO up_private WITH (%s)"
            .formatted(
                options("shop", topic)
                    .replaceFirst("database_username = '\\w+'", "database_username = 'onlooker'")));
    awaitStall("private", "needs SELECT");
    upstream("GRANT pg_read_all_data TO onlooker");
    awaitStall("private", "key (1) has another value");
  }

  @Test
  void aSourceThatWouldTearTransactionsIsRefusedOrStallsUntilThatIsAccepted() throws Exception {
    rig.sql("CREATE TABLE up_torn " + PLAIN);
    String create =
        "CREATE SOURCE up_torn INTO up_torn WITH (" + options("shop", PREFIX + ".public.up_torn");
    rig.admin
        .createPartitions(Map.of(PREFIX + ".public.up_torn", NewPartitions.increaseTo(33)))
        .all()
        .get();
    rig.awaitPartitions(PREFIX + ".public.up_torn", 33);
    assertThatThrownBy(() -> rig.sql(create + ")"))
        .hasMessageContainingAll("CREATE SUBSCRIPTION", "unchecked = 'transactions'");

    Feed other =
        Feed.create(
            rig,
            "torn_mysql",
            1,
            PLAIN + " WITH (revision = 'n')",
            ", format = 'debezium', topic_prefix = 'torn', database_table = 'shop.t'");
    other.send(
        1,
        "{'op':'c','after':{'id':1,'n':1},'source':{'connector':'mysql','db':'shop','file':'log.1','pos':4}}");
    rig.sql(other.awaitStallAt(0, "transactions whole"));
    assertThat(other.rows()).containsExactly("1|1");
  }

  @Test
  void noVersionHasAPartOfATablesTransaction() throws Exception {
    awaitEqual("ledger");
    for (int round = 1; round <= 10; round++) {
      // It ends in a delete, so that a tombstone follows its last event.
      upstream(
          """
          UPDATE up_ledger SET n = n + CASE id WHEN 1 THEN -999 ELSE 1 END;
          INSERT INTO up_ledger VALUES (-1, 5); UPDATE up_ledger SET id = -2 WHERE id = -1;
          DELETE FROM up_ledger WHERE id = -2
          """);
      Rig.await(
          () -> {
            String row = rig.sql("SELECT sum(n), max(n) FROM up_ledger").getFirst();
            assertThat(row).startsWith("0|");
            return row;
          },
          "0|" + round);
    }
    awaitEqual("ledger");
  }

  @Test
  void anAddedColumnMustHaveTheSameValuesOnBothSides() throws Exception {
    follow("grown", PLAIN);
    upstream("VACUUM FULL up_grown");
    upstream("INSERT INTO up_grown VALUES (5, 5)");
    // Until a check has seen the new file, a new column would be taken for the rewrite's cause.
    awaitEqual("grown");
    rig.sql("ALTER SOURCE up_grown SET (accept_table = 'true')");
    rig.sql("ALTER TABLE up_grown ADD state TEXT DEFAULT 'new', ADD note TEXT, ADD fee INT");
    upstream("INSERT INTO up_grown VALUES (2, 2)");
    rig.awaitRows("SELECT state FROM up_grown WHERE id = 2", "new");
    upstream("ALTER TABLE up_grown ADD state text DEFAULT 'new', ADD note text");
    upstream("ALTER TABLE up_grown ADD fee int DEFAULT 3");
    awaitStall("grown", "\"fee\" of public.up_grown was added with other values");
  }

  @Test
  void aColumnThatIsRenamedThereFirstLosesNoValueAndSwappedNamesShow() throws Exception {
    follow("fees", "(id INT PRIMARY KEY, n INT, fee INT DEFAULT 0)");
    awaitEqual("fees");
    upstream("ALTER TABLE up_fees RENAME fee TO charge; INSERT INTO up_fees VALUES (2, 2, 20)");
    awaitStall("fees", "If the column was renamed");
    rig.sql("ALTER TABLE up_fees RENAME fee TO charge");
    awaitEqual("fees");
    rig.sql("ALTER SOURCE up_fees SET (accept_table = 'true')");
    awaitRunning("fees");

    rig.sql(
        "ALTER TABLE up_fees RENAME n TO x; ALTER TABLE up_fees RENAME charge TO n; ALTER TABLE up_fees RENAME x TO charge");
    awaitStall("fees", "the column \"n\" of public.up_fees");
  }

  @Test
  void aColumnThatIsFilledThereJustBeforeItIsAddedHereShows() throws Exception {
    follow("hasty", PLAIN);
    awaitEqual("hasty");
    upstream("ALTER TABLE up_hasty ADD risk int; UPDATE up_hasty SET risk = 9, n = 2");
    rig.awaitRows("SELECT n FROM up_hasty", "2");
    rig.sql("ALTER TABLE up_hasty ADD risk INT");
    awaitStall("hasty", "is older than the one here");
  }

  @Test
  void aDeleteUnderANewReplicaIdentityTakesNoOtherRow() throws Exception {
    follow("reindexed", "(id INT PRIMARY KEY, code TEXT)");
    awaitEqual("reindexed");
    upstream(
        "ALTER TABLE up_reindexed REPLICA IDENTITY USING INDEX up_reindexed_code_key; DELETE FROM up_reindexed WHERE id = 1");
    awaitStall("reindexed", "does not send the key");
    assertThat(rig.sql("SELECT id FROM up_reindexed ORDER BY id")).containsExactly("0", "1");
  }

  @Test
  void aFaultThatWasMendedIsNotForgotten() throws Exception {
    follow("lapsed", PLAIN);
    upstream("ALTER PUBLICATION dbz_publication DROP TABLE up_lapsed; DELETE FROM up_lapsed");
    awaitStall("lapsed", "are not published");
    upstream("ALTER PUBLICATION dbz_publication ADD TABLE up_lapsed");
    awaitStall("lapsed", "for a while, the changes of public.up_lapsed are not published");
  }

  @Test
  void aSourceThatCannotAskIsRefusedOrStallsAtWhatCouldMeanTwoThings() throws Exception {
    String name = "up_unasked";
    rig.sql("CREATE TABLE up_unasked (id INT PRIMARY KEY, body TEXT, ns JSONB)");
    String create =
        "CREATE SOURCE %1$s INTO %1$s WITH (%2$s, format = 'debezium'"
            .formatted(name, rig.options(PREFIX + ".public." + name));
    assertThatThrownBy(() -> rig.sql(create + ")"))
        .hasMessageContainingAll(
            "option connector", "options database", "unchecked = 'connector, database'");
    rig.sql(create + ", unchecked = 'connector, database')");
    rig.awaitRows("SELECT count(*) FROM up_unasked", "3");

    for (List<String> step :
        List.of(
            List.of("UPDATE up_unasked SET id = 7 WHERE id = 2", "a large value was not sent"),
            List.of(
                "UPDATE up_unasked SET ns = '{{1}, {2}}' WHERE id = 1", "several dimensions"))) {
      upstream(step.getFirst());
      acceptStall("unasked", step.getLast());
    }
    rig.sql("ALTER TABLE up_unasked ADD twice INT");
    upstream(
        "ALTER TABLE up_unasked ADD twice int GENERATED ALWAYS AS (id * 2) STORED; INSERT INTO up_unasked VALUES (8)");
    acceptStall("unasked", "lacks the added column");
    upstream("DELETE FROM up_unasked WHERE id = 0");
    assertThat(awaitStall("unasked", "has a zero or a default")).doesNotContain("ALTER SOURCE");
    rig.sql("DROP SOURCE up_unasked");
    rig.sql("DELETE FROM up_unasked WHERE id = 0");
    String query = "SELECT id, md5(body) FROM up_unasked ORDER BY id";
    Rig.await(() -> rig.sql(query), upstream(query));
  }

  @Test
  void aConnectorWithDebeziumsDefaultsIsRefusedAndOneThatHasFailedShows() throws Exception {
    Properties settings = new Properties();
    try (Reader file = Files.newBufferedReader(example)) {
      settings.load(file);
    }
    List<String> lossy = List.of("skipped.operations", "value.converter.replace.null.with.default");
    lossy.forEach(settings::remove);
    settings.remove("producer.override.max.request.size");
    settings.putAll(
        Map.of(
            "name",
            "lossy",
            "topic.prefix",
            "lossy",
            "slot.name",
            "lossy",
            "table.include.list",
            "public\\.up_lossy"));
    assertThat(configure("lossy", settings)).isEqualTo(201);
    awaitTopic("lossy.public.up_lossy");
    rig.sql("CREATE TABLE up_lossy (id INT PRIMARY KEY, body TEXT)");
    String create =
        "CREATE SOURCE up_lossy INTO up_lossy WITH (" + options("lossy", "lossy.public.up_lossy");
    assertThatThrownBy(() -> rig.sql(create + ", unchecked = 'transactions')"))
        .hasMessageContainingAll("TRUNCATE", "turns a NULL");
    assertThatThrownBy(() ->
            rig.sql(
                "CREATE SOURCE up_lossy INTO up_lossy WITH ("
                    + options("lossy", PREFIX + ".public.up_wide")
                    + ", unchecked = 'transactions')"))
        .hasMessageContainingAll("writes other topics", "leaves out the table public.up_wide");

    assertThatThrownBy(() -> rig.sql(create + ", unchecked = '" + String.join(", ", lossy) + "')"))
        .hasMessageContaining("Any other check must pass");

    try (Reader file = Files.newBufferedReader(example)) {
      Properties advised = new Properties();
      advised.load(file);
      lossy.forEach(name -> settings.put(name, advised.get(name)));
    }
    assertThat(configure("lossy", settings)).isEqualTo(200);
    rig.sql(create + ")");
    awaitRunning("lossy");
    upstream("INSERT INTO up_lossy VALUES (2, " + LARGE + ")");
    awaitStall("lossy", "FAILED: org.apache.kafka.common.errors.RecordTooLargeException");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "database_password = 'sesame'                          | password authentication failed",
        "database_ssl_mode = 'verify-full'                     | does not support SSL",
        "database = '127.0.0.1:1/x?password=sesame'            | host:port/database",
        "connector = 'http://me:sesame@127.0.0.1:1/connectors/x' | with no user or password",
        "connector = 'file:///connectors/sesame'               | Give a URL",
        "unchecked = 'sesame'                                  | It lists some of"
      })
  void aWrongOptionIsRefusedAndNotShown(String option, String cause) throws Exception {
    synchronized (UpstreamChecksTest.class) {
      if (rig.sql("SELECT name FROM dunlin.sources WHERE name = 'up_altered'").isEmpty()) {
        follow("altered", PLAIN);
      }
    }
    assertThatThrownBy(() -> rig.sql("ALTER SOURCE up_altered SET (" + option + ")"))
        .hasMessageContaining(cause)
        .hasMessageNotContaining("sesame");
  }

  /** The table and its source have {@code up_} before the name, as in the database. */
  private static void follow(String name, String columns) throws SQLException {
    follow(name, columns, "transactions");
  }

  private static void follow(String name, String columns, String unchecked) throws SQLException {
    rig.sql("CREATE TABLE up_" + name + " " + columns);
    rig.sql(
        "CREATE SOURCE up_%1$s INTO up_%1$s WITH (%2$s, unchecked = '%3$s')"
            .formatted(name, options("shop", PREFIX + ".public.up_" + name), unchecked));
  }

  private static String options(String connector, String topic) {
    return "%s, format = 'debezium', connector = '%s', %s"
        .formatted(
            rig.options(topic), connectorUrl(connector), RealDebeziumTest.databaseOptions(login));
  }

  /** Gives the status of Connect's answer. */
  private static int configure(String connector, Properties settings) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(connectorUrl(connector) + "/config"))
                  .header("Content-Type", "application/json")
                  .PUT(
                      HttpRequest.BodyPublishers.ofString(
                          JsonMapper.shared().writeValueAsString(settings)))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static String connectorUrl(String name) {
    return "http://127.0.0.1:%d/connectors/%s".formatted(connectPort, name);
  }

  private static List<String> upstream(String sql) throws SQLException {
    return Rig.rows(postgres, sql);
  }

  private static void awaitTopic(String topic) throws Exception {
    RealDebeziumTest.awaitWhileAlive(
        connect, () -> rig.admin.listTopics().names().get().contains(topic));
  }

  private static void awaitEqual(String name) throws Exception {
    String query = "SELECT * FROM up_" + name + " ORDER BY id";
    Rig.await(() -> rig.sql(query), upstream(query));
  }

  private static void awaitRunning(String name) throws Exception {
    rig.awaitRows(
        "SELECT CASE WHEN state = 'running' THEN state ELSE last_error END FROM dunlin.sources WHERE name = 'up_"
            + name
            + "'",
        "running");
  }

  /** Gives the whole error. */
  private static String awaitStall(String name, String cause) throws Exception {
    String from = "FROM dunlin.sources WHERE name = 'up_" + name + "'";
    rig.awaitRows(
        "SELECT state, CASE WHEN strpos(last_error, '%1$s') > 0 THEN '%1$s' ELSE last_error END %2$s"
            .formatted(cause, from),
        "stalled|" + cause);
    return rig.sql("SELECT last_error " + from).getFirst();
  }

  /** Runs the statement that a stall's error ends with, once a second try has met it too. */
  private static void acceptStall(String name, String cause) throws Exception {
    awaitStall(name, cause);
    String query = "SELECT last_error_at FROM dunlin.sources WHERE name = 'up_" + name + "'";
    List<String> first = rig.sql(query);
    Rig.await(() -> rig.sql(query).equals(first), false);
    String error = awaitStall(name, cause);
    rig.sql(error.substring(error.lastIndexOf("ALTER SOURCE")));
    awaitRunning(name);
  }
}
