package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.SourceFamily.Partition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How long a reader has waited for others that do not get on. One that is merely far behind may
 * take any time. One that was given up on is not waited for again until it has moved.
 */
final class Patience {
  /** A longer gap between two looks is a pause of the node or the cluster, which holds up all. */
  private static final long GAP_MILLIS_MAX = 200;

  private record Wait(long progress, long millis) {}

  private final Map<Partition, Wait> waits = new HashMap<>();
  private final Set<Partition> awaited = new HashSet<>();
  private long lookedAtMillis = Shift.nowMillis();

  /** For how long none of these has moved, nor any that they wait for. Call under the lock. */
  long stillMillis(Set<Partition> direct, Map<Partition, Rendezvous.Reader> readers) {
    long now = Shift.nowMillis();
    long gapMillis = Math.min(now - lookedAtMillis, GAP_MILLIS_MAX);
    lookedAtMillis = now;
    awaited.clear();
    long leastMillis = Long.MAX_VALUE;
    for (Deque<Partition> next = new ArrayDeque<>(direct); !next.isEmpty(); ) {
      Partition partition = next.remove();
      if (!awaited.add(partition)) {
        continue;
      }
      Rendezvous.Reader reader = readers.get(partition);
      Offer offer = reader == null ? null : reader.offer;
      if (offer != null) {
        next.addAll(offer.awaited);
      }
      Wait wait =
          waits.merge(
              partition,
              new Wait(reader == null ? 0 : reader.progress, 0),
              (old, seen) ->
                  seen.progress() > old.progress()
                      ? seen
                      : new Wait(old.progress(), old.millis() + gapMillis));
      leastMillis = Math.min(leastMillis, wait.millis());
    }
    return leastMillis;
  }

  /** What it last waited for has come. */
  void noteSuccess() {
    waits.keySet().removeAll(awaited);
    waits.values().removeIf(wait -> wait.millis() < UpstreamTransactions.PATIENCE_MILLIS);
    awaited.clear();
  }

  void noteGivingUp() {
    awaited.clear();
  }
}
