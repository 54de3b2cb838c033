package dev.dunlin.core;

import java.util.Arrays;
import java.util.List;

/** A named column of a table, a view or a result. */
public record Field(String name, Type type, boolean nullable) {
  public static List<Type> types(List<Field> fields) {
    Type[] types = new Type[fields.size()];
    Arrays.setAll(types, c -> fields.get(c).type());
    return List.of(types);
  }

  public void write(WireWriter out) {
    out.writeString(name).writeBoolean(nullable);
    type.write(out);
  }

  public static Field read(WireReader in) {
    String name = in.readString();
    boolean nullable = in.readBoolean();
    return new Field(name, Type.read(in), nullable);
  }
}
