package dev.dunlin.node.http;

import static dev.dunlin.node.http.Caller.LINES;
import static dev.dunlin.node.http.Caller.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Lists;
import dev.dunlin.node.Address;
import dev.dunlin.node.Layout;
import dev.dunlin.node.TestCluster;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Metrics as a real Prometheus reads them, and how a node in trouble answers. */
@Timeout(120)
class MonitoringTest {
  private static final Path EXAMPLES = Path.of("../../examples/prometheus").toAbsolutePath();

  @TempDir Path folder;

  @Test
  void promtoolAcceptsTheExamplesAndTheAlertsFire() throws Exception {
    promtool("", "check", "config", EXAMPLES.resolve("prometheus.yml").toString());
    promtool("", "test", "rules", "src/test/resources/dev/dunlin/node/http/alerts-test.yml");
  }

  @Test
  void prometheusCountsWhatClientsDid() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3)) {
      Caller node = Caller.plain(cluster.port(0));
      int port = Address.freeLoopbackRange(1).getFirst().port();
      Process prometheus = startPrometheus(cluster, port);
      try {
        long lines = node.get("/metrics").body().lines().count();
        node.sql(
            "CREATE TABLE t (id SERIAL PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t");
        node.sql("INSERT INTO t VALUES (DEFAULT), (2), (2) ON CONFLICT DO NOTHING");
        Caller.plain(cluster.port(1)).post("/v1/tables/t/rows", LINES, "{\"id\":3}");

        String metrics = node.get("/metrics").body();
        assertThat(metrics.lines()).hasSize((int) lines);
        promtool(metrics, "check", "metrics");
        // The one that is missing exists only with credentials. The connectors' tests have their
        // own.
        assertThat(
                Pattern.compile("dunlin_(?!source_|sink_|subscription_)\\w+")
                    .matcher(Files.readString(EXAMPLES.resolve("alerts.yml")))
                    .results()
                    .map(name -> name.group())
                    .filter(name -> !metrics.contains("\n" + name)))
            .containsExactly("dunlin_credentials_expiry_timestamp_seconds");
        for (String truth :
            List.of(
                "sum(up) == 3",
                "sum(dunlin_ready) == 3",
                "sum(dunlin_rows_saved_total) == 3",
                "sum(dunlin_writes_total{outcome='ok'}) == 2",
                "min(dunlin_views{state='live'}) == 1",
                "sum(dunlin_freshness_seconds_count) == 2",
                "min(dunlin_memory_bytes{use='definitions'}) > 0",
                "max(dunlin_memory_bytes{use='caches'}) > 0",
                "sum(dunlin_memory_bytes{use='all'}) == sum(dunlin_memory_bytes{use=~'firm|requests'})",
                "max(dunlin_memory_bytes / dunlin_memory_max_bytes) < 1",
                "sum(dunlin_node_shards{role='owned'}) == 9")) {
          await(() -> holds(port, truth));
        }
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aNodeWithNoMajorityDoesNotSayThatAllIsWell() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3)) {
      Caller node = Caller.plain(cluster.port(0));
      String whole = "SELECT shard_id FROM dunlin.shards WHERE active OR complete = 3";
      assertThat(node.sql(whole)).isNotEqualTo("[]");
      cluster.stop(1);
      cluster.stop(2);
      await(() -> node.sql(whole).equals("[]"));
      assertThat(node.sql("SELECT node_id FROM dunlin.nodes WHERE up AND NOT is_self"))
          .isEqualTo("[]");
      assertThat(node.get("/metrics").body()).contains("dunlin_members{state=\"down\"} 2.0");
    }
  }

  @Test
  void aRefusalSaysWhenToRetryAndIsCounted() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3)) {
      Caller node = Caller.plain(cluster.port(0));
      node.sql("CREATE TABLE t (id INT PRIMARY KEY)");
      cluster.stop(2);
      await(() -> node.get("/readyz").statusCode() == 503);
      assertThat(node.get("/readyz?for=reads").statusCode()).isEqualTo(503);
      assertThat(node.get("/healthz").statusCode()).isEqualTo(200);

      cluster.setDiskReserve(2, Long.MAX_VALUE);
      cluster.startStopped();
      await(() -> node.post("/v1/tables/t/rows", LINES, "{\"id\":1}").statusCode() == 429);
      HttpResponse<String> refused = node.post("/v1/tables/t/rows", LINES, "{\"id\":2}");
      assertThat(refused.statusCode()).isEqualTo(429);
      assertThat(refused.headers().firstValue("retry-after")).contains("1");
      assertThat(node.sql("SELECT * FROM t WHERE id = 2")).isEqualTo("[]");
      assertThat(node.get("/metrics").body()).contains("dunlin_writes_total{outcome=\"disk\"} 2.0");
      await(() -> node.get("/readyz").statusCode() == 503);
      assertThat(node.get("/metrics").body()).contains("dunlin_ready 0.0");
      await(() -> node.get("/readyz?for=reads").statusCode() == 200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlyAClusterWithSparesCompressesItsRowsAndNoneItsPings(int nodesPerShard) throws Exception {
    int textLength = 500_000;
    Layout layout = new Layout(1, nodesPerShard, Layout.GRID_WIDTH_DEFAULT, false);
    try (TestCluster cluster = TestCluster.start(folder, 6, layout)) {
      Caller node = Caller.plain(cluster.port(0));
      node.sql("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)");
      // So far nearly all bytes are the zeros that pad the pings.
      await(() -> sumOf("dunlin_links_sent_bytes_total", cluster) > 1_000_000);
      assertThat(sumOf("dunlin_links_saved_bytes_total", cluster)).isLessThan(100_000);

      node.sql("INSERT INTO t VALUES (1, repeat('x', %d))".formatted(textLength));

      assertThat(node.sql("SELECT length(note) FROM t")).contains(String.valueOf(textLength));
      double savedBytes = sumOf("dunlin_links_saved_bytes_total", cluster);
      if (nodesPerShard == 1) {
        assertThat(savedBytes).isZero();
      } else {
        assertThat(savedBytes).isGreaterThan(textLength);
      }
    }
  }

  private static double sumOf(String metric, TestCluster cluster) throws Exception {
    double sum = 0;
    for (int node = 0; node < cluster.size(); node++) {
      sum +=
          Caller.plain(cluster.port(node))
              .get("/metrics")
              .body()
              .lines()
              .filter(line -> line.startsWith(metric + " "))
              .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
              .sum();
    }
    return sum;
  }

  private Process startPrometheus(TestCluster cluster, int port) throws IOException {
    String example = Files.readString(EXAMPLES.resolve("prometheus.yml"));
    Path config =
        Files.writeString(
            folder.resolve("prometheus.yml"),
            example
                .replace("alerts.yml", EXAMPLES.resolve("alerts.yml").toString())
                .replace("10s", "1s")
                .replaceFirst(
                    "targets: .*",
                    "targets: ['" + String.join("', '", cluster.addresses()) + "']"));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=" + config,
            "--storage.tsdb.path=" + folder.resolve("tsdb"),
            "--web.listen-address=127.0.0.1:" + port)
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("prometheus.log").toFile())
        .start();
  }

  private static boolean holds(int port, String query) throws Exception {
    try {
      HttpResponse<String> answer =
          Caller.plain(port).get("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
      return answer.statusCode() == 200 && !json(answer).at("/data/result").isEmpty();
    } catch (ConnectException _) {
      return false;
    }
  }

  private static void promtool(String input, String... words) throws Exception {
    Programs.run(new ProcessBuilder(Lists.concat(List.of("promtool"), List.of(words))), input);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }
}
