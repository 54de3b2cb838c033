package dev.dunlin.rows.json;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.room.Turns;
import java.util.function.BiConsumer;

/** Finds the rows that a table cannot hold, for a writer that goes on with the others. */
public final class BadRows {
  private BadRows() {}

  /**
   * Gives each row that breaks NOT NULL, a CHECK, a limit, or at this time the retention, in order.
   */
  public static void find(
      Relation.Table table, Batch rows, long clockMicros, BiConsumer<Integer, SqlException> out) {
    search(table, rows, 0, clockMicros, out);
  }

  /** The checks are of whole batches, so it halves those that fail. */
  private static void search(
      Relation.Table table,
      Batch rows,
      int first,
      long clockMicros,
      BiConsumer<Integer, SqlException> out) {
    try {
      var _ =
          Turns.taking(() -> {
            Violations.checkCells(table, rows, false);
            return rows;
          });
      Violations.checkAge(table, rows, clockMicros);
    } catch (SqlException error) {
      int half = rows.size() / 2;
      if (half == 0) {
        out.accept(first, error);
      } else {
        search(table, rows.slice(0, half), first, clockMicros, out);
        search(table, rows.slice(half, rows.size()), first + half, clockMicros, out);
      }
    }
  }
}
