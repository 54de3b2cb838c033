package dev.dunlin.engine.shard;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Stage;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One {@link Stage} on one shard.
 *
 * <p>Other writes of its keys wait at their trials. One that is logged all the same must still be
 * applied. Before the commit it <em>overtakes</em> the staged row, and the stage can then never be
 * committed. After the commit, the staged row goes to its table first. Both go key by key, so each
 * half of a shard does what the whole did.
 */
final class StagedRows {
  /** Past this many keys, a stage holds all the rows that its table has instead. */
  private static final int HELD_KEYS_MAX = 1 << 17;

  final Stage stage;
  final Table target;

  /** A commit counts from the close of its epoch, and the catalog shows it only in the next. */
  boolean isCommitted;

  private final Table staged;
  private final List<Integer> key;
  private final RowSet overtaken;

  /**
   * The hashes of the keys that have passed their trial. Other writes stop from then on, so that
   * none is still on its way when the rows are staged. No row's safety rests on this.
   */
  private final LongHashSet heldKeys = new LongHashSet();

  private boolean holdsAllRows;

  StagedRows(Stage stage, Table staged, Table target, StateTree state) {
    this.stage = stage;
    this.staged = staged;
    this.target = target;
    key = stage.table().primaryKey();
    overtaken =
        state
            .open(Store.OVERTAKEN.number(stage.id().number()), overtakenLayout(stage.table()))
            .withoutPastVersions();
  }

  static Layout overtakenLayout(Relation.Table stage) {
    return Layout.keyed(IntStream.range(0, stage.primaryKey().size()).boxed().toList());
  }

  void hold(Batch rows, boolean haveRows) {
    if (heldKeys.size() < HELD_KEYS_MAX) {
      heldKeys.addAll(hashes(rows));
    } else {
      holdsAllRows |= haveRows;
    }
  }

  /** Whether it holds or has staged any key of these rows, of which some may be stored. */
  boolean claimsAny(Batch rows, boolean haveRows) {
    return (!isCommitted
            && ((haveRows && holdsAllRows)
                || Arrays.stream(hashes(rows)).anyMatch(heldKeys::contains)))
        || hasAny(rows);
  }

  boolean hasAny(Batch rows) {
    return staged.read(rows, 0).rowCount() > 0;
  }

  /** Those of the rows whose keys it has not staged. */
  Batch without(Batch rows) {
    return staged.judgeFor(rows).rows().lookup(rows).missingOf(rows);
  }

  /** A column that was added to the table since would lose its values. */
  boolean takesRows() {
    return !isCommitted && target.definition().fields().size() == stage.kindColumn();
  }

  /** Keeps what a piece comes to, in place of applying it. */
  void add(long epoch, Judge judge, Effects effects) {
    Batch all = DryRun.putsOf(effects, target.definition());
    Batch written = all.where(row -> all.weights()[row] > 0);
    KnownRows.Found stored = judge.rows().lookup(written);
    put(epoch, stored.missingOf(written), Stage.Kind.NEW);
    put(epoch, written.gather(stored.places(), 0, stored.places().length), Stage.Kind.CHANGED);
    List<Integer> needed =
        Lists.concat(key, target.definition().options().revision().stream().boxed().toList());
    put(
        epoch,
        keepingOnly(needed, all.where(row -> all.weights()[row] < 0), target.definition()),
        Stage.Kind.REMOVED);
  }

  /** Takes the keys of these rows out of the stage, before another write is applied to them. */
  void giveWay(Batch rows, long epoch) {
    TableRows.Read read = staged.read(rows, Long.MAX_VALUE);
    if (read.rowCount() == 0) {
      return;
    }
    Batch found = Batch.concat(read.found());
    staged.apply(epoch, staged.judgeFor(read), new Effects(found.negate(), Optional.empty()));
    if (!isCommitted) {
      overtaken.add(epoch, found.withColumns(found.columns(key)));
      return;
    }
    long[] weights =
        Arrays.stream(((LongColumn) found.column(stage.kindColumn())).values())
            .map(kind -> kind == Stage.Kind.REMOVED.code ? -1 : 1)
            .toArray();
    Batch puts = new Batch(AddedColumns.first(found, stage.kindColumn()).columns(), weights);
    Judge judge = target.judgeFor(puts);
    target.apply(
        epoch,
        judge,
        judge.effectsOf(new Mutation.Put(puts), TableOptions.Retention.BEFORE_ALL_MICROS));
  }

  boolean isOvertaken() {
    boolean[] hasAny = {false};
    overtaken.latest().scan(Arc.WHOLE, _ -> hasAny[0] = true);
    return hasAny[0];
  }

  /** The rows with NULL in all other columns. */
  static Batch keepingOnly(List<Integer> columns, Batch rows, Relation.Table table) {
    List<Column> cells = new ArrayList<>(Batch.nulls(table.types(), rows.size()));
    columns.forEach(c -> cells.set(c, rows.column(c)));
    return rows.withColumns(cells);
  }

  private void put(long epoch, Batch rows, Stage.Kind kind) {
    long[] kinds = new long[rows.size()];
    Arrays.fill(kinds, kind.code);
    Batch marked =
        Batch.inserts(Lists.concat(rows.columns(), List.of(new LongColumn(kinds))), rows.size());
    staged.apply(epoch, Judge.ofEmpty(stage.table()), new Effects(marked, Optional.empty()));
  }

  private long[] hashes(Batch rows) {
    return Hashing.hash(rows.columns(key), rows.size());
  }
}
