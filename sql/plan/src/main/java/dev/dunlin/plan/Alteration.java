package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprCodec;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One action of an ALTER TABLE. It is checked against the table as it is when it is applied. */
public sealed interface Alteration {
  int COLUMNS_MAX = 1600;

  /** The table afterwards, or an error for the client. */
  Relation.Table applyTo(Relation.Table table);

  /** {@code initial} is the column's default, and {@code fill} what the stored rows get. */
  record AddColumn(Field field, Expr initial, Expr.Literal fill, boolean ifNotExists)
      implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      if (ifNotExists && table.fields().stream().map(Field::name).anyMatch(field.name()::equals)) {
        return table;
      }
      checkIsFree(table, field.name());
      if (table.fields().size() >= COLUMNS_MAX) {
        throw new SqlException(
            SqlState.TOO_MANY_COLUMNS, "tables can have at most " + COLUMNS_MAX + " columns");
      }
      TableOptions old = table.options();
      return new Relation.Table(
          table.id(),
          table.name(),
          Lists.concat(table.fields(), List.of(field)),
          table.primaryKey(),
          Lists.concat(table.defaults(), List.of(initial)),
          old.with(Lists.concat(old.fills(), List.of(fill)), old.checks()));
    }
  }

  /** Gives a table a retention, or changes it. What is not given stays as it is. */
  record SetRetention(Optional<String> eventTime, OptionalLong micros, RetentionZone zone)
      implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      Optional<TableOptions.Retention> old = table.options().retention();
      if (old.isEmpty() && (eventTime.isEmpty() || micros.isEmpty())) {
        throw new SqlException(
                SqlState.INVALID_PARAMETER, "a retention needs both event_time and retention")
            .withDetail("For example: (event_time = 'created_at', retention = '24 hours').");
      }
      int column =
          eventTime.isPresent() ? place(table, eventTime.get()) : old.orElseThrow().column();
      Field field = table.fields().get(column);
      if (field.type().kind() != Type.Kind.TIMESTAMP
          && field.type().kind() != Type.Kind.TIMESTAMPTZ) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "the event_time column \"%s\" must be a timestamp, not %s"
                .formatted(field.name(), field.type().sqlName()));
      }
      boolean isLocal = field.type().kind() == Type.Kind.TIMESTAMP;
      if (!isLocal && zone.isNamed()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER,
            "the option \"timezone\" is only for an event_time of type timestamp without time zone");
      }
      RetentionZone before = table.options().zone();
      TableOptions.Retention kept =
          new TableOptions.Retention(
              column,
              micros.orElseGet(() -> old.orElseThrow().micros()),
              isLocal ? before.then(zone) : RetentionZone.UTC,
              table.options().isExpiryPaused());
      return table.with(table.options().withRetention(Optional.of(kept)));
    }
  }

  /** Keeps the rows that have passed the retention, or lets them go again. */
  record PauseExpiry(boolean isPaused) implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      if (isPaused && table.options().retention().isEmpty()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER,
            "the option \"expiry_paused\" is only for a table with a retention");
      }
      return table.with(table.options().withExpiryPaused(isPaused));
    }
  }

  /** The table keeps everything from now on. Before format 8 it forgot its zone. */
  record DropRetention(boolean keepsZone) implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      return table.with(
          keepsZone
              ? table.options().withRetentionReset()
              : table.options().withRetention(Optional.empty()));
    }
  }

  /** Gives a table that CREATE TABLE AS has filled its name. Nothing else may know the old one. */
  record Rename(String name) implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      return table.named(name);
    }
  }

  /** Goes before the columns that a transaction adds, whose rows have them at these places. */
  record ExpectWidth(int width) implements Alteration {
    @Override
    public Relation.Table applyTo(Relation.Table table) {
      if (table.fields().size() != width) {
        throw new SqlException(SqlState.OUTDATED_PLAN, Marks.CONFLICT)
            .withDetail("Another session has added a column to \"%s\".".formatted(table.name()));
      }
      return table;
    }
  }

  /** Says that the binder has found a function's quoted body unaffected by the new columns. */
  record Unnoticed(String function, String body) implements Alteration {
    public Unnoticed(SqlFunction function) {
      this(function.view().name(), function.view().sql());
    }

    @Override
    public Relation.Table applyTo(Relation.Table table) {
      return table;
    }
  }

  /** What has the name of an ALTER's table comes to, or an error for the client. */
  static Relation.Table applyAll(Definition.Alter alter, @Nullable Relation named) {
    if (!(named instanceof Relation.Table table)) {
      throw named == null
          ? new SqlException(
              SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(alter.table()))
          : new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table".formatted(alter.table()));
    }
    Relation.Table altered = table;
    for (Alteration action : alter.actions()) {
      altered = action.applyTo(altered);
    }
    return altered;
  }

  /** Throws an error for the client if the table has a column of this name. */
  static void checkIsFree(Relation.Table table, String column) {
    if (table.fields().stream().map(Field::name).anyMatch(column::equals)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists".formatted(column, table.name()));
    }
  }

  /** The place of a column that an option names, or an error for the client. */
  static int place(Relation.Table table, String column) {
    int place = table.fields().stream().map(Field::name).toList().indexOf(column);
    if (place < 0 || Field.isDropped(column)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(column, table.name()));
    }
    return place;
  }

  default void write(WireWriter out) {
    switch (this) {
      case AddColumn add -> {
        add.field().write(out.writeByte(1));
        ExprCodec.write(add.initial(), out);
        ExprCodec.write(add.fill(), out);
        out.writeBoolean(add.ifNotExists());
      }
      case SetRetention set ->
          set.zone()
              .write(
                  out.writeByte(4)
                      .writeList(
                          set.eventTime().stream().toList(), (name, to) -> to.writeString(name))
                      .writeList(
                          set.micros().stream().boxed().toList(),
                          (micros, to) -> to.writeLong(micros)));
      case DropRetention drop -> out.writeByte(drop.keepsZone() ? 111 : 3);
      case PauseExpiry(boolean isPaused) -> out.writeByte(113).writeBoolean(isPaused);
      case Rename rename -> out.writeByte(5).writeString(rename.name());
      case ExpectWidth(int width) -> out.writeByte(80).writeInt(width);
      case Unnoticed(String function, String body) ->
          out.writeByte(112).writeString(function).writeString(body);
    }
  }

  static Alteration read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 1 ->
          new AddColumn(
              Field.read(in),
              ExprCodec.read(in),
              (Expr.Literal) ExprCodec.read(in),
              in.readBoolean());
      case 2, 4 ->
          new SetRetention(
              in.readList(WireReader::readString).stream().findFirst(),
              in.readList(WireReader::readLong).stream().mapToLong(Long::longValue).findFirst(),
              // Format 4 had no zone.
              tag == 2 ? RetentionZone.UTC : RetentionZone.read(in));
      case 3, 111 -> new DropRetention(tag == 111);
      case 5 -> new Rename(in.readString());
      case 112 -> new Unnoticed(in.readString(), in.readString());
      case 113 -> new PauseExpiry(in.readBoolean());
      case 80 -> new ExpectWidth(in.readInt());
      default -> throw new MalformedException("unknown kind of alteration " + tag);
    };
  }
}
