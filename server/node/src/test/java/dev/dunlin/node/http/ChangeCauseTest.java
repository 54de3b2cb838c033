package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One history with each cause of a change, as live and resuming subscribers get it. */
@Timeout(120)
class ChangeCauseTest {
  /** Each view's changes: the cause, the operation and the one column. */
  private static final Map<String, List<String>> EXPECTED =
      Map.of(
          "total",
          List.of("snapshot insert 110", "expiry replace 10", "write replace 3", "query replace 6"),
          "unpaid",
          List.of("snapshot insert 30", "expiry insert 10", "write insert 20"),
          "largest",
          List.of("snapshot insert 1", "expiry replace 2", "write replace 3"));

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Caller caller;
  private static DunlinClient client;
  private static long start;

  @BeforeAll
  @Timeout(120)
  static void makeTheHistory() throws Exception {
    cluster = TestCluster.start(folder, 3);
    caller = Caller.plain(cluster.port(0));
    client = DunlinClient.connect(cluster.addresses());
    for (String sql :
        List.of(
            "CREATE TABLE paid (id INT PRIMARY KEY, amount INT, at TIMESTAMPTZ)",
            "CREATE TABLE refunds (id INT PRIMARY KEY, payment INT)",
            "INSERT INTO paid VALUES (1, 100, '2000-01-01'), (2, 7, now()), (3, 3, now())",
            "INSERT INTO refunds VALUES (10, 1), (20, 2), (30, 9)",
            "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS n FROM paid",
            """
            CREATE MATERIALIZED VIEW unpaid AS SELECT id AS n FROM refunds r
            WHERE NOT EXISTS (SELECT FROM paid WHERE paid.id = r.payment)\
            """,
            "CREATE MATERIALIZED VIEW largest AS SELECT id AS n FROM paid ORDER BY amount DESC LIMIT 1")) {
      caller.sql(sql);
    }
    try (Subscriber total = client.subscribe("total");
        Subscriber unpaid = client.subscribe("unpaid");
        Subscriber largest = client.subscribe("largest")) {
      Map<Subscriber, List<String>> got =
          Map.of(total, new ArrayList<>(), unpaid, new ArrayList<>(), largest, new ArrayList<>());
      for (var entry : got.entrySet()) {
        Changes snapshot = entry.getKey().next();
        entry.getValue().addAll(lines(snapshot));
        start = Math.max(start, snapshot.version());
      }
      caller.sql("ALTER TABLE paid SET (event_time = 'at', retention = '1 day')");
      got.get(total).addAll(take(total, 1));
      caller.sql("DELETE FROM paid WHERE id = 2");
      got.get(total).addAll(take(total, 1));
      caller.sql(
          "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(2 * amount) AS n FROM paid");
      for (var entry : got.entrySet()) {
        List<String> expected = EXPECTED.get(entry.getKey().relation().name());
        entry.getValue().addAll(take(entry.getKey(), expected.size() - entry.getValue().size()));
        assertThat(entry.getValue()).isEqualTo(expected);
      }
    }
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"total", "unpaid", "largest"})
  void theJavaClient(String view) throws Exception {
    try (Subscriber resumed = client.subscribeAfter(view, start)) {
      assertThat(take(resumed, sinceStart(view).size())).isEqualTo(sinceStart(view));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"total", "unpaid", "largest"})
  void sql(String view) throws Exception {
    List<String> got = new ArrayList<>();
    try (Connection connection = cluster.connect(1);
        Statement sql = connection.createStatement()) {
      connection.setAutoCommit(false);
      sql.setFetchSize(2);
      ResultSet rows =
          sql.executeQuery("SUBSCRIBE %s AFTER %d WITH (cause)".formatted(view, start));
      while (got.size() < sinceStart(view).size() && rows.next()) {
        if (rows.getString("_op").equals("progress")) {
          assertThat(rows.getString("_cause")).isNull();
        } else {
          got.add(rows.getString("_cause") + " " + rows.getString(3) + " " + rows.getInt(5));
        }
      }
    }
    assertThat(got).isEqualTo(sinceStart(view));
  }

  @ParameterizedTest
  @ValueSource(strings = {"total", "unpaid", "largest"})
  void http(String view) throws Exception {
    assertThat(events(view + "?cause=true&after=" + start, sinceStart(view).size()))
        .map(row ->
            "%s %s %d"
                .formatted(
                    row.get("_cause").asString(), row.get("_op").asString(), row.get("n").asInt()))
        .isEqualTo(sinceStart(view));
  }

  @Test
  void whoDoesNotAskForTheCauseGetsNoNewField() throws Exception {
    assertThat(events("total?after=" + start, 1).getFirst().propertyNames())
        .containsExactly("_version", "_query_version", "_op", "n");
  }

  @Test
  void aColumnCannotPassForTheCause() throws Exception {
    caller.sql(
        "CREATE TABLE faults (_cause TEXT PRIMARY KEY); INSERT INTO faults VALUES ('expiry')");
    assertThat(caller.get("/v1/subscribe/faults?cause=true").body()).contains("0A000", "_cause");
    assertThat(events("faults", 1).getFirst().get("_cause").asString()).isEqualTo("expiry");
  }

  private static List<String> sinceStart(String view) {
    return EXPECTED.get(view).stream().skip(1).toList();
  }

  private static List<JsonNode> events(String path, int count) throws Exception {
    try (Stream<String> lines = caller.follow("/v1/subscribe/" + path).body()) {
      return lines
          .filter(line -> line.contains("\"_op\"") && !line.contains("progress"))
          .limit(count)
          .map(line -> JsonMapper.shared().readTree(line.substring("data: ".length())))
          .toList();
    }
  }

  private static List<String> take(Subscriber subscriber, int count) throws InterruptedException {
    List<String> lines = new ArrayList<>();
    while (lines.size() < count) {
      lines.addAll(lines(subscriber.next()));
    }
    return lines;
  }

  private static List<String> lines(Changes changes) {
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < changes.rows().size(); row++) {
      lines.add(
          "%s %s %s"
              .formatted(
                  changes.causes().get(row),
                  changes.ops().get(row),
                  changes.rows().column(0).cell(row))
              .toLowerCase(Locale.ROOT));
    }
    return lines;
  }
}
