package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** The few calls of a schema registry that Dunlin makes, written from the documented REST API. */
final class StandInRegistry implements AutoCloseable {
  static final String LOGIN =
      "Basic " + Base64.getEncoder().encodeToString("ann:hunter2".getBytes(UTF_8));

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final List<String> schemas = new CopyOnWriteArrayList<>();
  private final Map<String, List<String>> subjects = new HashMap<>();

  /** Unless it is 0, every call gets this status. */
  volatile int refusal;

  StandInRegistry() throws IOException {
    server.createContext("/", this::serve);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (refusal != 0 || !LOGIN.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        exchange.sendResponseHeaders(refusal != 0 ? refusal : 401, -1);
        return;
      }
      Optional<String> answer =
          answer(
              exchange.getRequestURI().getPath().split("/", -1),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      // Every version counts as softly deleted.
      if (exchange.getRequestURI().toString().matches(".*/versions/\\d+")) {
        answer = Optional.empty();
      }
      exchange.sendResponseHeaders(answer.isPresent() ? 200 : 404, 0);
      exchange.getResponseBody().write(answer.orElse("{}").getBytes(UTF_8));
    }
  }

  private Optional<String> answer(String[] path, String body) {
    if (path[1].equals("schemas")) {
      return path[2].equals("types") ? Optional.of("[\"AVRO\"]") : numbered(schemas, path[3]);
    }
    List<String> versions = subjects.computeIfAbsent(path[2], _ -> new ArrayList<>());
    if (body.isEmpty()) {
      return numbered(versions, path[4]);
    }
    if (!schemas.contains(body)) {
      schemas.add(body);
    }
    versions.add(body);
    return Optional.of("{\"id\":%d}".formatted(schemas.indexOf(body) + 1));
  }

  private static Optional<String> numbered(List<String> all, String number) {
    int index = Integer.parseInt(number) - 1;
    return index >= 0 && index < all.size() ? Optional.of(all.get(index)) : Optional.empty();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
