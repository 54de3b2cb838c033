package dev.dunlin.membership;

/** When a process that is not named may ask to be. A new one asks at once. */
final class Comeback {
  private static final long WAIT_MILLIS = 500;
  private static final int DOUBLINGS_MAX = 4;

  /** With a link still bad it waits this many times longer if the cluster is short of nodes. */
  private static final int BAD_LINK_FACTOR = 8;

  /** Otherwise a try would only stall the others. But it may hold data that they wait for. */
  private static final int SPARE_FACTOR = 120;

  /** This long in the roster wipes the slate. */
  private static final long FORGIVEN_MILLIS = 30_000;

  /** No ping shows when stalls have ended, and each try holds the cluster up for half a minute. */
  private static final long STALLED_WAIT_MILLIS = 120_000;

  private long seatedMillis = Self.NEVER;
  private long evictedMillis = Self.LONG_AGO;
  private int evictions;
  private int stalledEvictions;

  /** A node that stands aside for its disk is not flapping. */
  void adopt(View view, boolean hadStalls, boolean isFull) {
    if (view.seat.isPresent()) {
      seatedMillis = Math.min(seatedMillis, view.adoptedMillis);
    } else if (seatedMillis != Self.NEVER) {
      evictedMillis = view.adoptedMillis;
      evictions = isFull || evictedMillis - seatedMillis >= FORGIVEN_MILLIS ? 1 : evictions + 1;
      seatedMillis = Self.NEVER;
      stalledEvictions = hadStalls ? stalledEvictions + 1 : 0;
    }
  }

  boolean isDue(long nowMillis, boolean reachesAll, boolean isNeeded) {
    if (stalledEvictions > 0 && !isNeeded) {
      return nowMillis - evictedMillis
          >= STALLED_WAIT_MILLIS << Math.min(stalledEvictions - 1, DOUBLINGS_MAX);
    }
    long wait = WAIT_MILLIS << Math.clamp(evictions - 1L, 0, DOUBLINGS_MAX);
    return nowMillis - evictedMillis
        >= (reachesAll ? wait : wait * (isNeeded ? BAD_LINK_FACTOR : SPARE_FACTOR));
  }
}
