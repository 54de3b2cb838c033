package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Sends random records to two topics until it is closed, and keeps what their tables should come
 * to. "events" has no key, and "accounts" takes upserts and tombstones of a few skewed keys.
 */
final class Load {
  private static final int BAD_EVERY = 997;

  private final Rig rig;
  private final Random random;
  private final Map<Integer, Long> accounts = new TreeMap<>();
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final Thread thread;
  private volatile boolean isStopped;
  private long sent;

  Load(Rig rig, long seed) {
    this.rig = rig;
    random = new Random(seed);
    thread = Thread.ofPlatform().daemon().start(this::run);
  }

  void stop() throws InterruptedException {
    isStopped = true;
    thread.join();
    rig.producer.flush();
    assertThat(failure.get()).isNull();
  }

  long goodEvents() {
    return sent - badEvents();
  }

  long badEvents() {
    return sent / BAD_EVERY;
  }

  List<String> accounts() {
    return accounts.entrySet().stream()
        .map(row -> row.getKey() + "|" + row.getValue())
        .sorted()
        .toList();
  }

  private void run() {
    while (!isStopped) {
      for (int i = 0; i < 30; i++) {
        sent++;
        send(
            "events", Long.toString(sent), sent % BAD_EVERY == 0 ? "bad" : "{\"n\": " + sent + "}");
        int id = random.nextInt(1 + random.nextInt(3000));
        Long value = accounts.compute(id, (_, _) -> random.nextInt(5) == 0 ? null : sent);
        send("accounts", Integer.toString(id), value == null ? null : "{\"n\": " + value + "}");
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void send(String topic, String key, String value) {
    var _ =
        rig.producer.send(
            new ProducerRecord<>(topic, key, value),
            (_, error) -> failure.compareAndSet(null, error));
  }
}
