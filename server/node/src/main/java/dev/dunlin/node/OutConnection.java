package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import dev.dunlin.engine.api.SendWindow;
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
import org.jspecify.annotations.Nullable;

/** One of the connections that carry an {@link OutLink}, from its call to its end. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class OutConnection extends ChannelInboundHandlerAdapter {
  private static final int CONNECT_MILLIS = 2000;
  private static final WriteBufferWaterMark NATIVE_BYTES =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  /** Hears of the connection on the event loop, until it has failed or is closed. */
  interface Listener {
    /** It is up, and the receiver has so many of the link's messages already. */
    void welcomed(long received);

    void confirmed(long received);

    void hasRoom();

    void failed(boolean wasWelcomed, String reason);
  }

  private final Greeting.Link greeting;
  private final Optional<Tls> tls;
  private final LoopThread eventLoop;
  private final Listener listener;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer;
  private @Nullable Channel channel;
  private boolean isWelcomed;
  private boolean isClosed;

  OutConnection(
      Greeting.Link greeting,
      Optional<Tls> tls,
      Compression compression,
      LoopThread eventLoop,
      Listener listener) {
    writer = new MessageWriter(greeting.to(), compression);
    this.greeting = greeting;
    this.tls = tls;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  void dial() {
    // Looking a name up may block.
    Thread.startVirtualThread(() -> {
      try {
        InetSocketAddress resolved = Address.parse(greeting.to()).resolve();
        eventLoop.execute(() -> connect(resolved));
      } catch (IllegalArgumentException e) {
        eventLoop.execute(() -> fail(String.valueOf(e.getMessage())));
      }
    });
  }

  boolean isWelcomed() {
    return isWelcomed;
  }

  /** Writes one frame of the window's unsent messages, unless the socket has no room. */
  boolean write(SendWindow window) {
    if (isClosed || !isWelcomed || channel == null || !channel.isWritable()) {
      return false;
    }
    channel.writeAndFlush(writer.nextFrame(window, channel.alloc()), channel.voidPromise());
    return true;
  }

  /** Closes it, and tells the listener, though never from within a send. */
  void fail(String reason) {
    if (!isClosed) {
      close();
      eventLoop.execute(() -> listener.failed(isWelcomed, reason));
    }
  }

  void close() {
    isClosed = true;
    if (channel != null) {
      Tls.abort(channel);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    tls.ifPresent(own -> own.callPeer(context.channel()));
    context.writeAndFlush(Unpooled.wrappedBuffer(greeting.packet()), context.voidPromise());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    eventLoop.guard().run(listener::hasRoom);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    try {
      while (!isClosed && in.isReadable()) {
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
      Tls.failureOfConnection(cause)
          .ifPresentOrElse(this::fail, () -> eventLoop.guard().fail(cause));
    }
  }

  private void connect(InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      fail("its host is unknown");
    }
    if (isClosed) {
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(eventLoop.loop())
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
    switch (answer) {
      case Answer.Welcome welcome when !isWelcomed -> {
        listener.welcomed(welcome.received());
        isWelcomed = true;
      }
      case Answer.Welcome _ -> fail("it welcomed the call twice");
      case Answer.Received received -> listener.confirmed(received.messages());
      case Answer.Refused refused -> fail("it refused: " + refused.reason());
      case Answer.Founder _, Answer.Founded _ -> fail("it is still starting");
    }
    eventLoop.guard().run(listener::hasRoom);
  }
}
