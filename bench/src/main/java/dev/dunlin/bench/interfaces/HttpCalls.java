package dev.dunlin.bench.interfaces;

import static dev.dunlin.bench.interfaces.Interfaces.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.dunlin.bench.support.BenchException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes the calls of the ways over HTTP, to a node without credentials. */
record HttpCalls(String address) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Under a node's limit for a body, with the widest rows. */
  private static final int REQUEST_ROWS = 100_000;

  private static final int LABEL_COLUMNS = 3;

  Calls.Call sendCsv(List<List<@Nullable Object>> rows) {
    String header =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(HttpCalls::name)
            .collect(joining(",", "", "\n"));
    return send("text/csv", rows, part -> header + new String(Format.CSV.file(part), UTF_8));
  }

  Calls.Call sendJson(List<List<@Nullable Object>> rows) {
    return send(
        "application/x-ndjson",
        rows,
        part -> part.stream().map(HttpCalls::object).collect(joining("\n")));
  }

  Stream<String> select() throws IOException, InterruptedException {
    byte[] body = run(post("/v1/sql", "application/sql", "SELECT * FROM " + TABLE));
    return Stream.of(body).flatMap(all -> images(all, "/results/0/rows"));
  }

  /** The snapshot, which is the first event that has an id. */
  Stream<String> subscribe() throws IOException, InterruptedException {
    try (Stream<String> lines =
        CLIENT
            .send(request("/v1/subscribe/" + TABLE).build(), HttpResponse.BodyHandlers.ofLines())
            .body()) {
      return lines.takeWhile(line -> !line.startsWith("id:")).toList().stream()
          .filter(line -> line.contains("\"_op\":\"insert\""))
          .map(line ->
              image(
                  tree(line.substring("data:".length()).getBytes(UTF_8))
                      .valueStream()
                      .skip(LABEL_COLUMNS)));
    }
  }

  /** JSON has its own forms of numbers and times, so a row is compared by these. */
  static String image(List<@Nullable Object> row) {
    return image(tree(object(row).getBytes(UTF_8)).valueStream());
  }

  private static String image(Stream<JsonNode> cells) {
    return cells
        .map(cell ->
            cell.isFloatingPointNumber() || (cell.isNumber() && Math.abs(cell.doubleValue()) < 1e15)
                ? Double.toString(cell.doubleValue())
                : cell.toString()
                    .replaceFirst("^(\"\\d{4}-\\d\\d-\\d\\d)T", "$1 ")
                    .replace("+00:00", "+00"))
        .collect(joining(","));
  }

  private static Stream<String> images(byte[] json, String pointer) {
    return tree(json).at(pointer).valueStream().map(row -> image(row.valueStream()));
  }

  private static JsonNode tree(byte[] json) {
    return JsonMapper.shared().readTree(json);
  }

  private static String object(List<@Nullable Object> row) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (Object value : row) {
      boolean isBare = value instanceof Number || value instanceof Boolean;
      fields.put(name(fields.size()), value == null || isBare ? value : Kind.text(value));
    }
    return JsonMapper.shared().writeValueAsString(fields);
  }

  private static String name(int column) {
    return column == 0 ? "id" : "c" + (column - 1);
  }

  private Calls.Call send(
      String type,
      List<List<@Nullable Object>> rows,
      Function<List<List<@Nullable Object>>, String> body) {
    List<HttpRequest> requests =
        rows.stream()
            .gather(Gatherers.windowFixed(REQUEST_ROWS))
            .map(part -> post("/v1/tables/" + TABLE + "/rows", type, body.apply(part)))
            .toList();
    return () -> {
      for (HttpRequest request : requests) {
        run(request);
      }
      return Stream.empty();
    };
  }

  private HttpRequest post(String path, String type, String body) {
    return request(path)
        .header("Content-Type", type)
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + address + path));
  }

  private static byte[] run(HttpRequest request) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw new BenchException("a request failed: " + new String(response.body(), UTF_8));
    }
    return response.body();
  }
}
