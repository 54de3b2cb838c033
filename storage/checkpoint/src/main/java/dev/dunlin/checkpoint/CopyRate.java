package dev.dunlin.checkpoint;

/**
 * How fast a node copies the files that it lacks and nobody waits for. An idle node goes at full
 * speed. Under load a copy starts slowly, speeds up while the live work stays on time, and slows
 * down when it does not. So little is copied during a failover, or for a node that soon returns.
 */
final class CopyRate {
  /** The slowest rate is the full one halved so many times. */
  private static final double HALVINGS_MAX = 3;

  private static final double DOUBLING_MILLIS = 15_000;

  /** Lateness lasts a while after its cause has gone. */
  private static final long HALVING_GAP_MILLIS = 1_000;

  /** A copy that comes after a longer pause is a new one. */
  private static final long PAUSE_MILLIS_MAX = 5_000;

  /** New deltas are counted over about this long. */
  private static final double LOAD_MILLIS = 10_000;

  /**
   * A node is idle if it is on time, and its new deltas come at under this part of the full rate.
   */
  private static final double IDLE_PART = 0.02;

  /** A replica that lacks recent files must gain on the input. */
  private static final double LOAD_FACTOR_MIN = 2;

  private final double fullBytesPerMilli;
  private double halvings = HALVINGS_MAX;
  private double copiedAtMillis = Double.NEGATIVE_INFINITY;
  private double halvedAtMillis = Double.NEGATIVE_INFINITY;
  private double loadBytes;
  private double loadAtMillis = Double.NEGATIVE_INFINITY;

  CopyRate(long fullBytesPerSecond) {
    fullBytesPerMilli = (double) fullBytesPerSecond / 1000;
  }

  /** Counts bytes of a new delta that the node saves or copies. */
  void noteLoad(long bytes, long nowMillis) {
    loadBytes = loadBytesAt(nowMillis) + (double) bytes;
    loadAtMillis = (double) nowMillis;
  }

  /** The node's log or its shards are late. */
  void noteLate(long nowMillis) {
    if ((double) nowMillis - halvedAtMillis >= HALVING_GAP_MILLIS) {
      halvedAtMillis = (double) nowMillis;
      halvings = Math.min(HALVINGS_MAX, halvings + 1);
    }
  }

  /** The turn for copying some bytes now. */
  double millis(long bytes, long nowMillis) {
    double sinceMillis = (double) nowMillis - copiedAtMillis;
    copiedAtMillis = (double) nowMillis;
    halvings =
        sinceMillis > PAUSE_MILLIS_MAX
            ? HALVINGS_MAX
            : Math.max(0, halvings - sinceMillis / DOUBLING_MILLIS);
    double load = loadBytesAt(nowMillis) / LOAD_MILLIS;
    double rate =
        load < IDLE_PART * fullBytesPerMilli
                && (double) nowMillis - halvedAtMillis > PAUSE_MILLIS_MAX
            ? fullBytesPerMilli
            : Math.max(fullBytesPerMilli / StrictMath.pow(2, halvings), LOAD_FACTOR_MIN * load);
    return (double) bytes / Math.min(fullBytesPerMilli, rate);
  }

  private double loadBytesAt(long nowMillis) {
    return loadBytes * StrictMath.exp((loadAtMillis - (double) nowMillis) / LOAD_MILLIS);
  }
}
