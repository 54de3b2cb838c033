package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingConnectionsTest {
  private final PendingConnections pendingConnections =
      new PendingConnections(4, Duration.ofSeconds(10));

  @Test
  void aCrowdPushesOutOnlyItself() {
    EmbeddedChannel patient = enter("127.0.0.1");
    EmbeddedChannel admitted = enter("127.0.0.2");
    pendingConnections.leave(admitted);
    List<EmbeddedChannel> crowd = Stream.generate(() -> enter("127.0.0.2")).limit(6).toList();
    assertThat(crowd.stream().map(Channel::isOpen))
        .containsExactly(false, false, false, true, true, true);
    assertThat(List.of(patient, admitted)).allMatch(Channel::isOpen);
  }

  @Test
  void onlyAConnectionThatWasAdmittedOutlastsTheTime() {
    List<EmbeddedChannel> both = List.of(enter("127.0.0.1"), enter("127.0.0.1"));
    pendingConnections.leave(both.getFirst());
    for (EmbeddedChannel channel : both) {
      channel.advanceTimeBy(11, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
    assertThat(both.stream().map(Channel::isOpen)).containsExactly(true, false);
  }

  private EmbeddedChannel enter(String host) {
    EmbeddedChannel channel = new EmbeddedChannel();
    pendingConnections.enter(channel, InetAddress.ofLiteral(host));
    return channel;
  }
}
