package dev.dunlin.core;

import static dev.dunlin.core.Invariants.check;

import java.util.List;

/**
 * A stretch of the circle that the low halves of {@link Hashing hashes} lie on. A store can list
 * its rows on an arc without reading the others. Shards are told apart by the top bits, so an arc
 * takes an even share of each, however the ring is cut.
 *
 * <p>The ends count on past a {@link #TURN}, as an odometer does. {@code to} is not on the arc.
 */
public record Arc(long from, long to) {
  public static final long TURN = 1L << Integer.SIZE;
  public static final Arc WHOLE = new Arc(0, TURN);
  public static final Arc EMPTY = new Arc(0, 0);

  public boolean isEmpty() {
    return from >= to;
  }

  public boolean isWhole() {
    return to - from >= TURN;
  }

  /** What is left without another arc, which is whole, empty, or has an end in common with this. */
  public Arc without(Arc other) {
    if (isEmpty() || other.isWhole()) {
      return EMPTY;
    } else if (other.isEmpty()) {
      return this;
    } else if (isWhole()) {
      return new Arc(other.to, other.from + TURN);
    }
    check(from == other.from || to == other.to, "the arcs have no end in common");
    return from == other.from ? new Arc(other.to, to) : new Arc(from, other.from);
  }

  public boolean holds(long hash) {
    return ((hash - from) & (TURN - 1)) < to - from;
  }

  /** The rows whose cells in these columns hash onto this arc. */
  public Batch select(Batch rows, List<Integer> columns) {
    return isWhole() ? rows : Hashing.within(rows, rows.columns(columns), this::holds);
  }
}
