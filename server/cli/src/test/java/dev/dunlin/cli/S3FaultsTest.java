package dev.dunlin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dunlin.backup.Place;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** As many workers as a large cluster's backup or restore has, and a store that fails them all. */
@Timeout(180)
class S3FaultsTest {
  private static final Duration OUTAGE = Duration.ofMinutes(1);
  private static final int WORKERS_FOR_EACH_FAULT = 4;
  private static final byte[] CONTENTS = "rows".repeat(5_000).getBytes(UTF_8);

  /** A file's name starts with the fault that its requests meet. */
  private enum Fault {
    INTERNAL_ERROR,
    SLOW_DOWN,
    BAD_GATEWAY,
    CONFLICT,
    DROPPED,
    /** A write is saved and its answer is lost, and a read gets half of its file. */
    CUT
  }

  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final Map<String, Long> firstRequestNanos = new ConcurrentHashMap<>();

  @Test
  void writesAndReadsRideOutAMinuteOfFaults() throws Exception {
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext("/backups/", this::answer);
    store.start();
    Map<String, String> settings =
        S3Server.environmentOf("http://127.0.0.1:" + store.getAddress().getPort());
    try (Place place = Place.of("s3://backups", settings);
        ExecutorService workers = Executors.newCachedThreadPool()) {
      List<Callable<byte[]>> tasks = new ArrayList<>();
      for (Fault fault : Fault.values()) {
        for (int worker = 0; worker < WORKERS_FOR_EACH_FAULT; worker++) {
          String written = fault + "-written-" + worker;
          String read = fault + "-read-" + worker;
          files.put(read, CONTENTS);
          tasks.add(() -> place.read(read).orElseThrow());
          tasks.add(() -> {
            place.create(written, CONTENTS);
            return files.get(written);
          });
        }
      }
      for (Future<byte[]> done : workers.invokeAll(tasks)) {
        assertThat(done.get()).isEqualTo(CONTENTS);
      }
    } finally {
      store.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String name = exchange.getRequestURI().getPath().substring("/backups/".length());
      byte[] body = exchange.getRequestBody().readAllBytes();
      boolean isWrite = exchange.getRequestMethod().equals("PUT");
      long firstNanos = firstRequestNanos.computeIfAbsent(name, _ -> System.nanoTime());
      if (System.nanoTime() - firstNanos < OUTAGE.toNanos()) {
        fail(exchange, name, isWrite);
      } else if (!isWrite) {
        send(exchange, 200, files.get(name));
      } else if (files.putIfAbsent(name, unchunked(body)) == null) {
        exchange.sendResponseHeaders(200, -1);
      } else {
        refuse(exchange, 412, "PreconditionFailed");
      }
    }
  }

  /** An exchange that is closed before its answer is whole loses its connection. */
  private void fail(HttpExchange exchange, String name, boolean isWrite) throws IOException {
    switch (Fault.valueOf(name.substring(0, name.indexOf('-')))) {
      case INTERNAL_ERROR -> refuse(exchange, 500, "InternalError");
      case SLOW_DOWN -> refuse(exchange, 503, "SlowDown");
      case BAD_GATEWAY -> send(exchange, 502, "<html>Bad Gateway".getBytes(UTF_8));
      case CONFLICT -> refuse(exchange, 409, "ConditionalRequestConflict");
      case DROPPED -> {}
      case CUT -> {
        if (isWrite) {
          files.put(name, CONTENTS);
        } else {
          exchange.sendResponseHeaders(200, CONTENTS.length);
          exchange.getResponseBody().write(CONTENTS, 0, CONTENTS.length / 2);
          exchange.getResponseBody().flush();
        }
      }
    }
  }

  /** Over plain HTTP, the SDK signs a body in chunks. This one has a single chunk. */
  private static byte[] unchunked(byte[] body) {
    return new String(body, UTF_8).split("\r\n", -1)[1].getBytes(UTF_8);
  }

  private static void refuse(HttpExchange exchange, int status, String code) throws IOException {
    send(exchange, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
