package dev.dunlin.sql.inspect;

import dev.dunlin.sql.inspect.SystemCatalog.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One item of a FROM clause, and the row of it that is being looked at. */
final class Cursor {
  private final String alias;
  private final List<Column> columns;
  private final Set<String> merged = new HashSet<>();
  private @Nullable List<@Nullable Object> row;

  Cursor(String alias, List<Column> columns) {
    this.alias = alias;
    this.columns = columns;
  }

  String alias() {
    return alias;
  }

  List<Column> columns() {
    return columns;
  }

  /** The column's place, or -1. */
  int place(String name) {
    return columns.stream().map(Column::name).toList().indexOf(name);
  }

  /** After USING, only a name with the alias finds this column. */
  void merge(String name) {
    merged.add(name);
  }

  boolean isMerged(String name) {
    return merged.contains(name);
  }

  /** Whether a star leaves the column out. */
  static boolean isHidden(Column column) {
    return column.equals(SystemCatalog.TABLE_OID);
  }

  Value value(int place) {
    Sort sort = columns.get(place).sort();
    return new Value(
        sort.equals(Sort.UNKNOWN) ? Sort.TEXT : sort, () -> row == null ? null : row.get(place));
  }

  /** With no row, every column is NULL. */
  void moveTo(@Nullable List<@Nullable Object> next) {
    row = next;
  }

  Runnable bookmarkOf(List<@Nullable Object> other) {
    return () -> moveTo(other);
  }

  /** What brings all the cursors back to the rows that they are on now. */
  static Runnable bookmark(List<Cursor> cursors) {
    List<@Nullable List<@Nullable Object>> rows = new ArrayList<>(cursors.size());
    cursors.forEach(cursor -> rows.add(cursor.row));
    return () -> {
      for (int at = 0; at < rows.size(); at++) {
        cursors.get(at).moveTo(rows.get(at));
      }
    };
  }
}
