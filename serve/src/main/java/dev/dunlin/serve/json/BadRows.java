package dev.dunlin.serve.json;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the rows that a table cannot hold, for a writer that goes on with the others. */
public final class BadRows {
  private BadRows() {}

  /** Why each such row breaks NOT NULL, a CHECK, a limit, or at this time the retention. */
  public static SortedMap<Integer, SqlException> find(
      Relation.Table table, Batch rows, long clockMicros) {
    SortedMap<Integer, SqlException> found = new TreeMap<>();
    search(table, rows, 0, clockMicros, found);
    return found;
  }

  private static void search(
      Relation.Table table,
      Batch rows,
      int first,
      long clockMicros,
      Map<Integer, SqlException> found) {
    try {
      Violations.checkCells(table, rows, false);
      Violations.checkAge(table, rows, clockMicros);
    } catch (SqlException error) {
      int half = rows.size() / 2;
      if (half == 0) {
        found.put(first, error);
      } else {
        search(table, rows.slice(0, half), first, clockMicros, found);
        search(table, rows.slice(half, rows.size()), first + half, clockMicros, found);
      }
    }
  }
}
