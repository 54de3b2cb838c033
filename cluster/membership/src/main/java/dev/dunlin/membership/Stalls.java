package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The peers with which links for data keep stalling while pings pass. Both ends count each stall,
 * so a node that has them with several peers is the one that goes.
 */
final class Stalls {
  private static final int STALLS_MAX = 3;
  private static final long REMEMBERED_MILLIS = 60_000;

  /** One fault stalls several lanes, in both directions. */
  private static final long SAME_STALL_MILLIS = 4_000;

  /** Time for the node's other links to be given up too, before an end is chosen. */
  private static final long GATHER_MILLIS = 2_500;

  private final Map<NodeId, Deque<Long>> timesByPeer = new TreeMap<>();

  void note(NodeId peer, long nowMillis) {
    Deque<Long> times = timesByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    times.removeIf(millis -> nowMillis - millis > REMEMBERED_MILLIS);
    if (times.isEmpty() || nowMillis - times.getLast() >= SAME_STALL_MILLIS) {
      times.add(nowMillis);
    }
  }

  List<NodeId> lasting(long nowMillis) {
    return stalledUntil(nowMillis - GATHER_MILLIS, nowMillis).isEmpty()
        ? List.of()
        : stalledUntil(nowMillis, nowMillis);
  }

  /** Whether some peer has had too many. */
  boolean areTooMany(long nowMillis) {
    return !stalledUntil(nowMillis, nowMillis).isEmpty();
  }

  private List<NodeId> stalledUntil(long untilMillis, long nowMillis) {
    return timesByPeer.entrySet().stream()
        .filter(peer ->
            peer.getValue().stream()
                    .filter(
                        millis -> millis <= untilMillis && nowMillis - millis <= REMEMBERED_MILLIS)
                    .count()
                >= STALLS_MAX)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Once either end is out, the matter is settled. */
  void adopt(View view) {
    timesByPeer.keySet().removeIf(peer -> view.seat.isEmpty() || !view.isUp(peer));
  }
}
