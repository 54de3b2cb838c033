package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import java.util.ArrayList;
import java.util.List;

/**
 * A dropped column keeps its place in a table's rows, so that no row, plan or logged write has to
 * change. This converts between those rows and the ones that clients see.
 */
public final class DroppedColumns {
  private DroppedColumns() {}

  /** The places of the columns that have not been dropped. */
  public static List<Integer> livePlaces(List<Field> fields) {
    List<Integer> places = new ArrayList<>(fields.size());
    for (int place = 0; place < fields.size(); place++) {
      if (!fields.get(place).isDropped()) {
        places.add(place);
      }
    }
    return places;
  }

  /** The places of the columns that a table has lost since it was like {@code before}. */
  public static List<Integer> since(Relation before, Relation now) {
    return livePlaces(before.fields()).stream()
        .filter(c -> now.fields().get(c).isDropped())
        .toList();
  }

  public static boolean areIn(Relation relation) {
    return livePlaces(relation.fields()).size() < relation.fields().size();
  }

  /** The relation as it is described to clients. It cannot be used to read or write. */
  public static Relation hiddenIn(Relation relation) {
    if (!(relation instanceof Relation.Table table) || !areIn(table)) {
      return relation;
    }
    List<Integer> live = livePlaces(table.fields());
    return new Relation.Table(
        table.id(),
        table.name(),
        live.stream().map(table.fields()::get).toList(),
        table.primaryKey().stream().map(live::indexOf).toList(),
        live.stream().map(table.defaults()::get).toList(),
        table.options().with(List.of(), List.of()).moved(live::indexOf));
  }

  /** A table's rows as a query gets them, with NULL in the dropped columns. */
  public static Rel blankedScan(Relation.Table table) {
    if (!areIn(table)) {
      return table.scan();
    }
    List<Expr> columns = new ArrayList<>(Ops.identity(table.types()));
    for (int c = 0; c < columns.size(); c++) {
      if (table.fields().get(c).isDropped()) {
        columns.set(c, new Expr.Literal(columns.get(c).type(), null));
      }
    }
    return new Rel.Project(table.scan(), columns);
  }

  /** Moves each column of some rows to its place in a table, and has NULL in the dropped ones. */
  public static Batch spread(Batch rows, List<Integer> places, Relation.Table table) {
    List<Column> columns = new ArrayList<>();
    for (Field field : table.fields()) {
      int given = places.indexOf(columns.size());
      if (field.isDropped()) {
        columns.add(
            Projection.compile(List.of(new Expr.Literal(field.type(), null)))
                .apply(rows)
                .column(0));
      } else if (given >= 0) {
        columns.add(rows.column(given));
      } else {
        // The rest were added after the client described the table.
        break;
      }
    }
    return rows.withColumns(columns);
  }
}
