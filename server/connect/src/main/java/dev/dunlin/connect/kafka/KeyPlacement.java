package dev.dunlin.connect.kafka;

import dev.dunlin.core.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Is told of every record of a backlog, and says whether a source will read each key's records in
 * their order. It has two proofs. If a standard partitioner has placed all records, no key needs to
 * be remembered. Otherwise it compares the partitions of each key, up to a limit.
 */
final class KeyPlacement {
  enum Verdict {
    ORDERED,
    MOVED,
    TOO_MANY_KEYS
  }

  /** They take about 7 MB. */
  private static final int KEYS_MAX = 50_000;

  /** So many keys fit a partitioner by chance once in a million times, or less. */
  private static final int TELLING_KEYS_MIN = 20;

  /** The default partitioners of Java's client and of librdkafka. */
  private static final List<ToLongFunction<byte[]>> HASHES =
      List.of(SinkRecords::partitionHash, KeyPlacement::crc);

  /** The timestamps of one key's records in one partition. */
  private record Span(int partition, long firstMillis, long lastMillis) {}

  /** A partitioner, and counts that the topic may have had. Each divides the one before. */
  private record History(ToLongFunction<byte[]> partitioner, List<Integer> counts) {
    boolean explains(byte[] key, int partition) {
      long hash = partitioner.applyAsLong(key);
      return counts.stream().anyMatch(count -> hash % count == partition);
    }
  }

  private final int formerCount;
  private final int count;
  private final int filledCount;

  /** Those that explain every record so far. */
  private final List<History> fitting = new ArrayList<>();

  /** The partitioners that do by the count of filled partitions. */
  private final List<ToLongFunction<byte[]>> fittingFilled = new ArrayList<>(HASHES);

  /** By a digest of the key. */
  private final Map<Long, List<Span>> spans = new HashMap<>();

  /**
   * @param formerCount the partitions from this one on are {@linkplain NewPartitions new}
   * @param filledCount the partitions from this one on have never had a record
   */
  KeyPlacement(int formerCount, int count, int filledCount) {
    this.formerCount = formerCount;
    this.count = count;
    this.filledCount = filledCount;
    addHistories(List.of(count));
  }

  /** Adds each longest chain of divisors that begins with these counts. */
  private void addHistories(List<Integer> counts) {
    int last = counts.getLast();
    int[] primes =
        IntStream.rangeClosed(2, last / formerCount)
            .filter(factor -> last % factor == 0)
            .filter(factor -> IntStream.range(2, factor).noneMatch(less -> factor % less == 0))
            .toArray();
    if (primes.length == 0) {
      HASHES.forEach(partitioner -> fitting.add(new History(partitioner, counts)));
    }
    for (int prime : primes) {
      addHistories(Lists.concat(counts, List.of(last / prime)));
    }
  }

  void add(byte[] key, int partition, long timestampMillis) {
    fitting.removeIf(history -> !history.explains(key, partition));
    fittingFilled.removeIf(partitioner -> partitioner.applyAsLong(key) % filledCount != partition);
    if (spans.size() > KEYS_MAX) {
      return;
    }
    List<Span> known = spans.computeIfAbsent(SinkRecords.digest(key), _ -> new ArrayList<>(1));
    Span old =
        known.stream()
            .filter(span -> span.partition() == partition)
            .findAny()
            .orElse(new Span(partition, timestampMillis, timestampMillis));
    known.remove(old);
    known.add(
        new Span(
            partition,
            Math.min(old.firstMillis(), timestampMillis),
            Math.max(old.lastMillis(), timestampMillis)));
  }

  /** Whether both proofs have failed, so that no further record can help. */
  boolean isHopeless() {
    return fitting.isEmpty() && spans.size() > KEYS_MAX;
  }

  Verdict verdict() {
    if (!fitting.isEmpty()) {
      return Verdict.ORDERED;
    }
    // The topic has just grown, and its producers will notice that minutes apart.
    boolean areAboutToMove =
        count % filledCount != 0 && !fittingFilled.isEmpty() && spans.size() >= TELLING_KEYS_MIN;
    if (areAboutToMove || !spans.values().stream().allMatch(this::isReadInOrder)) {
      return Verdict.MOVED;
    }
    return isHopeless() ? Verdict.TOO_MANY_KEYS : Verdict.ORDERED;
  }

  /** A new partition is read after all lower ones. The others are read side by side. */
  private boolean isReadInOrder(List<Span> ofKey) {
    ofKey.sort(Comparator.comparingInt(Span::partition));
    for (int i = 1; i < ofKey.size(); i++) {
      Span higher = ofKey.get(i);
      if (higher.partition() < formerCount
          || higher.firstMillis() < ofKey.get(i - 1).lastMillis()) {
        return false;
      }
    }
    return true;
  }

  private static long crc(byte[] key) {
    CRC32 crc = new CRC32();
    crc.update(key);
    return crc.getValue();
  }
}
