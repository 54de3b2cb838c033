package dev.dunlin.connect.kafka;

import dev.dunlin.plan.Mutation;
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

  // With a longer gap between the looks of two readers, or of one, the partition had no reader.
  static final long HANDOVER_MILLIS_MAX = 2_000;
  private static final long GAP_MILLIS_MAX = 10_000;

  private record Look(long version, long clockMillis, boolean precedesGap) {
    Look beforeGap() {
      return new Look(version, clockMillis, true);
    }
  }

  /** For each end that the partition has had, the last look that found it. */
  private final NavigableMap<Long, Look> past = new ConcurrentSkipListMap<>();

  private final boolean marksGaps;
  private long gapMillisMax = HANDOVER_MILLIS_MAX;

  /** {@code saved} is an earlier reader's {@link #textFrom}. */
  RecordArrivals(@Nullable String saved, boolean marksGaps) {
    this.marksGaps = marksGaps;
    if (saved != null && !saved.isEmpty()) {
      for (String end : saved.split(",", -1)) {
        long[] numbers = Stream.of(end.split(":", -1)).mapToLong(Long::parseLong).toArray();
        past.put(numbers[0], new Look(numbers[1], numbers[2], numbers.length > 3));
      }
    }
  }

  /**
   * The ends that tell when the records from an offset on came, for the next reader. Each is an
   * offset, a version, a time, and a 1 if a gap follows it.
   */
  String textFrom(long offset) {
    return past
        .tailMap(Objects.requireNonNullElse(past.floorKey(offset), offset))
        .entrySet()
        .stream()
        .limit(SAVED_ENDS_MAX)
        .map(end ->
            end.getKey()
                + ":"
                + end.getValue().version()
                + ":"
                + end.getValue().clockMillis()
                + (end.getValue().precedesGap() ? ":1" : ""))
        .collect(Collectors.joining(","));
  }

  /**
   * A {@link #textFrom} for a reader that has stalled. Its tries still look at the partition, but
   * save nothing, so its unsaved records and all up to its next look count as in a gap.
   */
  static String textAfterStall(String saved) {
    RecordArrivals arrivals = new RecordArrivals(saved, true);
    arrivals.noteStall(0);
    return arrivals.textFrom(0);
  }

  /** The records from this offset on, and all up to the next look, count as in a gap. */
  void noteStall(long offset) {
    past.tailMap(Objects.requireNonNullElse(past.floorKey(offset), offset), true)
        .replaceAll((_, look) -> look.beforeGap());
  }

  /** The partition had this end after this version was finished. */
  void note(long end, long version, long clockMillis) {
    Map.Entry<Long, Look> last = past.floorEntry(end);
    if (last != null && clockMillis - last.getValue().clockMillis() > gapMillisMax) {
      past.put(last.getKey(), last.getValue().beforeGap());
    }
    gapMillisMax = GAP_MILLIS_MAX;
    past.put(end, new Look(version, clockMillis, false));
    if (past.size() > PAST_ENDS_MAX) {
      past.pollFirstEntry();
    }
  }

  /**
   * A version that was finished before Kafka had a record, or 0. It has {@link
   * Mutation.Sourced#UNWATCHED} if the record came in a gap. It is negated if the record is so
   * recent that Kafka may have been hiding it then.
   */
  long appendedAfterVersion(long offset, long timestampMillis) {
    Map.Entry<Long, Look> end = past.floorEntry(offset);
    if (end == null) {
      return 0;
    }
    Look look = end.getValue();
    long version =
        look.version() | (marksGaps && look.precedesGap() ? Mutation.Sourced.UNWATCHED : 0);
    return look.clockMillis() - timestampMillis < HIDDEN_MILLIS_MAX ? -version : version;
  }
}
