package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * What an aggregate takes from its group's values, once they are sorted.
 *
 * @param fraction from 0 for the first value to 1 for the last
 */
public record Reading(Form form, double fraction, boolean descending, String separator) {
  /** Ends the part of a text that only sorts it, and which {@link Form#JOINED} leaves out. */
  public static final char KEY_END = ':';

  /** The ways to read. */
  public enum Form {
    /** The first value by which that fraction of the values has come. */
    REACHED,
    /** The value at or just before the point that far from the first to the last. */
    BEFORE,
    AFTER,
    /**
     * All the texts, with the separator between them. A document is a pair of a rank and a value,
     * and gives that value's text.
     */
    JOINED,
    /** The first of the values that come most often. */
    MOST_FREQUENT
  }

  public static Reading joined(String separator) {
    return new Reading(Form.JOINED, 0, false, separator);
  }

  /** The place from 0, in ascending order, of the value that is read among so many. */
  public long place(long count) {
    double place =
        switch (form) {
          case REACHED -> Math.ceil(fraction * count) - 1;
          case BEFORE -> Math.floor(fraction * (count - 1));
          case AFTER -> Math.ceil(fraction * (count - 1));
          case JOINED, MOST_FREQUENT -> 0;
        };
    long within = Math.clamp((long) place, 0, count - 1);
    return descending ? count - 1 - within : within;
  }

  void write(WireWriter out) {
    out.writeEnum(form).writeLong(Double.doubleToLongBits(fraction));
    out.writeBoolean(descending).writeString(separator);
  }

  static Reading read(WireReader in) {
    return new Reading(
        in.readEnum(Form.class),
        Double.longBitsToDouble(in.readLong()),
        in.readBoolean(),
        in.readString());
  }
}
