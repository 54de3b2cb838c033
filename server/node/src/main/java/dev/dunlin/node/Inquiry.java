package dev.dunlin.node;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One {@link Greeting.Question} to another node, on a connection of its own. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Inquiry extends ChannelInboundHandlerAdapter {
  private static final int CONNECT_MILLIS = 2000;
  private static final int TIMEOUT_MILLIS = 5000;

  private final Greeting.Question question;
  private final Optional<Tls> tls;
  private final MessageReader reader = new MessageReader();
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();

  private Inquiry(Greeting.Question question, Optional<Tls> tls) {
    this.question = question;
    this.tls = tls;
  }

  /** Blocks the caller, while {@code loop} carries the bytes. */
  static Answer ask(Address to, Greeting.Question question, Optional<Tls> tls, EventLoop loop)
      throws IOException, InterruptedException {
    InetSocketAddress resolved = to.resolve();
    if (resolved.isUnresolved()) {
      throw new IOException("its host is unknown");
    }
    Inquiry inquiry = new Inquiry(question, tls);
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channelFactory(Transport::newChannel)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(inquiry)
            .connect(resolved)
            .await();
    if (!connecting.isSuccess()) {
      throw new IOException(connecting.cause().getMessage(), connecting.cause());
    }
    try {
      return inquiry.answer.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      throw new IOException(Tls.failureOfConnection(cause).orElse(cause.getMessage()), e);
    } catch (TimeoutException e) {
      throw new IOException("no answer", e);
    } finally {
      Tls.abort(connecting.channel());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    tls.ifPresent(own -> own.callPeer(context.channel()));
    context.writeAndFlush(Unpooled.wrappedBuffer(question.packet()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf in = (ByteBuf) bytes;
    try {
      byte[] whole = reader.read(in, Answer.BYTES_MAX);
      if (whole != null) {
        answer.complete(Answer.read(whole));
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    answer.completeExceptionally(new IOException("the other end closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    answer.completeExceptionally(cause);
  }
}
