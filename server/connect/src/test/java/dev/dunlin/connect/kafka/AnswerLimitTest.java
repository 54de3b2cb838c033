package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.WakeupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AnswerLimitTest {
  /** A client with no limit would make room for the answer, and wait for it. */
  @Test
  void aClientHangsUpOnAnAnswerThatIsTooLong() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connector source =
          new Connector(
              1,
              Connector.Kind.SOURCE,
              "s",
              "t",
              Map.of(Option.BROKERS, "127.0.0.1:" + server.getLocalPort()));
      int forever = (int) Duration.ofHours(1).toMillis();
      try (KafkaConsumer<byte[], byte[]> consumer =
          ClientSettings.consumer(
              source, Map.of("request.timeout.ms", forever, "default.api.timeout.ms", forever))) {
        CompletableFuture<?> asking =
            CompletableFuture.runAsync(consumer::listTopics, Thread::startVirtualThread);
        try (Socket link = server.accept()) {
          link.setSoTimeout(60_000);
          new DataOutputStream(link.getOutputStream()).writeInt((128 << 20) + 1);
          assertThat(link.getInputStream().readAllBytes()).isNotNull();
        } finally {
          consumer.wakeup();
          assertThat(asking)
              .failsWithin(Duration.ofMinutes(1))
              .withThrowableThat()
              .withCauseInstanceOf(WakeupException.class);
        }
      }
    }
  }
}
