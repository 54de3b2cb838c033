package dev.dunlin.tree;

import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One hop of one of a runner's places: what comes there by that hop, or what leaves by it. */
final class Stop {
  /** Its index among a round's stops. */
  final int number;

  final int place;

  /** As messages name it. The hops by relays are numbered after the grid's own. */
  final int hop;

  final boolean isWide;
  final boolean isFirst;
  final boolean isLast;

  /** See {@link Paths#sources}. Not to be changed. */
  final int[] sources;

  /** See {@link Paths#ways}. Not to be changed. */
  final int[] ways;

  /** The way that stays at this place. */
  final int ownWay;

  final HopBuckets buckets;

  private final Paths paths;
  private final int pathHop;

  Stop(int number, int place, Paths paths, int pathHop, Ring ring, Grid grid) {
    this.number = number;
    this.place = place;
    this.paths = paths;
    this.pathHop = pathHop;
    isWide = paths instanceof WidePaths;
    hop = isWide ? pathHop : grid.hops() + pathHop;
    isFirst = pathHop == 0;
    isLast = pathHop == paths.hops() - 1;
    sources = paths.sources(place, pathHop);
    ways = paths.ways(place, pathHop);
    ownWay = paths.ownWay(place, pathHop);
    buckets = new HopBuckets(ring, grid, ways, isLast, this::wayTo);
  }

  /** Whether the rows leave for the relays of its row. */
  boolean goesUp() {
    return isFirst && !isWide;
  }

  int wayTo(int target) {
    return paths.wayTo(place, target, pathHop);
  }

  /** Negative if none ends there. */
  int wayEndingAt(int next) {
    return IntStream.range(0, ways.length).filter(way -> ways[way] == next).findAny().orElse(-1);
  }

  /** Where the part from a place is in the stop's cover. Negative if none comes. */
  int sourceIndex(int from) {
    return Arrays.binarySearch(sources, from);
  }
}
