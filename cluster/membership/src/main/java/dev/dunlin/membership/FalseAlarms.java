package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import java.util.HashMap;
import java.util.Map;

/** Notices the members that were voted out while they ran: they come back as the same process. */
final class FalseAlarms {
  /** One or two may be the faults of single nodes. */
  private static final int MANY = 3;

  private static final long REMEMBERED_MILLIS = 10_000;

  private record Sighting(long process, boolean isUp) {}

  private final Map<NodeId, Sighting> lastByMember = new HashMap<>();
  private final Map<NodeId, Long> returnedMillis = new HashMap<>();

  /** Returns whether this roster shows a false alarm, and there have been many of late. */
  boolean adopt(View view) {
    lastByMember.keySet().removeIf(id -> view.member(id).isEmpty());
    returnedMillis.values().removeIf(millis -> view.adoptedMillis - millis > REMEMBERED_MILLIS);
    boolean showsOne = false;
    for (Member member : view.roster.members()) {
      if (!member.isUp()) {
        lastByMember.computeIfPresent(
            member.id(), (_, last) -> new Sighting(last.process(), false));
      } else if (new Sighting(member.process(), false)
          .equals(lastByMember.put(member.id(), new Sighting(member.process(), true)))) {
        returnedMillis.put(member.id(), view.adoptedMillis);
        showsOne = true;
      }
    }
    return showsOne && returnedMillis.size() >= MANY;
  }
}
