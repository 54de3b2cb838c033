package dev.dunlin.tree;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The places that one runner holds in the grid, and their stops. */
final class Station {
  final int ownPlace;

  /** Only for its shape, which lasts as long as the routing term. */
  final Grid grid;

  /** Its own place, and any that it stands in for, in order. */
  private final int[] hosted;

  /** By their numbers, which are in the order of the hops. */
  private final List<Stop> wideStops = new ArrayList<>();

  /** For each turn of the relays, its own place's stops. Empty if there are no relays. */
  private final List<List<Stop>> relayStops = new ArrayList<>();

  Station(NodeId owner, Ring ring, Grid grid, int relaysInRow) {
    this.grid = grid;
    ownPlace = grid.place(owner);
    hosted = grid.placesHostedBy(owner).stream().mapToInt(place -> place).toArray();
    for (int hop = 0; hop < grid.hops(); hop++) {
      for (int place : hosted) {
        wideStops.add(new Stop(wideStops.size(), place, new WidePaths(grid), hop, ring, grid));
      }
    }
    // Only with spares is there somebody to ask, and so a way to move a round to the wide paths.
    if (ring.roster().hasGuests() && grid.hops() == 2) {
      for (int turn = 0; turn < grid.radix(0); turn++) {
        Paths paths = new RelayPaths(grid, turn, relaysInRow);
        relayStops.add(
            IntStream.range(0, paths.hops())
                .mapToObj(hop -> new Stop(wideStops.size() + hop, ownPlace, paths, hop, ring, grid))
                .toList());
      }
    }
  }

  boolean hasRelays() {
    return !relayStops.isEmpty();
  }

  /** How many hops messages can name. */
  int hopCount() {
    return grid.hops() + (hasRelays() ? RelayPaths.HOPS : 0);
  }

  /** How many stops a round has. */
  int stopCount() {
    return wideStops.size() + (hasRelays() ? RelayPaths.HOPS : 0);
  }

  boolean hosts(int place, int hop) {
    return hop < grid.hops() ? Arrays.binarySearch(hosted, place) >= 0 : place == ownPlace;
  }

  /** All routes have the same relays in an epoch, so that their messages can share frames. */
  List<Stop> relayStops(long epoch) {
    return relayStops.get(Math.floorMod(epoch, relayStops.size()));
  }

  /** Those of the paths that a round is on now, in the order of the hops. */
  List<Stop> stopsOf(Round round) {
    return round.isWide ? wideStops : relayStops(round.epoch());
  }

  Stop stop(Round round, int place, int hop) {
    return hop < grid.hops()
        ? wideStops.get(hop * hosted.length + Arrays.binarySearch(hosted, place))
        : relayStops(round.epoch()).get(hop - grid.hops());
  }

  Stop after(Round round, Stop stop) {
    return stop(round, stop.place, stop.hop + 1);
  }
}
