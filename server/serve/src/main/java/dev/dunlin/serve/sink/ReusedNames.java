package dev.dunlin.serve.sink;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Judges a table's changes from before the name of one column passed to another. */
record ReusedNames(Relation.Table table, ColumnHistory history) {
  /**
   * Whether some rows of the live columns can be sent under today's names. They can if the column
   * that has taken a dropped one's name was added and has been filled, as in a change of type.
   */
  boolean fit(Batch rows) {
    List<Integer> live = DroppedColumns.livePlaces(table.fields());
    for (ColumnHistory.Former former : history.former()) {
      for (int c = 0; c < live.size(); c++) {
        int place = live.get(c);
        if (place != former.place()
            && table.fields().get(place).name().equals(former.name())
            && !(table.fields().get(former.place()).isDropped() && isFilled(place, rows, c))) {
          return rows.isEmpty();
        }
      }
    }
    return true;
  }

  private boolean isFilled(int place, Batch rows, int column) {
    List<Expr.Literal> fills = table.options().fills();
    int added = place - (table.fields().size() - fills.size());
    Column cells = rows.column(column);
    return added >= 0
        && IntStream.range(0, rows.size())
            .noneMatch(row -> Objects.equals(cells.cell(row), fills.get(added).cell()));
  }
}
