package dev.dunlin.tree;

import dev.dunlin.overlay.Grid;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The paths on which a few places of each row, in a grid of two hops, relay for the whole row. They
 * share out the other rows, so that each pair of rows has one pair of relays. A place sends its rows
 * up to its row's relays, each of those exchanges them with its partners, and sends what it gets
 * down. That takes far fewer messages than the {@link WidePaths}, which have one from each place to
 * each in its row and column. See journal/relays.md.
 */
final class RelayPaths implements Paths {
  static final int UP = 0;
  static final int ACROSS = 1;
  static final int DOWN = 2;
  static final int HOPS = 3;

  private final Grid grid;

  /** For each row, its relays. A short row has some twice, and an empty one none. */
  private final int[][] relays;

  /** The places of a row take turns, so that no relay of one turn is one of the next. */
  RelayPaths(Grid grid, int turn, int relaysInRow) {
    this.grid = grid;
    relays =
        IntStream.range(0, grid.radix(1))
            .mapToObj(row -> taken(rowAt(row * grid.radix(0))))
            .map(places ->
                IntStream.range(0, places.length == 0 ? 0 : relaysInRow)
                    .map(nth -> places[(turn + nth * grid.radix(0) / relaysInRow) % places.length])
                    .toArray())
            .toArray(int[][]::new);
  }

  @Override
  public int hops() {
    return HOPS;
  }

  @Override
  public int[] sources(int place, int hop) {
    if (hop == DOWN) {
      return Arrays.stream(rowAt(place)).filter(this::isRelay).toArray();
    }
    return isRelay(place) ? taken(hop == UP ? rowAt(place) : partnersOf(place)) : new int[0];
  }

  /** A place has a way to itself even if no rows take that. It tells the spares of the hop. */
  @Override
  public int[] ways(int place, int hop) {
    if (hop == UP) {
      return Arrays.stream(rowAt(place))
          .map(other -> other == place || isRelay(other) ? other : NOWHERE)
          .toArray();
    }
    if (!isRelay(place)) {
      return new int[0];
    }
    int[] ways = hop == ACROSS ? partnersOf(place) : rowAt(place);
    ways[ownWay(place, hop)] = place;
    return ways;
  }

  @Override
  public int ownWay(int place, int hop) {
    return grid.digit(place, hop == ACROSS ? 1 : 0);
  }

  @Override
  public int wayTo(int place, int target, int hop) {
    return ownWay(hop == UP ? relayOf(rowOf(place), rowOf(target)) : target, hop);
  }

  private int rowOf(int place) {
    return grid.digit(place, 1);
  }

  /** The place of one row that deals with another, or {@link #NOWHERE} if either is empty. */
  private int relayOf(int row, int otherRow) {
    return relays[row].length == 0 || relays[otherRow].length == 0
        ? NOWHERE
        : relays[row][(row + otherRow) % relays[row].length];
  }

  /** For each row, the place there that this one deals with, or {@link #NOWHERE}. */
  private int[] partnersOf(int place) {
    int own = rowOf(place);
    return IntStream.range(0, relays.length)
        .map(row -> relayOf(own, row) == place ? relayOf(row, own) : NOWHERE)
        .toArray();
  }

  private boolean isRelay(int place) {
    return place != NOWHERE
        && IntStream.range(0, relays.length).anyMatch(row -> relayOf(rowOf(place), row) == place);
  }

  private int[] rowAt(int place) {
    return IntStream.range(0, grid.radix(0))
        .map(digit -> grid.withDigit(place, 0, digit))
        .map(other -> grid.hasSource(other, 0) ? other : NOWHERE)
        .toArray();
  }

  private static int[] taken(int[] places) {
    return Arrays.stream(places).filter(place -> place != NOWHERE).toArray();
  }
}
