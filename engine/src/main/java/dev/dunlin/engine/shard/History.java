package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.Watches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The recent changes of one shard's watched relations, kept for subscribers who resume. Changes
 * have no hash, so the halves of a shard each keep all that they load: see {@link Tagged#once}.
 */
final class History {

  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** Relation, epoch, the changes as bytes, and the shard that they are of. */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.UNKNOWN, Type.BIGINT);

  /** One relation's changes in the epoch that they are tagged with. */
  record Entry(RelationId relation, Tagged changes) {}

  private final ShardId shard;
  private final Deque<Entry> kept = new ArrayDeque<>();
  private final NavigableMap<Long, List<Batch>> loadingByCut = new TreeMap<>();
  private volatile long keptBytesMax = Long.MAX_VALUE;
  private long keptBytes;
  private long loadingBytes;

  /** The last cut whose history there was no room to load. */
  private long skippedCut;

  private long loadedThrough;

  /** No change of a later version has been thrown away. The hub reads it too. */
  private volatile long lostThrough;

  History(ShardId shard) {
    this.shard = shard;
  }

  /** A delta's entries as rows. The first has no changes, and says where the delta starts. */
  static Batch rows(long after, List<Entry> entries) {
    BatchBuilder rows = new BatchBuilder(TYPES, entries.size() + 1).add(1, 0L, after, null, 0L);
    for (Entry entry : entries) {
      rows.add(
          1,
          (long) entry.relation().number(),
          entry.changes().tag(),
          entry.changes().encodedRows(),
          (long) entry.changes().maker().orElseThrow().number());
    }
    return rows.build();
  }

  long lostThrough() {
    return lostThrough;
  }

  /** Any thread may call. */
  void limitTo(long bytes) {
    keptBytesMax = bytes;
  }

  Entry keep(RelationId relation, long epoch, Batch changes) {
    Entry entry = new Entry(relation, Tagged.of(epoch, changes).madeBy(shard));
    keep(entry);
    return entry;
  }

  private void keep(Entry entry) {
    kept.add(entry);
    keptBytes += entry.changes().sizeBytes() + ENTRY_OVERHEAD_BYTES;
    while (keptBytes > keptBytesMax) {
      dropOldest();
    }
  }

  /**
   * A relation's changes in the versions after {@code after}, up to {@code through}, if all are
   * kept.
   */
  Optional<List<Tagged>> between(RelationId relation, long after, long through, Watches watches) {
    Watches.Watched watched = watches.byRelation().get(relation);
    if (watched == null || watched.firstEpoch() > after + 1 || lostThrough > after) {
      return Optional.empty();
    }
    return Optional.of(
        kept.stream()
            .filter(entry -> entry.relation().equals(relation))
            .map(Entry::changes)
            .filter(changes -> changes.tag() > after && changes.tag() <= through)
            .toList());
  }

  void forgetThrough(long version) {
    while (!kept.isEmpty() && kept.getFirst().changes().tag() <= version) {
      dropOldest();
    }
  }

  /** Rows come in no order, so they wait until all are here. */
  void load(long cut, Batch rows) {
    if (cut > skippedCut) {
      loadingByCut.computeIfAbsent(cut, _ -> new ArrayList<>()).add(rows);
      loadingBytes += RowBytes.of(rows);
    }
    while (loadingBytes > keptBytesMax) {
      Map.Entry<Long, List<Batch>> oldest = loadingByCut.pollFirstEntry();
      skippedCut = oldest.getKey();
      oldest.getValue().forEach(skipped -> loadingBytes -= RowBytes.of(skipped));
    }
  }

  /** Ends a load. Any delta's history may have expired, which loses all before it too. */
  void loaded(long cut) {
    while (!loadingByCut.isEmpty()) {
      Map.Entry<Long, List<Batch>> oldest = loadingByCut.pollFirstEntry();
      keepAll(Batch.concat(oldest.getValue()));
      loadedThrough = oldest.getKey();
    }
    loadingBytes = 0;
    skipTo(cut);
  }

  private void keepAll(Batch rows) {
    long[] relations = ((LongColumn) rows.column(0)).values();
    long[] epochs = ((LongColumn) rows.column(1)).values();
    long[] makers = ((LongColumn) rows.column(3)).values();
    for (int row :
        IntStream.range(0, rows.size())
            .boxed()
            .sorted(Comparator.comparingLong(each -> epochs[each]))
            .toList()) {
      if (rows.column(2).cell(row) instanceof Bytes changes) {
        Optional<ShardId> maker = Optional.of(new ShardId((int) makers[row]));
        keep(
            new Entry(
                new RelationId((int) relations[row]), new Tagged(epochs[row], changes, maker)));
      } else {
        skipTo(epochs[row]);
      }
    }
  }

  private void skipTo(long epoch) {
    if (epoch > loadedThrough) {
      forgetThrough(epoch);
      lostThrough = epoch;
      loadedThrough = epoch;
    }
  }

  private void dropOldest() {
    Tagged oldest = kept.removeFirst().changes();
    keptBytes -= oldest.sizeBytes() + ENTRY_OVERHEAD_BYTES;
    long lost = Math.max(lostThrough, oldest.tag());
    lostThrough = lost;
  }
}
