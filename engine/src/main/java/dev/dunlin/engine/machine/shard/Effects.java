package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a mutation comes to, given the rows that are stored. Except in a Put, the gateway has made
 * sure that no key appears twice.
 *
 * @param puts rows to store, and keys to delete, as in {@link Mutation.Put}
 * @param tombstones the same for the tombstones, if the table has a revision column
 */
record Effects(Batch puts, Optional<Batch> tombstones) {
  static Effects of(Mutation mutation, Relation.Table table, KnownRows stored, Level level) {
    Batch rows = mutation.rows();
    return new Effects(
        switch (mutation) {
          case Mutation.Put put ->
              put.isPartial() ? PartialRows.complete(put, table, stored, Optional.empty()) : rows;
          case Mutation.Sourced sifted -> AddedColumns.first(rows, sifted.width());
          case Mutation.CompareAndSet change -> {
            Conflicts.check(change, table, stored);
            yield change.puts();
          }
          case Mutation.Insert insert -> insert(insert, table, stored.lookup(rows), level);
          case Mutation.Upsert upsert -> upsert(upsert, table, stored.lookup(rows));
          case Mutation.Update update ->
              rewrite(
                  matching(beside(stored.lookup(rows), update.arguments()), update.condition()),
                  update.newRow(),
                  table);
          case Mutation.Delete delete ->
              AddedColumns.first(
                      matching(beside(stored.lookup(rows), delete.arguments()), delete.condition()),
                      delete.width())
                  .negate();
        },
        Optional.empty());
  }

  private static Batch insert(
      Mutation.Insert insert, Relation.Table table, KnownRows.Found found, Level level) {
    Batch rows = insert.rows();
    if (insert.skipConflicts()) {
      return found.missingOf(rows);
    }
    for (int i = 0; i < found.places().length; i++) {
      // Earlier levels let a stored row be inserted again.
      if (level.isAtLeast(Level.V7) || !rows.sameRow(found.places()[i], found.stored(), i)) {
        throw Violations.duplicateKey(table, rows, found.places()[i]);
      }
    }
    return rows;
  }

  private static Batch upsert(Mutation.Upsert upsert, Relation.Table table, KnownRows.Found found) {
    Batch conflicts = matching(beside(found, upsert.rows().columns()), upsert.condition());
    return Batch.concat(
        List.of(found.missingOf(upsert.rows()), rewrite(conflicts, upsert.newRow(), table)));
  }

  /** The stored rows, each followed by its cells in some columns of the mutation. */
  private static Batch beside(KnownRows.Found found, List<Column> given) {
    List<Column> both = new ArrayList<>(found.stored().columns());
    given.forEach(column -> both.add(column.gather(found.places(), 0, found.places().length)));
    return found.stored().withColumns(both);
  }

  private static Batch matching(Batch rows, Expr condition) {
    LongColumn verdicts = (LongColumn) Evaluator.compile(condition).evaluate(rows);
    int[] matches = new int[rows.size()];
    for (int row = 0; row < matches.length; row++) {
      if (Marks.isError(verdicts.mark(row))) {
        throw Marks.exception(verdicts.mark(row));
      }
      matches[row] = (int) verdicts.values()[row];
    }
    return new Buckets(matches, 2).take(rows, 1);
  }

  /** {@code rows} starts with the stored row's columns. */
  private static Batch rewrite(Batch rows, List<Expr> newRow, Relation.Table table) {
    Batch rewritten = Projection.compile(newRow).apply(rows);
    Violations.checkCells(table, rewritten, false);
    Batch oldKeys = rows.withColumns(rows.columns(table.primaryKey()));
    Batch newKeys = rows.withColumns(rewritten.columns(table.primaryKey()));
    for (int row = 0; row < rows.size(); row++) {
      // The new key would belong to another shard.
      if (!oldKeys.sameRow(row, newKeys, row)) {
        throw SqlException.notSupported("changing a primary key");
      }
    }
    return rewritten;
  }
}
