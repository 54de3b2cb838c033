package dev.dunlin.operators.join;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns of one input of a join.
 *
 * @param conditionColumns those that the join's condition reads
 * @param standsAlone whether the join can give a row of this side on its own, depending on whether
 *     it matches
 */
record JoinSide(
    boolean isLeft,
    List<Type> types,
    List<Integer> key,
    List<Boolean> nullsMatch,
    List<Integer> conditionColumns,
    boolean standsAlone) {

  /** For each of this side's rows, the first of the other side's that has its key. */
  int[] headsIn(Partners others, Batch rows) {
    int[] heads = others.heads(rows.columns(key), rows.size());
    if (hasMarkedKey(rows)) {
      for (int row = 0; row < heads.length; row++) {
        if (!canMatch(rows, row)) {
          heads[row] = Partners.NONE;
        }
      }
    }
    return heads;
  }

  /** The rows but for those that match nothing, because of a NULL or an error in their key. */
  Batch matchable(Batch rows) {
    return hasMarkedKey(rows) ? rows.where(row -> canMatch(rows, row)) : rows;
  }

  /** This side with just the columns that decide which rows match, in their old places. */
  Batch deciding(Batch rows) {
    List<Column> columns = new ArrayList<>(Batch.nulls(types, rows.size()));
    for (int column : Lists.concat(key, conditionColumns)) {
      columns.set(column, rows.column(column));
    }
    return rows.withColumns(columns);
  }

  private boolean hasMarkedKey(Batch rows) {
    for (int column : key) {
      if (rows.column(column).marks() != null) {
        return true;
      }
    }
    return false;
  }

  private boolean canMatch(Batch rows, int row) {
    for (int k = 0; k < key.size(); k++) {
      byte mark = rows.column(key.get(k)).mark(row);
      if (mark != Marks.VALUE && !(mark == Marks.NULL && nullsMatch.get(k))) {
        return false;
      }
    }
    return true;
  }
}
