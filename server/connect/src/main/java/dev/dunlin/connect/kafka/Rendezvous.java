package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the readers of one {@link SourceFamily} on this node find each other. None of it is saved:
 * the shards skip rows that they have passed, so any reader may start again at any time.
 */
final class Rendezvous {
  private static final long LOCK_MILLIS = 100;

  /** Those of a node, by their topics' prefixes. */
  static final class All {
    private final Map<String, Rendezvous> byPrefix = new ConcurrentHashMap<>();

    Rendezvous of(Connector source) {
      return byPrefix.computeIfAbsent(SourceFamily.prefixOf(source), _ -> new Rendezvous());
    }

    void removeDropped(Connectors connectors) {
      byPrefix
          .keySet()
          .retainAll(
              connectors.all().stream().map(SourceFamily::prefixOf).collect(Collectors.toSet()));
      for (Rendezvous each : byPrefix.values()) {
        each.readers.keySet().removeIf(partition -> connectors.isDropped(partition.source()));
      }
    }
  }

  /** What a reader tells the others. It stays when the reader ends, until the next one starts. */
  static final class Reader {
    /** Another Kafka cluster may have topics of the same names. */
    final String cluster;

    /** The last event that it has saved, or null if it knows of none. */
    volatile @Nullable TransactionMark saved;

    /** All that its partition had at this time is saved. */
    volatile long drainedMillis;

    /** It rises as the reader gets on. */
    volatile long progress;

    /** How often parts of its offers have been saved. Only the holder of its offer uses it. */
    long saves;

    /** See {@link FamilyWrites#isUrged}. */
    volatile boolean isUrged;

    /** Others use it only under the lock. */
    volatile @Nullable Offer offer;

    Reader(String cluster) {
      this.cluster = cluster;
    }
  }

  final Map<SourceFamily.Partition, Reader> readers = new ConcurrentHashMap<>();
  private final ReentrantLock lock = new ReentrantLock(true);

  /** Whoever has the lock may use and save all offered batches. It is held during a commit. */
  <T> T locked(Shift shift, Supplier<T> work) {
    try {
      while (!lock.tryLock(LOCK_MILLIS, TimeUnit.MILLISECONDS)) {
        shift.checkRunning();
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }
}
