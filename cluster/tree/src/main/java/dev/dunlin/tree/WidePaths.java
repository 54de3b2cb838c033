package dev.dunlin.tree;

import dev.dunlin.overlay.Grid;
import java.util.stream.IntStream;

/**
 * The paths on which every place relays an equal share. After {@code h} hops, place {@code p} holds
 * all that the places which share its higher digits sent for the places which share its {@code h}
 * lowest digits. It gets that as one message for each value of the digit that the last hop set.
 */
record WidePaths(Grid grid) implements Paths {
  @Override
  public int hops() {
    return grid.hops();
  }

  @Override
  public int[] sources(int place, int hop) {
    // Nothing comes to a place that has a stand-in only for later hops.
    return grid.hasTarget(place, hop)
        ? across(place, hop).filter(other -> grid.hasSource(other, hop)).toArray()
        : new int[0];
  }

  @Override
  public int[] ways(int place, int hop) {
    return across(place, hop).map(other -> grid.hasTarget(other, hop) ? other : NOWHERE).toArray();
  }

  @Override
  public int ownWay(int place, int hop) {
    return grid.digit(place, hop);
  }

  @Override
  public int wayTo(int place, int target, int hop) {
    return grid.digit(target, hop);
  }

  private IntStream across(int place, int hop) {
    return IntStream.range(0, grid.radix(hop)).map(digit -> grid.withDigit(place, hop, digit));
  }
}
