package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The gateways that have stopped serving in one routing term, as one owner has seen it. A node that
 * was voted out must run no write from before, and no new term drops what a guest had under way. So
 * each owner drops that itself.
 */
public final class Departures {
  /** The last roster under which each served, before it left. */
  private final Map<NodeId, Long> servedUntil = new HashMap<>();

  private Roster roster;
  private Hosts hosts;

  public Departures(Roster roster) {
    this.roster = roster;
    hosts = Hosts.of(roster);
  }

  /** Takes a later roster of the term, and gives the guests that have left. */
  public List<NodeId> adopt(Roster next) {
    Hosts nextHosts = Hosts.of(next);
    List<NodeId> left =
        hosts.byGuest().keySet().stream()
            .filter(node ->
                !nextHosts.isGuest(node) || processOf(node, roster) != processOf(node, next))
            .toList();
    left.forEach(node -> servedUntil.put(node, roster.number()));
    roster = next;
    hosts = nextHosts;
    return left;
  }

  /** Whether a guest has left since it was seated by this roster. */
  public boolean hasLeft(NodeId guest, long seatedUnder) {
    return seatedUnder <= servedUntil.getOrDefault(guest, -1L);
  }

  long requestTerm() {
    return roster.requests();
  }

  Hosts hosts() {
    return hosts;
  }

  boolean isSeated(NodeId guest, long process) {
    return hosts.isGuest(guest) && processOf(guest, roster) == process;
  }

  private static long processOf(NodeId node, Roster roster) {
    return roster.member(node).orElseThrow().process();
  }
}
