package dev.dunlin.core;

import java.util.Arrays;
import java.util.List;

/** A named column of a table, a view or a result. */
public record Field(String name, Type type, boolean nullable) {
  /** PostgreSQL marks a dropped column in the same way. No statement may give one such a name. */
  private static final String DROPPED = "........pg.dropped.";

  public static boolean isDropped(String name) {
    return name.startsWith(DROPPED);
  }

  /** Whether it only keeps the place of a table's column that was dropped. */
  public boolean isDropped() {
    return isDropped(name);
  }

  /** What is left of the column at this place once it is dropped. */
  public Field dropped(int place) {
    return new Field(DROPPED + (place + 1) + "........", type, true);
  }

  public static List<Type> types(List<Field> fields) {
    Type[] types = new Type[fields.size()];
    Arrays.setAll(types, c -> fields.get(c).type().ofValues());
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
