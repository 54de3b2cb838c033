package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.membership.Tenure;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UnreadInputTest {
  private static final int PART_BYTES = 64 << 10;

  private final UnreadInput unread = new UnreadInput(3 * PART_BYTES);

  @Test
  void aCrowdSharesTheRoomForUnreadInputAndEachCanStillGoOn() throws IOException {
    EmbeddedChannel first = new EmbeddedChannel();
    EmbeddedChannel second = new EmbeddedChannel();
    ClientChannel idle = admitted(first);
    ClientChannel busy = admitted(second);
    assertThat(readsOnAfterAPart(first)).isTrue();
    assertThat(readsOnAfterAPart(first)).isTrue();
    assertThat(readsOnAfterAPart(first)).isFalse();
    assertThat(readsOnAfterAPart(second)).isFalse();

    assertThat(busy.input().readNBytes(PART_BYTES)).hasSize(PART_BYTES);
    second.runPendingTasks();
    assertThat(second.config().isAutoRead()).isTrue();

    idle.close();
    idle.close();
    assertThat(readsOnAfterAPart(second)).isTrue();
    assertThat(readsOnAfterAPart(second)).isTrue();
    assertThat(readsOnAfterAPart(second)).isFalse();
  }

  private ClientChannel admitted(EmbeddedChannel channel) {
    PendingConnections pendingConnections = new PendingConnections(1, Duration.ofMinutes(1));
    ClientChannel client =
        new ClientChannel(channel, Optional.empty(), pendingConnections, Tenure.FIRST, unread);
    channel.pipeline().addLast(client);
    client.admit();
    return client;
  }

  private static boolean readsOnAfterAPart(EmbeddedChannel channel) {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[PART_BYTES]));
    return channel.config().isAutoRead();
  }
}
