package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a real Connect worker does not readily answer. */
class ConnectApiTest {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void itLogsInAndTellsOfAPause() throws Exception {
    assertThat(ask("paused").outage()).contains("the connector is PAUSED");
    assertThat(requests)
        .containsExactly(
            "/connectors/paused/config Basic YW5uOnNlc2FtZQ==",
            "/connectors/paused/status Basic YW5uOnNlc2FtZQ==");
  }

  @Test
  void itFollowsNoRedirect() {
    assertThatThrownBy(() -> ask("moved")).hasMessageContaining("307");
    assertThat(requests).hasSize(1);
  }

  @Test
  void itQuotesNoAnswerAndTakesNoHugeOne() {
    assertThatThrownBy(() -> ask("text")).hasMessage("its answer is not JSON");
    assertThatThrownBy(() -> ask("huge")).hasStackTraceContaining("exceeds");
  }

  private ConnectApi.Answer ask(String name) throws Exception {
    String url = "http://127.0.0.1:%d/connectors/%s".formatted(server.getAddress().getPort(), name);
    Map<Option, String> options =
        Map.of(
            Option.CONNECTOR,
            url,
            Option.CONNECTOR_USERNAME,
            "ann",
            Option.CONNECTOR_PASSWORD,
            "sesame");
    return new ConnectApi(new Connector(1, Connector.Kind.SOURCE, "s", "t", options)).ask();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    requests.add(path + " " + exchange.getRequestHeaders().getFirst("Authorization"));
    String body =
        switch (path) {
          case "/connectors/paused/status" -> "{\"connector\": {\"state\": \"PAUSED\"}}";
          case "/connectors/text/config" -> "password=sesame";
          case "/connectors/huge/config" -> " ".repeat(2 << 20) + "{}";
          default -> "{}";
        };
    exchange.getResponseHeaders().set("Location", "/connectors/paused/config");
    exchange.sendResponseHeaders(path.contains("moved") ? 307 : 200, 0);
    try (exchange) {
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
