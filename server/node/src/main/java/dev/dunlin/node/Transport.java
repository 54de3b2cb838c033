package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/** Netty's epoll transport where it loads, and NIO elsewhere, which serves only loopback. */
final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** After this long on tasks, a loop turns to its sockets. Netty's own default is a second. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private static final long STOP_WAIT_SECONDS = 10;

  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption(
          "TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, /* length= */ 16);

  private static final IntegerUnixChannelOption TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", /* level= */ 6, /* optname= */ 44);

  private static final int KEEPALIVE_IDLE_SECONDS = 10;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
  private static final int KEEPALIVE_PROBES = 4;

  private Transport() {}

  static String name() {
    return EPOLL ? "epoll" : "NIO";
  }

  /**
   * Throws unless it can end the connection of a client that a network has cut off. Without epoll
   * it has only keep-alives, which the kernel does not send while an answer is under way.
   */
  static void checkSuitsNetworks(Address address) {
    if (!EPOLL) {
      throw new NodeException(
          "%s is beyond loopback, where a node needs Linux's epoll to end the connections of cut-off clients, and that did not load (%s). Run it on Linux, or listen on 127.0.0.1. If the temporary folder cannot hold programs, name another with -Dio.netty.native.workdir"
              .formatted(address, Epoll.unavailabilityCause()),
          Epoll.unavailabilityCause());
    }
  }

  static SingleThreadIoEventLoop newLoop(String name) {
    IoHandlerFactory io = EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new SingleThreadIoEventLoop(
        null,
        new DefaultThreadFactory(name, true),
        io,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  /** Closes a loop's channels, and waits for its thread to end. */
  static void stop(EventLoop loop) {
    loop.shutdownGracefully(0, STOP_WAIT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  static Channel newChannel() {
    return EPOLL ? avoidBbr(new EpollSocketChannel()) : new NioSocketChannel();
  }

  /** The connections that it accepts inherit its congestion control. */
  static ServerChannel newServerChannel() {
    return EPOLL ? avoidBbr(new EpollServerSocketChannel()) : new NioServerSocketChannel();
  }

  /**
   * Has the kernel end a connection whose other machine has not answered for 30 s. A client that
   * was cut off may have given up and written elsewhere, while its kernel goes on sending the old
   * request for minutes. Linux's own default is over two hours.
   */
  static void endIfUnreachable(Channel channel) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPIDLE
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
        KEEPALIVE_IDLE_SECONDS);
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPINTVL
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
        KEEPALIVE_INTERVAL_SECONDS);
    config.setOption(
        EPOLL
            ? EpollChannelOption.TCP_KEEPCNT
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
        KEEPALIVE_PROBES);
    if (channel instanceof EpollSocketChannel socket) {
      limitProbeInterval(config);
      SilenceCheck.start(
          socket,
          TimeUnit.SECONDS.toMillis(
              KEEPALIVE_IDLE_SECONDS + KEEPALIVE_PROBES * KEEPALIVE_INTERVAL_SECONDS),
          () -> peerOf(socket.tcpInfo()));
    }
  }

  /** How long ago the kernel last got data for an open connection, or 0 if it does not say. */
  static long millisSinceData(Channel channel) {
    return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
  }

  private static SilenceCheck.Peer peerOf(EpollTcpInfo tcp) {
    return new SilenceCheck.Peer(
        Math.min(tcp.lastAckRecv(), tcp.lastDataRecv()), tcp.retransmits() > 0 || tcp.probes() > 0);
  }

  /** The probes of a peer that reads nothing otherwise come up to two minutes apart. */
  private static void limitProbeInterval(ChannelConfig config) {
    try {
      config.setOption(TCP_RTO_MAX_MS, KEEPALIVE_INTERVAL_SECONDS * 1000);
    } catch (ChannelException _) {
      // Linux has the option from 6.15 on.
    }
  }

  static String congestionControl(Channel channel) {
    return US_ASCII.decode(channel.config().getOption(TCP_CONGESTION)).toString().trim();
  }

  /**
   * BBR spaces out each burst, and every 10 s all but stops a connection for 200 ms to time its
   * round trip. Every epoch waits for every link. Reno is the one choice that Linux always allows.
   */
  private static <C extends Channel> C avoidBbr(C channel) {
    if (congestionControl(channel).startsWith("bbr")) {
      byte[] name = Arrays.copyOf("reno".getBytes(US_ASCII), TCP_CONGESTION.length());
      channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(name));
    }
    return channel;
  }
}
