package dev.dunlin.membership;

/**
 * How much longer than usual a process of a large cluster waits for its peers. Where machines are
 * short of CPU, some processes stand still for seconds. Voting those out starts a recovery, whose
 * work starves the next ones. So there is a grace when all start, and a shorter one after several
 * {@link FalseAlarms}.
 *
 * <p>The grace is the observer's. So when a few nodes restart, the others still judge them, and
 * each other, as quickly as ever. A port that refuses counts at once.
 */
final class Grace {
  private static final long AT_START_MILLIS = 10_000;
  private static final long AFTER_FALSE_ALARMS_MILLIS = 3_000;

  /**
   * A grace is over once the cluster has served for this long, with no late ping, and for as long
   * again as the trouble lasted. One node sees only a few peers, so a lull proves little.
   */
  private static final long CALM_MILLIS = 5_000;

  /** Or after this long, whatever happens. The first counts from when the process was taken in. */
  private static final long LASTS_MILLIS_MAX = 90_000;

  private final FalseAlarms falseAlarms = new FalseAlarms();
  private long graceMillis = AT_START_MILLIS;
  private long beganMillis = Self.NEVER;
  private long troubledMillis;
  private boolean isLarge;

  Grace(long nowMillis) {
    troubledMillis = nowMillis;
  }

  void adopt(View view) {
    if (falseAlarms.adopt(view) && graceMillis == 0) {
      graceMillis = AFTER_FALSE_ALARMS_MILLIS;
      beganMillis = view.adoptedMillis;
      noteTrouble(view.adoptedMillis);
    }
  }

  /** The cluster does not serve yet, or some process has stood still. */
  void noteTrouble(long nowMillis) {
    troubledMillis = nowMillis;
  }

  void tick(View view, long nowMillis) {
    isLarge = TimeoutScale.slowdown(view.roster.members().size()) > 1;
    if (view.seat.isPresent()) {
      beganMillis = Math.min(beganMillis, nowMillis);
    }
    if (view.seat.isEmpty() || !view.isActive) {
      noteTrouble(nowMillis);
    }
    long calmMillisMin = CALM_MILLIS + Math.max(0, troubledMillis - beganMillis);
    if (nowMillis - troubledMillis >= calmMillisMin
        || nowMillis - beganMillis >= LASTS_MILLIS_MAX) {
      graceMillis = 0;
    }
  }

  long millis() {
    return isLarge ? graceMillis : 0;
  }
}
