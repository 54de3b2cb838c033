package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Way;
import dev.dunlin.core.SqlState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads server-sent events as a browser does, and every few seconds resumes on another node. */
final class HttpFollower extends ListFollower {
  private static final int STAY_MICROS_MAX = 6_000_000;

  private final Http http;
  private final Random random;
  private String lastEventId = "";
  private int node;

  HttpFollower(Stage stage, Http http, Random random) {
    super(stage, Way.HTTP);
    this.http = http;
    this.random = random;
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      node = random.nextInt(stage.addresses.size());
      HttpRequest.Builder request =
          http.request(node, "/v1/subscribe/" + ListTable.KEYED.sqlName());
      if (!lastEventId.isEmpty()) {
        request.header("Last-Event-ID", lastEventId);
      }
      try {
        follow(http.send(request, HttpResponse.BodyHandlers.ofInputStream()));
      } catch (IOException e) {
        stage.failed("http-follower", node, "subscribe", SqlState.CONNECTION_FAILURE, e.toString());
      }
      Session.pause();
    }
  }

  private void follow(HttpResponse<InputStream> response) throws IOException {
    // A machine that loses power closes no connection, and a read of the body has no time-out.
    var _ =
        CompletableFuture.runAsync(
            () -> close(response.body()),
            CompletableFuture.delayedExecutor(Session.SILENCE_SECONDS_MAX, TimeUnit.SECONDS));
    try (BufferedReader in =
        new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        failed(in.readAllAsString());
        return;
      }
      long leave = stage.recorder.now() + random.nextInt(STAY_MICROS_MAX);
      List<String> event = new ArrayList<>();
      // As in the HTML standard, a stream starts with no id, and each event sets the position.
      String streamsId = "";
      for (String line = in.readLine();
          line != null && stage.recorder.now() < leave;
          line = in.readLine()) {
        if (line.isEmpty()) {
          deliver(event);
          streamsId = field(event, "id").stream().findFirst().orElse(streamsId);
          lastEventId = streamsId;
          event.clear();
        } else {
          event.add(line);
        }
      }
    }
  }

  private static void close(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deliver(List<String> event) {
    List<String> types = field(event, "event");
    if (types.contains("failure")) {
      failed(String.join("", field(event, "data")));
    } else if (types.isEmpty()) {
      field(event, "data").stream()
          .map(JsonMapper.shared()::readTree)
          .filter(row -> !row.get("_op").asString().equals("progress"))
          .forEach(this::received);
    }
  }

  private void failed(String json) {
    JsonNode error = JsonMapper.shared().readTree(json);
    stage.failed("http-follower", node, "subscribe", error.findPath("code").asString(), json);
  }

  private static List<String> field(List<String> event, String name) {
    String start = name + ": ";
    return event.stream()
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()))
        .toList();
  }
}
