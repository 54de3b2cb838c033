package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Since when each down member has been down, as far as this process has seen. */
final class Absences {
  private static final long LONG_DOWN_MILLIS = 10_000;

  private Map<NodeId, Long> sinceMillis = new TreeMap<>();
  private long rosterNumber;

  void adopt(View view) {
    // In a roster that this node missed, anyone may have been up.
    Map<NodeId, Long> before = view.roster.number() == rosterNumber + 1 ? sinceMillis : Map.of();
    rosterNumber = view.roster.number();
    sinceMillis = new TreeMap<>();
    for (Member member : view.roster.members()) {
      if (!member.isUp()) {
        sinceMillis.put(member.id(), before.getOrDefault(member.id(), view.adoptedMillis));
      }
    }
  }

  Set<NodeId> longDown(long nowMillis) {
    Set<NodeId> found = new TreeSet<>();
    sinceMillis.forEach((node, since) -> {
      if (nowMillis - since >= LONG_DOWN_MILLIS) {
        found.add(node);
      }
    });
    return found;
  }
}
