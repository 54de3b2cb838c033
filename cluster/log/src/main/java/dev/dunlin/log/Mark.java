package dev.dunlin.log;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * Names a record. Its stamp is that of the {@link Ballot} in which it was made. That has one
 * leader, so a mark names one record, and all the records before it.
 */
record Mark(long stamp, long index) implements Comparable<Mark> {
  /** Before the first record. */
  static final Mark NONE = new Mark(0, 0);

  static Mark read(WireReader in) {
    return new Mark(in.readLong(), in.readLong());
  }

  WireWriter write(WireWriter out) {
    return out.writeLong(stamp).writeLong(index);
  }

  long term() {
    return Ballot.ofStamp(stamp).term();
  }

  /** Of two tails, the more recent is the greater. */
  @Override
  public int compareTo(Mark other) {
    return stamp != other.stamp
        ? Ballot.compareStamps(stamp, other.stamp)
        : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "record " + index + " of roster " + term();
  }
}
