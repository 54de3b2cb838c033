package dev.dunlin.checkpoint;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * Names the delta of the epochs {@code (after, through]}. All deltas of one span add up to the
 * same, though two owners may have written different bytes.
 *
 * @param safeCut 0 if it is as it was saved, between two neighbouring cuts. A merge leaves out what
 *     is dead at some safe cut, no earlier than {@code through}, and serves only from that cut on
 * @param isFormat4 whether it still has the form that {@link Format4} reads
 */
record Span(long after, long through, long safeCut, boolean isFormat4) implements Comparable<Span> {

  static Span read(WireReader in) {
    return new Span(in.readLong(), in.readLong(), in.readLong(), in.readBoolean());
  }

  void write(WireWriter out) {
    out.writeLong(after).writeLong(through).writeLong(safeCut).writeBoolean(isFormat4);
  }

  /** The largest power of two that has a multiple among its epochs. */
  long rank() {
    return Long.highestOneBit(after ^ through);
  }

  boolean isMerged() {
    return safeCut > 0;
  }

  @Override
  public int compareTo(Span other) {
    int order = Long.compare(after, other.after);
    order = order != 0 ? order : Long.compare(through, other.through);
    order = order != 0 ? order : Long.compare(safeCut, other.safeCut);
    return order != 0 ? order : Boolean.compare(isFormat4, other.isFormat4);
  }
}
