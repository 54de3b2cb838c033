package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.OutcomeStore.longs;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The writes of {@linkplain WriteId dated} producers that had one piece on this shard, with the
 * {@linkplain RoutedOutcome#usual usual outcome}. That is nearly every write of a Java client or a
 * gateway, and on a large cluster one for each row. Each takes a few bytes: its epoch, and its
 * offset in a <em>range</em> of one producer's sequences. The range is the key, so its rows lie
 * together and share one copy of the name.
 *
 * <p>Bloom filters therefore know only ranges. To tell a new sequence with no read, it caches a
 * bitmap of each range in use, and the epochs of its latest writes. A dated producer lasts only
 * minutes, so those ranges are few, and lie in the newest runs. See journal/remembered-outcomes.md.
 */
final class PlainOutcomes implements OutcomeRows {
  /** Epoch, producer, range, and offset. */
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT, Type.BIGINT);

  /** Part of the stored format. */
  private static final int OFFSET_BITS = 10;

  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  /** What a cached range takes besides its producer's name and its latest writes. */
  private static final int RANGE_BYTES = 312;

  /** About three seconds of a busy client's writes. A cache that is half full keeps only one. */
  private static final int LATEST_COUNT = 64;

  /** Most repeats are retries, which come within so many epochs. */
  private static final int RETRY_EPOCHS = 64;

  private record Range(String producer, long number) {
    static Range of(WriteId id) {
      return new Range(id.producer(), id.sequence() >> OFFSET_BITS);
    }

    static Range at(Batch rows, int row) {
      return new Range((String) requireNonNull(rows.column(1).cell(row)), longs(rows, 2)[row]);
    }
  }

  /** What is cached of a range. */
  private static final class Known {
    private static final long NONE = 0;

    /** A forgotten write keeps its bit, so only a clear bit proves anything. */
    final BitSet offsets = new BitSet(1 << OFFSET_BITS);

    /** The epochs and offsets of some writes that are stored, so that a retry needs no read. */
    private final long[] latest;

    Known(int latestCount) {
      latest = new long[latestCount];
    }

    long bytes(Range range) {
      return RANGE_BYTES + range.producer().length() + (long) Long.BYTES * latest.length;
    }

    void add(int offset, long epoch) {
      offsets.set(offset);
      int slot = offset % latest.length;
      latest[slot] = Math.max(latest[slot], epoch << OFFSET_BITS | offset);
    }

    void forget(int offset) {
      latest[offset % latest.length] = NONE;
    }

    OptionalLong epochIfLatest(int offset) {
      long entry = latest[offset % latest.length];
      return entry != NONE && (entry & OFFSET_MASK) == offset
          ? OptionalLong.of(entry >> OFFSET_BITS)
          : OptionalLong.empty();
    }
  }

  private final RowSet stored;
  private final long cacheBytesMax;

  /** The epochs of the writes that are yet to be flushed. */
  private final Map<WriteId, Long> open = new LinkedHashMap<>();

  /** The least recently used comes first. */
  private final SequencedMap<Range, Known> cache = new LinkedHashMap<>(16, 0.75f, true);

  /** The stored epochs that {@link #removeKnown} last found. Each repeat asks for its own next. */
  private final Map<WriteId, Long> repeats = new HashMap<>();

  private long cacheBytes;
  private long lastFlushedEpoch;

  PlainOutcomes(LsmTree state) {
    stored =
        state.open(Store.PLAIN_OUTCOMES.number(0), DeduplicationStore.LAYOUT).withoutPastVersions();
    cacheBytesMax = state.settings().memtableBytes() / 2;
  }

  static boolean takes(WriteId id) {
    return id.date().isPresent();
  }

  static WriteId nameOf(Batch rows, int row) {
    Range range = Range.at(rows, row);
    return new WriteId(range.producer(), range.number() << OFFSET_BITS | longs(rows, 3)[row]);
  }

  long bytes() {
    return cacheBytes;
  }

  void add(WriteId id, long epoch) {
    open.put(id, epoch);
  }

  /** The epoch in which a write was saved, if it is remembered here. */
  OptionalLong epochOf(WriteId id) {
    Long epoch = open.getOrDefault(id, repeats.get(id));
    if (epoch == null && takes(id)) {
      epoch = storedEpochsOf(List.of(id)).get(id);
    }
    return epoch == null ? OptionalLong.empty() : OptionalLong.of(epoch);
  }

  /**
   * Takes from a set the writes that it has. They share their lookups, since after a stall all
   * clients repeat all their writes at once.
   */
  void removeKnown(Set<WriteId> ids) {
    if (!open.isEmpty()) {
      ids.removeIf(open::containsKey);
    }
    repeats.clear();
    repeats.putAll(storedEpochsOf(ids));
    repeats.keySet().forEach(ids::remove);
  }

  @Override
  public Snapshot rows() {
    return stored.latest();
  }

  @Override
  public boolean hasOpenPieces() {
    return !open.isEmpty();
  }

  @Override
  public void flush(long epoch, Sweep sweep) {
    if (!hasOpenPieces()) {
      return;
    }
    BatchBuilder added = new BatchBuilder(TYPES, open.size());
    open.forEach((id, savedIn) -> {
      Range range = Range.of(id);
      added.add(1, savedIn, range.producer(), range.number(), (long) offsetOf(id));
      Known known = cache.get(range);
      if (known != null) {
        known.add(offsetOf(id), savedIn);
      }
    });
    Batch rows = added.build();
    stored.add(epoch, rows);
    sweep.written(rows);
    open.clear();
    repeats.clear();
    lastFlushedEpoch = epoch;
  }

  @Override
  public void remove(long epoch, Batch rows) {
    repeats.clear();
    for (int row = 0; row < rows.size(); row++) {
      Known known = cache.get(Range.at(rows, row));
      if (known != null) {
        known.forget((int) longs(rows, 3)[row]);
      }
    }
    stored.add(epoch, rows.negate());
  }

  private Map<WriteId, Long> storedEpochsOf(Collection<WriteId> ids) {
    Map<Range, Known> byRange = knownOf(ids);
    Set<WriteId> sought = new LinkedHashSet<>();
    Map<WriteId, Long> epochs = new HashMap<>();
    for (WriteId id : ids) {
      Known known = byRange.get(Range.of(id));
      if (known != null && known.offsets.get(offsetOf(id))) {
        known
            .epochIfLatest(offsetOf(id))
            .ifPresentOrElse(epoch -> epochs.put(id, epoch), () -> sought.add(id));
      }
    }
    if (!sought.isEmpty()) {
      find(sought, rows().within(TimeRange.since(lastFlushedEpoch - RETRY_EPOCHS)), epochs);
    }
    if (!sought.isEmpty()) {
      find(sought, rows(), epochs);
    }
    return epochs;
  }

  /** Moves the writes that it finds from {@code sought} to {@code epochs}. */
  private static void find(Set<WriteId> sought, Snapshot among, Map<WriteId, Long> epochs) {
    Set<Range> ranges = new LinkedHashSet<>();
    sought.forEach(id -> ranges.add(Range.of(id)));
    among.get(
        keysOf(ranges),
        ranges.size(),
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            WriteId id = nameOf(rows, row);
            if (sought.remove(id)) {
              epochs.put(id, longs(rows, 0)[row]);
            }
          }
        });
  }

  /** Those of the ranges of some writes, in one lookup at most. A range with no rows has none. */
  private Map<Range, Known> knownOf(Collection<WriteId> ids) {
    Map<Range, Known> byRange = HashMap.newHashMap(ids.size());
    Set<Range> missing = new LinkedHashSet<>();
    for (WriteId id : ids) {
      Range range = Range.of(id);
      Known cached = cache.get(range);
      if (cached == null) {
        missing.add(range);
      } else {
        byRange.put(range, cached);
      }
    }
    if (!missing.isEmpty()) {
      byRange.putAll(load(missing));
    }
    return byRange;
  }

  private Map<Range, Known> load(Set<Range> ranges) {
    Map<Range, Known> loaded = new LinkedHashMap<>();
    int latestCount = cacheBytes < cacheBytesMax / 2 ? LATEST_COUNT : 1;
    rows()
        .get(
            keysOf(ranges),
            ranges.size(),
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                loaded
                    .computeIfAbsent(Range.at(rows, row), _ -> new Known(latestCount))
                    .add((int) longs(rows, 3)[row], longs(rows, 0)[row]);
              }
            });
    cache.putAll(loaded);
    loaded.forEach((range, known) -> cacheBytes += known.bytes(range));
    for (Range range : loaded.keySet()) {
      // Sequences rise, so a producer seldom returns further than to the range before.
      Range passed = new Range(range.producer(), range.number() - 2);
      Known dropped = cache.remove(passed);
      cacheBytes -= dropped == null ? 0 : dropped.bytes(passed);
    }
    while (cacheBytes > cacheBytesMax) {
      Map.Entry<Range, Known> oldest = cache.pollFirstEntry();
      cacheBytes -= oldest.getValue().bytes(oldest.getKey());
    }
    return loaded;
  }

  private static List<Column> keysOf(Set<Range> ranges) {
    return List.of(
        new ObjectColumn(ranges.stream().map(Range::producer).toArray(), null),
        new LongColumn(ranges.stream().mapToLong(Range::number).toArray()));
  }

  private static int offsetOf(WriteId id) {
    return (int) (id.sequence() & OFFSET_MASK);
  }
}
