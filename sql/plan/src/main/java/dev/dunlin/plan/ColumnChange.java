package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;

/** One action of a {@link Migration} on a table's columns. None changes a stored row. */
public sealed interface ColumnChange {
  /** The table afterwards, or an error for the client. */
  Relation.Table applyTo(Relation.Table table);

  /** RENAME COLUMN. */
  record Rename(String column, String name) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableEditor editor = new TableEditor(table, column);
      Alteration.checkIsFree(table, name);
      editor.setField(new Field(name, editor.field().type(), editor.field().nullable()));
      return editor.table();
    }
  }

  /** The column keeps its place in the stored rows. See {@link DroppedColumns}. */
  record Drop(String column) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableEditor editor = new TableEditor(table, column);
      if (editor.isInKey()
          || editor.isRevision()
          || editor.isEventTime()
          || DroppedColumns.livePlaces(table.fields()).size() == 1) {
        throw SqlException.notSupported(
            "dropping a table's last column, or one of its key, revision or retention");
      }
      editor.setField(editor.field().dropped(editor.place));
      editor.setDefault(new Expr.Literal(editor.field().type(), null));
      editor.checks.removeIf(check -> check.condition().inputs().get(editor.place));
      return editor.table();
    }
  }

  /** ALTER COLUMN TYPE, to a type in which every old value has the same cell. */
  record Widen(String column, Type type) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableEditor editor = new TableEditor(table, column);
      Widening.check(editor.field(), type);
      editor.setField(new Field(column, type, editor.field().nullable()));
      editor.setDefault(Widening.retypedDefault(table.defaults().get(editor.place), type));
      int added = editor.place - AddedColumns.firstWidth(table);
      if (added >= 0) {
        editor.fills.set(added, new Expr.Literal(type, editor.fills.get(added).cell()));
      }
      editor.checks.replaceAll(
          check -> Widening.retyped(check, new Expr.Input(editor.place, type)));
      return editor.table();
    }
  }

  /** ALTER COLUMN DROP NOT NULL. */
  record AllowNull(String column) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableEditor editor = new TableEditor(table, column);
      if (editor.isInKey() || editor.isRevision()) {
        throw new SqlException(
            "42P16",
            "column \"%s\" is %s"
                .formatted(column, editor.isInKey() ? "in a primary key" : "a revision column"));
      }
      editor.setField(new Field(column, editor.field().type(), true));
      return editor.table();
    }
  }

  /** ALTER COLUMN SET DEFAULT, and with a NULL also DROP DEFAULT. */
  record SetDefault(String column, Expr value) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableEditor editor = new TableEditor(table, column);
      if (editor.isRevision()) {
        throw SqlException.notSupported("changing the default of a revision column");
      }
      editor.setDefault(value);
      return editor.table();
    }
  }

  /** DROP CONSTRAINT of a CHECK. */
  record DropCheck(String name) implements ColumnChange {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      TableOptions old = table.options();
      return table.with(
          old.with(
              old.fills(),
              old.checks().stream().filter(check -> !check.name().equals(name)).toList()));
    }
  }

  default void write(WireWriter out) {
    switch (this) {
      case Rename(String column, String name) ->
          out.writeByte(1).writeString(column).writeString(name);
      case Drop(String column) -> out.writeByte(2).writeString(column);
      case Widen(String column, Type type) -> type.write(out.writeByte(3).writeString(column));
      case AllowNull(String column) -> out.writeByte(4).writeString(column);
      case SetDefault(String column, Expr value) ->
          ExprCodec.write(value, out.writeByte(5).writeString(column));
      case DropCheck(String name) -> out.writeByte(6).writeString(name);
    }
  }

  static ColumnChange read(WireReader in) {
    byte tag = in.readByte();
    String name = in.readString();
    return switch (tag) {
      case 1 -> new Rename(name, in.readString());
      case 2 -> new Drop(name);
      case 3 -> new Widen(name, Type.read(in));
      case 4 -> new AllowNull(name);
      case 5 -> new SetDefault(name, ExprCodec.read(in));
      case 6 -> new DropCheck(name);
      default -> throw new MalformedException("unknown change of a column " + tag);
    };
  }
}
