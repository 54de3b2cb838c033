package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Loop;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;

/** Holds planned moves back while the cluster recovers from the last change of owners. */
final class SwitchPace {
  /**
   * Each switch holds all versions up for a moment. So one that can wait comes no sooner than this
   * after the last, and all that have got ready meanwhile share its roster.
   */
  private static final long SWITCH_GAP_MILLIS = 2_000;

  /** A cluster that is late for longer is overloaded, and moves are what may relieve it. */
  private static final long RECOVERY_MILLIS_MAX = 30_000;

  /**
   * A move for balance takes work off a node that has too much, so it waits only for the replay
   * that follows a failure. See journal/returns-and-overload.md.
   */
  private static final long REPLAY_MILLIS_MAX = 5_000;

  private final Loop clock;
  private long routing;
  private long switchedAtMillis;
  private long upCount;
  private long replayEndsAtMillis = Long.MIN_VALUE;

  SwitchPace(Loop clock) {
    this.clock = clock;
  }

  void adopt(Roster roster) {
    if (routing != roster.routing()) {
      routing = roster.routing();
      switchedAtMillis = clock.nowMillis();
    }
    long upBefore = upCount;
    upCount = roster.members().stream().filter(Member::isUp).count();
    if (upCount < upBefore) {
      replayEndsAtMillis = clock.nowMillis() + REPLAY_MILLIS_MAX;
    }
  }

  boolean isGapOver() {
    return clock.nowMillis() - switchedAtMillis >= SWITCH_GAP_MILLIS;
  }

  /** A move that can wait does not add to the cluster's trouble after a failure. */
  boolean waitsForLateOwner(Urgency urgency) {
    return !urgency.isPressing()
        && (urgency == Urgency.BALANCE
            ? clock.nowMillis() < replayEndsAtMillis
            : clock.nowMillis() - switchedAtMillis < RECOVERY_MILLIS_MAX);
  }
}
