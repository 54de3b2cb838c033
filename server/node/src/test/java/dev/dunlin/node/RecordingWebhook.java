package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes the requests of a stored folder's sinks, at the port that those name. */
final class RecordingWebhook implements AutoCloseable {
  final List<String> bodies = new CopyOnWriteArrayList<>();

  private final HttpServer server;

  RecordingWebhook(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(204, -1);
          }
        });
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
