package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a link, on the hub, from its first message to its end. It ends as broken,
 * unless it is idle and the peer has confirmed every message.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class OutLink extends ChannelInboundHandlerAdapter {
  /** TCP would try for a quarter of an hour, and be slow to notice that a partition has healed. */
  static final int SILENT_SWEEPS_MAX = 5;

  private static final int CONNECT_MILLIS = 2000;
  private static final WriteBufferWaterMark NATIVE_BYTES =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  /** Hears of a link's end, once, on the hub, and never from within a send. */
  interface Listener {
    void retired(Greeting.Link link);

    void broke(Greeting.Link link, String reason);
  }

  private final Greeting.Link greeting;
  private final Optional<Tls> tls;
  private final LoopThread hub;
  private final Listener listener;
  private final MessageReader reader = new MessageReader();
  private final MessageQueue queue;
  private @Nullable Channel channel;
  private boolean isWelcomed;
  private boolean isFlushing;
  private boolean hasEnded;
  private long sent;
  private long confirmed;
  private int silentSweeps;
  private int idleSweeps;

  OutLink(
      Greeting.Link greeting,
      Optional<Tls> tls,
      LoopThread hub,
      Listener listener,
      AtomicLong waitingForAll) {
    queue = new MessageQueue(waitingForAll);
    this.greeting = greeting;
    this.tls = tls;
    this.hub = hub;
    this.listener = listener;
  }

  void dial() {
    // Looking a name up may block.
    Thread.startVirtualThread(() -> {
      try {
        InetSocketAddress resolved = Address.parse(greeting.to()).resolve();
        hub.execute(() -> connect(resolved));
      } catch (IllegalArgumentException e) {
        hub.execute(() -> fail(String.valueOf(e.getMessage())));
      }
    });
  }

  /**
   * Queues a message, and says whether it is the first since the queue was last empty. One that
   * comes between a failure and its report is lost with the others.
   */
  boolean add(byte[] message) {
    if (hasEnded) {
      return false;
    }
    boolean first = queue.isEmpty();
    queue.add(message);
    sent++;
    idleSweeps = 0;
    return first;
  }

  long bytesBehindFirst() {
    return queue.bytesBehindFirst();
  }

  /** Writes what the socket will take. The rest follows when it has room. */
  void flush() {
    // A flush can change the channel's writability, which calls this again.
    if (isFlushing || !isWelcomed || channel == null) {
      return;
    }
    isFlushing = true;
    while (!queue.isEmpty() && channel.isWritable()) {
      channel.writeAndFlush(queue.nextFrame(channel.alloc()), channel.voidPromise());
    }
    isFlushing = false;
  }

  void sweep(int idleSweepsMax) {
    if (confirmed < sent) {
      if (++silentSweeps > SILENT_SWEEPS_MAX) {
        fail("it does not answer");
      }
    } else if (++idleSweeps > idleSweepsMax && end()) {
      listener.retired(greeting);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    tls.ifPresent(own -> own.callPeer(context.channel()));
    context.writeAndFlush(Unpooled.wrappedBuffer(greeting.packet()), context.voidPromise());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    hub.guard().run(this::flush);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    try {
      while (!hasEnded && in.isReadable()) {
        byte[] answer = reader.read(in, Answer.BYTES_MAX);
        if (answer != null) {
          answered(Answer.read(answer));
        }
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the other end closed it");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof MalformedException) {
      fail(String.valueOf(cause.getMessage()));
    } else {
      Tls.failureOfConnection(cause).ifPresentOrElse(this::fail, () -> hub.guard().fail(cause));
    }
  }

  private void connect(InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      fail("its host is unknown");
    }
    if (hasEnded) {
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(hub.loop())
            .channelFactory(Transport::newChannel)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, NATIVE_BYTES)
            .handler(this)
            .connect(resolved);
    // There is no channel to close if the process is out of file descriptors.
    channel = connecting.channel().isOpen() ? connecting.channel() : null;
    connecting.addListener(_ -> {
      if (!connecting.isSuccess()) {
        fail(String.valueOf(connecting.cause().getMessage()));
      }
    });
  }

  private void answered(Answer answer) {
    silentSweeps = 0;
    switch (answer) {
      case Answer.Welcome _ -> {
        isWelcomed = true;
        hub.guard().run(this::flush);
      }
      case Answer.Received received -> confirmed = received.messages();
      case Answer.Refused refused -> fail("it refused: " + refused.reason());
      case Answer.Founder _, Answer.Founded _ -> fail("it is still starting");
    }
  }

  void fail(String reason) {
    if (end()) {
      hub.execute(() -> listener.broke(greeting, reason));
    }
  }

  /** False if it had ended already. */
  private boolean end() {
    if (hasEnded) {
      return false;
    }
    hasEnded = true;
    queue.clear();
    if (channel != null) {
      Tls.abort(channel);
    }
    return true;
  }
}
