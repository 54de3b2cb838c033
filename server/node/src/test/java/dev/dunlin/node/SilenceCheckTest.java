package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SilenceCheckTest {
  private static final long NEVER = 600_000;

  private long millis;

  @Test
  void aPeerThatStopsAcknowledgingIsClosedAtTheLimit() {
    assertThat(closedAt(now -> new SilenceCheck.Peer(Math.max(0, now - 7000), now > 7000)))
        .isEqualTo(37_000);
  }

  @Test
  void aPeerThatReadsNothingButAnswersRareProbesStays() {
    assertThat(closedAt(now -> new SilenceCheck.Peer((now - 1) % 120_000, now % 120_000 == 0)))
        .isEqualTo(NEVER);
  }

  private long closedAt(LongFunction<SilenceCheck.Peer> peer) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    SilenceCheck.start(channel, 30_000, () -> peer.apply(millis));
    while (channel.isOpen() && millis < NEVER) {
      millis += 100;
      channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
    return millis;
  }
}
