package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.LsmTree;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A stage whose table has a row for each key that its write changes. */
final class ListedRows extends StagedRows {
  ListedRows(StagingTable stagingTable, Table staged, Table target, LsmTree state) {
    super(stagingTable, staged, target, state);
  }

  @Override
  boolean hasAny(Batch rows) {
    return staged.read(rows, 0).rowCount() > 0;
  }

  @Override
  Batch freeFor(StagedRows wanting, Batch rows) {
    return unlisted(rows);
  }

  @Override
  void add(long epoch, Judge judge, Effects effects) {
    put(epoch, judge, DryRun.putsOf(effects, target.definition()));
  }

  /** Judges the rows of some keys as they will be once what it has for them has moved. */
  Judge judgeFor(Batch rows) {
    Judge stored = target.judgeFor(rows);
    TableRows.Read read = staged.read(rows, Long.MAX_VALUE);
    return read.rowCount() == 0
        ? stored
        : stored.after(effectsOf(putsOf(Batch.concat(read.found())), stored));
  }

  /** As {@link #add}, where a key may come several times, and may have been staged before. */
  void replace(long epoch, Judge judge, Effects effects) {
    Batch all = DryRun.putsOf(effects, target.definition());
    int[] first = Grouping.firstRows(all.columns(key), all.size());
    int[] last = new int[all.size()];
    for (int row = 0; row < first.length; row++) {
      last[first[row]] = row;
    }
    Batch puts = all.where(row -> last[first[row]] == row);
    var _ = takeOut(puts, epoch);
    put(epoch, judge, puts);
  }

  private void put(long epoch, Judge judge, Batch all) {
    Batch written = all.where(row -> all.weights()[row] > 0);
    KnownRows.Found stored = judge.rows().lookup(written);
    put(epoch, stored.missingOf(written), StagingTable.Kind.NEW);
    put(
        epoch,
        written.gather(stored.places(), 0, stored.places().length),
        StagingTable.Kind.CHANGED);
    List<Integer> needed =
        Lists.concat(key, target.definition().options().revision().stream().boxed().toList());
    put(
        epoch,
        keepingOnly(needed, all.where(row -> all.weights()[row] < 0), target.definition()),
        StagingTable.Kind.REMOVED);
  }

  @Override
  void giveWay(Batch rows, long epoch) {
    Batch found = takeOut(rows, epoch);
    if (found.isEmpty()) {
      return;
    }
    if (!isCommitted) {
      overtake(found, epoch);
      return;
    }
    Batch puts = putsOf(found);
    Judge judge = target.judgeFor(puts);
    target.apply(epoch, judge, effectsOf(puts, judge));
  }

  /** Removes what it has for the keys of some rows, and gives that. */
  private Batch takeOut(Batch rows, long epoch) {
    TableRows.Read read = staged.read(rows, Long.MAX_VALUE);
    if (read.rowCount() == 0) {
      return Batch.empty(stagingTable.table().types());
    }
    Batch found = Batch.concat(read.found());
    staged.apply(epoch, staged.judgeFor(read), new Effects(found.negate(), Optional.empty()));
    return found;
  }

  /** What some of its own rows do in their table. */
  private Batch putsOf(Batch found) {
    long[] weights =
        Arrays.stream(((LongColumn) found.column(stagingTable.kindColumn())).values())
            .map(kind -> kind == StagingTable.Kind.REMOVED.code ? -1 : 1)
            .toArray();
    return new Batch(AddedColumns.first(found, stagingTable.kindColumn()).columns(), weights);
  }

  private static Effects effectsOf(Batch puts, Judge judge) {
    return judge.effectsOf(new Mutation.Put(puts), TableOptions.Retention.BEFORE_ALL_MICROS);
  }

  @Override
  void moveRows(Batch keys, long epoch, List<StagedRows> onTarget) {
    // A moved row could otherwise come under the condition of another stage.
    onTarget.stream()
        .filter(MatchedRows.class::isInstance)
        .forEach(other -> other.giveWay(listed(keys), epoch));
    giveWay(keys, epoch);
  }

  @Override
  Table searchedForKeys() {
    return staged;
  }

  @Override
  Batch keysOn(Arc arc, List<StagingTable.Kind> wanted) {
    return keysOn(
        arc,
        rows -> {
          long[] kinds = ((LongColumn) rows.column(stagingTable.kindColumn())).values();
          return rows.where(row -> wanted.stream().anyMatch(kind -> kinds[row] == kind.code));
        });
  }

  private Batch listed(Batch rows) {
    int[] places = staged.judgeFor(rows).rows().lookup(rows).places();
    return rows.gather(places, 0, places.length);
  }

  private void put(long epoch, Batch rows, StagingTable.Kind kind) {
    long[] kinds = new long[rows.size()];
    Arrays.fill(kinds, kind.code);
    Batch marked =
        Batch.inserts(Lists.concat(rows.columns(), List.of(new LongColumn(kinds))), rows.size());
    staged.apply(epoch, staged.judgeOfEmpty(), new Effects(marked, Optional.empty()));
  }
}
