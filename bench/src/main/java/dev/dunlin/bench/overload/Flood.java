package dev.dunlin.bench.overload;

import dev.dunlin.client.Handshake;
import dev.dunlin.client.Login;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Sends one node writes at a fixed rate, and none of them twice. The Java client would not do: it
 * slows down for a refusal, so the node would never get what is offered.
 */
final class Flood {
  static final int WRITE_ROWS = 2_048;
  static final int KEYS = 256 * WRITE_ROWS;
  static final int MERCHANTS = 10_000;

  private static final int AMOUNT_MAX = 100_000;
  private static final int SILENCE_MILLIS_MAX = 90_000;
  private static final long LAST_CALL = Long.MAX_VALUE;

  /** How a write ended. {@code version} is 0 if it was refused. */
  record Answer(long sentNanos, long answeredNanos, long version) {}

  private final RelationInfo table;
  private final String producer = UUID.randomUUID().toString();
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Long, Long> sentNanosByCall = new ConcurrentHashMap<>();

  Flood(RelationInfo table) {
    this.table = table;
  }

  /** Returns once every write has its answer. What the node does not read in time is never sent. */
  List<Answer> run(String address, double rowsPerSecond, long startNanos, Duration length)
      throws IOException, InterruptedException {
    URI node = URI.create("//" + address);
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout(SILENCE_MILLIS_MAX);
      socket.setTcpNoDelay(true);
      Handshake.Streams streams = Handshake.open(socket, Login.find(List.of(address)));
      InputStream in = streams.input();
      CompletableFuture<List<Answer>> answers =
          CompletableFuture.supplyAsync(() -> readAll(in), task -> Thread.ofPlatform().start(task));
      OutputStream out = streams.output();
      double gapNanos = WRITE_ROWS * 1e9 / rowsPerSecond;
      for (long call = 1; System.nanoTime() - startNanos < length.toNanos(); call++) {
        byte[] frame = nextWrite(call).encode(call);
        sentNanosByCall.put(call, System.nanoTime());
        Frames.write(frame, out);
        out.flush();
        TimeUnit.NANOSECONDS.sleep(
            startNanos + (long) ((double) call * gapNanos) - System.nanoTime());
      }
      Frames.write(new Request.Ping().encode(LAST_CALL), out);
      out.flush();
      return answers.join();
    }
  }

  /** A run of keys, each with a new merchant and amount. */
  private Request nextWrite(long call) {
    long first = (long) WRITE_ROWS * random.nextInt(KEYS / WRITE_ROWS);
    WireWriter rows = new WireWriter();
    BatchCodec.write(
        Batch.inserts(
            List.of(
                new LongColumn(LongStream.range(first, first + WRITE_ROWS).toArray()),
                new LongColumn(random.longs(WRITE_ROWS, 0, MERCHANTS).toArray()),
                new LongColumn(random.longs(WRITE_ROWS, 0, AMOUNT_MAX).toArray())),
            WRITE_ROWS),
        rows);
    return new Request.Write(
        new WriteId(producer, call), table.id(), new Bytes(rows.toBytes()), table.stamp(), false);
  }

  private List<Answer> readAll(InputStream in) {
    List<Answer> answers = new ArrayList<>();
    try {
      for (boolean isLastSent = false; !isLastSent || !sentNanosByCall.isEmpty(); ) {
        WireReader frame = new WireReader(Frames.read(in, Frames.RESPONSE_BYTES_MAX));
        long call = frame.readLong();
        Response response = Response.decode(frame);
        if (response instanceof Response.Failed(SqlException error)
            && !error.state().startsWith("53")) {
          throw error;
        }
        isLastSent |= call == LAST_CALL;
        Long sentNanos = sentNanosByCall.remove(call);
        if (sentNanos != null) {
          long version = response instanceof Response.Written written ? written.version() : 0;
          answers.add(new Answer(sentNanos, System.nanoTime(), version));
        }
      }
      return answers;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
