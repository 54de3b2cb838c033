package dev.dunlin.client;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A connection to one given node, for {@code dunlin backup} and {@code dunlin restore}. Any thread
 * may use it. Its futures fail with a {@link SqlException}, and it never connects again.
 */
public final class NodeChannel implements AutoCloseable {
  /** One row, or a catalog, may be longer than a frame. */
  private static final int PART_BYTES = Frames.REQUEST_BYTES_MAX / 8;

  private final Connection connection;

  /**
   * All channels of one job share {@code cluster}. The first node to answer sets it to its
   * cluster's id, and a node of another cluster then takes no call.
   */
  public NodeChannel(
      String address, Optional<Login> login, Duration silenceMax, AtomicLong cluster) {
    Connection.Watcher watcher =
        new Connection.Watcher() {
          @Override
          public void heard(Connection from, Response.Pong pong) {
            cluster.compareAndSet(0, pong.cluster());
          }

          @Override
          public long cluster() {
            return cluster.get();
          }
        };
    connection = Connection.open(Nodes.parse(address), login, silenceMax, watcher);
  }

  public boolean isBroken() {
    return connection.isBroken();
  }

  public CompletableFuture<NodeInfo> status() {
    return connection
        .ask(new Request.Status())
        .thenApply(answer -> ((Response.Status) answer).node());
  }

  /** The parts of two calls must not mix, so one is sent at a time. */
  public synchronized CompletableFuture<Bytes> call(byte[] encoded) {
    int from = 0;
    for (; encoded.length - from > PART_BYTES; from += PART_BYTES) {
      Bytes part = new Bytes(Arrays.copyOfRange(encoded, from, from + PART_BYTES));
      connection.send(connection.newCall(), new Request.Backup(part, false));
    }
    Bytes last = new Bytes(Arrays.copyOfRange(encoded, from, encoded.length));
    return connection
        .ask(new Request.Backup(last, true))
        .thenApply(answer -> ((Response.Backup) answer).encoded());
  }

  @Override
  public void close() {
    connection.abandon("the client was closed");
  }
}
