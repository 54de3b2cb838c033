package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.SinkTraces;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one shard's watched relations, kept in its LSM tree for subscribers who resume.
 * Changes have no hash, so the halves of a shard each keep all of the whole's: see {@link
 * Tagged#once}.
 */
final class ChangeHistory {
  /**
   * Relation, span of epochs, epoch, the shard that made the changes, a part's number, and its rows
   * as bytes.
   */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  private static final int EPOCH = 2;
  private static final int MAKER = 3;
  private static final int PART = 4;
  private static final int ROWS = 5;

  /** So many epochs share a key. Their changes lie together, and one lookup finds them. */
  private static final int SPAN_EPOCHS = 32;

  private static final long PART_BYTES_MAX = 1 << 18;

  /**
   * In place of a relation, for rows that have a cut as their epoch and the cut before as their
   * part.
   */
  private static final long FORMAT_4_STARTS = Long.MIN_VALUE;

  static final Layout LAYOUT =
      Layout.keyed(List.of(0, 1)).withPlacement(Placement.everywhere()).withTime(EPOCH);

  private final ShardId shard;
  private final LsmTree state;
  private final RowSet stored;

  /** Stages finish their epochs out of order, and the tree takes rows best in order. */
  private final NavigableMap<Long, BatchBuilder> unfinished = new TreeMap<>();

  /** The one of those that was last added to. */
  private @Nullable BatchBuilder newest;

  private long newestEpoch;

  /** The version up to which changes are to go when the next epoch finishes, or -1. */
  private long toForget;

  /**
   * The horizon that a shard of format 4 was opened with. Every delta repeats it, since those that
   * format 4 had saved already are not written again.
   */
  private OptionalLong format4Horizon = OptionalLong.empty();

  ChangeHistory(ShardId shard, LsmTree state) {
    this.state = state;
    this.shard = shard;
    stored = state.open(Store.CHANGES.number(0), LAYOUT).withoutPastVersions();
  }

  /** Adds one part of a relation's changes in an epoch, as a row of the store. */
  private static void add(
      BatchBuilder rows, long relation, long epoch, long maker, long part, Bytes changes) {
    rows.column(0).addLong(relation);
    rows.column(1).addLong(epoch / SPAN_EPOCHS);
    rows.column(EPOCH).addLong(epoch);
    rows.column(MAKER).addLong(maker);
    rows.column(PART).addLong(part);
    rows.column(ROWS).add(changes);
    rows.endRow(1);
  }

  /**
   * Converts rows of a {@link Store#HISTORY} store: relation, epoch, changes and their maker. One
   * with no changes says where the checkpoint of that cut starts.
   */
  static Batch fromFormat4(long cut, Batch old) {
    BatchBuilder rows = new BatchBuilder(TYPES, old.size());
    for (int row = 0; row < old.size(); row++) {
      long epoch = longs(old, 1)[row];
      if (old.column(2).cell(row) instanceof Bytes changes) {
        add(rows, longs(old, 0)[row], epoch, longs(old, 3)[row], 0, changes);
      } else {
        rows.add(1, FORMAT_4_STARTS, 0L, cut, 0L, epoch, null);
      }
    }
    return rows.build();
  }

  /**
   * The tree now starts from a cut. Every shard records a horizon in its first epoch, so one with
   * none is of format 4. There, any checkpoint's changes may be gone, which loses all before them
   * too.
   */
  void opened(long cut) {
    toForget = -1;
    if (stored.discardedBefore() == Long.MIN_VALUE) {
      Map<Long, Long> startByCut = new HashMap<>();
      stored
          .latest()
          .get(
              key(FORMAT_4_STARTS, 0),
              1,
              rows ->
                  IntStream.range(0, rows.size())
                      .forEach(
                          row -> startByCut.put(longs(rows, EPOCH)[row], longs(rows, PART)[row])));
      toForget = cut;
      while (startByCut.containsKey(toForget)) {
        toForget = startByCut.remove(toForget);
      }
      format4Horizon = cut > 0 ? OptionalLong.of(toForget + 1) : OptionalLong.empty();
    }
  }

  /** Adds some changes to a list, in the parts that it keeps. */
  static void encode(Batch changes, List<Bytes> parts) {
    for (int from = 0, to; from < changes.size(); from = to) {
      to = RowBytes.endOfRun(changes, from, PART_BYTES_MAX);
      parts.add(BatchCodec.encode(changes.slice(from, to)));
    }
  }

  /**
   * Takes {@linkplain #encode encoded} changes. To be called at most once for a relation and an
   * epoch, before that is {@link #finished}.
   */
  void keep(RelationId relation, long epoch, List<Bytes> changes) {
    for (int part = 0; part < changes.size(); part++) {
      if (newest == null || newestEpoch != epoch) {
        newest = unfinished.computeIfAbsent(epoch, _ -> new BatchBuilder(TYPES, 0));
        newestEpoch = epoch;
      }
      add(newest, relation.number(), epoch, shard.number(), part, changes.get(part));
    }
  }

  /** Adds an epoch to one of the {@link SinkTraces}, on the terms of {@link #keep}. */
  void trace(RelationId trace, long epoch) {
    Batch row = new BatchBuilder(List.of(Type.BIGINT), 1).add(1, epoch).build();
    keep(trace, epoch, List.of(BatchCodec.encode(row)));
  }

  /** To be called before the epoch is sealed in the tree. Says whether it had changes. */
  boolean finished(long epoch) {
    BatchBuilder rows = unfinished.remove(epoch);
    newest = null;
    if (rows != null) {
      stored.add(epoch, rows.build());
    }
    if (toForget >= 0) {
      stored.discardBefore(epoch, toForget + 1);
      toForget = -1;
    }
    if (state.isCut(epoch)) {
      format4Horizon.ifPresent(horizon -> stored.discardBefore(epoch, horizon));
    }
    return rows != null;
  }

  /**
   * Lets go of the changes up to a version, when the next epoch finishes, unless its files have
   * under so many bytes of changes.
   */
  void forgetThrough(long version, long bytesMin) {
    if (bytesMin == 0 || stored.latest().rowCount() * stored.latest().meanRowBytes() >= bytesMin) {
      toForget = Math.max(toForget, version);
    }
  }

  /**
   * A relation's changes in the versions after {@code after}, up to {@code through}, if all are
   * kept. They come in order, and are read as they are taken, which must be in this turn.
   */
  Optional<Iterable<Tagged>> between(
      RelationId relation, long after, long through, Watches watches) {
    if ((!SinkTraces.isTrace(relation) && watches.keptFrom(relation) > after + 1)
        || Math.max(stored.discardedBefore(), toForget + 1) > after + 1) {
      return Optional.empty();
    }
    return Optional.of(() ->
        LongStream.rangeClosed((after + 1) / SPAN_EPOCHS, through / SPAN_EPOCHS)
            .boxed()
            .flatMap(span ->
                inEpochs(
                    relation,
                    Math.max(after + 1, span * SPAN_EPOCHS),
                    Math.min(through, (span + 1) * SPAN_EPOCHS - 1)))
            .iterator());
  }

  /** They are in one span. A large version is read once for each slice, so no other is decoded. */
  private Stream<Tagged> inEpochs(RelationId relation, long first, long last) {
    List<Batch> found = new ArrayList<>(List.of(Batch.empty(TYPES)));
    stored
        .latest()
        .within(new TimeRange(first, last))
        .get(key(relation.number(), first / SPAN_EPOCHS), 1, found::add);
    for (BatchBuilder epoch : unfinished.subMap(first, Math.max(first, last + 1)).values()) {
      Batch all = epoch.build();
      found.add(all.where(row -> longs(all, 0)[row] == relation.number()));
    }

    Batch rows = Batch.concat(found);
    long[] epochs = longs(rows, EPOCH);
    long[] parts = longs(rows, PART);
    return IntStream.range(0, rows.size())
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(row -> epochs[row])
                .thenComparingLong(row -> parts[row]))
        .map(row ->
            new Tagged(
                epochs[row],
                (Bytes) requireNonNull(rows.column(ROWS).cell(row)),
                Optional.of(new ShardId((int) longs(rows, MAKER)[row]))));
  }

  private static List<Column> key(long relation, long span) {
    return List.of(new LongColumn(new long[] {relation}), new LongColumn(new long[] {span}));
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
