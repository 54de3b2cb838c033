package dev.dunlin.node;

import dev.dunlin.engine.api.Caller;
import dev.dunlin.membership.Tenure;
import dev.dunlin.serve.login.ClientConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's channel as blocking streams. The loop stops reading while too much waits for the
 * reader, and a writer waits until the socket has taken its bytes, so TCP's own back-pressure
 * reaches both ends.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close ends in channelInactive.
final class ClientChannel extends ChannelInboundHandlerAdapter implements ClientConnection {
  private static final System.Logger LOG = System.getLogger(ClientChannel.class.getName());
  private static final int WAITING_BYTES_MAX = 256 << 10;

  /** The limit before its login, and while all clients together have too much waiting. */
  private static final int WAITING_BYTES_ASSURED = 16 << 10;

  private static final int OUTPUT_BUFFER_BYTES = 64 << 10;
  private static final int WRITE_BYTES_MAX = 512 << 10;

  /** How long after a client's last byte its writes are still taken. */
  private static final long LEAVING_NANOS = 1_000_000_000;

  private final Channel channel;
  private final InputStream input = new Input();
  private final Optional<byte[]> certificateHash;
  private final PendingConnections pendingConnections;
  private final Tenure tenure;
  private final UnreadInput unread;
  private final Output unbuffered = new Output();
  private final Buffer output = new Buffer();

  /**
   * Wakes the reader when bytes or the end have come. The reader is a virtual thread, and waking
   * one from a monitor's wait would take two more threads' turns.
   */
  private final Semaphore arrivals = new Semaphore(0);

  // Guarded by this.
  private final Queue<byte[]> waiting = new ArrayDeque<>();
  private int waitingBytes;
  private long arrivedBytes;
  private long readBytes;
  private int waitingBytesMax = WAITING_BYTES_ASSURED;
  private boolean ended;
  private long endedAtNanos;

  ClientChannel(
      Channel channel,
      Optional<byte[]> certificateHash,
      PendingConnections pendingConnections,
      Tenure tenure,
      UnreadInput unread) {
    this.unread = unread;
    this.tenure = tenure;
    this.certificateHash = certificateHash;
    this.pendingConnections = pendingConnections;
    this.channel = channel;
    // A client that has sent its last byte may still want its answers.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  /** A fault in one session ends only that session. An Error goes on, and stops the process. */
  void serveWith(Consumer<ClientConnection> server) {
    try {
      server.accept(this);
    } catch (RuntimeException | StackOverflowError e) {
      LOG.log(
          Level.ERROR,
          "a bug ended the session of "
              + channel.remoteAddress()
              + ". The node goes on: report this",
          e);
    } finally {
      close();
    }
  }

  @Override
  public InputStream input() {
    return input;
  }

  @Override
  public OutputStream output() {
    return output;
  }

  @Override
  public void startFlush() throws IOException {
    unbuffered.leavesCopy = true;
    try {
      output.flush();
    } finally {
      unbuffered.leavesCopy = false;
    }
  }

  @Override
  public Optional<byte[]> certificateHash() {
    return certificateHash;
  }

  @Override
  public InetAddress host() {
    return channel.remoteAddress() instanceof InetSocketAddress caller
        ? caller.getAddress()
        : ClientConnection.super.host();
  }

  @Override
  public Tenure tenure() {
    return tenure;
  }

  @Override
  public void admit() {
    synchronized (this) {
      waitingBytesMax = WAITING_BYTES_MAX;
    }
    output.begin();
    if (channel.isOpen()) {
      channel.eventLoop().execute(() -> pendingConnections.leave(channel));
    }
  }

  @Override
  public synchronized void close() {
    waiting.clear();
    count(-waitingBytes);
    endInput();
    if (channel.isOpen()) {
      channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf buffer = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    offer(bytes);
    arrivals.release();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.log(
        Tls.failureOfConnection(cause).isPresent() ? Level.DEBUG : Level.ERROR,
        "a fault closed the connection of "
            + channel.remoteAddress()
            + ". The node goes on: report this",
        cause);
    context.close();
  }

  private synchronized void offer(byte[] bytes) {
    if (!ended && bytes.length > 0) {
      waiting.add(bytes);
      arrivedBytes += bytes.length;
      count(bytes.length);
      adjustReading();
    }
  }

  /** Runs on the loop alone, so that a stale decision never overtakes a newer one. */
  private synchronized void adjustReading() {
    // Reading again after the end would fail, and close the channel with answers still to send.
    if (!ended) {
      channel
          .config()
          .setAutoRead(waitingBytes < (unread.hasRoom() ? waitingBytesMax : WAITING_BYTES_ASSURED));
    }
  }

  private synchronized void count(int bytes) {
    waitingBytes += bytes;
    unread.add(bytes);
  }

  @Override
  public synchronized Caller.Presence presence() {
    if (!ended) {
      return Caller.Presence.PRESENT;
    }
    return channel.isActive() && System.nanoTime() - endedAtNanos < LEAVING_NANOS
        ? Caller.Presence.LEAVING
        : Caller.Presence.GONE;
  }

  @Override
  public synchronized long arrivedBytes() {
    return arrivedBytes;
  }

  @Override
  public synchronized long readBytes() {
    return readBytes;
  }

  @Override
  public synchronized void endInput() {
    endedAtNanos = ended ? endedAtNanos : System.nanoTime();
    ended = true;
    arrivals.release();
  }

  /** The next bytes, or null at the end. */
  private byte @Nullable [] take() throws InterruptedIOException {
    var _ = arrivals.drainPermits();
    try {
      while (mustWait()) {
        arrivals.acquire();
      }
    } catch (InterruptedException _) {
      throw interrupted();
    }
    return poll();
  }

  private synchronized boolean mustWait() {
    return waiting.isEmpty() && !ended;
  }

  private synchronized byte @Nullable [] poll() {
    byte[] bytes = waiting.poll();
    if (bytes != null) {
      readBytes += bytes.length;
      count(-bytes.length);
      if (!ended && !channel.config().isAutoRead()) {
        channel.eventLoop().execute(this::adjustReading);
      }
    }
    return bytes;
  }

  private synchronized int waitingBytes() {
    return waiting.isEmpty() ? 0 : waitingBytes;
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }

  /** For one reader at a time. */
  private final class Input extends InputStream {
    private byte[] chunk = new byte[0];
    private int at;

    @Override
    public int read() throws IOException {
      return fill() ? chunk[at++] & 0xFF : -1;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (length == 0) {
        return 0;
      }
      if (!fill()) {
        return -1;
      }
      int count = Math.min(length, chunk.length - at);
      System.arraycopy(chunk, at, into, from, count);
      at += count;
      return count;
    }

    @Override
    public int available() {
      return chunk.length - at + waitingBytes();
    }

    private boolean fill() throws IOException {
      if (at == chunk.length) {
        byte[] next = take();
        if (next == null) {
          return false;
        }
        chunk = next;
        at = 0;
      }
      return true;
    }
  }

  /**
   * It takes its memory only once the client is admitted. Until then each write goes straight out.
   */
  private final class Buffer extends OutputStream {
    private volatile OutputStream target = unbuffered;

    void begin() {
      target = new BufferedOutputStream(unbuffered, OUTPUT_BUFFER_BYTES);
    }

    @Override
    public void write(int value) throws IOException {
      target.write(value);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      target.write(bytes, from, length);
    }

    @Override
    public void flush() throws IOException {
      target.flush();
    }
  }

  /** For one writer at a time. */
  private final class Output extends OutputStream {
    private boolean leavesCopy;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      for (int at = 0; at < length; at += WRITE_BYTES_MAX) {
        int count = Math.min(WRITE_BYTES_MAX, length - at);
        awaitLastWrite();
        if (leavesCopy) {
          send(Unpooled.copiedBuffer(bytes, from + at, count));
        } else {
          send(Unpooled.wrappedBuffer(bytes, from + at, count));
          awaitLastWrite();
        }
      }
    }

    @Override
    public void flush() throws IOException {
      if (!leavesCopy) {
        awaitLastWrite();
      }
    }

    private void awaitLastWrite() throws IOException {
      try {
        lastWrite.get();
      } catch (ExecutionException failed) {
        throw new IOException("the connection has ended", failed);
      } catch (InterruptedException _) {
        // The loop may still read these bytes, which the caller is now free to change.
        ClientChannel.this.close();
        throw interrupted();
      }
    }

    private void send(ByteBuf bytes) {
      // Its listener must run even if the loop has stopped.
      ChannelPromise written = new DefaultChannelPromise(channel, ImmediateEventExecutor.INSTANCE);
      // The promise's own await is a monitor's wait.
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      written.addListener(_ -> {
        var _ =
            written.isSuccess() ? done.complete(true) : done.completeExceptionally(written.cause());
      });
      lastWrite = done;
      channel.writeAndFlush(bytes, written);
    }
  }
}
