package dev.dunlin.tree;

import dev.dunlin.overlay.Grid;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The paths on which one place of each row, in a grid of two hops, relays for the whole row. A
 * place sends all its rows up to its relay, the relays exchange them, and each sends its row's
 * down. That takes about three messages for each place, where the {@link WidePaths} take one for
 * each place in its row and column. See journal/relays.md.
 */
final class RelayPaths implements Paths {
  static final int UP = 0;
  static final int ACROSS = 1;
  static final int DOWN = 2;
  static final int HOPS = 3;

  private final Grid grid;

  /** For each row, or {@link #NOWHERE} if it is empty. */
  private final int[] relays;

  /** The places of a row take turns. Those of one turn share a column, unless a row has gaps. */
  RelayPaths(Grid grid, int turn) {
    this.grid = grid;
    relays =
        IntStream.range(0, grid.radix(1))
            .mapToObj(row -> taken(rowAt(row * grid.radix(0))))
            .mapToInt(places -> places.length == 0 ? NOWHERE : places[turn % places.length])
            .toArray();
  }

  @Override
  public int hops() {
    return HOPS;
  }

  @Override
  public int[] sources(int place, int hop) {
    if (hop == DOWN) {
      return new int[] {relayOf(place)};
    }
    return place != relayOf(place) ? new int[0] : taken(hop == UP ? rowAt(place) : relays);
  }

  /** Going up, a place's own way has no rows, unless it is the relay. It tells the spares so. */
  @Override
  public int[] ways(int place, int hop) {
    if (hop == UP) {
      return IntStream.of(relayOf(place), place).distinct().toArray();
    }
    return place != relayOf(place) ? new int[0] : hop == ACROSS ? relays.clone() : rowAt(place);
  }

  @Override
  public int wayTo(int target, int hop) {
    return hop == UP ? 0 : grid.digit(target, hop == ACROSS ? 1 : 0);
  }

  private int relayOf(int place) {
    return relays[grid.digit(place, 1)];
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
