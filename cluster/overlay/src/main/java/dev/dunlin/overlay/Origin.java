package dev.dunlin.overlay;

import java.util.List;
import java.util.Optional;

/**
 * What a node is told when it starts. A roster on its disk, or a later one from a peer, comes
 * first.
 *
 * @param founding the first roster, if this node is one of the founders
 * @param seeds addresses to ask about the cluster
 * @param isCopy whether its disk is known to be a copy, which may be old
 * @param release the levels at which this process can run
 */
public record Origin(
    String address,
    String machine,
    String zone,
    Optional<Roster> founding,
    List<String> seeds,
    boolean isCopy,
    LevelRange release) {
  public Origin(
      String address, String machine, String zone, Optional<Roster> founding, List<String> seeds) {
    this(address, machine, zone, founding, seeds, false, LevelRange.FIRST);
  }
}
