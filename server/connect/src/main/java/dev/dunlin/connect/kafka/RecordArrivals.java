package dev.dunlin.connect.kafka;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When one partition's records reached Kafka, as far as its readers' looks at its end tell. The
 * reader that makes a {@link JointCommit} reads it too.
 */
final class RecordArrivals {
  /**
   * A partition's end leaves out records that a follower lacks. By default, its leader gives up on
   * that follower within this time.
   */
  static final long HIDDEN_MILLIS_MAX = 45_000;

  /** A reader that lags for longer then knows less of when records came. */
  private static final int PAST_ENDS_MAX = 600;

  private static final int SAVED_ENDS_MAX = 16;

  /** Later than any version, and below the bits that format 8 used in a stamp. */
  static final long AFTER_ALL_VERSIONS = 1L << 61;

  private record Look(long version, long clockMillis) {}

  /** For each end that the partition has had, the last look that found it. */
  private final NavigableMap<Long, Look> past = new ConcurrentSkipListMap<>();

  /** {@code saved} is an earlier reader's {@link #textFrom}. */
  RecordArrivals(@Nullable String saved) {
    if (saved != null && !saved.isEmpty()) {
      for (String end : saved.split(",", -1)) {
        long[] numbers = Stream.of(end.split(":", -1)).mapToLong(Long::parseLong).toArray();
        past.put(numbers[0], new Look(numbers[1], numbers[2]));
      }
    }
  }

  /**
   * The ends that tell when the records from an offset on came, for the next reader. Each is an
   * offset, a version and a time.
   */
  String textFrom(long offset) {
    return past
        .tailMap(Objects.requireNonNullElse(past.floorKey(offset), offset))
        .entrySet()
        .stream()
        .limit(SAVED_ENDS_MAX)
        .map(end ->
            end.getKey() + ":" + end.getValue().version() + ":" + end.getValue().clockMillis())
        .collect(Collectors.joining(","));
  }

  /**
   * All the records count as having come after this version, unless their timestamps say otherwise.
   */
  void placeAfter(long version) {
    past.putIfAbsent(0L, new Look(0, 0));
    past.replaceAll((_, look) -> new Look(Math.max(look.version(), version), 0));
  }

  /** The partition had this end after this version was finished. */
  void note(long end, long version, long clockMillis) {
    Map.Entry<Long, Look> last = past.floorEntry(end);
    // A look must not undo placeAfter.
    boolean isPlaced = last != null && last.getValue().version() > version;
    past.put(end, isPlaced ? last.getValue() : new Look(version, clockMillis));
    if (past.size() > PAST_ENDS_MAX) {
      // The first then stands for the second too.
      past.remove(past.higherKey(past.firstKey()));
    }
  }

  /**
   * A version that was finished before Kafka had a record, or 0. It is negated if the record is so
   * recent that Kafka may have been hiding it then.
   */
  long appendedAfterVersion(long offset, long timestampMillis) {
    Map.Entry<Long, Look> end = past.floorEntry(offset);
    if (end == null) {
      return 0;
    }
    Look look = end.getValue();
    return look.clockMillis() - timestampMillis < HIDDEN_MILLIS_MAX
        ? -look.version()
        : look.version();
  }
}
