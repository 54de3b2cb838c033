package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.engine.machine.shard.RecordPair.Doubt;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.Snapshot;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Orders the records of one source that have the same key and come from different partitions.
 * Partitions are read side by side, so the older record may arrive last.
 *
 * <p>It stores an <em>entry</em> for each key's last record, and {@link RecordPair} compares the
 * next one with that. Two records that differ, and that nothing orders, are a <em>tie</em>, for
 * which the reader stalls. A record that is left out is kept for the reader to list. An entry is
 * dropped once every record that was in Kafka when it was saved has been saved too.
 */
final class KeyOrder {
  // An entry's columns, after those of its key.
  private static final int PARTITION = 0;
  private static final int TIMESTAMP = 1;
  private static final int SAVED_VERSION = 2;
  private static final int REVISION = 3;
  private static final int DIGEST = 4;
  private static final int DOUBT = 5;
  private static final int FIELD_COUNT = 6;

  private static final List<Doubt> DOUBTS = List.of(Doubt.values());
  private static final int NONE = -1;

  private final Relation.Table table;
  private final int keyWidth;
  private final RowSet entries;

  /** A copy of the entries that are ties, so that finding one takes no scan of all. */
  private final RowSet ties;

  /** The records that were left out. Each has its place for a digest. */
  private final RowSet losers;

  KeyOrder(int source, Relation.Table table, LsmTree state) {
    this.table = table;
    keyWidth = table.primaryKey().size();
    long id = (long) source << Integer.SIZE | table.id().number();
    entries = state.open(Store.KEY_ORDER.number(id), layout(table)).withoutPastVersions();
    losers = state.open(Store.KEY_LOSERS.number(id), layout(table)).withoutPastVersions();
    ties = state.open(Store.KEY_TIES.number(id), layout(table)).withoutPastVersions();
  }

  static Layout layout(Relation.Table table) {
    int keyWidth = table.primaryKey().size();
    return Layout.keyed(IntStream.range(0, keyWidth).boxed().toList())
        .withTime(keyWidth + SAVED_VERSION);
  }

  /** Takes a stamped piece, and gives the shard's own rows but for outdated ones and marks. */
  Mutation.Sourced sift(
      Mutation.Sourced whole, LongPredicate holds, long epoch, long version, Level level) {
    long settled = whole.settledVersion().orElseThrow();
    if (settled >= entries.discardedBefore()) {
      entries.discardBefore(epoch, settled + 1);
      ties.discardBefore(epoch, settled + 1);
      losers.discardBefore(epoch, settled + 1);
    }
    Batch rows = Hashing.within(whole.rows(), whole.rows().columns(table.primaryKey()), holds);
    Mutation.Sourced piece = (Mutation.Sourced) whole.withRows(rows);
    Batch keys = KnownRows.distinctKeys(rows, table.primaryKey());
    List<Batch> parts = new ArrayList<>();
    live(entries).get(keys.columns(), keys.size(), parts::add);
    parts.add(entriesOf(piece, version));
    Batch all = Batch.concat(parts);
    int storedCount = all.size() - rows.size();

    int[] first = Grouping.firstRows(all.columns().subList(0, keyWidth), all.size());
    // By each key's first entry: its newest so far.
    int[] newest = new int[all.size()];
    Arrays.setAll(newest, entry -> entry < storedCount ? entry : NONE);
    BitSet outdated = new BitSet();
    long[][] fields = new long[FIELD_COUNT][];
    Arrays.setAll(fields, field -> values(all, field));
    long[] appendedAfter = piece.appendedAfterVersions();
    IntPredicate isMark = row -> RecordPair.isMark(appendedAfter[row]);
    for (int row = 0; row < rows.size(); row++) {
      int entry = storedCount + row;
      int last = newest[first[entry]];
      if (last == NONE) {
        newest[first[entry]] = entry;
        continue;
      }
      RecordPair.Verdict verdict =
          new RecordPair(entryAt(fields, last), entryAt(fields, entry), appendedAfter[row], piece)
              .judge(level);
      outdated.set(row, verdict.leavesOut() && !isMark.test(row));
      if (verdict.keepsLast()) {
        if (verdict.doubt() == Doubt.NONE) {
          continue;
        }
        // The doubt goes on a copy of its entry, which has this version.
        for (int field : new int[] {PARTITION, TIMESTAMP, REVISION, DIGEST}) {
          fields[field][entry] = fields[field][last];
        }
      }
      fields[DOUBT][entry] = DOUBTS.indexOf(verdict.doubt());
      newest[first[entry]] = entry;
    }

    long[] weights = new long[all.size()];
    Arrays.setAll(
        weights, entry -> (newest[first[entry]] == entry ? 1 : 0) - (entry < storedCount ? 1 : 0));
    add(all.withWeights(weights).where(entry -> weights[entry] != 0), epoch);
    if (!outdated.isEmpty()) {
      List<Column> columns = new ArrayList<>(parts.getLast().columns());
      columns.set(keyWidth + PARTITION, new LongColumn(piece.partitions()));
      columns.set(keyWidth + DIGEST, new LongColumn(piece.places()));
      losers.add(epoch, Batch.inserts(columns, rows.size()).where(outdated::get));
    }
    return (Mutation.Sourced)
        piece.withRows(rows.where(row -> !outdated.get(row) && !isMark.test(row)));
  }

  /**
   * At most one row: a key whose last records are tied, the partition of one, and their timestamp.
   */
  List<Batch> anyTie() {
    List<Batch> found = new ArrayList<>();
    live(ties)
        .scan(
            Arc.WHOLE,
            rows -> {
              if (found.isEmpty() && !rows.isEmpty()) {
                found.add(rows.slice(0, 1).withColumns(0, keyWidth + 2));
              }
            });
    return found;
  }

  /** The partitions and places of the records that were left out, from these places on. */
  List<Batch> losers(Map<Long, Long> firstPlaces) {
    List<Batch> found = new ArrayList<>();
    live(losers)
        .scan(
            Arc.WHOLE,
            rows -> {
              long[] partitions = values(rows, PARTITION);
              long[] places = values(rows, DIGEST);
              found.add(
                  rows.withColumns(rows.columns(List.of(keyWidth + PARTITION, keyWidth + DIGEST)))
                      .where(row ->
                          places[row]
                              >= firstPlaces.getOrDefault(partitions[row], Long.MAX_VALUE)));
            });
    found.removeIf(Batch::isEmpty);
    return found;
  }

  /** Those of a store's entries that are still needed, each followed by its source's id. */
  static Batch forBackup(Batch stored, long store, RowSet entries) {
    long[] versions = ((LongColumn) stored.column(entries.layout().timeColumn())).values();
    long firstLive = entries.discardedBefore();
    Batch live = stored.where(entry -> versions[entry] >= firstLive);
    long[] sources = new long[live.size()];
    Arrays.fill(sources, Store.idOf(store) >>> Integer.SIZE);
    return live.withColumns(Lists.concat(live.columns(), List.of(new LongColumn(sources))));
  }

  /** Adds a backup's entries. A block may come twice. */
  void load(Batch restored, long epoch) {
    List<Batch> found = new ArrayList<>(List.of(restored.slice(0, 0)));
    live(entries).get(restored.columns().subList(0, keyWidth), restored.size(), found::add);
    Batch missing =
        new KnownRows(entries.layout().key(), Batch.concat(found))
            .lookup(restored)
            .missingOf(restored);
    add(missing, epoch);
  }

  private void add(Batch changes, long epoch) {
    long[] doubts = values(changes, DOUBT);
    entries.add(epoch, changes);
    ties.add(epoch, changes.where(entry -> DOUBTS.get((int) doubts[entry]) == Doubt.TIE));
  }

  private static RecordPair.Entry entryAt(long[][] fields, int at) {
    return new RecordPair.Entry(
        fields[PARTITION][at],
        fields[TIMESTAMP][at],
        fields[SAVED_VERSION][at],
        fields[REVISION][at],
        fields[DIGEST][at],
        DOUBTS.get((int) fields[DOUBT][at]));
  }

  private Batch entriesOf(Mutation.Sourced piece, long version) {
    Batch rows = piece.rows();
    long[][] fields = new long[FIELD_COUNT][rows.size()];
    long[] partitions = piece.partitions();
    long[] digests = Hashing.hash(rows.columns().subList(0, piece.width()), rows.size());
    OptionalInt revision = table.options().revision();
    // A revision such as now() gives only the order of reading.
    boolean hasRevisions =
        revision.isPresent() && table.defaults().get(revision.getAsInt()) instanceof Expr.Literal;
    fields[TIMESTAMP] = piece.timestamps().clone();
    for (int row = 0; row < rows.size(); row++) {
      fields[PARTITION][row] = partitions[row] & ((1L << Mutation.Sourced.PARTITION_BITS) - 1);
      fields[SAVED_VERSION][row] = version;
      fields[REVISION][row] =
          hasRevisions && rows.column(revision.getAsInt()).cell(row) instanceof Long given
              ? given
              : RecordPair.NO_REVISION;
      fields[DIGEST][row] = rows.weights()[row] < 0 ? RecordPair.DELETED : digests[row];
    }
    List<Column> columns = Arrays.stream(fields).<Column>map(LongColumn::new).toList();
    return Batch.inserts(Lists.concat(rows.columns(table.primaryKey()), columns), rows.size());
  }

  private long[] values(Batch all, int field) {
    return ((LongColumn) all.column(keyWidth + field)).values();
  }

  private static Snapshot live(RowSet store) {
    return store.latest().within(new TimeRange(store.discardedBefore(), Long.MAX_VALUE));
  }
}
