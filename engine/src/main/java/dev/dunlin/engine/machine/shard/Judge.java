package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies a table's rules to mutations of some keys, and changes nothing.
 *
 * @param table in its {@link RowIds#stored stored} form
 * @param tombstones none, if the table has no revision column
 */
record Judge(Relation.Table table, KnownRows rows, KnownRows tombstones, Level level) {
  /** For keys that hold nothing. */
  static Judge ofEmpty(Relation.Table table, Level level) {
    return new Judge(
        table,
        new KnownRows(table.primaryKey(), Batch.empty(table.types())),
        Tombstones.none(table),
        level);
  }

  /** What a mutation would do. Throws if it must be rejected. */
  Effects effectsOf(Mutation asSent, long clockMicros) {
    Mutation mutation = fitted(asSent);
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
            ? Effects.of(mutation, table, rows, level)
            : new Revisions(table, tombstones, level).effectsOf(mutation, table, rows);
    if (setsTime(mutation)) {
      Violations.checkAge(table, effects.puts(), clockMicros);
    }
    return effects;
  }

  /**
   * A row that was on its way while a column was added must not wipe what others have set there.
   */
  private Mutation fitted(Mutation asSent) {
    if (asSent.width() > table.fields().size()) {
      // The commit that prepared its columns has been rolled back.
      throw Conflicts.in(table);
    }
    Mutation mutation = AddedColumns.fit(asSent, table);
    boolean replacesRows = asSent instanceof Mutation.Put || asSent instanceof Mutation.Sourced;
    if (!replacesRows || asSent.width() == mutation.width() || !level.isAtLeast(Level.V6)) {
      return mutation;
    }

    Batch sent = mutation.rows();
    KnownRows.Found found = rows.lookup(sent);
    int[] sources = IntStream.range(0, sent.size()).toArray();
    for (int i = 0; i < found.places().length; i++) {
      sources[found.places()[i]] = sent.size() + i;
    }
    List<Column> columns = new ArrayList<>(sent.columns());
    for (int c = asSent.width(); c < mutation.width(); c++) {
      Column both = Column.concat(List.of(sent.column(c), found.stored().column(c)));
      columns.set(c, both.gather(sources, 0, sources.length));
    }
    return mutation.withRows(sent.withColumns(columns));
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
