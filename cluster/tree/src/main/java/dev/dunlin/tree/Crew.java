package dev.dunlin.tree;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Runners;
import java.util.List;
import java.util.stream.Stream;

/** Who runs each place under the newest roster of a routing term, as one of them sees it. */
final class Crew {
  final NodeId self;
  final long routing;
  final Racing racing;
  private Grid grid;
  private Runners runners;
  private int rank;

  /** The packers' threads read it. */
  private volatile boolean isSpare;

  Crew(NodeId self, Roster roster, Grid grid, Racing racing) {
    this.self = self;
    this.racing = racing;
    this.grid = grid;
    routing = roster.routing();
    runners = Runners.of(roster);
    isSpare = !grid.contains(self);
    rank = findRank();
  }

  void adopt(Roster roster, Grid next) {
    check(roster.routing() == routing, "trees last for one routing term");
    grid = next;
    runners = Runners.of(roster);
    isSpare = !grid.contains(self);
    rank = findRank();
  }

  boolean isSpare() {
    return isSpare;
  }

  /** A shard's second spare waits twice as long as the first, so that they seldom both send. */
  long hedgeMillis(long sendingMillis) {
    return (racing.hedgeMillis() + sendingMillis) * (1 + rank);
  }

  private int findRank() {
    return runners.shardOf(self).map(shard -> runners.sparesOf(shard).indexOf(self)).orElse(0);
  }

  boolean isOwner(NodeId node) {
    return grid.contains(node);
  }

  NodeId ownerAt(int place) {
    return grid.host(place);
  }

  List<NodeId> sparesAt(int place) {
    return runners.sparesOf(ownerAt(place));
  }

  /** All its runners but this node. */
  List<NodeId> othersAt(int place) {
    return Stream.concat(Stream.of(ownerAt(place)), sparesAt(place).stream())
        .filter(node -> !node.equals(self))
        .toList();
  }
}
