package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.List;

/** A copy of a table's definition, in which one column is being changed. */
final class TableEditor {
  final int place;
  final List<Expr.Literal> fills;
  final List<TableOptions.Check> checks;

  private final Relation.Table old;
  private final List<Field> fields;
  private final List<Expr> defaults;

  /** Throws an error for the client if the table has no such column. */
  TableEditor(Relation.Table table, String column) {
    old = table;
    place = Alteration.place(table, column);
    fields = new ArrayList<>(table.fields());
    defaults = new ArrayList<>(table.defaults());
    fills = new ArrayList<>(table.options().fills());
    checks = new ArrayList<>(table.options().checks());
  }

  Field field() {
    return fields.get(place);
  }

  boolean isInKey() {
    return old.primaryKey().contains(place);
  }

  boolean isRevision() {
    return old.options().revision().orElse(-1) == place;
  }

  boolean isEventTime() {
    return old.options().retention().filter(kept -> kept.column() == place).isPresent();
  }

  void setField(Field field) {
    fields.set(place, field);
  }

  void setDefault(Expr value) {
    defaults.set(place, value);
  }

  Relation.Table table() {
    return new Relation.Table(
        old.id(),
        old.name(),
        List.copyOf(fields),
        old.primaryKey(),
        List.copyOf(defaults),
        old.options().with(List.copyOf(fills), List.copyOf(checks)));
  }
}
