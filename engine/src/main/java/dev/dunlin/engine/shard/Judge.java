package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;

/**
 * Applies a table's rules to mutations of some keys, and changes nothing.
 *
 * @param table in its {@link RowIds#stored stored} form
 * @param tombstones none, if the table has no revision column
 */
record Judge(Relation.Table table, KnownRows rows, KnownRows tombstones, Level level) {
  /** For keys that hold nothing. */
  static Judge ofEmpty(Relation.Table table) {
    return new Judge(
        table,
        new KnownRows(table.primaryKey(), Batch.empty(table.types())),
        Tombstones.none(table),
        Level.NEWEST);
  }

  /** What a mutation would do. Throws if it must be rejected. */
  Effects effectsOf(Mutation asSent, long clockMicros) {
    Mutation mutation = AddedColumns.fit(asSent, table);
    if (mutation instanceof Mutation.CompareAndSet change) {
      Conflicts.checkAge(change, table, clockMicros);
    } else if (mutation instanceof Mutation.Sourced records) {
      // Their reader has judged their age. One that has aged since is stored, and soon expires.
      if (records.isGuarded()) {
        Conflicts.check(records, table, rows);
      }
    } else if (!(mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete)) {
      Violations.checkAge(table, mutation.rows(), clockMicros);
    }
    Effects effects =
        table.options().revision().isEmpty()
            ? Effects.of(mutation, table, rows)
            : new Revisions(table, tombstones, level).effectsOf(mutation, table, rows);
    if (setsTime(mutation)) {
      Violations.checkAge(table, effects.puts(), clockMicros);
    }
    return effects;
  }

  Judge after(Effects effects) {
    return new Judge(
        table,
        rows.after(effects.puts()),
        effects.tombstones().map(tombstones::after).orElse(tombstones),
        level);
  }

  /**
   * A row that is about to expire may still be changed in other ways, or few UPDATEs would pass.
   */
  private boolean setsTime(Mutation mutation) {
    List<Expr> newRow =
        switch (mutation) {
          case Mutation.Update update -> update.newRow();
          case Mutation.Upsert upsert -> upsert.newRow();
          case Mutation.Put _,
              Mutation.Sourced _,
              Mutation.Insert _,
              Mutation.Delete _,
              Mutation.CompareAndSet _ ->
              List.of();
        };
    return !newRow.isEmpty()
        && table.options().retention().stream()
            .anyMatch(kept ->
                !(newRow.get(kept.column()) instanceof Expr.Input same
                    && same.index() == kept.column()));
  }
}
