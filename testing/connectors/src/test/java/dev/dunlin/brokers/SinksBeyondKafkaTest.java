package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.testkit.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sinks to a real PostgreSQL and to a webhook, from node processes. One test kills those. */
@Execution(ExecutionMode.SAME_THREAD)
class SinksBeyondKafkaTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final String ALERTS =
      """
      CREATE TABLE @ (id INT PRIMARY KEY, card INT, amount INT);
      INSERT INTO @ VALUES (1, 7, 500), (2, NULL, 500);
      CREATE MATERIALIZED VIEW @_v AS SELECT 'large' AS rule, card, amount::bigint AS n FROM @ WHERE amount > 100
        UNION ALL SELECT 'many', card, count(*) FROM @ GROUP BY card HAVING count(*) > 1\
      """;
  private static final String ALL_ALERTS = "SELECT * FROM @_v ORDER BY 1, 2, 3";

  @TempDir private static Path folder;
  private static LocalCluster cluster;
  private Subscribed pair;

  @BeforeAll
  static void start() throws Exception {
    cluster = Subscribed.startCluster(folder.resolve("cluster"), 4, 512);
  }

  @AfterAll
  static void stop() {
    cluster.nodes().forEach(NodeProcess::kill);
  }

  @BeforeEach
  void connect() throws Exception {
    pair = new Subscribed(PostgresServer.shared(), cluster, "t" + NAMES.incrementAndGet());
  }

  @AfterEach
  void drop() throws Exception {
    pair.here("DROP TABLE @ CASCADE");
  }

  @Test
  void aTableGetsEveryTypeAndFollowsNewColumns() throws Exception {
    pair.here(
        "CREATE TABLE @ (id CHAR(3) PRIMARY KEY, \"it's \"\"{a}?\" TEXT, n NUMERIC(6, 2), f FLOAT8, at TIMESTAMPTZ, t TIME, i INTERVAL, j JSON, b BYTEA, ok BOOL)");
    String insert =
        "INSERT INTO @ VALUES ('%s', E'a''\\\\''; {fn x} ? \\n é', 1.5, 'NaN', '2027-01-01Z', '01:02', '1 mon', '{\"a\":  1}', '\\x005c27', true)";
    pair.here(insert.formatted("a"));
    pair.sinkToTable("@", "");
    pair.here(insert.formatted("b") + "; INSERT INTO @ (id) VALUES ('c'), ('d')");
    awaitSameThere("SELECT * FROM @ ORDER BY id");
    pair.here("UPDATE @ SET n = 2 WHERE id < 'd'; DELETE FROM @ WHERE id = 'd'");
    awaitSameThere("SELECT * FROM @ ORDER BY id");

    pair.here("ALTER TABLE @ ADD tier INT DEFAULT 3");
    awaitStall("tier");
    pair.there("ALTER TABLE @ ADD tier INT");
    awaitSameThere("SELECT * FROM @ ORDER BY id");
  }

  @Test
  void aBadRowStallsItAndNoOtherRowsAreDestroyed() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 10), (2, 20); CREATE MATERIALIZED VIEW @_v AS SELECT id, 100 / n AS q FROM @");
    pair.there(
        "CREATE TABLE @_v (id INT PRIMARY KEY, q INT CHECK (q < 100)); INSERT INTO @_v VALUES (9, 9)");
    assertThatThrownBy(() -> pair.sinkToTable("@_v", "")).hasMessageContaining("Empty it first");
    assertThat(pair.there("DELETE FROM @_v RETURNING id")).containsExactly("9");
    pair.sinkToTable("@_v", "");
    String all = "SELECT * FROM @_v ORDER BY id";
    awaitSameThere(all);

    pair.here("UPDATE @ SET n = id");
    awaitStall("check constraint");
    assertThat(pair.there(all)).containsExactly("1|10", "2|5");
    pair.here("UPDATE @ SET n = 50");
    awaitSameThere(all);

    pair.there("DELETE FROM @_v");
    pair.here("UPDATE @ SET n = 25 WHERE id = 1");
    awaitSameThere(all);
  }

  @Test
  void aRowInErrorIsLeftOutAndReportedUnlessItsDeleteWouldLoseMore() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 10), (2, 20), (3, 0); CREATE MATERIALIZED VIEW @_v AS SELECT id, 100 / n AS q FROM @");
    pair.sinkToTable("@_v", "");
    String all = "SELECT id, q FROM @_v ORDER BY id";
    Rig.await(() -> pair.there(all), List.of("1|10", "2|5"));
    pair.here("UPDATE @ SET n = CASE id WHEN 1 THEN 0 ELSE 50 END");
    Rig.await(() -> pair.there(all), List.of("2|2", "3|2"));
    Rig.await(
        () -> pair.here("SELECT state FROM dunlin.sinks WHERE last_error LIKE '%lacks rows%'"),
        List.of("running"));
    pair.here("DELETE FROM @ WHERE id = 1");
    awaitSameThere(all);

    pair.there("ALTER TABLE @_v ADD note TEXT; UPDATE @_v SET note = 'seen'");
    pair.here("UPDATE @ SET n = 0 WHERE id = 2");
    awaitStall("is in error");
    pair.here("UPDATE @ SET n = 25 WHERE id = 2");
    awaitSameThere(all);
    assertThat(pair.there("SELECT note FROM @_v")).containsExactly("seen", "seen");
  }

  @Test
  void aRefillLeavesTheRowsThatOtherTablesReferTo() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 10), (2, 20), (3, 25); CREATE MATERIALIZED VIEW @_v AS SELECT id, 100 / n AS q FROM @");
    pair.sinkToTable("@_v", "");
    String all = "SELECT * FROM @_v ORDER BY id";
    awaitSameThere(all);
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES @_v (id)); INSERT INTO notes VALUES (1), (2)");
    pair.here("UPDATE @ SET n = 0 WHERE id = 2");
    awaitStall("foreign key");
    assertThat(pair.there("SELECT version > 0 FROM dunlin_sinks")).containsExactly("t");
    pair.here(
        "DELETE FROM @ WHERE id = 3; INSERT INTO @ VALUES (4, 25); UPDATE @ SET n = 50 WHERE id = 2");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE kept (id INT, boss INT); CREATE VIEW @ AS TABLE kept",
        "CREATE MATERIALIZED VIEW @ AS SELECT 1 AS id, 1 AS boss LIMIT 0",
        "CREATE TABLE @ (id INT, boss INT); CREATE RULE r AS ON DELETE TO @ DO INSTEAD NOTHING",
        "CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @ ON UPDATE CASCADE)",
        "CREATE TABLE @ (id INT, boss INT, own SERIAL UNIQUE); CREATE TABLE notes (own INT REFERENCES @ (own) ON DELETE SET NULL)",
        "CREATE TABLE bosses (id INT PRIMARY KEY); CREATE TABLE @ (id INT, boss INT REFERENCES bosses ON DELETE CASCADE)",
        "CREATE TABLE @ (id INT, boss INT); CREATE TABLE heir (UNIQUE (id)) INHERITS (@); CREATE TABLE notes (id INT REFERENCES heir (id) ON UPDATE SET DEFAULT)",
        """
        CREATE TABLE staff (id INT PRIMARY KEY, boss INT) PARTITION BY RANGE (id); CREATE TABLE @ PARTITION OF staff DEFAULT;
        CREATE TABLE notes (id INT REFERENCES staff ON DELETE CASCADE)\
        """,
        """
        CREATE FOREIGN DATA WRAPPER w; CREATE SERVER s FOREIGN DATA WRAPPER w;
        CREATE TABLE @ (id INT, boss INT) PARTITION BY RANGE (id); CREATE FOREIGN TABLE far PARTITION OF @ DEFAULT SERVER s\
        """
      })
  void aTargetWhereAWriteCouldReachOtherRowsIsRefused(String target) throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, boss INT)");
    pair.there(target);
    assertThatThrownBy(() -> pair.sinkToTable("@", ""))
        .hasMessageContaining("a sink cannot write to")
        .hasMessageMatching("(?s).*(Drop the|ordinary table).*");
    assertThat(pair.here("TABLE dunlin.sinks")).isEmpty();
  }

  @Test
  void aTargetThatBecomesUnsafeStallsItWithItsRowsAndItsPosition() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1), (2)");
    pair.sinkToTable("@", "");
    String all = "TABLE @ ORDER BY id";
    awaitSameThere(all);
    List<String> stream = pair.there("SELECT stream FROM dunlin_sinks");
    pair.there(
        "CREATE TABLE notes (id INT CONSTRAINT acts REFERENCES @ (id) ON DELETE CASCADE); INSERT INTO notes VALUES (1)");
    pair.here("DELETE FROM @ WHERE id = 1");
    awaitStall("foreign key acts of notes");
    assertThat(pair.there(all)).containsExactly("1", "2");
    assertThat(pair.there("SELECT stream FROM dunlin_sinks")).isEqualTo(stream);
    pair.there("ALTER TABLE notes DROP CONSTRAINT acts");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("1");
  }

  @Test
  void aRuleThatComesWhileADeliveryWaitsIsSeenAtAnyDefaultIsolation() throws Exception {
    pair.there(
        "ALTER DATABASE %s SET default_transaction_isolation = 'repeatable read'"
            .formatted(pair.login("PGDATABASE")));
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1)");
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.there("CREATE TABLE notes AS SELECT 1 AS id");
    try (Connection other = pair.connectThere()) {
      Rig.rows(
          other, pair.named("BEGIN; CREATE RULE r AS ON DELETE TO @ DO ALSO DELETE FROM notes"));
      pair.here("DELETE FROM @");
      String waits = "SELECT count(*) FROM pg_locks WHERE relation = '@'::regclass AND NOT granted";
      Rig.await(() -> pair.there(waits), List.of("1"));
      Rig.rows(other, "COMMIT");
    }
    awaitStall("Drop the rule");
    assertThat(pair.there("TABLE notes")).containsExactly("1");
  }

  @Test
  void aTableThatTakesTheNameOfARefusedViewKeepsItsRows() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1)");
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.there("ALTER TABLE @ RENAME TO kept; CREATE VIEW @ AS TABLE kept");
    pair.here("INSERT INTO @ VALUES (2)");
    awaitStall("not an ordinary table");
    pair.there(
        "DROP VIEW @; ALTER TABLE kept RENAME TO @; ALTER TABLE @ ADD own INT; UPDATE @ SET own = 7");
    Rig.await(() -> pair.there("TABLE @ ORDER BY id"), List.of("1|7", "2|null"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT", "UPDATE", "DELETE"})
  void aWriteThatATriggerSkipsStallsIt(String kind) throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 0), (2, 0)");
    pair.sinkToTable("@", "");
    String all = "TABLE @ ORDER BY id";
    awaitSameThere(all);
    pair.there(
        """
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN coalesce(new.id, old.id) > 3 THEN new END; END';
        CREATE TRIGGER skip BEFORE %s ON @ FOR EACH ROW EXECUTE FUNCTION skip()\
        """
            .formatted(kind));
    pair.here(
        "BEGIN; DELETE FROM @ WHERE id = 1; UPDATE @ SET n = 1; INSERT INTO @ VALUES (3, 0), (4, 0); COMMIT");
    awaitStall("did not take the whole snapshot");
    assertThat(pair.there(all)).containsExactly("1|0", "2|0");
    pair.there("DROP TRIGGER skip ON @");
    awaitSameThere(all);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PRIMARY KEY | TRIGGER t BEFORE INSERT ON @ | new.n = 9",
        "PRIMARY KEY | TRIGGER t BEFORE UPDATE ON @ | new.n = NULL",
        "''          | TRIGGER t BEFORE INSERT ON @ | new.id = 9",
        "PRIMARY KEY | TRIGGER t AFTER INSERT ON @  | UPDATE @ SET n = 9 WHERE id = 1",
        "PRIMARY KEY | CONSTRAINT TRIGGER t AFTER UPDATE ON @ INITIALLY DEFERRED | DELETE FROM @ WHERE id = 1"
      })
  void soDoesATriggerThatChangesItsValuesOrOtherRows(String key, String trigger, String body)
      throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT %s, n INT); INSERT INTO @ VALUES (1, 0), (2, 0)".formatted(key));
    pair.sinkToTable("@", ", key = 'id'");
    String all = "TABLE @ ORDER BY id";
    awaitSameThere(all);
    pair.there(
        """
        CREATE FUNCTION change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN new; END';
        CREATE %s FOR EACH ROW EXECUTE FUNCTION change()\
        """
            .formatted(body, trigger));
    pair.here("BEGIN; UPDATE @ SET n = 1 WHERE id = 2; INSERT INTO @ VALUES (3, 0); COMMIT");
    awaitStall("did not take the whole snapshot");
    assertThat(pair.there(all)).containsExactly("1|0", "2|0");
    pair.there("DROP TRIGGER t ON @");
    awaitSameThere(all);
  }

  @Test
  void aTriggerMayFillAColumnOfTheTablesOwnAndWriteElsewhere() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, doc JSONB, n NUMERIC, at TIMESTAMPTZ, spot TEXT); INSERT INTO @ VALUES (1)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, doc JSON, n NUMERIC(9, 2), at TIMESTAMPTZ, spot POINT, own INT); CREATE TABLE audit (id INT);
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.own = 7; INSERT INTO audit VALUES (new.id); RETURN new; END';
        CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION stamp()\
        """);
    pair.sinkToTable("@", "");
    String all = "SELECT id, n::float8 FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here(
        "INSERT INTO @ SELECT i, '{\"a\": \"?;\"}', 1.5, now(), '(1, 2)' FROM generate_series(2, 2000) i");
    pair.here("UPDATE @ SET n = 2.5; DELETE FROM @ WHERE id = 2");
    awaitSameThere(all);
    assertThat(pair.there("SELECT DISTINCT own FROM @")).containsExactly("7");
    assertThat(pair.here("SELECT count(last_error) FROM dunlin.sinks")).containsExactly("0");
  }

  @Test
  void rowsThatAPolicyHidesFromItStallIt() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1), (2)");
    pair.there(
        "CREATE TABLE @ (id INT); ALTER TABLE @ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON @ USING (id = 1) WITH CHECK (true)");
    sinkWithNoTemporaryTables("");
    awaitStall("did not take the whole snapshot");
    assertThat(pair.there("TABLE @")).isEmpty();
  }

  @Test
  void aSwapStallsItRatherThanWipeAColumnThatOnlyTheTableHas() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, rank INT CONSTRAINT u UNIQUE, note TEXT)");
    pair.sinkToTable("@", "");
    String all = "SELECT id, rank FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("UPDATE @ SET note = 'seen'");
    pair.here("UPDATE @ SET rank = 3 - rank");
    awaitStall("DEFERRABLE");
    pair.there("ALTER TABLE @ DROP CONSTRAINT u, ADD UNIQUE (rank) DEFERRABLE");
    awaitSameThere(all);
    assertThat(pair.there("SELECT note FROM @")).containsExactly("seen", "seen");
  }

  @Test
  void aLargeFirstSnapshotArrivesInATableThatRefersToItself() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, boss INT); INSERT INTO @ SELECT i, 20001 - i FROM generate_series(1, 20000) i");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @)");
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT count(*), sum(boss) FROM @");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", ""})
  void aChangeReachesNoRowThatOnlyComparesEqualThere(String key) throws Exception {
    pair.here("CREATE TABLE @ (tag TEXT %s); INSERT INTO @ VALUES ('1.0')".formatted(key));
    pair.there("CREATE TABLE @ (tag NUMERIC); CREATE INDEX ON @ (tag)");
    pair.sinkToTable("@", ", key = 'tag'");
    String all = "SELECT tag::text FROM @ ORDER BY 1";
    awaitSameThere(all);
    pair.here("INSERT INTO @ VALUES ('1.00')");
    awaitSameThere(all);
    pair.here("DELETE FROM @ WHERE tag = '1.00'");
    awaitSameThere(all);
  }

  @Test
  void aRefillReusesUniqueValuesInATableThatRefersToItself() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT, boss INT); INSERT INTO @ VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2), (4, 4, 3)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT UNIQUE, boss INT REFERENCES @); CREATE TABLE notes (id INT REFERENCES @)");
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here("UPDATE @ SET desk = 5 - desk WHERE id IN (2, 3)");
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (2), (4)");
    pair.here(
        "BEGIN; DELETE FROM @ WHERE id = 1; INSERT INTO @ VALUES (5, 3, NULL); UPDATE @ SET desk = 1, boss = 5 WHERE id = 2; COMMIT");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("2", "4");
  }

  @Test
  void rowsWithNoKeySwapAUniqueValueWhileOthersReferToThem() throws Exception {
    pair.here("CREATE TABLE @ (id INT, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2), (3, 3)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, rank INT UNIQUE); CREATE TABLE notes (id INT REFERENCES @)");
    pair.sinkToTable("@", ", key = 'id'");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (3)");
    pair.here("UPDATE @ SET rank = 3 - rank WHERE id < 3");
    awaitSameThere(all);
    pair.here("UPDATE @ SET rank = 4 - rank WHERE id > 1");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("3");
  }

  @Test
  void aRefillKeepsWhatRefersToAValueWhoseKeyHasChanged() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, email TEXT); INSERT INTO @ VALUES (1, 'a')");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, email TEXT UNIQUE)");
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.there(
        "CREATE TABLE mails (email TEXT REFERENCES @ (email)); INSERT INTO mails VALUES ('a')");
    pair.there("VACUUM FULL @");
    pair.here("BEGIN; DELETE FROM @; INSERT INTO @ VALUES (2, 'a'); COMMIT");
    awaitSameThere("TABLE @");
    assertThat(pair.there("TABLE mails")).containsExactly("a");
  }

  @Test
  void aRefillSeesTheLastDigitsOfAFloat() throws Exception {
    pair.there("ALTER DATABASE %s SET extra_float_digits = 0".formatted(pair.login("PGDATABASE")));
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, x REAL); INSERT INTO @ VALUES (1, 12345.67)");
    pair.sinkToTable("@", "");
    String all = "SELECT (x::float8 * 100)::int FROM @";
    awaitSameThere(all);
    pair.here("ALTER TABLE @ ADD n INT");
    pair.awaitSink("@_s", "stalled", "");
    pair.here("UPDATE @ SET x = 12345.71");
    pair.there("ALTER TABLE @ ADD n INT");
    awaitSameThere(all);
  }

  @Test
  void aRefillMovesARowToItsNewParentBeforeItDeletesTheOld() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, boss INT); INSERT INTO @ VALUES (1, NULL), (2, 1), (3, 2), (4, 3)");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @)");
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here("ALTER TABLE @ ADD n INT");
    pair.awaitSink("@_s", "stalled", "");
    pair.here(
        "INSERT INTO @ VALUES (5, 1); UPDATE @ SET boss = 5 WHERE id = 3; DELETE FROM @ WHERE id = 2");
    pair.there("ALTER TABLE @ ADD n INT");
    awaitSameThere(all);
  }

  @Test
  void aRefillSwapsUniqueValuesAndPassesARowThatATriggerRefused() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, n NUMERIC(5, 2) UNIQUE);
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''too much''; END';
        CREATE TRIGGER refuse BEFORE INSERT OR UPDATE ON @ FOR EACH ROW WHEN (new.n > 9) EXECUTE FUNCTION refuse()\
        """);
    pair.sinkToTable("@", "");
    String all = "SELECT id, n::int FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here("UPDATE @ SET n = 3 - n");
    awaitSameThere(all);
    pair.here("UPDATE @ SET n = 10 WHERE id = 1");
    awaitStall("too much");
    pair.here("UPDATE @ SET n = 9 WHERE id = 1");
    awaitSameThere(all);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE @ SET own = 7",
        "CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN old; END'; CREATE TRIGGER see AFTER DELETE ON @ EXECUTE FUNCTION see()"
      })
  void aRefillNeedsTemporaryTablesOnlyIfDeletesWouldLoseSomething(String stake) throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1), (2)");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, a INT, b INT, own INT)");
    sinkWithNoTemporaryTables("");
    awaitSameThere("SELECT id FROM @ ORDER BY id");
    pair.here("ALTER TABLE @ ADD a INT DEFAULT 3");
    awaitSameThere("SELECT id, a FROM @ ORDER BY id");

    pair.there(stake);
    pair.here("ALTER TABLE @ ADD b INT DEFAULT 4");
    awaitStall("temporary");
  }

  @Test
  void withNoTemporaryTablesAForeignKeyStallsItOnlyWhileARowRefers() throws Exception {
    pair.here("CREATE TABLE @ (id INT, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, rank INT UNIQUE); CREATE TABLE notes (id INT REFERENCES @)");
    sinkWithNoTemporaryTables(", key = 'id'");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (1)");
    pair.here("UPDATE @ SET rank = 3 - rank");
    awaitStall("violates foreign key");
    assertThat(pair.there("DELETE FROM notes RETURNING id")).containsExactly("1");
    awaitSameThere(all);
  }

  private void sinkWithNoTemporaryTables(String more) throws Exception {
    pair.there(
        """
        CREATE USER @_writer PASSWORD '%s'; GRANT ALL ON SCHEMA public TO @_writer; GRANT ALL ON @ TO @_writer;
        REVOKE TEMPORARY ON DATABASE %s FROM PUBLIC\
        """
            .formatted(pair.login("PGPASSWORD"), pair.login("PGDATABASE")));
    pair.here(
        pair.sinkStatement("@_s", "@", more)
            .replaceFirst("username = '.*?'", "username = '@_writer'"));
  }

  @Test
  void aColumnOfAnotherTypeStallsItOnlyForAValueThatItWouldRound() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n NUMERIC, big BIGINT, flag INT, ip TEXT, j TEXT, at TEXT, day TEXT, price TEXT)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, n MONEY, big MONEY, flag BOOL, ip INET, j JSONB, at TIMESTAMPTZ(0), day DATE, price MONEY)");
    String values =
        "2.5, 3, 1, '10.0.0.1', '{\"a\":1}', '2027-01-05T10:30:00Z', '20270105', '$1,000.5'";
    pair.sinkToTable("@", "");
    int id = 0;
    for (String change :
        List.of(
            "n = 1.239",
            "price = '1.239'",
            "at = '2027-01-05T10:30:00.5Z'",
            "day = '2027-01-05 10:30'")) {
      pair.here("DELETE FROM @; INSERT INTO @ VALUES (%d, %s)".formatted(++id, values));
      awaitSameThere("SELECT id FROM @");
      pair.here("UPDATE @ SET " + change);
      awaitStall("\"%s\" is %% would round".formatted(change.substring(0, change.indexOf(' '))));
    }
  }

  @Test
  void aTableThatWasLoadedAgainKeepsItsOwnColumns() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 1)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, old INT, n INT, own INT); ALTER TABLE @ DROP old");
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT id, n FROM @");
    pair.there(
        "CREATE TABLE new AS SELECT id, n, 7 AS own FROM @; DROP TABLE @; ALTER TABLE new RENAME TO @");
    pair.here("INSERT INTO @ VALUES (2, 2)");
    Rig.await(() -> pair.there("SELECT * FROM @ ORDER BY id"), List.of("1|1|7", "2|2|null"));
  }

  @Test
  void aColumnOfADomainIsJudgedByItsBaseType() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, at TEXT); INSERT INTO @ VALUES (1, '2027-01-01T10:00:00Z'), (2, NULL)");
    pair.there(
        "CREATE DOMAIN whole AS timestamptz(0); CREATE DOMAIN moment AS whole; CREATE TABLE @ (id INT PRIMARY KEY, at moment)");
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT id FROM @ ORDER BY id");
    pair.here("UPDATE @ SET at = '2027-01-01T10:00:00.5Z'");
    awaitStall("would round");
  }

  @Test
  void aTableThatWasEmptiedOrChangedIsFilledAgain() throws Exception {
    pair.here(ALERTS + "; INSERT INTO @ VALUES (3, 7, 500), (4, 7, 500)");
    pair.sinkToTable("@_v", ", key = 'rule'");
    awaitSameThere(ALL_ALERTS);
    pair.there(
        "TRUNCATE @_v; INSERT INTO @_v VALUES ('large', 7, 500), ('large', NULL, 500), ('large', NULL, 500)");
    pair.here("INSERT INTO @ VALUES (5, 8, 500)");
    awaitSameThere(ALL_ALERTS);
  }

  @Test
  void onlyASinkThatIsCommittedTakesAnothersTable() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY)");
    pair.sinkToTable("@", "");
    pair.awaitSink("@_s", "running", "");
    String swap = "BEGIN; DROP SINK @_s; " + pair.sinkStatement("@_next", "@", "");
    pair.here(swap + "; ROLLBACK");
    assertThat(pair.there("SELECT sink FROM dunlin_sinks")).containsExactly(pair.named("@_s"));
    pair.here(swap + "; COMMIT");
    pair.here("INSERT INTO @ VALUES (1)");
    pair.awaitSink("@_next", "running", "");
    awaitSameThere("TABLE @");
  }

  @Test
  void itsOwnKeyFollowsARename() throws Exception {
    pair.here("CREATE TABLE @ (card INT, n INT)");
    pair.sinkToTable("@", ", key = 'n, card'");
    pair.here("ALTER TABLE @ RENAME card TO card_id");
    pair.there("ALTER TABLE @ RENAME card TO card_id");
    assertThatThrownBy(() -> pair.here("ALTER TABLE @ DROP card_id"))
        .hasMessageContaining("needs that column");
    pair.here("INSERT INTO @ VALUES (1, 2)");
    awaitSameThere("TABLE @");
  }

  @Test
  void aNewSinkRefillsOnlyTheVeryTableThatItsNameHasFilled() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1), (2)");
    pair.there("CREATE PUBLICATION everything FOR ALL TABLES");
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT * FROM @ ORDER BY id");
    pair.here("DROP SINK @_s");
    pair.here("DELETE FROM @ WHERE id = 1");
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.here("DROP SINK @_s");
    pair.there("DROP TABLE @; CREATE TABLE @ AS SELECT 7 AS id");
    assertThatThrownBy(() -> pair.sinkToTable("@", "")).hasMessageContaining("Empty it first");
  }

  @Test
  void aUnionOfRulesKeepsItsDuplicatesAndNulls() throws Exception {
    pair.here(ALERTS);
    assertThatThrownBy(() -> pair.sinkToTable("@_v", "")).hasMessageContaining("no key");
    assertThatThrownBy(() -> pair.sinkToTable("@_v", ", key = 'rule, nothing'"))
        .hasMessageContaining("must name columns");
    pair.sinkToTable("@_v", ", key = 'rule, card'");
    pair.here("INSERT INTO @ VALUES (3, 7, 500), (4, NULL, 500), (5, 7, 500)");
    awaitSameThere(ALL_ALERTS);
    pair.here("DELETE FROM @ WHERE id < 3");
    awaitSameThere(ALL_ALERTS);
  }

  @Test
  void ofEqualRowsTheOneThatWasDeletedGoes() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n NUMERIC, i INTERVAL, j JSON); CREATE MATERIALIZED VIEW @_v AS SELECT n, i, j FROM @");
    pair.here("INSERT INTO @ VALUES (1, 1.0, '1 mon', '[1]')");
    pair.sinkToTable("@_v", ", key = 'n'");
    String all = "SELECT n::text, i::text, j::text FROM @_v";
    awaitSameThere(all);
    pair.here(
        "INSERT INTO @ VALUES (2, 1.00, '1 mon', '[1]'), (3, 1.0, '30 days', '[1]'), (4, 1.0, '1 mon', '[ 1 ]')");
    awaitSameThere("SELECT count(*) FROM @_v");
    pair.here("DELETE FROM @ WHERE id > 1");
    awaitSameThere(all);
    assertThat(pair.here("SELECT count(last_error) FROM dunlin.sinks")).containsExactly("0");
  }

  @Test
  void aWebhookWithNoSnapshotGetsEachLaterChangeThroughRefusals() throws Exception {
    pair.here(ALERTS);
    try (Receiver receiver = new Receiver()) {
      assertThatThrownBy(() -> pair.here("CREATE SINK @_s FROM @_v WITH (url = 'file:///x')"))
          .hasMessageContaining("http or https");
      assertThatThrownBy(() -> sinkTo(receiver, "@_v", ", topic = 'x'"))
          .hasMessageContaining("\"topic\"");
      receiver.status = 503;
      sinkTo(receiver, "@_v", ", snapshot = 'false'");
      pair.here("INSERT INTO @ VALUES (3, 8, 200)");
      awaitStall("status 503");
      assertThat(pair.here("TABLE dunlin.sinks").toString()).doesNotContain("secret");
      pair.here("INSERT INTO @ VALUES (4, 8, 1)");
      receiver.status = 204;
      Rig.await(receiver::rows, List.of("large|8|200", "many|8|2"));
      pair.here("DELETE FROM @ WHERE id = 3");
      Rig.await(receiver::rows, List.of());
    }
  }

  @Test
  void aWebhookStallsWhileItsAnswerIsAwaitedAndAny204IsASuccess() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY)");
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      pair.here(
          "CREATE SINK @_w FROM @ WITH (url = 'http://127.0.0.1:%d/', snapshot = 'false')"
              .formatted(server.getLocalPort()));
      int id = 0;
      for (String end :
          List.of(
              "Content-Length: 2\r\n\r\n{}",
              "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
              "\r\n")) {
        pair.here("INSERT INTO @ VALUES (%d)".formatted(++id));
        try (Socket request = server.accept();
            Scanner text = new Scanner(request.getInputStream(), UTF_8)) {
          assertThat(text.findWithinHorizon("\"id\":\\d}", 0)).isEqualTo("\"id\":%d}", id);
          assertThat(text.findWithinHorizon("\"version\":\\d+}", 0)).isNotNull();
          if (end.isBlank()) {
            pair.awaitSink("@_w", "stalled", "has yet to answer");
          }
          request.getOutputStream().write(("HTTP/1.1 204 No Content\r\n" + end).getBytes(UTF_8));
        }
      }
      pair.awaitSink("@_w", "running", "");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s\r\n\r\n",
        "HTTP/1.1 200 OK\r\n%s: x\r\n\r\n",
        "HTTP/1.1 204 No Content\r\nContent-Length: %s\r\n\r\n",
        "with 204 response %s\r\n\r\n"
      })
  void aWebhooksBadAnswerIsAFailureThatShowsNoneOfItsText(String answer) throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1)");
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      pair.here(
          "CREATE SINK @_w FROM @ WITH (url = 'http://127.0.0.1:%d/hook?key=secret')"
              .formatted(server.getLocalPort()));
      try (Socket request = server.accept();
          Scanner text = new Scanner(request.getInputStream(), UTF_8)) {
        String requestLine = text.nextLine();
        assertThat(text.findWithinHorizon("\"version\":\\d+}", 0)).isNotNull();
        request.getOutputStream().write(answer.formatted(requestLine).getBytes(UTF_8));
        awaitStall("the webhook did not answer");
        assertThat(pair.here("TABLE dunlin.sinks").toString()).doesNotContain("secret");
      }
    }
  }

  @Test
  void aWriteThatWaitsShowsAsAStallAndEndsIfItsLinkFallsSilent() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1)");
    String host = pair.login("PGHOST");
    String port = pair.login("PGPORT");
    try (ForgetfulProxy proxy = new ForgetfulProxy(host, Integer.parseInt(port))) {
      pair.here(pair.sinkStatement("@_s", "@", "").replace(host + ":" + port, proxy.address()));
      awaitSameThere("TABLE @");
      try (Connection other = pair.connectThere()) {
        Rig.rows(other, pair.named("BEGIN; SELECT FROM @ FOR UPDATE"));
        pair.here("DELETE FROM @");
        pair.awaitSink("@_s", "stalled", "waits for a lock");
        proxy.forgetConnections();
      }
      awaitSameThere("TABLE @");
      pair.awaitSink("@_s", "running", "");
    }
  }

  @Test
  void bothGetWholeVersionsOnceWhileTheirNodesAreKilled() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, amount INT); INSERT INTO @ SELECT i, 0 FROM generate_series(0, 19999) i; CREATE MATERIALIZED VIEW @_v AS SELECT id % 5000 AS part, amount AS n FROM @");
    try (Receiver receiver = new Receiver()) {
      pair.sinkToTable("@_v", ", key = 'part'");
      sinkTo(receiver, "@_v", "");
      for (String sink : List.of("@_s", "@_w")) {
        transfer();
        String running =
            "SELECT n.address FROM dunlin.sinks s JOIN dunlin.nodes n USING (node_id) WHERE s.name = '%s' AND s.state = 'running'"
                .formatted(sink);
        Rig.await(() -> pair.here(running).size(), 1);
        int node = cluster.addresses().indexOf(pair.here(running).getFirst());
        transfer();
        cluster.nodes().get(node).kill();
        cluster.restart();
      }
      transfer();
      awaitSameThere("SELECT * FROM @_v ORDER BY 1, 2");
      Rig.await(receiver::rows, pair.here("TABLE @_v").stream().sorted().toList());
      assertThat(receiver.totals).containsOnly(0L);
      assertThat(receiver.resumes.get()).isPositive();
    }
  }

  private void transfer() throws Exception {
    for (int round = 0; round < 10; round++) {
      pair.here("UPDATE @ SET amount = amount + 1 - 2 * (id % 2) WHERE id < " + 100 * (round + 1));
      assertThat(pair.there("SELECT coalesce(sum(n), 0), count(*) % 20000 FROM @_v"))
          .containsExactly("0|0");
    }
  }

  private void sinkTo(Receiver receiver, String relation, String more) throws Exception {
    pair.here(
        "CREATE SINK @_w FROM %s WITH (url = 'http://127.0.0.1:%d/hook?key=secret', authorization = 'Bearer secret'%s)"
            .formatted(relation, receiver.server.getAddress().getPort(), more));
  }

  private void awaitSameThere(String query) throws Exception {
    Rig.await(() -> pair.there(query), pair.here(query));
  }

  private void awaitStall(String cause) throws Exception {
    String query =
        "SELECT CASE WHEN last_error LIKE '%%%s%%' THEN state ELSE last_error END FROM dunlin.sinks"
            .formatted(cause);
    Rig.await(() -> pair.here(query), List.of("stalled"));
  }

  /** Does what the manual says. It applies a request even if it then refuses it. */
  private static final class Receiver implements AutoCloseable {
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    final Set<Long> totals = ConcurrentHashMap.newKeySet();
    final AtomicInteger resumes = new AtomicInteger();
    volatile int status = 204;
    private final Map<String, Integer> counts = new HashMap<>();
    private long version;
    private long total;

    Receiver() throws IOException {
      server.createContext("/hook", this::answer);
      server.start();
    }

    private void answer(HttpExchange exchange) throws IOException {
      try (exchange) {
        JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody().readAllBytes());
        if ("Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
          apply(body);
        }
        exchange.sendResponseHeaders(status, -1);
      }
    }

    private synchronized void apply(JsonNode body) {
      if (body.get("version").asLong() <= version) {
        return;
      }
      if (body.get("snapshot").asBoolean()) {
        counts.clear();
        total = 0;
      } else {
        resumes.incrementAndGet();
      }
      for (JsonNode change : body.get("changes")) {
        if (change.get("_version").asLong() > version) {
          int sign = change.get("_op").asString().equals("insert") ? 1 : -1;
          String row =
              change
                  .propertyStream()
                  .filter(field -> !field.getKey().startsWith("_"))
                  .map(field -> field.getValue().asString())
                  .collect(Collectors.joining("|"));
          counts.merge(row, sign, Integer::sum);
          total += sign * change.get("n").asLong();
        }
      }
      totals.add(total);
      version = body.get("version").asLong();
    }

    synchronized List<String> rows() {
      return counts.entrySet().stream()
          .flatMap(row -> Collections.nCopies(row.getValue(), row.getKey()).stream())
          .sorted()
          .toList();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
