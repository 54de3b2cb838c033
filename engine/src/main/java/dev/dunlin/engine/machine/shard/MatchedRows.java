package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.segment.LsmTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A stage that deletes the rows which match its {@linkplain StagingTable#condition condition}, and
 * so needs no disk for their keys. Its table lists the exceptions: the keys that others have
 * written since it began.
 *
 * <p>So a row that it deletes has either been unchanged since before its write's search, which has
 * then found it, or has been judged by one of that write's pieces after its last change. Those are
 * the rows that the write counts. A piece leaves out a key that has come to match only since the
 * stage began. So it does not matter at which later version each piece's keys were found.
 */
final class MatchedRows extends StagedRows {
  private Evaluator condition;

  MatchedRows(StagingTable stagingTable, Table staged, Table target, LsmTree state) {
    super(stagingTable, staged, target, state);
    condition = Evaluator.compile(stagingTable.condition().orElseThrow());
  }

  /** An upgrade may give the condition the functions that keep its old results. */
  @Override
  void follow(StagingTable now) {
    super.follow(now);
    condition = Evaluator.compile(now.condition().orElseThrow());
  }

  @Override
  boolean hasAny(Batch rows) {
    return !toDelete(rows).isEmpty();
  }

  /** A listed key did match at the start if, and only if, its first write has overtaken it. */
  @Override
  Batch takenOf(Batch rows) {
    if (!stagingTable.isAsOfStart() || rows.isEmpty()) {
      return rows;
    }
    Batch listed = staged.judgeFor(rows).rows().lookup(rows).stored();
    return listed.isEmpty()
        ? rows
        : new KnownRows(key, notOvertaken(listed)).lookup(rows).missingOf(rows);
  }

  @Override
  Batch freeFor(StagedRows wanting, Batch rows) {
    return equals(wanting) ? rows : new KnownRows(key, toDelete(rows)).lookup(rows).missingOf(rows);
  }

  /** The piece has judged its rows as they are now, so earlier writes of them do no harm. */
  @Override
  void add(long epoch, Judge judge, Effects effects) {
    Batch deleted = keysOf(effects.puts());
    setExceptions(deleted.negate(), epoch);
    forgetOvertaking(deleted, epoch);
  }

  @Override
  void giveWay(Batch rows, long epoch) {
    if (isCommitted) {
      delete(rows, epoch);
    } else {
      overtake(toDelete(rows), epoch);
    }
    setExceptions(keysOf(rows), epoch);
  }

  @Override
  void moveRows(Batch keys, long epoch, List<StagedRows> onTarget) {
    delete(keys, epoch);
  }

  @Override
  Table searchedForKeys() {
    return target;
  }

  @Override
  Batch keysOn(Arc arc, List<StagingTable.Kind> kinds) {
    return unlisted(keysOn(arc, this::matching));
  }

  private void delete(Batch keys, long epoch) {
    Batch rows = toDelete(keys);
    if (!rows.isEmpty()) {
      Judge judge = target.judgeFor(rows);
      target.apply(
          epoch,
          judge,
          judge.effectsOf(
              new Mutation.Delete(rows, Ops.TRUE), TableOptions.Retention.BEFORE_ALL_MICROS));
    }
  }

  /** Those of the stored rows of some keys that it has yet to delete. */
  private Batch toDelete(Batch keys) {
    List<Batch> found = new ArrayList<>(List.of(Batch.empty(target.definition().types())));
    found.addAll(target.read(keys, Long.MAX_VALUE).found());
    return unlisted(matching(Batch.concat(found)));
  }

  private Batch matching(Batch rows) {
    LongColumn verdicts = (LongColumn) condition.evaluate(rows);
    return rows.where(row -> verdicts.mark(row) == Marks.VALUE && verdicts.values()[row] != 0);
  }

  private void setExceptions(Batch puts, long epoch) {
    staged.apply(epoch, staged.judgeFor(puts), new Effects(puts, Optional.empty()));
  }
}
