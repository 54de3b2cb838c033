package dev.dunlin.connect.kafka;

import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;

/** The memory that all of a node's sinks share: for their producers, and for their topics' keys. */
final class SinkBudget {
  static final int BUFFER_BYTES = 8 << 20;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long IDLE_BYTES_MAX = HEAP_BYTES / 32;
  private static final int BATCH_BYTES_MIN = 256;
  private static final int BATCH_BYTES_MAX = 128 << 10;

  /** A producer at work holds its buffer, and about as much for compressing. */
  private static final int WRITERS_MAX = Math.clamp(HEAP_BYTES / 8 / (2L * BUFFER_BYTES), 1, 1_000);

  private static final long WAIT_MILLIS = 5;

  private final Semaphore turns = new Semaphore(WRITERS_MAX, true);
  private final MemoryAccount keys;

  SinkBudget(MemoryAccount keys) {
    this.keys = keys;
  }

  /**
   * A producer keeps a batch's buffer for each partition that it has written to. Few sizes are
   * used, since another size takes another producer.
   */
  static int batchBytes(Connectors connectors) {
    long partitions = sinks(connectors).mapToLong(Connector::partitions).sum();
    return Math.clamp(
        Long.highestOneBit(IDLE_BYTES_MAX / Math.max(1, partitions)),
        BATCH_BYTES_MIN,
        BATCH_BYTES_MAX);
  }

  /**
   * If there are too many sinks to write at once, each waits its turn, and ends it with a flush.
   */
  void write(Shift shift, KafkaProducer<?, ?> producer, Runnable sends) {
    if (sinks(shift.database.catalog().connectors()).count() <= WRITERS_MAX) {
      sends.run();
      return;
    }
    while (!turns.tryAcquire()) {
      shift.pause(WAIT_MILLIS);
    }
    try {
      sends.run();
      producer.flush();
    } finally {
      turns.release();
    }
  }

  /** Counts keys, or with a negative number gives them back. Says whether all that count fit. */
  boolean holdKeys(long bytes) {
    return keys.add(bytes) <= keys.bytesMax();
  }

  private static Stream<Connector> sinks(Connectors connectors) {
    return connectors.all().stream().filter(each -> each.kind() == Connector.Kind.SINK);
  }
}
