package dev.dunlin.node;

import dev.dunlin.core.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.BiConsumer;

/**
 * The receiving end of one of a link's connections, on the event loop. All that it sends back is
 * how many of the link's messages have come.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the channel.
final class InLink extends ChannelInboundHandlerAdapter {
  static final int MESSAGE_BYTES_MAX = 1 << 30;

  /** The sender keeps its messages until they are confirmed, so that is done after this much. */
  static final int CONFIRM_BYTES = 128 << 10;

  final String from;
  private final Channel channel;
  private final Guard guard;
  private final Links.Receiver receiver;
  private final BiConsumer<String, MalformedException> complain;
  private final MessageReader reader = new MessageReader();
  private long received;
  private long unconfirmedBytes;
  private int quietSweeps;
  private boolean hasRead;

  /** Welcomes the caller, which goes on after the messages that were {@code received} before. */
  InLink(
      String from,
      long received,
      Channel channel,
      Guard guard,
      Links.Receiver receiver,
      BiConsumer<String, MalformedException> complain) {
    this.complain = complain;
    this.from = from;
    this.received = received;
    this.channel = channel;
    this.guard = guard;
    this.receiver = receiver;
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 8192, 256 << 10));
    channel.pipeline().addLast(this);
    channel.writeAndFlush(Unpooled.wrappedBuffer(new Answer.Welcome(received).packet()));
  }

  long received() {
    return received;
  }

  void close() {
    Tls.abort(channel);
  }

  /** Says whether its count is still worth keeping, for a sender that calls again. */
  boolean sweep(int idleSweeps, boolean confirms) {
    // Also in the middle of a long message, so that a slow link is not taken for a dead one.
    if (hasRead && confirms) {
      hasRead = false;
      quietSweeps = 0;
      confirm();
    } else if (!hasRead && ++quietSweeps > 2 * idleSweeps) {
      // A sender that was still there would have closed it by now.
      close();
      return false;
    }
    return true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    hasRead = true;
    try {
      while (channel.isOpen() && in.isReadable()) {
        byte[] message = reader.read(in, MESSAGE_BYTES_MAX);
        if (message != null) {
          received++;
          unconfirmedBytes += message.length;
          HopEvent.read(from, message, () -> Transport.millisSinceData(channel));
          guard.run(() -> receiver.receive(from, message));
        }
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (unconfirmedBytes >= dev.dunlin.overlay.Turns.of("confirm", 128) << 10) {
      confirm();
    }
  }

  private void confirm() {
    unconfirmedBytes = 0;
    if (channel.isOpen()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(new Answer.Received(received).packet()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof MalformedException why) {
      complain.accept(from, why);
      close();
    } else if (Tls.failureOfConnection(cause).isPresent()) {
      close();
    } else {
      guard.fail(cause);
    }
  }
}
