package dev.dunlin.plan.connect;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Map;

/** A statement on a source or sink, as it is logged. {@link Connectors} applies it. */
public sealed interface ConnectorChange {
  Connector.Kind kind();

  String name();

  /** CREATE SOURCE or CREATE SINK. */
  record Create(Connector connector, boolean ifNotExists) implements ConnectorChange {
    @Override
    public Connector.Kind kind() {
      return connector.kind();
    }

    @Override
    public String name() {
      return connector.name();
    }
  }

  /** Sets options, if the name still stands for the connector with this id. */
  record Alter(Connector.Kind kind, String name, int id, Map<Option, String> options)
      implements ConnectorChange {
    @Override
    public String toString() {
      return tag() + " " + name;
    }
  }

  /** DROP SOURCE or DROP SINK. */
  record Drop(Connector.Kind kind, String name, boolean ifExists) implements ConnectorChange {}

  /** The command tag. */
  default String tag() {
    return switch (this) {
      case Create _ -> "CREATE " + kind();
      case Alter _ -> "ALTER " + kind();
      case Drop _ -> "DROP " + kind();
    };
  }

  default void write(WireWriter out) {
    switch (this) {
      case Create create ->
          create.connector().write(out.writeByte('C').writeBoolean(create.ifNotExists()));
      case Alter alter ->
          Option.write(
              alter.options(),
              out.writeByte('A').writeEnum(kind()).writeString(name()).writeInt(alter.id()));
      case Drop drop ->
          out.writeByte('D').writeEnum(kind()).writeString(name()).writeBoolean(drop.ifExists());
    }
  }

  static ConnectorChange read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 'C' -> {
        boolean ifNotExists = in.readBoolean();
        yield new Create(Connector.read(in), ifNotExists);
      }
      case 'A' ->
          new Alter(
              in.readEnum(Connector.Kind.class), in.readString(), in.readInt(), Option.read(in));
      case 'D' -> new Drop(in.readEnum(Connector.Kind.class), in.readString(), in.readBoolean());
      default -> throw new MalformedException("unknown kind of change to a connector " + tag);
    };
  }
}
