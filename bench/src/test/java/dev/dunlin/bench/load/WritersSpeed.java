package dev.dunlin.bench.load;

import dev.dunlin.bench.check.InputRecord;
import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.tollgate.Burst;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Measures what the generator alone can send, to a process that acknowledges each write at once.
 * Run it with {@code PORT} as that process, and with {@code PORT WRITERS RATE BATCH_MILLIS FOLDER}
 * as the generator, each on cores of its own.
 */
final class WritersSpeed {
  private static final Duration LENGTH = Duration.ofSeconds(15);
  private static final int WRITES_IN_EPOCH = 10;
  private static final int PREAMBLE_BYTES = 8;

  private WritersSpeed() {}

  static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length == 1) {
      acknowledgeAll(Integer.parseInt(arguments[0]));
    }
    List<String> nodes = List.of("127.0.0.1:" + arguments[0]);
    int writers = Integer.parseInt(arguments[1]);
    long rate = Long.parseLong(arguments[2]);
    Duration batch = Duration.ofMillis(Long.parseLong(arguments[3]));
    try (InputRecord record = new InputRecord(Path.of(arguments[4]));
        Sender sender = new Sender(nodes, WritersSpeed::describe, record, Optional.empty())) {
      for (int writer = 0; writer < writers; writer++) {
        sender.addWriter(writer, nodes);
      }
      Audience audience = new Audience();
      audience.arrivals().add(new Arrivals());
      audience.arrivals().getFirst().add(Long.MAX_VALUE - 1, System.nanoTime());
      Driver driver =
          new Driver(
              new Workload(QuerySet.named("core"), Scenario.STEADY, Scale.FULL, 1),
              new Rig(Crew.ALONE, batch, Duration.ZERO, true, writers, Burst.NONE),
              sender,
              _ -> {});
      Trial trial = new Trial(rate, Duration.ZERO, LENGTH, LENGTH, false);
      var _ = driver.run(trial.withRate(rate / 3), audience, _ -> false);
      Duration before = cpuTime();
      Figures figures = driver.run(trial, audience, _ -> false);
      System.out.printf(
          "%s: %.1f cores, %s, acknowledgment %s%n",
          Arrays.toString(arguments),
          (double) cpuTime().minus(before).toMillis() / (double) LENGTH.toMillis(),
          figures.byStorms(),
          figures.acknowledgments());
    }
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static RelationInfo describe(String name) {
    Table table = Table.valueOf(name.toUpperCase(Locale.ROOT));
    return new RelationInfo(
        new RelationId(Arrays.asList(Table.values()).indexOf(table) + 1),
        name,
        true,
        table.types().stream().map(type -> new Field("c", type, true)).toList(),
        Optional.of(List.of(0)));
  }

  private static void acknowledgeAll(int port) throws IOException {
    try (ServerSocket server = new ServerSocket(port, 4096, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> serve(socket));
      }
    }
  }

  private static void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(socket.getInputStream());
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      in.skipNBytes(PREAMBLE_BYTES);
      while (true) {
        WireReader frame = new WireReader(Frames.read(in, Frames.REQUEST_BYTES_MAX));
        long call = frame.readLong();
        Request request = Request.decode(frame);
        if (!(request instanceof Request.Hello)) {
          Frames.write(answer(request).encode(call), out);
          out.flush();
        }
      }
    } catch (IOException _) {
      // The generator has ended.
    }
  }

  /** A position follows from the write alone, since a repeat must get the same. */
  private static Response answer(Request request) {
    return switch (request) {
      case Request.Ping _ -> new Response.Pong(true, 1, 0);
      case Request.Write write -> {
        long[] positions = new long[BatchCodec.read(new WireReader(write.rows().array())).size()];
        long position = 1 + write.id().sequence() / WRITES_IN_EPOCH;
        Arrays.fill(positions, position);
        yield new Response.Written(position, new LongColumn(positions));
      }
      default -> new Response.Failed(new SqlException(SqlState.NOT_SUPPORTED, "this is no node"));
    };
  }
}
