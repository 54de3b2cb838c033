package dev.dunlin.segment;

import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Arc;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * One Bloom filter over all keys of a store, in its runs and its memtables. With it, a key that is
 * new costs about one cache miss, and not one for each run.
 *
 * <p>It is only a cache, and is never stored. It has a <em>part</em> for each even arc of the
 * circle. A part rules nothing out until it is built, which reads that arc's keys from every run.
 * When the parts are full, a new pass builds them again, larger and without the keys that are gone.
 *
 * <p>Lookups earn it credit, by the runs' filters that they asked in vain or were spared. Building
 * and added rows spend that. So only a store that is often asked for absent keys ever gets one.
 */
@SuppressWarnings("ReferenceEquality") // Arrays that are shared are told by their identity.
final class KeyFilter {
  /** Credit is counted in rows that could be read for a part. Asking one run costs this many. */
  private static final int PROBE_COST = 2;

  /** The cost of turning to a run at all, and of reading a block of it. */
  private static final int RUN_COST = 16;

  private static final int BLOCK_COST = 200;
  private static final int ADDED_ROW_COST = 1;

  /** While memory is short, a filter that saves little soon makes way for the others. */
  private static final int CROWDED_ROW_COST = 8;

  /** With this few runs, it saves nothing. */
  private static final int FREE_RUNS = 2;

  /**
   * A part has room for as many keys again, or for this part of them if the filter is large or
   * memory is short.
   */
  private static final int TIGHT_ROOM_PART = 4;

  /** How many times its even share of the rows a part may have. A crowded key can give it more. */
  private static final int UNEVENNESS_MAX = 8;

  private static final long[][] NO_PARTS = {BloomFilter.FULL};

  private final PageCache cache;
  private final int partRows;

  /** Neighbours share one array if it is from a pass that had fewer parts. */
  private long[][] parts = NO_PARTS;

  private int shift = Integer.SIZE;

  /** How many parts the present pass has built. */
  private int builtCount;

  /** How many more keys those have room for. */
  private long room;

  private boolean isTight;

  private long heapBytes;
  private long credit;

  // What the last lookup that reached the runs saw of them.
  private int runCount;
  private long rowCount;

  KeyFilter(PageCache cache, SegmentSettings settings) {
    this.cache = cache;
    partRows = 4 * settings.stepRows();
  }

  /** Whether it rules anything out, and so must hear of every added row. */
  boolean isInUse() {
    return parts != NO_PARTS;
  }

  /** Lists the places of the hashes that the store may have, in order. */
  int[] mayHave(long[] keyHashes) {
    int[] places = new int[keyHashes.length];
    int count = 0;
    for (int place = 0; place < keyHashes.length; place++) {
      long hash = keyHashes[place];
      places[count] = place;
      count += BloomFilter.mayHave(parts[partOf(hash)], BloomFilter.probeOfKey(hash));
    }
    if (count == places.length) {
      return places;
    }
    earn(places.length - count);
    return Arrays.copyOf(places, count);
  }

  void add(long[] keyHashes) {
    for (long hash : keyHashes) {
      int part = partOf(hash);
      if (BloomFilter.add(parts[part], BloomFilter.probeOfKey(hash)) && part < builtCount) {
        room--;
      }
    }
    credit -=
        (long) (cache.areFiltersCrowded() ? CROWDED_ROW_COST : ADDED_ROW_COST) * keyHashes.length;
    if (credit < -creditMax()) {
      clear();
    }
  }

  /** A lookup has asked all of some sources for keys of which some were in none. */
  void noteLookup(Sources sources, int absentCount) {
    runCount = sources.runs().size();
    rowCount = sources.rowCount();
    if (absentCount > 0) {
      earn(absentCount);
    }
  }

  /**
   * Builds a part if one is due and paid for, and says whether it did. The sources are those of the
   * latest version.
   */
  boolean tend(Supplier<Sources> latest) {
    cache.trim();
    if (isInUse() && cache.isOverfull()) {
      dropLastPart();
    }
    boolean isPassOver = builtCount == parts.length;
    if ((isPassOver && room > 0)
        || credit <= (long) BLOCK_COST * runCount + Math.min(rowCount, partRows)) {
      return false;
    }

    boolean startsPass = isPassOver || !isInUse();
    if (startsPass && !fitsBesidePages()) {
      clear();
      return false;
    }
    if (!cache.hasRoomForFilters(BloomFilter.bytesFor(2 * Math.min(rowCount, partRows)))) {
      return false;
    }
    Sources sources = latest.get();
    rowCount = sources.rowCount();
    if (startsPass) {
      startPass();
    }
    build(sources);
    return true;
  }

  void clear() {
    cache.filtersChanged(-heapBytes);
    heapBytes = 0;
    parts = NO_PARTS;
    shift = Integer.SIZE;
    builtCount = 0;
    room = 0;
    credit = 0;
  }

  /**
   * The runs' own filters must stay in memory too, since each key that exists asks them all. Where
   * only one of the two fits, those are the better choice: they are stored, and need no building.
   */
  private boolean fitsBesidePages() {
    return cache.hasRoomForFilters(
        BloomFilter.bytesFor(2 * rowCount + rowCount / TIGHT_ROOM_PART) - heapBytes);
  }

  /** The other parts go on serving, and a later pass may find room for this one again. */
  private void dropLastPart() {
    int last = parts.length - 1;
    while (last >= 0 && parts[last] == BloomFilter.FULL) {
      last--;
    }
    long[] dropped = last < 0 ? BloomFilter.FULL : parts[last];
    heapBytes -= bytesOf(dropped);
    cache.filtersChanged(-bytesOf(dropped));
    if (heapBytes == 0) {
      clear();
      return;
    }
    for (; parts[last] == dropped; last--) {
      parts[last] = BloomFilter.FULL;
    }
    builtCount = Math.min(builtCount, last + 1);
  }

  private void earn(int absentCount) {
    long each = RUN_COST + (long) PROBE_COST * absentCount;
    credit = Math.min(creditMax(), credit + each * Math.max(0, runCount - FREE_RUNS));
  }

  /** Enough for a whole pass, so that a lull in lookups neither drops it nor keeps it for long. */
  private long creditMax() {
    return Math.max(rowCount, heapBytes / 3) + 2L * partRows + 2L * BLOCK_COST * runCount;
  }

  private void startPass() {
    int factor = 1;
    while ((long) parts.length * factor * partRows < rowCount) {
      factor *= 2;
    }
    long[][] finer = new long[parts.length * factor][];
    for (int part = 0; part < finer.length; part++) {
      finer[part] = parts[part / factor];
    }
    parts = finer;
    isTight = !cache.canSpare(BloomFilter.bytesFor(2 * rowCount));
    shift = Integer.SIZE - Integer.numberOfTrailingZeros(finer.length);
    builtCount = 0;
    room = 0;
  }

  private void build(Sources sources) {
    int part = builtCount++;
    long from = ((long) part << shift) * Positions.KEY_SPAN;
    long to = ((part + 1L) << shift) * Positions.KEY_SPAN;
    long[] words = BloomFilter.FULL;
    long rowsMax = (long) UNEVENNESS_MAX * Math.max(partRows, rowCount / parts.length);
    if (sources.innerRowCount(from, to) <= rowsMax) {
      LongArrayList probes = new LongArrayList(partRows);
      sources.readKeyHashes(from, to, probes);
      for (int i = 0; i < probes.size(); i++) {
        probes.buffer[i] = BloomFilter.probeOfKey(probes.buffer[i]);
      }
      credit -= probes.size();
      words = filterOf(probes);
    }
    credit -= (long) BLOCK_COST * sources.runs().size();
    long[] old = parts[part];
    parts[part] = words;
    boolean isOldShared = part + 1 < parts.length && parts[part + 1] == old;

    long moreBytes = bytesOf(words) - (isOldShared ? 0 : bytesOf(old));
    heapBytes += moreBytes;
    cache.filtersChanged(moreBytes);
  }

  /** A key may be in many runs, so the first try also counts the distinct ones. */
  private long[] filterOf(LongArrayList probes) {
    for (int expected = probes.size(); ; ) {
      long capacity =
          (long) expected + expected / (isTight ? TIGHT_ROOM_PART : 1) + partRows / BLOCK_COST + 1;
      long[] words = BloomFilter.empty(capacity);
      int distinctCount = 0;
      for (int i = 0; i < probes.size(); i++) {
        distinctCount += BloomFilter.add(words, probes.buffer[i]) ? 1 : 0;
      }
      if (distinctCount >= expected - expected / 4) {
        room += capacity - distinctCount;
        return words;
      }
      expected = distinctCount;
    }
  }

  private static long bytesOf(long[] words) {
    return words == BloomFilter.FULL ? 0 : (long) Long.BYTES * words.length;
  }

  private int partOf(long keyHash) {
    return (int) ((keyHash & (Arc.TURN - 1)) >>> shift);
  }
}
