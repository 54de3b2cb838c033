package dev.dunlin.node;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.core.MalformedException;
import dev.dunlin.membership.Tenure;
import dev.dunlin.rows.room.OpenFiles;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.postgres.PostgresServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A node's one port. Its loop accepts every connection and carries the clients' bytes, so that
 * neither a crowd of clients nor a slow one reaches the event loop. Only a peer's link moves there.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class LinkListener implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(LinkListener.class.getName());
  private static final Duration LOGIN_TIME_MAX = Duration.ofSeconds(10);
  private static final int LOBBY_PLACES = 1024;
  private static final byte TLS_HANDSHAKE_RECORD = 0x16;
  private static final long REFUSAL_LOG_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop = Transport.newLoop("clients");
  private final PendingConnections pendingConnections =
      new PendingConnections(Math.min(LOBBY_PLACES, OpenFiles.forLogins()), LOGIN_TIME_MAX);
  private final UnreadInput unread = new UnreadInput(Runtime.getRuntime().maxMemory() / 16);
  private final AcceptQueue acceptQueue = new AcceptQueue();
  private final Optional<Tls> tls;
  private volatile Supplier<Answer> introduction;
  private long refusalLoggedNanos = System.nanoTime() - REFUSAL_LOG_NANOS;
  private final Channel listener;
  private volatile @Nullable Services services;
  private volatile @Nullable Address memberCalling;

  private record Services(LinkRouter links, Consumer<ClientConnection> clients) {}

  /** What a connection has shown so far. */
  private enum Standing {
    PLAIN,
    /** In TLS that asked for no certificate. It can only ever be a client. */
    CLIENT_TLS,
    /** In mutual TLS, so any byte that comes is from a holder of the cluster's key. */
    PEER_TLS
  }

  /** Until {@link #serve}, it only answers questions, with {@code introduction}. */
  LinkListener(Address address, Optional<Tls> tls, Answer introduction) {
    this.tls = tls;
    InetSocketAddress resolved = address.resolve();
    if (!resolved.isUnresolved() && !resolved.getAddress().isLoopbackAddress()) {
      try {
        checkSuitsNetworks(address);
      } catch (NodeException refusal) {
        close();
        throw refusal;
      }
    }
    this.introduction = () -> introduction;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(Transport::newServerChannel)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, AcceptQueue.acceptingAll())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (channel.remoteAddress() instanceof InetSocketAddress caller) {
                      Transport.endIfUnreachable(channel);
                      pendingConnections.enter(channel, caller.getAddress());
                      channel.pipeline().addLast(new Sorter(Standing.PLAIN, acceptQueue.tenure()));
                    } else {
                      channel.close();
                    }
                  }
                })
            .bind(resolved)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new NodeException(
          "cannot listen on %s (%s): stop what uses that port, or choose another with --listen"
              .formatted(address, Objects.toString(bound.cause().getMessage(), "unknown host")),
          bound.cause());
    }
    listener = bound.channel();
    tls.ifPresent(own -> loop.scheduleAtFixedRate(own::warnOfExpiry, 0, 1, TimeUnit.DAYS));
  }

  private void checkSuitsNetworks(Address address) {
    Transport.checkSuitsNetworks(address);
    if (tls.isEmpty()) {
      throw new NodeException(
          "%s is beyond loopback, where a node needs credentials: make them once with `dunlin init --credentials C`, and give every node --credentials C"
              .formatted(address));
    }
  }

  /**
   * A node that stops does this before it ends its links. Their peers call again at once, and a
   * call that nobody is left to answer would hold up all their later ones.
   */
  void stopListening() {
    listener.close().awaitUninterruptibly();
  }

  EventLoop loop() {
    return loop;
  }

  /** The last node that called before this one served, and that has a cluster. */
  Optional<Address> memberCalling() {
    return Optional.ofNullable(memberCalling);
  }

  /** The caller does not count this node as a member after all. */
  void forgetCall() {
    memberCalling = null;
  }

  void introduceAs(Supplier<Answer> answer) {
    introduction = answer;
  }

  void dateConnectionsBy(Supplier<Tenure> present) {
    acceptQueue.follow(present, loop);
  }

  /** {@code clients} is run on a virtual thread for each client, and may block. */
  void serve(LinkRouter links, Consumer<ClientConnection> clients) {
    services = new Services(links, clients);
  }

  @Override
  public void close() {
    Transport.stop(loop);
  }

  /** Tells peers from clients by their first 8 bytes, and then leaves the pipeline. */
  private final class Sorter extends ByteToMessageDecoder {
    private final Standing standing;
    private final Tenure tenure;
    private boolean answered;
    private boolean hasDeclined;

    Sorter(Standing standing, Tenure tenure) {
      this.tenure = tenure;
      this.standing = standing;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (answered) {
        in.skipBytes(in.readableBytes());
        return;
      }
      if (in.readableBytes() < Greeting.HEAD_BYTES) {
        return;
      }
      int length = in.getInt(in.readerIndex());
      int code = in.getInt(in.readerIndex() + Integer.BYTES);
      if (standing == Standing.PLAIN && tls.isPresent()) {
        sortPlain(context, in, code, tls.get());
      } else if (code == Greeting.TLS_CODE) {
        refuse(context, "the caller has credentials, and the node called has none for it");
      } else if (code != Greeting.CODE) {
        admitClient(context);
      } else if (standing == Standing.CLIENT_TLS) {
        refuse(context, "a client cannot act as a node");
      } else if (length < Greeting.HEAD_BYTES || length > Greeting.BYTES_MAX) {
        refuse(context, "a greeting of " + length + " bytes");
      } else if (in.readableBytes() >= length) {
        in.skipBytes(Greeting.HEAD_BYTES);
        admitPeer(context, ByteBufUtil.getBytes(in.readSlice(length - Greeting.HEAD_BYTES)));
      }
    }

    /**
     * Only a cancel request, a health check and a refusal need no TLS. The clients' server sees to
     * those.
     */
    private void sortPlain(ChannelHandlerContext context, ByteBuf in, int code, Tls own) {
      if (in.getByte(in.readerIndex()) == TLS_HANDSHAKE_RECORD) {
        startTls(context, own.acceptClient(context.channel()), Standing.CLIENT_TLS);
      } else if (code == Frames.TLS_CODE) {
        in.skipBytes(Greeting.HEAD_BYTES);
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {'S'}));
        startTls(context, own.acceptClient(context.channel()), Standing.CLIENT_TLS);
      } else if (code == PostgresServer.GSS_CODE && !hasDeclined) {
        hasDeclined = true;
        in.skipBytes(Greeting.HEAD_BYTES);
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {'N'}));
      } else if (code == Greeting.TLS_CODE) {
        in.skipBytes(Greeting.HEAD_BYTES);
        startTls(context, own.acceptPeer(context.channel()), Standing.PEER_TLS);
      } else if (code == Greeting.CODE) {
        refuse(
            context,
            "the node called has credentials, and the caller has none: give both the same --credentials");
      } else {
        admitClient(context);
      }
    }

    /** What has come already goes through TLS too, so no plain byte passes for a protected one. */
    private void startTls(ChannelHandlerContext context, SslHandler handler, Standing next) {
      context.pipeline().addLast(handler, new Sorter(next, tenure)).remove(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (standing == Standing.PEER_TLS && cause.getCause() instanceof SSLHandshakeException) {
        noteRefusal(context, Tls.failureOfConnection(cause).orElseThrow());
      }
      LOG.log(Level.DEBUG, "a connection failed before it said what it is", cause);
      context.close();
    }

    private void admitClient(ChannelHandlerContext context) {
      Services ready = services;
      if (ready == null) {
        answered = true;
        context.close();
        return;
      }
      ClientChannel client =
          new ClientChannel(
              context.channel(),
              tls.filter(_ -> standing != Standing.PLAIN).map(Tls::certificateHash),
              pendingConnections,
              tenure,
              unread);
      // The bytes read so far go on to the next handler.
      context.pipeline().addLast(client).remove(this);
      Thread.ofVirtual().name("client").start(() -> client.serveWith(ready.clients()));
    }

    private void admitPeer(ChannelHandlerContext context, byte[] body) {
      Greeting greeting;
      try {
        greeting = Greeting.read(body);
        if (greeting instanceof Greeting.Link && services == null) {
          memberCalling = Address.parse(greeting.from());
        }
      } catch (MalformedException | IllegalArgumentException e) {
        refuse(context, String.valueOf(e.getMessage()));
        return;
      }
      Services ready = services;
      if (!(greeting instanceof Greeting.Link link) || ready == null) {
        answerAndClose(context, introduction.get());
        return;
      }
      Links links = ready.links().linksFor(link.from(), link.trafficClass());
      Optional<String> refusal = links.refusal(link);
      if (refusal.isPresent()) {
        refuse(context, refusal.get());
      } else {
        // The caller sends nothing more until it is welcomed, so no byte is lost in the move.
        pendingConnections.leave(context.channel());
        context.pipeline().remove(this);
        context.deregister().addListener(_ -> links.adopt(link, context.channel()));
      }
    }

    private void refuse(ChannelHandlerContext context, String reason) {
      noteRefusal(context, reason);
      answerAndClose(context, new Answer.Refused(reason));
    }

    private void noteRefusal(ChannelHandlerContext context, String reason) {
      if (System.nanoTime() - refusalLoggedNanos >= REFUSAL_LOG_NANOS) {
        refusalLoggedNanos = System.nanoTime();
        LOG.log(
            Level.WARNING,
            "refused a peer at " + context.channel().remoteAddress() + ": " + reason);
      }
    }

    private void answerAndClose(ChannelHandlerContext context, Answer answer) {
      answered = true;

      context
          .writeAndFlush(Unpooled.wrappedBuffer(answer.packet()))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
