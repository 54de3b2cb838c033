package dev.dunlin.membership;

/**
 * How much longer than usual a process that has just started in a large cluster waits for its
 * peers. When hundreds of cold processes start together, some get no CPU for seconds. Voting those
 * out starts a recovery, whose work starves the next ones.
 *
 * <p>The grace is the observer's, and never comes back. So when a few nodes restart, the others
 * still judge them, and each other, as quickly as ever. A port that refuses counts at once.
 */
final class StartupGrace {

  private static final long GRACE_MILLIS = 10_000;

  /**
   * The start is over once the cluster has served for this long, with no late ping, and for as long
   * again as the trouble lasted. One node sees only a few peers, so a lull proves little.
   */
  private static final long CALM_MILLIS = 5_000;

  /** Or this long after the process was first taken in, whatever happens. */
  private static final long START_MILLIS_MAX = 90_000;

  private long seatedMillis = Self.NEVER;
  private long troubledMillis;
  private boolean isLarge;
  private boolean isOver;

  StartupGrace(long nowMillis) {
    troubledMillis = nowMillis;
  }

  /** The cluster does not serve yet, or some process has stood still. */
  void noteTrouble(long nowMillis) {
    troubledMillis = nowMillis;
  }

  void tick(View view, long nowMillis) {
    isLarge = TimeoutScale.slowdown(view.roster.members().size()) > 1;
    if (view.seat.isPresent()) {
      seatedMillis = Math.min(seatedMillis, nowMillis);
    }
    if (view.seat.isEmpty() || !view.isActive) {
      noteTrouble(nowMillis);
    }
    long calmMillisMin = CALM_MILLIS + Math.max(0, troubledMillis - seatedMillis);
    isOver |=
        nowMillis - troubledMillis >= calmMillisMin || nowMillis - seatedMillis >= START_MILLIS_MAX;
  }

  long millis() {
    return isLarge && !isOver ? GRACE_MILLIS : 0;
  }
}
