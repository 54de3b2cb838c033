package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.time.ZoneId;
import java.util.Optional;

/**
 * The logged form of definitions. It holds the checked plan, so a replay never parses SQL again.
 */
public final class DefinitionCodec {
  private static final byte CREATE_TABLE = 1;
  private static final byte CREATE_VIEW = 2;
  private static final byte DROP = 3;
  private static final byte CREATE_PLAIN = 10;
  private static final byte REPLACE_PLAIN = 11;

  private DefinitionCodec() {}

  public static void write(Definition definition, WireWriter out) {
    switch (definition) {
      case Definition.Create(Relation.Table table, boolean ifNotExists) -> {
        out.writeByte(CREATE_TABLE)
            .writeString(table.name())
            .writeList(table.fields(), Field::write)
            .writeInts(table.primaryKey());
        RelCodec.writeExpressions(table.defaults(), out);
        out.writeBoolean(ifNotExists);
      }
      case Definition.Create(Relation.View view, boolean ifNotExists) -> {
        out.writeByte(CREATE_VIEW)
            .writeString(view.name())
            .writeList(view.fields(), Field::write)
            .writeBoolean(view.key().isPresent());
        view.key().ifPresent(out::writeInts);
        RelCodec.write(view.query(), out.writeInt(view.queryVersion()).writeString(view.sql()));
        out.writeList(view.plainViews(), (id, to) -> to.writeInt(id.number()));
        out.writeBoolean(ifNotExists);
      }
      case Definition.Create(Relation.PlainView view, boolean _) ->
          writePlain(view, out.writeByte(CREATE_PLAIN));
      case Definition.ReplacePlain(Relation.PlainView view) ->
          writePlain(view, out.writeByte(REPLACE_PLAIN));
      case Definition.Drop drop ->
          out.writeByte(DROP)
              .writeList(drop.names(), (name, to) -> to.writeString(name))
              .writeString(drop.kind().name())
              .writeBoolean(drop.ifExists())
              .writeBoolean(drop.cascade());
    }
  }

  public static Definition read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case CREATE_TABLE -> new Definition.Create(readTable(in), in.readBoolean());
      case CREATE_VIEW -> new Definition.Create(readView(in), in.readBoolean());
      case CREATE_PLAIN -> new Definition.Create(readPlain(in), false);
      case REPLACE_PLAIN -> new Definition.ReplacePlain(readPlain(in));
      case DROP ->
          new Definition.Drop(
              in.readList(WireReader::readString),
              Relation.Kind.valueOf(in.readString()),
              in.readBoolean(),
              in.readBoolean());
      default -> throw new MalformedException("unknown kind of definition " + tag);
    };
  }

  private static Relation readTable(WireReader in) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        in.readString(),
        in.readList(Field::read),
        in.readInts(),
        RelCodec.readExpressions(in));
  }

  private static Relation readView(WireReader in) {
    return new Relation.View(
        Relation.UNASSIGNED,
        in.readString(),
        in.readList(Field::read),
        in.readBoolean() ? Optional.of(in.readInts()) : Optional.empty(),
        in.readInt(),
        in.readString(),
        RelCodec.read(in),
        in.readList(from -> new RelationId(from.readInt())));
  }

  private static void writePlain(Relation.PlainView view, WireWriter out) {
    out.writeString(view.name())
        .writeList(view.fields(), Field::write)
        .writeString(view.sql())
        .writeString(view.zone().getId())
        .writeList(
            view.inputs(),
            (input, to) ->
                to.writeString(input.name())
                    .writeList(input.columns(), (column, list) -> list.writeString(column)));
  }

  private static Relation.PlainView readPlain(WireReader in) {
    return new Relation.PlainView(
        Relation.UNASSIGNED,
        in.readString(),
        in.readList(Field::read),
        in.readString(),
        ZoneId.of(in.readString()),
        in.readList(from ->
            new Relation.PlainView.Input(
                from.readString(), from.readList(WireReader::readString))));
  }
}
