package dev.dunlin.core;

/** A table or view. A number is never used twice, so a dropped name that returns is a new one. */
public record RelationId(int number) implements Comparable<RelationId> {
  public void write(WireWriter out) {
    out.writeInt(number);
  }

  public static RelationId read(WireReader in) {
    return new RelationId(in.readInt());
  }

  @Override
  public int compareTo(RelationId other) {
    return Integer.compare(number, other.number);
  }
}
