package dev.dunlin.engine.machine.shard;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One {@link StagingTable} on one shard.
 *
 * <p>Other writes of its keys wait at their trials. One that is logged all the same must still be
 * applied. Before the commit it <em>overtakes</em> the staged row, and the stage can then never be
 * committed. After the commit, the staged row goes to its table first. Both go key by key, so each
 * half of a shard does what the whole did.
 */
abstract sealed class StagedRows permits ListedRows, MatchedRows {
  /** Past this many keys, a stage holds all the rows that its table has instead. */
  private static final int HELD_KEYS_MAX = 1 << 17;

  final StagingTable stagingTable;
  final Table target;

  /** A commit counts from the close of its epoch, and the catalog shows it only in the next. */
  boolean isCommitted;

  /**
   * Whether it is known to insert or put whole rows. Any other write could bring back a row that
   * has expired since it was read, so it holds its table's horizon.
   */
  boolean isBlind;

  final MovePace pace = new MovePace(this);
  final Table staged;
  final List<Integer> key;
  private final RowSet overtaken;

  /**
   * The hashes of the keys that have passed their trial. Other writes stop from then on, so that
   * none is still on its way when the rows are staged. No row's safety rests on this.
   */
  private final LongHashSet heldKeys = new LongHashSet();

  private boolean holdsAllRows;

  StagedRows(StagingTable stagingTable, Table staged, Table target, LsmTree state) {
    this.stagingTable = stagingTable;
    this.staged = staged;
    this.target = target;
    key = stagingTable.table().primaryKey();
    overtaken =
        state
            .open(
                Store.OVERTAKEN.number(stagingTable.id().number()),
                overtakenLayout(stagingTable.table()))
            .withoutPastVersions();
  }

  /** Takes note of the stage as the catalog has it now. */
  void follow(StagingTable now) {
    isCommitted |= now.isCommitted();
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

  abstract boolean hasAny(Batch rows);

  /** Those of the rows of one of its own pieces that are to be judged. */
  Batch takenOf(Batch rows) {
    return rows;
  }

  /** Those of the rows that it leaves for a stage to take, which may be this one. */
  abstract Batch freeFor(StagedRows wanting, Batch rows);

  /** A column that was added to the table since would lose its values. */
  boolean takesRows() {
    return !isCommitted && target.definition().fields().size() == stagingTable.kindColumn();
  }

  /** Keeps what a piece comes to, in place of applying it. */
  abstract void add(long epoch, Judge judge, Effects effects);

  /** Takes the keys of these rows out of the stage, before another write is applied to them. */
  abstract void giveWay(Batch rows, long epoch);

  /** Once it is committed, brings some keys' changes to their table, which has these stages. */
  final void move(Batch keys, long epoch, List<StagedRows> onTarget) {
    pace.addMoved(
        staged.bytesChangedBy(
            () -> pace.addMoved(target.bytesChangedBy(() -> moveRows(keys, epoch, onTarget)))));
  }

  abstract void moveRows(Batch keys, long epoch, List<StagedRows> onTarget);

  abstract Table searchedForKeys();

  /** The keys that are left to move, as rows of the stage's table. */
  abstract Batch keysOn(Arc arc, List<StagingTable.Kind> kinds);

  Batch keysOn(Arc arc, UnaryOperator<Batch> filter) {
    List<Batch> keys = new ArrayList<>(List.of(Batch.empty(stagingTable.table().types())));
    searchedForKeys().rows().scan(arc, TimeRange.ALL, rows -> keys.add(keysOf(filter.apply(rows))));
    return Batch.concat(keys);
  }

  /** As new rows of the stage's table. */
  Batch keysOf(Batch rows) {
    return Batch.inserts(keepingOnly(key, rows, stagingTable.table()).columns(), rows.size());
  }

  /** Those of the rows whose keys are not in the stage's table. */
  Batch unlisted(Batch rows) {
    return staged.judgeFor(rows).rows().lookup(rows).missingOf(rows);
  }

  void overtake(Batch rows, long epoch) {
    if (!rows.isEmpty()) {
      overtaken.add(epoch, rows.withColumns(rows.columns(key)));
    }
  }

  void forgetOvertaking(Batch rows, long epoch) {
    overtakenKeys(rows).forEach(keys -> overtaken.add(epoch, keys.negate()));
  }

  /** Those of the rows whose keys have not been overtaken. */
  Batch notOvertaken(Batch rows) {
    List<Batch> found = overtakenKeys(rows);
    if (found.isEmpty()) {
      return rows;
    }
    List<Integer> all = IntStream.range(0, key.size()).boxed().toList();
    return new KnownRows(all, Batch.concat(found))
        .lookup(rows.withColumns(rows.columns(key)))
        .missingOf(rows);
  }

  private List<Batch> overtakenKeys(Batch rows) {
    List<Batch> found = new ArrayList<>();
    overtaken.latest().get(rows.columns(key), rows.size(), found::add);
    return found;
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

  private long[] hashes(Batch rows) {
    return Hashing.hash(rows.columns(key), rows.size());
  }
}
