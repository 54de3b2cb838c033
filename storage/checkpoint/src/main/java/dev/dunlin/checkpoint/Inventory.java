package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that a node has synced of one shard, with their lengths. They may overlap and leave
 * gaps. A <em>tiling</em> is a choice of them that goes from epoch 0 to a cut with neither.
 */
final class Inventory {
  static final Inventory EMPTY = new Inventory(Collections.emptySortedMap());

  private static final long DELTA_COST = 1L << 40;
  private static final long FORMAT_4_COST = 1L << 44;

  private record Way(long cost, @Nullable Span last) {}

  private final SortedMap<Span, Long> lengths;

  // Every event on a replica asks for these.
  private final long end;
  private final long safeCut;
  private final boolean hasFormat4;

  /**
   * Where the deltas start, if they are one tiling with none to spare, as they nearly always are.
   */
  private final long @Nullable [] starts;

  Inventory(SortedMap<Span, Long> lengths) {
    this.lengths = lengths;
    long[] afters = new long[lengths.size()];
    int count = 0;
    long lastCut = 0;
    long lastSafeCut = 0;
    boolean isAnyOld = false;
    boolean isTiling = true;
    for (Span span : lengths.keySet()) {
      afters[count++] = span.after();
      isTiling &= span.after() == lastCut;
      lastCut = Math.max(lastCut, span.through());
      lastSafeCut = Math.max(lastSafeCut, span.safeCut());
      isAnyOld |= span.isFormat4();
    }
    end = lastCut;
    safeCut = lastSafeCut;
    hasFormat4 = isAnyOld;
    starts = isTiling ? afters : null;
  }

  SortedMap<Span, Long> lengths() {
    return lengths;
  }

  boolean isOneTiling() {
    return starts != null;
  }

  static Inventory read(WireReader in) {
    return new Inventory(new TreeMap<>(in.readMap(Span::read, WireReader::readLong)));
  }

  void write(WireWriter out) {
    out.writeMap(lengths, Span::write, (length, to) -> to.writeLong(length));
  }

  Inventory union(Inventory other) {
    SortedMap<Span, Long> both = new TreeMap<>(other.lengths);
    both.putAll(lengths);
    return new Inventory(both);
  }

  boolean has(Span span) {
    return lengths.containsKey(span);
  }

  boolean hasFormat4() {
    return hasFormat4;
  }

  /** Whether one delta has all these epochs. */
  boolean covers(long after, long through) {
    return lengths.keySet().stream()
        .anyMatch(span -> span.after() <= after && through <= span.through());
  }

  /** How far it goes from a cut without a gap. */
  long reach(long from) {
    if (starts != null) {
      return Arrays.binarySearch(starts, from) >= 0 ? end : from;
    }
    NavigableSet<Long> reached = new TreeSet<>(List.of(from));
    for (Span span : lengths.keySet()) {
      if (reached.contains(span.after())) {
        reached.add(span.through());
      }
    }
    return reached.last();
  }

  /** The last cut that it has a delta for. */
  long end() {
    return end;
  }

  /** The latest cut that a merge was made for. It is known to be safe. */
  long safeCut() {
    return safeCut;
  }

  /**
   * The tiling with the fewest deltas, and then the latest merges. Deltas of format 4 come last.
   */
  Optional<List<Span>> bestTiling(long cut) {
    return tiling(cut, span -> span.isFormat4() ? FORMAT_4_COST : DELTA_COST - span.safeCut());
  }

  /** The tiling that leaves a node the fewest bytes to fetch. */
  Optional<List<Span>> nearestTiling(long cut, Inventory own) {
    return tiling(
        cut, span -> own.has(span) ? 0 : Header.BYTES + requireNonNull(lengths.get(span)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Inventory that && lengths.equals(that.lengths);
  }

  @Override
  public int hashCode() {
    return lengths.hashCode();
  }

  private Optional<List<Span>> tiling(long cut, ToLongFunction<Span> cost) {
    Map<Long, Way> ways = new HashMap<>(Map.of(0L, new Way(0, null)));
    for (Span span : lengths.keySet()) {
      Way before = ways.get(span.after());
      if (before != null) {
        ways.merge(
            span.through(),
            new Way(before.cost() + cost.applyAsLong(span), span),
            (old, next) -> next.cost() < old.cost() ? next : old);
      }
    }
    if (!ways.containsKey(cut)) {
      return Optional.empty();
    }
    List<Span> spans = new ArrayList<>();
    for (long at = cut; at > 0; at = spans.getLast().after()) {
      spans.add(requireNonNull(requireNonNull(ways.get(at)).last()));
    }
    return Optional.of(spans.reversed());
  }
}
