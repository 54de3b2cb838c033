package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The places that one runner holds in the grid, and where their exchange messages come from. */
final class Station {
  /** One hop of one of its places: what comes there by that hop, or what leaves by it. */
  record Stop(int number, int place, int hop) {}

  final int ownPlace;
  final int hops;

  /** Only for its shape, which lasts as long as the routing term. */
  final Grid grid;

  /** By their numbers, which are in the order of the hops. */
  final List<Stop> stops = new ArrayList<>();

  /** Its own place, and any that it stands in for, in order. */
  private final int[] hosted;

  /** For each stop, the digits from which exchange messages come, in order. */
  private final int[][] sourceDigits;

  private final HopBuckets[] buckets;

  Station(NodeId owner, Ring ring, Grid grid) {
    this.grid = grid;
    hops = grid.hops();
    ownPlace = grid.place(owner);
    hosted = grid.placesHostedBy(owner).stream().mapToInt(place -> place).toArray();
    for (int hop = 0; hop < hops; hop++) {
      for (int place : hosted) {
        stops.add(new Stop(stops.size(), place, hop));
      }
    }
    sourceDigits = stops.stream().map(this::findSourceDigits).toArray(int[][]::new);
    buckets =
        stops.stream()
            .map(stop -> new HopBuckets(ring, grid, stop.place(), stop.hop()))
            .toArray(HopBuckets[]::new);
  }

  private int[] findSourceDigits(Stop stop) {
    // Nothing comes to a place that it stands in for only on later hops.
    return grid.hasTarget(stop.place(), stop.hop())
        ? IntStream.range(0, grid.radix(stop.hop()))
            .filter(digit -> grid.hasSource(across(stop, digit), stop.hop()))
            .toArray()
        : new int[0];
  }

  boolean hosts(int place) {
    return Arrays.binarySearch(hosted, place) >= 0;
  }

  Stop stop(int place, int hop) {
    return stops.get(hop * hosted.length + Arrays.binarySearch(hosted, place));
  }

  /** The place with this digit on the stop's hop. */
  int across(Stop stop, int digit) {
    return grid.withDigit(stop.place(), stop.hop(), digit);
  }

  int ownDigit(Stop stop) {
    return grid.digit(stop.place(), stop.hop());
  }

  /** Not to be changed. */
  int[] sourceDigits(Stop stop) {
    return sourceDigits[stop.number()];
  }

  /** Where the part with this digit is in the stop's cover. Negative if none comes. */
  int sourceIndex(Stop stop, int digit) {
    return Arrays.binarySearch(sourceDigits(stop), digit);
  }

  HopBuckets buckets(Stop stop) {
    return buckets[stop.number()];
  }
}
