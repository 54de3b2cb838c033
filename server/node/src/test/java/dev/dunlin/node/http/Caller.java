package dev.dunlin.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Lists;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one node with the JDK's HTTP client. */
record Caller(HttpClient client, String origin, List<String> headers) {
  static final String LINES = "application/x-ndjson";

  private static final HttpClient PLAIN = HttpClient.newHttpClient();

  static Caller plain(int port) {
    return new Caller(PLAIN, "http://127.0.0.1:" + port, List.of());
  }

  static JsonNode json(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  Caller with(String name, String value) {
    return new Caller(client, origin, Lists.concat(headers, List.of(name, value)));
  }

  Caller as(String user, String password) {
    return with(
        "Authorization",
        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)));
  }

  HttpResponse<String> get(String path) throws Exception {
    return client.send(request(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<Stream<String>> follow(String path) throws Exception {
    return client.send(request(path).build(), HttpResponse.BodyHandlers.ofLines());
  }

  HttpResponse<String> post(String path, String type, String body) throws Exception {
    return post(path, type, body.getBytes(UTF_8));
  }

  HttpResponse<String> post(String path, String type, byte[] body) throws Exception {
    return client.send(
        request(path)
            .header("Content-Type", type)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  HttpResponse<String> attempt(String sql) throws Exception {
    return post("/v1/sql", "application/sql", sql);
  }

  /** The rows of the last statement, as JSON. */
  String sql(String sql) throws Exception {
    HttpResponse<String> response = attempt(sql);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    JsonNode results = json(response).get("results");
    return results.get(results.size() - 1).path("rows").toString();
  }

  private HttpRequest.Builder request(String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(origin + path));
    return headers.isEmpty() ? request : request.headers(headers.toArray(String[]::new));
  }
}
