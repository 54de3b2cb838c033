package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.dunlin.testkit.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every kind of sink against every kind of migration and replace. Each ends with its target equal
 * to the relation, or with a stall that names the cause.
 */
@ExtendWith(SharedRig.class)
class SinkMigrationsTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();
  private static final String VIEW = "CREATE OR REPLACE MATERIALIZED VIEW @_v AS ";

  /**
   * A SELECT replaces the view, and any other change is of the table. If {@code mend} is given, the
   * sink to PostgreSQL must stall and name {@code column}, until its table is altered so.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          added         | ALTER TABLE @ ADD tier INT DEFAULT 3                                        | id        | tier   | ADD tier INT            | false
          dropped       | ALTER TABLE @ DROP card                                                     | id        |        |                         | false
          added_again   | ALTER TABLE @ DROP state; ALTER TABLE @ ADD state VARCHAR(9) DEFAULT 'open' | id        |        |                         | false
          renamed       | ALTER TABLE @ RENAME state TO phase                                         | id        | phase  | RENAME state TO phase   | false
          swapped       | ALTER TABLE @ RENAME shop TO x; ALTER TABLE @ RENAME card TO shop; ALTER TABLE @ RENAME x TO card | id | |           | false
          widened       | ALTER TABLE @ ALTER id TYPE BIGINT, ALTER state TYPE TEXT                   | id        |        |                         | false
          finer         | ALTER TABLE @ ALTER at TYPE TIMESTAMP(3); UPDATE @ SET at = '2027-01-05 10:30:00.125' | id | at | ALTER at TYPE TIMESTAMP | false
          key_renamed   | ALTER TABLE @ RENAME id TO number                                           | number    | number | RENAME id TO number     | false
          key_respelled | ALTER TABLE @ RENAME id TO i_d                                              | i_d       | i_d    | RENAME id TO i_d        | true
          other_rows    | SELECT shop, card, min(at)::date + 1 AS x FROM @ GROUP BY 1, 2              | shop card |        |                         | false
          other_type    | SELECT shop, card, max(at) AS x FROM @ GROUP BY 1, 2                        | shop card | x      | ALTER x TYPE TIMESTAMP  | false
          fewer_columns | SELECT shop, card FROM @ GROUP BY 1, 2                                      | shop card |        |                         | false
          key_reordered | SELECT card, shop, max(at)::date AS x FROM @ GROUP BY 1, 2                  | shop card |        |                         | true
          key_shortened | SELECT card, max(at)::date AS x FROM @ GROUP BY 1                           | card      |        |                         | true
          key_retyped   | SELECT shop, card::text, max(at)::date AS x FROM @ GROUP BY 1, 2            | shop card |        |                         | true
          """)
  void eachSinkEndsEqualOrSaysWhyNot(
      String name,
      String change,
      String key,
      String column,
      String mend,
      boolean keysClash,
      Rig rig)
      throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_" + name);
    boolean isReplace = change.startsWith("SELECT");
    String relation = isReplace ? "@_v" : "@";
    String table =
        "CREATE TABLE @ (id INT PRIMARY KEY, shop INT, card INT, at TIMESTAMP(0), state VARCHAR(9))";
    pair.there(table);
    pair.here(table);
    pair.here(
        "INSERT INTO @ SELECT i, i % 3, 10 + i, '2027-01-05 10:30', 'blocked' FROM generate_series(1, 12) i");
    if (isReplace) {
      pair.here(VIEW + "SELECT shop, card, max(at)::date AS x FROM @ GROUP BY 1, 2");
    }
    rig.createTopic(pair.named("@_one"), 1);
    rig.createTopic(pair.named("@_many"), 3);
    try (Hook hook = new Hook();
        SinkReader one = new SinkReader(rig, pair.named("@_one"), "read_committed");
        SinkReader many = new SinkReader(rig, pair.named("@_many"), "read_committed")) {
      pair.sinkToTable(relation, "");
      pair.here("CREATE SINK @_w FROM %s WITH (url = '%s')".formatted(relation, hook.url()));
      for (String topic : List.of("@_one", "@_many")) {
        pair.here(
            "CREATE SINK %s FROM %s WITH (%s)".formatted(topic, relation, rig.options(topic)));
      }
      for (String sink : List.of("@_s", "@_w", "@_one", "@_many")) {
        pair.awaitSink(sink, "running", "");
      }
      List<String> before = columnsOf(relation, pair);

      for (String statement : change.split(";", -1)) {
        pair.here((isReplace ? VIEW : "") + statement);
      }
      pair.here("INSERT INTO @ VALUES (13, 1)");

      List<String> names = columnsOf(relation, pair);
      String query =
          names.stream()
              .map(each -> "'%s=' || coalesce(%1$s::text, 'null')".formatted(each))
              .collect(Collectors.joining(", ", "SELECT ", " FROM " + relation));
      List<String> expected = pair.here(query).stream().sorted().toList();
      if (mend != null) {
        pair.awaitSink("@_s", "stalled", "column \"%s\"".formatted(column));
        pair.there("ALTER TABLE %s %s".formatted(relation, mend));
      }
      awaitEqual("PostgreSQL", () -> pair.there(query), expected);
      for (String gone : before) {
        if (mend == null && !names.contains(gone)) {
          assertThat(pair.there("SELECT count(%s) FROM %s".formatted(gone, relation)))
              .containsExactly("0");
        }
      }
      awaitEqual("webhook", () -> hook.rows(List.of(key.split(" ", -1))), expected);
      awaitEqual("one partition", () -> byParsedKeys(one), expected);
      assertThat(one.rows()).hasSameSizeAs(expected);
      assertThat(one.repeats).isZero();
      if (keysClash) {
        pair.awaitSink("@_many", "stalled", "keys in another form");
        assertThat(byParsedKeys(many)).hasSize(12);
      } else {
        awaitEqual("three partitions", () -> byParsedKeys(many), expected);
      }
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void aWebhookOfEventsGetsThemAllBeforeTheSnapshotOfNewColumns(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_events");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY)");
    try (Hook hook = new Hook()) {
      pair.here(
          "CREATE SINK @_w FROM @ WITH (url = '%s', snapshot = 'false')".formatted(hook.url()));
      hook.isDown = true;
      pair.here("INSERT INTO @ VALUES (1), (2)");
      pair.here("DELETE FROM @ WHERE id = 1");
      pair.here("ALTER TABLE @ ADD n INT DEFAULT 5");
      pair.awaitSink("@_w", "stalled", "503");
      hook.isDown = false;
      Rig.await(
          () -> hook.bodies.stream().anyMatch(body -> body.get("snapshot").asBoolean()), true);
      assertThat(hook.rows(List.of("id"))).containsExactly("id=2|n=5");
      assertThat(hook.bodies.stream().flatMap(body -> body.get("changes").valueStream()))
          .filteredOn(each -> each.get("id").asInt() == 1)
          .extracting(each -> each.get("_op").asString())
          .containsSubsequence("insert", "delete");
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void aTopicOfEventsGetsThemAllBeforeTheSnapshotOfNewColumns(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_topic");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY)");
    rig.createTopic("m_topic", 1);
    try (SinkReader reader = new SinkReader(rig, "m_topic", "read_committed")) {
      pair.here("CREATE SINK @_k FROM @ WITH (%s, snapshot = 'false')".formatted(rig.options("@")));
      pair.here("INSERT INTO @ VALUES (1)");
      awaitEqual("topic", () -> byParsedKeys(reader), List.of("id=1"));
      pair.here("ALTER SINK @_k SET (paused = 'true')");
      // A writer that has yet to stop delivers nothing after this.
      pair.here("ALTER TABLE @ ADD n INT DEFAULT 5");
      pair.here("INSERT INTO @ VALUES (2), (3)");
      pair.here("DELETE FROM @ WHERE id = 2");
      pair.here("ALTER SINK @_k SET (paused = 'false')");
      awaitEqual("topic", () -> byParsedKeys(reader), List.of("id=1|n=5", "id=3|n=5"));
      assertThat(reader.changes)
          .filteredOn(change -> change.key().equals("{\"id\":2}"))
          .extracting(SinkReader.Change::op)
          .containsExactly("insert", "delete");
      assertThat(reader.repeats).isZero();
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewsNewColumnsStallOnlyASinkOfEventsThatIsBehind(boolean isKafka, Rig rig)
      throws Exception {
    String name = "m_behind_" + isKafka;
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, name);
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT)");
    pair.here(VIEW + "SELECT id FROM @");
    rig.createTopic(name, 1);
    try (Hook hook = new Hook();
        SinkReader reader = new SinkReader(rig, name, "read_committed")) {
      Callable<Collection<String>> rows =
          () -> isKafka ? byParsedKeys(reader) : hook.rows(List.of("id"));
      pair.here(
          "CREATE SINK @_s FROM @_v WITH (%s, snapshot = 'false')"
              .formatted(isKafka ? rig.options(name) : "url = '%s'".formatted(hook.url())));
      pair.here("INSERT INTO @ VALUES (1, 5)");
      awaitEqual(name, rows, List.of("id=1"));
      pair.here(VIEW + "SELECT id, n FROM @");
      awaitEqual(name, rows, List.of("id=1|n=5"));

      pair.here("ALTER SINK @_s SET (paused = 'true')");
      // A writer that has yet to stop may come to the end of one query, but not of the next.
      pair.here(VIEW + "SELECT id, n, 1 AS one FROM @");
      pair.here(VIEW + "SELECT id, 2 AS two FROM @");
      pair.here("ALTER SINK @_s SET (paused = 'false')");
      pair.awaitSink("@_s", "stalled", "accept_gap");
      pair.here("ALTER SINK @_s SET (accept_gap = 'true')");
      awaitEqual(name, rows, List.of("id=1|two=2"));
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void sinksOfEventsMissNoneWhileTheirViewGetsOtherColumnsAgainAndAgain(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_often");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 0)");
    pair.here(VIEW + "SELECT id, n FROM @");
    rig.createTopic("m_often", 1);
    try (Hook hook = new Hook();
        SinkReader reader = new SinkReader(rig, "m_often", "read_committed")) {
      createSinksOfEvents("@_v", pair, hook, rig);
      AtomicBoolean isOver = new AtomicBoolean();
      FutureTask<List<Integer>> updates =
          new FutureTask<>(() -> {
            List<Integer> values = new ArrayList<>();
            try (Connection connection = pair.connectHere("admin")) {
              while (!isOver.get()) {
                Rig.rows(connection, pair.named("UPDATE @ SET n = n + 1"));
                // The read ends the version, so each value is in one.
                values.add(
                    Integer.valueOf(
                        Rig.rows(connection, pair.named("SELECT n FROM @")).getFirst()));
              }
            }
            return values;
          });
      Thread.startVirtualThread(updates);
      for (int turn = 0; turn < 6; turn++) {
        pair.here(VIEW + "SELECT id, n, 1 AS extra_%d FROM @".formatted(turn));
      }
      isOver.set(true);
      List<Integer> values = updates.get();
      Function<Stream<JsonNode>, List<Integer>> missing =
          sent -> {
            Set<Integer> seen = sent.map(row -> row.get("n").asInt()).collect(Collectors.toSet());
            return values.stream().filter(n -> !seen.contains(n)).toList();
          };
      Rig.await(
          () ->
              missing.apply(
                  hook.bodies.stream().flatMap(body -> body.get("changes").valueStream())),
          List.of());
      Rig.await(
          () -> {
            reader.poll();
            return missing.apply(
                reader.changes.stream().map(change -> JSON.readTree(change.value())));
          },
          List.of());
      assertThat(reader.repeats).isZero();
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void eventsFromBeforeANamePassedToAnotherColumnAreAGap(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_reused");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 5)");
    String retype =
        "BEGIN; ALTER TABLE @ ADD x %s; UPDATE @ SET x = n; ALTER TABLE @ DROP n; ALTER TABLE @ RENAME x TO n; COMMIT";
    rig.createTopic("m_reused", 1);
    try (Hook hook = new Hook();
        SinkReader reader = new SinkReader(rig, "m_reused", "read_committed")) {
      createSinksOfEvents("@", pair, hook, rig);
      pair.here(retype.formatted("NUMERIC(5, 1)"));
      String version = pair.here("UPDATE @ SET n = 6 RETURNING _version").getFirst();
      rig.awaitRows(
          "SELECT count(*) FROM dunlin.sinks WHERE name LIKE 'm_reused%' AND last_version >= "
              + version,
          "2");

      List<String> sinks = List.of("@_w", "@_k");
      for (String sink : sinks) {
        pair.here("ALTER SINK %s SET (paused = 'true')".formatted(sink));
      }
      // A writer that has yet to stop delivers nothing after this.
      pair.here("ALTER TABLE @ ADD m INT");
      pair.here("UPDATE @ SET n = 7");
      assertThat(pair.here("SELECT n FROM @")).containsExactly("7.0");
      pair.here(retype.formatted("NUMERIC(5, 2)"));
      for (String sink : sinks) {
        pair.here("ALTER SINK %s SET (paused = 'false')".formatted(sink));
        pair.awaitSink(sink, "stalled", "another column%accept_gap");
        pair.here("ALTER SINK %s SET (accept_gap = 'true')".formatted(sink));
      }
      awaitEqual("webhook", () -> hook.rows(List.of("id")), List.of("id=1|m=null|n=7.00"));
      awaitEqual("topic", () -> byParsedKeys(reader), List.of("id=1|m=null|n=7.00"));
      assertThat(hook.bodies + " " + reader.changes).doesNotContain("\"n\":null");
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void anIdleWebhookFollowsReplacesThatComeWhileItStartsAgain(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_idle");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY)");
    pair.here(VIEW + "SELECT id FROM @");
    try (Hook hook = new Hook()) {
      createWebhookOfEvents("@_v", pair, hook);
      pair.here("INSERT INTO @ VALUES (1)");
      awaitEqual("webhook", () -> hook.rows(List.of("id")), List.of("id=1"));
      for (int turn = 0; turn < 6; turn++) {
        Thread.sleep(50L * turn);
        pair.here(VIEW + "SELECT id, 1 AS n%d FROM @".formatted(turn));
      }
      awaitEqual("webhook", () -> hook.rows(List.of("id")), List.of("id=1|n5=1"));
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void eventsBetweenTwoFillsOfAColumnAreAGap(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_stale");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT)");
    pair.here("ALTER TABLE @ ADD x BIGINT");
    try (Hook hook = new Hook()) {
      createWebhookOfEvents("@", pair, hook);
      hook.isDown = true;
      pair.here("INSERT INTO @ VALUES (1, 900, 10)");
      pair.awaitSink("@_w", "stalled", "503");
      pair.here(
          "BEGIN; UPDATE @ SET x = n; ALTER TABLE @ DROP n; ALTER TABLE @ RENAME x TO n; COMMIT");
      pair.awaitSink("@_w", "stalled", "another column%accept_gap");
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void anIdleWebhookFollowsAChangeOfTypeThatKeepsTheOldColumn(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_kept");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 5)");
    try (Hook hook = new Hook()) {
      createWebhookOfEvents("@", pair, hook);
      pair.here(
          "BEGIN; ALTER TABLE @ ADD x BIGINT; UPDATE @ SET x = 100 * n; ALTER TABLE @ RENAME n TO was; ALTER TABLE @ RENAME x TO n; COMMIT");
      awaitEqual("webhook", () -> hook.rows(List.of("id")), List.of("id=1|was=5|n=500"));
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void anIdleWebhookFollowsAChangeOfTypeOfNullsAndDefaults(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_nulls");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, n INT); INSERT INTO @ VALUES (1, 0), (2, NULL)");
    String retype =
        "BEGIN; ALTER TABLE @ ADD x %s; UPDATE @ SET x = n, fills = fills + 1; ALTER TABLE @ DROP n; ALTER TABLE @ RENAME x TO n; COMMIT";
    pair.here("ALTER TABLE @ ADD fills INT DEFAULT 0");
    try (Hook hook = new Hook()) {
      createWebhookOfEvents("@", pair, hook);
      Callable<Collection<String>> rows = () -> hook.rows(List.of("id"));
      pair.here(retype.formatted("BIGINT"));
      awaitEqual("webhook", rows, List.of("id=1|fills=1|n=0", "id=2|fills=1|n=null"));
      String version = pair.here("UPDATE @ SET fills = 2 RETURNING _version").getFirst();
      rig.awaitRows(
          "SELECT last_version >= %s FROM dunlin.sinks WHERE name = 'm_nulls_w'".formatted(version),
          "t");
      pair.here(retype.formatted("NUMERIC(5, 1) DEFAULT 0"));
      awaitEqual("webhook", rows, List.of("id=1|fills=3|n=0.0", "id=2|fills=3|n=null"));
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void aWebhookThatIsBehindTwoReusesOfANameStalls(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_reused2");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, x INT)");
    try (Hook hook = new Hook()) {
      hook.isDown = true;
      createWebhookOfEvents("@", pair, hook);
      pair.here("INSERT INTO @ VALUES (1, 5)");
      pair.awaitSink("@_w", "stalled", "503");
      for (String type : List.of("BIGINT", "NUMERIC")) {
        pair.here("ALTER TABLE @ DROP x");
        pair.here("ALTER TABLE @ ADD x " + type);
      }
      // Until then, a request from before the last change may be on its way.
      pair.awaitSink("@_w", "stalled", "accept_gap");
      hook.isDown = false;
      pair.here("ALTER SINK @_w SET (accept_gap = 'true')");
      awaitEqual("webhook", () -> hook.rows(List.of("id")), List.of("id=1|x=null"));
      assertThat(hook.bodies.getFirst().get("snapshot").asBoolean()).isTrue();
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void aWebhookThatRefusesALargeRequestGetsFewerVersionsInEach(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_limit");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, note TEXT)");
    try (Hook hook = new Hook()) {
      hook.bytesMax = 1_000;
      hook.isDown = true;
      createWebhookOfEvents("@", pair, hook);
      for (int id = 1; id <= 5; id++) {
        pair.here("INSERT INTO @ VALUES (%d, repeat('x', 600))".formatted(id));
        assertThat(pair.here("SELECT id FROM @")).hasSize(id);
      }
      hook.isDown = false;
      Rig.await(() -> hook.rows(List.of("id")).size(), 5);

      // One version cannot be cut, so only its operator can get the sink past it.
      pair.here("DELETE FROM @ WHERE id > 1");
      pair.awaitSink("@_w", "stalled", "413%accept_gap");
      pair.here("ALTER SINK @_w SET (accept_gap = 'true')");
      Rig.await(() -> hook.rows(List.of("id")).size(), 1);
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  @Test
  void aWebhookThatOftenFailsEndsItsBacklogAcrossANewColumn(Rig rig) throws Exception {
    Subscribed pair = new Subscribed(PostgresServer.shared(), rig.cluster, "m_limited");
    pair.here("CREATE TABLE @ (id INT PRIMARY KEY, note TEXT)");
    try (Hook hook = new Hook()) {
      hook.failsEvery = 3;
      pair.here(
          "CREATE SINK @_w FROM @ WITH (url = '%s', snapshot = 'false', paused = 'true')"
              .formatted(hook.url()));
      for (int id = 0; id < 6; id++) {
        // Each version fills a request.
        pair.here("INSERT INTO @ VALUES (%d, repeat('x', 300000))".formatted(id));
        pair.here("SELECT count(*) FROM @");
      }
      pair.here("ALTER TABLE @ ADD n INT");
      pair.here("ALTER SINK @_w SET (paused = 'false')");
      Rig.await(
          () -> hook.bodies.stream().anyMatch(body -> body.get("snapshot").asBoolean()), true);
    } finally {
      pair.here("DROP TABLE @ CASCADE");
    }
  }

  private static void createSinksOfEvents(String relation, Subscribed pair, Hook hook, Rig rig)
      throws Exception {
    createWebhookOfEvents(relation, pair, hook);
    createSinkOfEvents("@_k", relation, rig.options("@"), pair);
  }

  private static void createWebhookOfEvents(String relation, Subscribed pair, Hook hook)
      throws Exception {
    createSinkOfEvents("@_w", relation, "url = '%s'".formatted(hook.url()), pair);
  }

  private static void createSinkOfEvents(
      String name, String relation, String options, Subscribed pair) throws Exception {
    pair.here(
        "CREATE SINK %s FROM %s WITH (%s, snapshot = 'false')".formatted(name, relation, options));
    pair.awaitSink(name, "running", "");
  }

  private static List<String> columnsOf(String relation, Subscribed pair) throws Exception {
    return pair.here(
        "SELECT attname FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relname = '%s' AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
            .formatted(relation));
  }

  private static void awaitEqual(
      String target, Callable<Collection<String>> rows, List<String> expected) throws Exception {
    Rig.await(
        () -> Map.of(target, rows.call().stream().sorted().toList()), Map.of(target, expected));
  }

  /** The copy of a consumer that goes by what keys mean, and reads one partition after another. */
  private static Collection<String> byParsedKeys(SinkReader reader) {
    while (reader.poll() > 0 || reader.changes.isEmpty()) {}
    Map<Map<String, String>, String> rows = new HashMap<>();
    reader.changes.stream()
        .sorted(Comparator.comparingInt(SinkReader.Change::partition))
        .forEach(change -> {
          Map<String, String> key = new HashMap<>();
          JSON.readTree(change.key())
              .forEachEntry((name, cell) -> key.put(name.replace("_", ""), text(cell)));
          rows.compute(
              key, (_, _) -> change.value() == null ? null : row(JSON.readTree(change.value())));
        });
    return rows.values();
  }

  private static String row(JsonNode change) {
    return change
        .propertyStream()
        .filter(field -> !field.getKey().startsWith("_"))
        .map(field -> field.getKey() + "=" + text(field.getValue()))
        .collect(Collectors.joining("|"));
  }

  private static String text(JsonNode cell) {
    return cell.isNull() ? "null" : cell.asString().replace('T', ' ');
  }

  /** A webhook that keeps the requests which it has accepted. */
  static final class Hook implements AutoCloseable {
    final List<JsonNode> bodies = new CopyOnWriteArrayList<>();
    volatile boolean isDown;
    volatile int bytesMax = Integer.MAX_VALUE;
    volatile int failsEvery = Integer.MAX_VALUE;
    private final AtomicInteger requests = new AtomicInteger();
    private final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    Hook() throws IOException {
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              byte[] bytes = exchange.getRequestBody().readAllBytes();
              if (bytes.length > bytesMax) {
                exchange.sendResponseHeaders(413, -1);
                return;
              }
              JsonNode body = JSON.readTree(bytes);
              boolean fails = isDown || requests.incrementAndGet() % failsEvery == 0;
              exchange.sendResponseHeaders(!fails && bodies.add(body) ? 204 : 503, -1);
            }
          });
      server.start();
    }

    String url() {
      return "http://127.0.0.1:%d/".formatted(server.getAddress().getPort());
    }

    /** The copy that the manual's rules give. */
    Collection<String> rows(List<String> key) {
      Map<List<JsonNode>, String> rows = new HashMap<>();
      long version = 0;
      for (JsonNode body : bodies) {
        if (body.get("snapshot").asBoolean() && body.get("version").asLong() > version) {
          rows.clear();
        }
        for (JsonNode change : body.get("changes")) {
          if (change.get("_version").asLong() > version) {
            rows.compute(
                key.stream().map(change::path).toList(),
                (_, _) -> change.get("_op").asString().equals("delete") ? null : row(change));
          }
        }
        version = Math.max(version, body.get("version").asLong());
      }
      return rows.values();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
