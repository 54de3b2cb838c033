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
    pair.here("UPDATE @ SET n = id - 1");
    awaitStall("is in error");
    assertThat(pair.there(all)).containsExactly("1|10", "2|5");
    pair.here("UPDATE @ SET n = 50");
    awaitSameThere(all);

    pair.there("DELETE FROM @_v");
    pair.here("UPDATE @ SET n = 25 WHERE id = 1");
    awaitSameThere(all);
  }

  @Test
  void aRefillLeavesTheRowsThatOtherTablesReferTo() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 10), (2, 20), (3, 25); CREATE MATERIALIZED VIEW @_v AS SELECT id, 100 / n AS q FROM @");
    pair.sinkToTable("@_v", "");
    String all = "SELECT * FROM @_v ORDER BY id";
    awaitSameThere(all);
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES @_v (id) ON DELETE CASCADE); INSERT INTO notes VALUES (1), (2), (3)");
    pair.here("UPDATE @ SET n = 0 WHERE id = 2");
    awaitStall("is in error");
    assertThat(pair.there("SELECT version > 0 FROM dunlin_sinks")).containsExactly("t");
    pair.here(
        "DELETE FROM @ WHERE id = 3; INSERT INTO @ VALUES (4, 25); UPDATE @ SET n = 50 WHERE id = 2");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("1", "2");
  }

  @Test
  void anUpdateOfARowWithNoKeyDoesNotCascade() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT, boss INT, n INT); INSERT INTO @ VALUES (1, NULL, 0), (2, 1, 0)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @ ON DELETE CASCADE, n INT)");
    pair.sinkToTable("@", ", key = 'id'");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE); INSERT INTO notes VALUES (1)");
    pair.here("UPDATE @ SET n = 1 WHERE id = 1");
    awaitSameThere(all);

    // The same in a refill.
    pair.here("ALTER TABLE @ ADD m INT");
    pair.awaitSink("@_s", "stalled", "");
    pair.here("UPDATE @ SET n = 2 WHERE id = 1");
    pair.there("ALTER TABLE @ ADD m INT");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("1");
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
  void rowsThatOnlyShareTheSinksKeyAreNotPaired() throws Exception {
    pair.here("CREATE TABLE @ (id INT, card INT); INSERT INTO @ VALUES (1, 7), (2, 7)");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, card INT)");
    pair.sinkToTable("@", ", key = 'card'");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO notes VALUES (1), (2)");
    pair.here("BEGIN; DELETE FROM @ WHERE id = 1; INSERT INTO @ VALUES (3, 7); COMMIT");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("2");
  }

  @Test
  void aDeleteThatWouldCascadeToRowsThatStayStallsIt() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, boss INT); INSERT INTO @ VALUES (1, 1), (2, 1)");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @ ON DELETE CASCADE)");
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here("DELETE FROM @ WHERE id = 1");
    awaitStall("refers to one that is gone");
    pair.here("INSERT INTO @ VALUES (1, NULL)");
    awaitSameThere(all);
  }

  @Test
  void parentsLeaveWithTheirChildrenAndNeedNoRefill() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT, boss INT); INSERT INTO @ SELECT i, i, CASE WHEN i > 10 THEN i - 10 END FROM generate_series(1, 30) i");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT UNIQUE, boss INT REFERENCES @ ON DELETE SET NULL)");
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here(
        "BEGIN; UPDATE @ SET boss = NULL WHERE id > 20; DELETE FROM @ WHERE id <= 20; INSERT INTO @ VALUES (40, 1, NULL); COMMIT");
    awaitSameThere(all);
    assertThat(pair.here("SELECT count(last_error) FROM dunlin.sinks")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ON DELETE CASCADE", ""})
  void aRefillReusesUniqueValuesInATableThatRefersToItself(String action) throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT, boss INT); INSERT INTO @ VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2), (4, 4, 3)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT UNIQUE, boss INT REFERENCES @ %s); CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE)"
            .formatted(action));
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.here("UPDATE @ SET desk = 5 - desk WHERE id IN (2, 3)");
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (1), (2), (4)");
    pair.here(
        "BEGIN; DELETE FROM @ WHERE id = 1; INSERT INTO @ VALUES (5, 3, NULL); UPDATE @ SET desk = 1, boss = 5 WHERE id = 2; COMMIT");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("2", "4");
  }

  @Test
  void rowsWithNoKeySwapAUniqueValueUnlessThatWouldCascade() throws Exception {
    pair.here("CREATE TABLE @ (id INT, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2), (3, 3)");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, rank INT UNIQUE); CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE)");
    pair.sinkToTable("@", ", key = 'id'");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (3)");
    pair.here("UPDATE @ SET rank = 3 - rank WHERE id < 3");
    awaitSameThere(all);
    pair.here("UPDATE @ SET rank = 4 - rank WHERE id > 1");
    awaitStall("duplicate");
    pair.here("UPDATE @ SET rank = id + 10");
    awaitSameThere(all);
    assertThat(pair.there("TABLE notes")).containsExactly("3");
  }

  @Test
  void aDeleteThatCascadesBackByAnotherTableStallsIt() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, team INT); INSERT INTO @ VALUES (1, NULL)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, team INT);
        CREATE TABLE teams (id INT PRIMARY KEY, lead INT REFERENCES @ ON DELETE CASCADE);
        ALTER TABLE @ ADD FOREIGN KEY (team) REFERENCES teams ON DELETE SET NULL\
        """);
    pair.sinkToTable("@", "");
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("INSERT INTO teams VALUES (7, 1)");
    pair.here("INSERT INTO @ VALUES (2, 7)");
    awaitSameThere(all);
    pair.here("DELETE FROM @ WHERE id = 1");
    awaitStall("refers to one that is gone");
    pair.here("UPDATE @ SET team = NULL");
    awaitSameThere(all);
  }

  @Test
  void aRefillKeepsWhatRefersToAValueWhoseKeyHasChanged() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, email TEXT); INSERT INTO @ VALUES (1, 'a')");
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, email TEXT UNIQUE)");
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.there(
        "CREATE TABLE mails (email TEXT REFERENCES @ (email) ON DELETE CASCADE); INSERT INTO mails VALUES ('a')");
    pair.there("VACUUM FULL @");
    pair.here("BEGIN; DELETE FROM @; INSERT INTO @ VALUES (2, 'a'); COMMIT");
    awaitSameThere("TABLE @");
    assertThat(pair.there("TABLE mails")).containsExactly("a");
  }

  @Test
  void aVersionInPartsDoesNotCascadeFromAColumnThatMayBeNull() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT, n INT, note TEXT); INSERT INTO @ SELECT i, 0, repeat(md5(i::text), 8) FROM generate_series(1, 20000) i");
    pair.there("CREATE TABLE @ (id INT UNIQUE, n INT, note TEXT)");
    pair.sinkToTable("@", ", key = 'id'");
    String sums = "SELECT count(*), sum(n) FROM @";
    awaitSameThere(sums);
    pair.there(
        "CREATE TABLE notes (id INT PRIMARY KEY REFERENCES @ (id) ON DELETE CASCADE); INSERT INTO notes SELECT id FROM @ WHERE id % 10 = 0");
    pair.here("UPDATE @ SET n = 1");
    awaitSameThere(sums);
    assertThat(pair.there("SELECT count(*) FROM notes")).containsExactly("2000");
  }

  @Test
  void aNullInOneReferredColumnLetsNoUpdateCascadeFromAnother() throws Exception {
    pair.here("CREATE TABLE @ (id INT, email TEXT, n INT); INSERT INTO @ VALUES (1, NULL, 0)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, email TEXT UNIQUE, n INT);
        CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE, email TEXT REFERENCES @ (email) ON DELETE CASCADE)\
        """);
    pair.sinkToTable("@", ", key = 'id'");
    awaitSameThere("TABLE @");
    pair.there("INSERT INTO notes VALUES (1)");
    pair.here("UPDATE @ SET n = 1");
    awaitSameThere("TABLE @");
    assertThat(pair.there("SELECT id FROM notes")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE TABLE staff (id INT PRIMARY KEY, rank INT) PARTITION BY RANGE (id);
        CREATE TABLE @ PARTITION OF staff (UNIQUE (rank)) DEFAULT;
        CREATE TABLE notes (id INT REFERENCES staff ON DELETE CASCADE) PARTITION BY RANGE (id);
        CREATE TABLE all_notes PARTITION OF notes DEFAULT\
        """,
        """
        CREATE TABLE @ (id INT PRIMARY KEY, rank INT UNIQUE); CREATE TABLE notes (id INT REFERENCES @);
        CREATE RULE r AS ON DELETE TO @ DO ALSO DELETE FROM notes WHERE id = OLD.id\
        """
      })
  void aSwapLosesNoReferringRowByAPartitionOrARule(String tables) throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there(tables);
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @ ORDER BY id");
    pair.there("INSERT INTO notes VALUES (1)");
    pair.here("UPDATE @ SET rank = 3 - rank");
    awaitStall("duplicate");
    assertThat(pair.there("TABLE notes")).containsExactly("1");
  }

  @Test
  void aLargeVersionNeedsARefillOnlyIfAReferredValueComesBack() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, email TEXT); INSERT INTO @ VALUES (1, 'a'), (2, 'b')");
    pair.there(
        "CREATE TABLE @ (id INT PRIMARY KEY, email TEXT UNIQUE); CREATE TABLE mails (email TEXT REFERENCES @ (email) ON DELETE CASCADE)");
    pair.sinkToTable("@", "");
    String sums = "SELECT count(*), sum(id) FROM @";
    awaitSameThere(sums);
    pair.there("INSERT INTO mails VALUES ('a'), ('b')");
    String large =
        "BEGIN; DELETE FROM @ WHERE id = %d; INSERT INTO @ SELECT i, 'u' || i FROM generate_series(%d, %2$d + 29999) i; %s; COMMIT";
    pair.here(large.formatted(2, 10, "INSERT INTO @ VALUES (3, 'c')"));
    awaitSameThere(sums);
    assertThat(pair.here("SELECT count(last_error) FROM dunlin.sinks")).containsExactly("0");
    pair.here(large.formatted(1, 50_000, "INSERT INTO @ VALUES (99999, 'a')"));
    awaitSameThere(sums);
    assertThat(pair.there("TABLE mails")).containsExactly("a");
  }

  @Test
  void aRefillOfTablesThatReferToEachOtherPassesARule() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, desk INT, team INT); INSERT INTO @ VALUES (1, 1, NULL)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, desk INT UNIQUE, team INT); CREATE TABLE gone (id INT);
        CREATE TABLE teams (id INT PRIMARY KEY, lead INT REFERENCES @ ON DELETE CASCADE);
        ALTER TABLE @ ADD FOREIGN KEY (team) REFERENCES teams ON DELETE SET NULL;
        CREATE RULE r AS ON DELETE TO @ DO ALSO INSERT INTO gone VALUES (OLD.id)\
        """);
    pair.sinkToTable("@", "");
    awaitSameThere("TABLE @");
    pair.there("VACUUM FULL @");
    pair.here("BEGIN; DELETE FROM @; INSERT INTO @ VALUES (2, 1, NULL); COMMIT");
    awaitSameThere("TABLE @");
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
    pair.there("CREATE TABLE @ (id INT PRIMARY KEY, boss INT REFERENCES @ ON DELETE CASCADE)");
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

  @Test
  void aRefillNeedsTemporaryTablesOnlyIfDeletesWouldReachFurther() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1), (2)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, a INT, b INT); CREATE USER @_writer PASSWORD '%s';
        GRANT ALL ON SCHEMA public TO @_writer; GRANT ALL ON @ TO @_writer;
        REVOKE TEMPORARY ON DATABASE %s FROM PUBLIC\
        """
            .formatted(pair.login("PGPASSWORD"), pair.login("PGDATABASE")));
    pair.here(
        pair.sinkStatement("@_s", "@", "")
            .replaceFirst("username = '.*?'", "username = '@_writer'"));
    awaitSameThere("SELECT id FROM @ ORDER BY id");
    pair.here("ALTER TABLE @ ADD a INT DEFAULT 3");
    awaitSameThere("SELECT id, a FROM @ ORDER BY id");

    pair.there(
        "CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE); INSERT INTO notes VALUES (1)");
    pair.here("ALTER TABLE @ ADD b INT DEFAULT 4");
    awaitStall("temporary");
    assertThat(pair.there("TABLE notes")).containsExactly("1");
  }

  @Test
  void withNoTemporaryTablesAForeignKeyStallsItOnlyWhileARowRefers() throws Exception {
    pair.here("CREATE TABLE @ (id INT, rank INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there(
        """
        CREATE TABLE @ (id INT PRIMARY KEY, rank INT UNIQUE); CREATE USER @_writer PASSWORD '%s';
        CREATE TABLE notes (id INT REFERENCES @ ON DELETE CASCADE);
        GRANT ALL ON SCHEMA public TO @_writer; GRANT ALL ON @ TO @_writer;
        REVOKE TEMPORARY ON DATABASE %s FROM PUBLIC\
        """
            .formatted(pair.login("PGPASSWORD"), pair.login("PGDATABASE")));
    pair.here(
        pair.sinkStatement("@_s", "@", ", key = 'id'")
            .replaceFirst("username = '.*?'", "username = '@_writer'"));
    String all = "SELECT * FROM @ ORDER BY id";
    awaitSameThere(all);
    pair.there("INSERT INTO notes VALUES (1)");
    pair.here("UPDATE @ SET rank = 3 - rank");
    awaitStall("temporary");
    assertThat(pair.there("DELETE FROM notes RETURNING id")).containsExactly("1");
    awaitSameThere(all);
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
  void anUpdatableViewWithADomainIsRefilledByTheDifference() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, at TEXT); INSERT INTO @ VALUES (1, '2027-01-01T10:00:00Z'), (2, NULL)");
    pair.there(
        """
        CREATE DOMAIN whole AS timestamptz(0); CREATE DOMAIN moment AS whole;
        CREATE TABLE stored (id INT PRIMARY KEY, at moment, n INT); CREATE VIEW @ AS SELECT id, at FROM stored\
        """);
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT id FROM @ ORDER BY id");
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES stored ON DELETE CASCADE); INSERT INTO notes VALUES (1)");
    pair.here("ALTER TABLE @ ADD n INT DEFAULT 5");
    pair.here("DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (3)");
    pair.there("CREATE OR REPLACE VIEW @ AS TABLE stored");
    awaitSameThere("SELECT id, n FROM @ ORDER BY id");
    assertThat(pair.there("TABLE notes")).containsExactly("1");
    pair.here("UPDATE @ SET at = '2027-01-01T10:00:00.5Z'");
    awaitStall("would round");
  }

  @Test
  void theTableUnderAViewIsFilledAgainAfterATruncate() throws Exception {
    sinkThroughViews();
    pair.there("TRUNCATE stored");
    pair.here("INSERT INTO @ VALUES (3, 3)");
    awaitSameThere("SELECT id, place FROM @ ORDER BY id");
  }

  @Test
  void aViewThatHidesWhatItsTriggerWritesStallsItUntilItReadsThat() throws Exception {
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY); INSERT INTO @ VALUES (1)");
    pair.there(
        """
        CREATE TABLE kept (id INT PRIMARY KEY); CREATE TABLE other (id INT); CREATE VIEW @ AS TABLE other;
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO kept VALUES (new.id); RETURN new; END';
        CREATE TRIGGER keep INSTEAD OF INSERT ON @ FOR EACH ROW EXECUTE FUNCTION keep()\
        """);
    pair.sinkToTable("@", "");
    awaitStall("does not show the rows");
    assertThat(pair.there("TABLE kept")).isEmpty();
    pair.there("CREATE OR REPLACE VIEW @ AS TABLE kept");
    awaitSameThere("TABLE @");
  }

  @Test
  void aRefillThroughAViewCascadesIntoNoOtherTable() throws Exception {
    sinkThroughViews();
    pair.there(
        "CREATE TABLE notes (id INT REFERENCES stored ON DELETE CASCADE); INSERT INTO notes VALUES (1)");
    pair.there("UPDATE stored SET place = -place; UPDATE stored SET place = 3 + place");
    pair.here("ALTER TABLE @ ADD n INT");
    awaitStall("duplicate");
    assertThat(pair.there("TABLE notes")).containsExactly("1");
  }

  private void sinkThroughViews() throws Exception {
    pair.here(
        "CREATE TABLE @ (id INT PRIMARY KEY, place INT); INSERT INTO @ VALUES (1, 1), (2, 2)");
    pair.there(
        "CREATE TABLE stored (id INT PRIMARY KEY, place INT UNIQUE, n INT); CREATE VIEW middle AS TABLE stored; CREATE VIEW @ AS TABLE middle");
    pair.sinkToTable("@", "");
    awaitSameThere("SELECT id, place FROM @ ORDER BY id");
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
