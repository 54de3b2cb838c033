package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void bothEndsUseTheSystemsCongestionControlUnlessThatIsBbr() throws Exception {
    assumeTrue(Transport.name().equals("epoll"));
    String system = Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).get(0);
    String expected = system.startsWith("bbr") ? "reno" : system;
    EventLoop loop = Transport.newLoop("test");
    try {
      CompletableFuture<Channel> accepted = new CompletableFuture<>();
      Channel server =
          new ServerBootstrap()
              .group(loop)
              .channelFactory(Transport::newServerChannel)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      accepted.complete(channel);
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      Channel caller =
          new Bootstrap()
              .group(loop)
              .channelFactory(Transport::newChannel)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.localAddress())
              .sync()
              .channel();

      assertThat(Transport.congestionControl(caller)).isEqualTo(expected);
      assertThat(Transport.congestionControl(accepted.get(1, TimeUnit.MINUTES)))
          .isEqualTo(expected);
    } finally {
      Transport.stop(loop);
    }
  }
}
