package dev.dunlin.client;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import java.io.*;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One socket to one node, with many calls on it. No method blocks. When it breaks, every open call
 * fails: with 57P03 if nothing was ever sent, and otherwise with 08006.
 */
final class Connection {

  private static final int PINGS_PER_SILENCE = 6;

  /** Hears a call's responses, on the connection's own thread. */
  interface Receiver {
    void receive(Response response, int frameBytes);
  }

  /** Hears the node's heartbeats, on the connection's own thread. */
  interface Watcher {
    void heard(Connection connection, Response.Pong pong);

    /** The id of the only cluster whose nodes may serve the client, or 0. */
    default long cluster() {
      return 0;
    }
  }

  private final InetSocketAddress address;
  private final Watcher watcher;
  private final Optional<Login> login;
  private final Duration silenceMax;
  private final Socket socket = new Socket();
  private final BlockingQueue<byte[]> outgoing = new LinkedBlockingQueue<>();
  private final Map<Long, Receiver> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastCall = new AtomicLong();
  private final Thread sender =
      Thread.ofVirtual().name("dunlin-client-sender").unstarted(this::connectAndSend);
  private boolean connected;
  private boolean givenUp;
  private volatile @Nullable SqlException failure;
  private volatile long failedAtNanos;
  private final Pulse pulse;
  private volatile long readyAtNanos = System.nanoTime();

  /** Until then it may be logging in, and its silence says little. */
  private volatile boolean hasPonged;

  private Connection(
      InetSocketAddress address,
      Optional<Login> login,
      Duration silenceMax,
      Duration stallMax,
      Watcher watcher) {
    pulse = new Pulse(stallMax, readyAtNanos);
    this.address = address;
    this.watcher = watcher;
    this.login = login;
    this.silenceMax = silenceMax;
  }

  static Connection open(
      InetSocketAddress address, Optional<Login> login, Duration silenceMax, Watcher watcher) {
    return open(address, login, silenceMax, silenceMax, watcher);
  }

  static Connection open(
      InetSocketAddress address,
      Optional<Login> login,
      Duration silenceMax,
      Duration stallMax,
      Watcher watcher) {
    Connection connection = new Connection(address, login, silenceMax, stallMax, watcher);
    connection.sender.start();
    return connection;
  }

  String host() {
    return address.getHostString();
  }

  boolean isBroken() {
    return failure != null;
  }

  boolean brokeWithin(Duration span) {
    return isBroken() && System.nanoTime() - failedAtNanos < span.toNanos();
  }

  /** Whether the node has stalled, or has been silent for half as long as it may. */
  boolean isLate() {
    long nowNanos = System.nanoTime();
    return pulse.hasStalled(nowNanos) || nowNanos - pulse.heardAtNanos() > silenceMax.toNanos() / 2;
  }

  /** For a caller that waits for an answer. It may ping the node. */
  boolean probeForStall() {
    if (hasPonged && pulse.takePing(System.nanoTime())) {
      send(newCall(), new Request.Ping(OptionalLong.of(watcher.cluster())));
    }
    return pulse.hasStalled(System.nanoTime());
  }

  long nanosUntilProbe() {
    return pulse.nanosUntilNews(System.nanoTime());
  }

  boolean wasReadyAfter(long nanos) {
    return readyAtNanos - nanos > 0;
  }

  boolean hasCalls() {
    return !calls.isEmpty();
  }

  /** Makes a call that has one response. The future fails with a {@link SqlException}. */
  CompletableFuture<Response> ask(Request request) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    start(
        newCall(),
        request,
        (response, _) -> {
          if (response instanceof Response.Failed failed) {
            answer.completeExceptionally(failed.error());
          } else {
            answer.complete(response);
          }
        });
    return answer;
  }

  long newCall() {
    return lastCall.incrementAndGet();
  }

  void start(long call, Request request, Receiver receiver) {
    calls.put(call, receiver);
    send(call, request);
    SqlException error = failure;
    if (error != null) {
      end(call, error);
    }
  }

  void send(long call, Request request) {
    if (!isBroken()) {
      outgoing.add(request.encode(call));
    }
  }

  void cancel(long call) {
    if (calls.remove(call) != null) {
      send(call, new Request.Cancel());
    }
  }

  private void connectAndSend() {
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(Math.clamp(silenceMax.toMillis(), 1, Integer.MAX_VALUE));
      socket.connect(
          new InetSocketAddress(address.getHostString(), address.getPort()), socket.getSoTimeout());
      Handshake.Streams streams = Handshake.open(socket, login);
      synchronized (this) {
        if (givenUp) {
          return;
        }
        connected = true;
      }
      Thread.ofVirtual().name("dunlin-client-receiver").start(() -> receiveAll(streams.input()));
      sendAll(streams.output());
    } catch (SqlException refusal) {
      fail(refusal);
    } catch (IOException | InterruptedException e) {
      abandon(String.valueOf(e.getMessage()));
    }
  }

  /** Pings now and then, so that only a dead or cut-off node is silent. */
  private void sendAll(OutputStream out) throws IOException, InterruptedException {
    long pingGapNanos = silenceMax.toNanos() / PINGS_PER_SILENCE;
    long pingAtNanos = System.nanoTime();
    long toldCluster = 0;
    byte[] frame = null;
    while (true) {
      // First, so that the node's version is known before any call is answered, and so that a node
      // of another cluster takes none.
      if (System.nanoTime() - pingAtNanos >= 0 || toldCluster != watcher.cluster()) {
        toldCluster = watcher.cluster();
        Frames.write(new Request.Ping(OptionalLong.of(toldCluster)).encode(newCall()), out);
        pingAtNanos = System.nanoTime() + pingGapNanos;
      }
      if (frame != null) {
        Frames.write(frame, out);
      }
      if (outgoing.isEmpty()) {
        out.flush();
      }
      frame = outgoing.poll(pingAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void receiveAll(InputStream in) {
    try {
      while (true) {
        byte[] frame = Frames.read(in, Frames.RESPONSE_BYTES_MAX);
        WireReader reader = new WireReader(frame);
        long call = reader.readLong();
        Response response = Response.decode(reader);
        if (call == 0 && response instanceof Response.Failed failed) {
          // A node that refuses the protocol's version or the login, or is full, has read no
          // request.
          if (List.of(SqlState.NOT_SUPPORTED, SqlState.TOO_MANY_CONNECTIONS, SqlState.LOGIN_REFUSED)
              .contains(failed.error().state())) {
            fail(failed.error());
          }
          throw failed.error();
        }
        pulse.heard(System.nanoTime());
        if (response instanceof Response.Pong pong) {
          hasPonged = true;
          if (pong.ready()) {
            readyAtNanos = System.nanoTime();
          }
          watcher.heard(this, pong);
        }
        boolean moreFollow =
            response instanceof Response.Changed || response instanceof Response.Progress;
        Receiver receiver = moreFollow ? calls.get(call) : calls.remove(call);
        if (receiver != null) {
          receiver.receive(response, frame.length);
        }
      }
    } catch (IOException | RuntimeException e) {
      abandon(String.valueOf(e.getMessage()));
    }
  }

  void abandon(String cause) {
    boolean wasConnected;
    synchronized (this) {
      wasConnected = connected;
      givenUp = true;
    }
    String node = host() + ":" + address.getPort();
    fail(
        wasConnected
            ? new SqlException(
                SqlState.CONNECTION_FAILURE, "lost the connection to " + node + ": " + cause)
            : new SqlException(
                SqlState.UNAVAILABLE, "could not connect to " + node + ": " + cause));
  }

  private void fail(SqlException error) {
    synchronized (this) {
      if (isBroken()) {
        return;
      }
      failedAtNanos = System.nanoTime();
      failure = error;
    }
    try {
      socket.close();
    } catch (IOException e) {
      error.addSuppressed(e);
    }
    outgoing.clear();
    calls.keySet().forEach(call -> end(call, error));
    sender.interrupt();
  }

  private void end(long call, SqlException error) {
    Receiver receiver = calls.remove(call);
    if (receiver != null) {
      receiver.receive(new Response.Failed(error), 0);
    }
  }
}
