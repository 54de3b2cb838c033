package dev.dunlin.store;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** A point in the order in which rows expire: by their time, and then by their key's hash. */
public record Age(long time, long hash) {
  /** After every row. */
  public static final Age LAST = new Age(Long.MAX_VALUE, Long.MAX_VALUE);

  /** This point, or the start of a time if that comes first. */
  public Age atMost(long horizon) {
    return time < horizon ? this : new Age(horizon, Long.MIN_VALUE);
  }

  boolean isBefore(Age other) {
    return time < other.time || (time == other.time && hash < other.hash);
  }

  Age orEarlier(Age other) {
    return isBefore(other) ? this : other;
  }

  /** The first point after this one, unless this is the last. */
  Age next() {
    return hash < Long.MAX_VALUE
        ? new Age(time, hash + 1)
        : LAST.equals(this) ? LAST : new Age(time + 1, Long.MIN_VALUE);
  }

  public void write(WireWriter out) {
    out.writeLong(time).writeLong(hash);
  }

  public static Age read(WireReader in) {
    return new Age(in.readLong(), in.readLong());
  }
}
