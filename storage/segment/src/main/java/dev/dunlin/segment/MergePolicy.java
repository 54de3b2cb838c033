package dev.dunlin.segment;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Chooses which of a manifest's segments to merge. Only neighbours are merged, so rows of one age
 * stay together, and old data is left alone.
 *
 * <ul>
 *   <li>Segments of about one size are merged once there are {@code fanIn} of them. A row is then
 *       written once for each such factor of growth.
 *   <li>Rows that expire by time are merged only up to an eighth of all such rows. Each segment is
 *       then a slice of time, and is dropped unread once the horizon has passed it.
 *   <li>Segments are merged sooner if much of them is garbage, which levels the disk off.
 *   <li>A segment from before a split, or whose several runs of one store slow reads down, is
 *       merged by itself.
 * </ul>
 *
 * @param chargeBytes what a segment weighs on top of its length, so that small ones count as alike
 * @param garbageBytesMin the least garbage that is worth a merge
 */
public record MergePolicy(int fanIn, long chargeBytes, long garbageBytesMin) {
  public static final MergePolicy DEFAULT = new MergePolicy(10, 256 << 10, 4 << 20);

  /** So low that a few hundred rows reach every rule. For simulations. */
  public static final MergePolicy TINY = new MergePolicy(3, 256, 512);

  /** In one segment. */
  static final int RUNS_OF_A_STORE_MAX = 64;

  /** A segment has at most this part of the rows that expire, unless it is small. */
  private static final int SLICES_MIN = 8;

  private static final int FEW_SEGMENTS = 3;

  /** A slice may always have this many times the least garbage that is worth a merge. */
  private static final int SMALL_SLICE_FACTOR = 4;

  /** The largest input may be this many times its even share. */
  private static final double UNEVENNESS_MAX = 4.0 / 3;

  /**
   * Where expiry takes rows back, each row is then rewritten about twice, and the files peak at
   * just under twice the rows.
   */
  private static final double GARBAGE_SHARE_MIN = 0.47;

  /** Garbage under this part of all segments can wait for the merges by size. */
  private static final int GARBAGE_PART_MIN = 32;

  /** Past this many times the fan-in, segments are merged whatever their sizes. */
  private static final int CROWDED_FACTOR = 5;

  /** The segments from one place in a manifest up to another. */
  public record Choice(int from, int to, boolean isForGarbage) {
    public Choice(int from, int to) {
      this(from, to, false);
    }
  }

  /** Says whether the segments from one place up to another may be merged for their sizes. */
  public interface Alignment {
    boolean allows(int from, int to);
  }

  /** What the segments of a manifest have in them. */
  public static final class Weights {
    private final List<SegmentUsage> usages;

    private Weights(List<SegmentUsage> usages) {
      this.usages = usages;
    }

    public long bytes(int from, int to) {
      return usages.subList(from, to).stream().mapToLong(SegmentUsage::bytes).sum();
    }

    /** About how long the outcome of merging them is. */
    public long outcomeBytes(int from, int to) {
      return Math.max(0, bytes(from, to) - garbageBytes(from, to));
    }

    /** The oldest segment's negative rows have nothing to take back. */
    private long garbageBytes(int from, int to) {
      double bytes = 0;
      for (int place = from; place < to; place++) {
        SegmentUsage usage = usages.get(place);
        bytes +=
            (double) usage.deadBytes() + (from == 0 && place > 0 ? 2 * usage.retractionBytes() : 0);
      }
      return (long) bytes;
    }
  }

  /** Estimates by a {@link StoreSample}, which may be off by a tenth of a segment. */
  public Weights weigh(SegmentManifest manifest, LongPredicate isLive) {
    return weightsOf(UsageSurvey.of(manifest, isLive, false));
  }

  /** Looks at every run, for a disk on which even a little garbage counts. */
  public Weights weighAll(SegmentManifest manifest, LongPredicate isLive) {
    return weightsOf(UsageSurvey.of(manifest, isLive, true));
  }

  /** With more segments than this, merges are behind. */
  public int crowd() {
    return CROWDED_FACTOR * fanIn;
  }

  /** {@code isFree} says whether the segment at a place is in no merge yet. */
  public Optional<Choice> choose(
      SegmentManifest manifest, LongPredicate isLive, IntPredicate isFree) {
    return choose(weigh(manifest, isLive), isFree, (_, _) -> true, (_, _) -> true);
  }

  /**
   * Garbage comes first. While merges are short of time, one by size is always due, and would keep
   * it waiting for ever.
   *
   * @param fits whether there is room for a merge
   */
  public Optional<Choice> choose(
      Weights weights, IntPredicate isFree, Alignment alignment, Alignment fits) {
    List<SegmentUsage> usages = weights.usages;
    long sliceBytesMax = sliceBytesMax(usages);
    return forGarbage(usages, isFree)
        .filter(choice -> fits.allows(choice.from(), choice.to()))
        .or(() ->
            bySize(
                usages,
                isFree,
                (from, to) ->
                    isDue(usages, from, to, sliceBytesMax)
                        && alignment.allows(from, to)
                        && fits.allows(from, to)))
        .or(() -> untidy(usages, place -> isFree.test(place) && fits.allows(place, place + 1)))
        .or(() ->
            usages.size() > crowd()
                ? bySize(usages, isFree, (from, to) -> to - from >= fanIn && fits.allows(from, to))
                : Optional.empty());
  }

  /**
   * For a disk that is nearly full: the merge that gives back most, even if that is little of what
   * it writes.
   *
   * @param pinnedBytes what each segment keeps from being deleted, besides itself
   */
  public Optional<Choice> forRoom(
      Weights weights, long[] pinnedBytes, IntPredicate isFree, Alignment fits) {
    return mostGainful(weights, pinnedBytes, isFree, fits, chargeBytes, 1.0 / GARBAGE_PART_MIN);
  }

  /**
   * The same for a disk with room, if the merge writes next to nothing, as after a DROP. Little
   * garbage is worth that.
   */
  public Optional<Choice> almostFree(
      Weights weights, long[] pinnedBytes, IntPredicate isFree, Alignment fits) {
    return mostGainful(weights, pinnedBytes, isFree, fits, garbageBytesMin / 4, GARBAGE_PART_MIN);
  }

  /** Each byte that a merge writes must free over {@code price} bytes. */
  private static Optional<Choice> mostGainful(
      Weights weights,
      long[] pinnedBytes,
      IntPredicate isFree,
      Alignment fits,
      long freedBytesMin,
      double price) {
    Choice best = null;
    long bestGain = 0;
    for (int from = 0; from < pinnedBytes.length; from++) {
      long pinned = 0;
      for (int to = from + 1; to <= pinnedBytes.length && isFree.test(to - 1); to++) {
        pinned += pinnedBytes[to - 1];
        long freed = weights.garbageBytes(from, to) + pinned;
        long gain = freed - (long) (price * (double) weights.outcomeBytes(from, to));
        if (freed >= freedBytesMin && gain > bestGain && fits.allows(from, to)) {
          best = new Choice(from, to, true);
          bestGain = gain;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * Half the usual count is enough once newer segments have been merged, since these would
   * otherwise wait among far larger ones.
   */
  private boolean isDue(List<SegmentUsage> usages, int from, int to, long sliceBytesMax) {
    double total = 0;
    double largest = 0;
    long expiringBytes = 0;
    for (int place = from; place < to; place++) {
      total += weight(usages.get(place));
      largest = Math.max(largest, weight(usages.get(place)));
      expiringBytes += usages.get(place).expiringBytes();
    }
    boolean isStranded = to < usages.size() && weight(usages.get(to)) > total / 2;
    boolean isBeforeSlice = isStranded && usages.get(to).expiringBytes() > sliceBytesMax / 2;
    if (expiringBytes > sliceBytesMax / (isBeforeSlice ? 4 : 2)) {
      // They will never be many enough, so a few make a slice.
      return expiringBytes <= sliceBytesMax && largest * FEW_SEGMENTS <= total * UNEVENNESS_MAX;
    }
    int count = isStranded ? Math.ceilDiv(fanIn, 2) : fanIn;
    return to - from >= count && largest * count <= total * UNEVENNESS_MAX;
  }

  private double weight(SegmentUsage usage) {
    return (double) (usage.bytes() + chargeBytes);
  }

  /** The window that writes least for each segment that it removes. */
  private Optional<Choice> bySize(
      List<SegmentUsage> usages, IntPredicate isFree, Alignment windows) {
    Choice best = null;
    double bestCost = Double.MAX_VALUE;
    for (int from = 0; from < usages.size(); from++) {
      double total = 0;
      for (int to = from + 1; to <= usages.size() && isFree.test(to - 1); to++) {
        total += weight(usages.get(to - 1));
        if (to - from > 1 && total / (to - from - 1) < bestCost && windows.allows(from, to)) {
          best = new Choice(from, to);
          bestCost = total / (to - from - 1);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** A retraction is sure to meet its row only in a merge that starts at the oldest segment. */
  private Optional<Choice> forGarbage(List<SegmentUsage> usages, IntPredicate isFree) {
    Choice best = null;
    double bestShare = GARBAGE_SHARE_MIN;
    double least =
        (double)
            Math.max(
                garbageBytesMin,
                usages.stream().mapToLong(SegmentUsage::bytes).sum() / GARBAGE_PART_MIN);
    for (int from = 0; from < usages.size(); from++) {
      double total = 0;
      double garbage = 0;
      for (int to = from + 1; to <= usages.size() && isFree.test(to - 1); to++) {
        SegmentUsage usage = usages.get(to - 1);
        total += (double) usage.bytes();
        garbage +=
            (double) usage.deadBytes() + (from == 0 && to > 1 ? 2 * usage.retractionBytes() : 0);
        if (garbage >= least && garbage / total > bestShare) {
          best = new Choice(from, to, true);
          bestShare = garbage / total;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private static Optional<Choice> untidy(List<SegmentUsage> usages, IntPredicate isFree) {
    return IntStream.range(0, usages.size())
        .filter(place -> usages.get(place).isUntidy() && isFree.test(place))
        .mapToObj(place -> new Choice(place, place + 1))
        .findFirst();
  }

  private long sliceBytesMax(List<SegmentUsage> usages) {
    return Math.max(
        SMALL_SLICE_FACTOR * garbageBytesMin,
        usages.stream().mapToLong(SegmentUsage::expiringBytes).sum() / SLICES_MIN);
  }

  private Weights weightsOf(List<SegmentUsage> usages) {
    // A slice will soon have expired whole. Rows that came in no order of time have to be merged.
    boolean areInOrder =
        usages.stream().mapToLong(SegmentUsage::expiredBytes).sum() <= 2 * sliceBytesMax(usages);
    return new Weights(
        usages.stream().map(usage -> areInOrder ? usage : usage.withExpiredAsDead()).toList());
  }
}
