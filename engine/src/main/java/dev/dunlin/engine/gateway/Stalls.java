package dev.dunlin.engine.gateway;

/**
 * Tells a fault from an overload, for the writes that wait. In a fault no version is finished at
 * all, and afterwards a backlog drains. Refusing those writes would gain nothing, so they may wait
 * the longer the longer the stall was. In an overload versions keep coming, and writes wait
 * briefly.
 */
final class Stalls {
  /** How long a write waits for room in a cluster that is merely busy. */
  private static final long ROOM_WAIT_MILLIS = 1_000;

  /** A longer time with no new version is a stall, if writes were waiting for one. */
  private static final long STALL_MILLIS_MIN = 700;

  /** A backlog takes this many times its stall to drain, if the load is 85% of what can be done. */
  private static final int DRAIN_FACTOR = 6;

  private long movedAtMillis;
  private long lastMillis;
  private long drainedByMillis = Long.MIN_VALUE;

  /** The first version with inputs from after the last outage, until it has been finished. */
  private long recoveredAt;

  /** The cluster is live again, but its new owners may have yet to catch up with this version. */
  void resumed(long firstVersion) {
    recoveredAt = firstVersion;
  }

  boolean isRecovering() {
    return recoveredAt > 0;
  }

  /** Nothing has been waiting up to now. */
  void idle(long nowMillis) {
    movedAtMillis = nowMillis;
  }

  /**
   * Says whether this version ends a stall, so that the waits until now say nothing of the load.
   */
  boolean finished(long version, long nowMillis, long graceMillis) {
    if (version < recoveredAt) {
      return true;
    }
    boolean wasOutage = recoveredAt > 0;
    long millis = nowMillis - movedAtMillis;
    recoveredAt = 0;
    movedAtMillis = nowMillis;
    if (wasOutage || millis > STALL_MILLIS_MIN + graceMillis) {
      lastMillis = Math.max(millis, nowMillis < drainedByMillis ? lastMillis : 0);
      drainedByMillis =
          Math.max(
              drainedByMillis,
              nowMillis + DRAIN_FACTOR * Math.min(millis, GatewayContext.OUTAGE_MILLIS_MAX));
    }
    return wasOutage;
  }

  /** Whether a stall or its backlog explains why writes wait. */
  boolean excuse(long nowMillis) {
    return stallMillis(nowMillis) > 0;
  }

  long roomWaitMillis(long nowMillis) {
    return Math.min(
        GatewayContext.OUTAGE_MILLIS_MAX, ROOM_WAIT_MILLIS + 2 * stallMillis(nowMillis));
  }

  /** Whether the cluster stands still, or has yet to finish a version since it did. */
  boolean isOn(long nowMillis) {
    return recoveredAt > 0 || nowMillis - movedAtMillis > STALL_MILLIS_MIN;
  }

  boolean standsStill(long nowMillis, long forMillis) {
    return nowMillis - movedAtMillis > forMillis;
  }

  private long stallMillis(long nowMillis) {
    return Math.max(
        isOn(nowMillis) ? nowMillis - movedAtMillis : 0,
        nowMillis < drainedByMillis ? lastMillis : 0);
  }
}
