package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedRig.class)
@Timeout(300)
class ConnectorMetricsTest {
  @Test
  void everyNodeTellsTheStateLagAndErrorsOfEachSourceAndSink(Rig rig) throws Exception {
    Feed feed = Feed.create(rig, "gauged", 2, "(id INT PRIMARY KEY, n INT)", ", format = 'upsert'");
    rig.createTopic("gauged_out", 1);
    rig.sql("CREATE SINK gauged_out FROM gauged WITH (%s)".formatted(rig.options("gauged_out")));
    feed.send(1, "{'n':1}");
    feed.send(2, "{'n':'bad'}");
    awaitOnAllNodes(rig, "dunlin_source_state{source=\"gauged\",state=\"running\"}", 1);
    awaitOnAllNodes(rig, "dunlin_sink_state{sink=\"gauged_out\",state=\"running\"}", 1);
    awaitOnAllNodes(rig, "dunlin_sink_lag_versions{sink=\"gauged_out\"}", 0);
    Rig.await(
        () ->
            values(rig, "dunlin_source_rejects_total{source=\"gauged\"}").stream()
                .sorted()
                .toList(),
        List.of(0.0, 0.0, 1.0));

    feed.send(1, "{'n':'bad'}");
    feed.send(3, "{'n':3}");
    awaitOnAllNodes(rig, "dunlin_source_state{source=\"gauged\",state=\"stalled\"}", 1);
    awaitOnAllNodes(rig, "dunlin_source_state{source=\"gauged\",state=\"running\"}", 0);
    awaitOnAllNodes(rig, "dunlin_source_lag_offsets{source=\"gauged\"}", 2);
    assertThat(values(rig, "dunlin_source_last_error_timestamp_seconds{source=\"gauged\"}"))
        .hasSize(3)
        .allMatch(seconds -> seconds > 0);

    String alerts = Files.readString(Path.of("../../examples/prometheus/alerts.yml"));
    for (MatchResult name :
        Pattern.compile("dunlin_(source|sink)_\\w+").matcher(alerts).results().toList()) {
      assertThat(values(rig, name.group() + "{")).as(name.group()).isNotEmpty();
    }

    rig.sql("DROP TABLE gauged CASCADE");
    Rig.await(() -> values(rig, "dunlin_source_lag_offsets{source=\"gauged\"}"), List.of());
  }

  private static void awaitOnAllNodes(Rig rig, String series, double value) throws Exception {
    Rig.await(() -> values(rig, series), List.of(value, value, value));
  }

  /** Those of the series that begin with this text, on all nodes. */
  private static List<Double> values(Rig rig, String series) throws Exception {
    List<Double> values = new ArrayList<>();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (var address : rig.cluster.addresses()) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://" + address + "/metrics")).build();
        client
            .send(request, HttpResponse.BodyHandlers.ofLines())
            .body()
            .filter(line -> line.startsWith(series))
            .forEach(line -> values.add(Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
      }
    }
    return values;
  }
}
