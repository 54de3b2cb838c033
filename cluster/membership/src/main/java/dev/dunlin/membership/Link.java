package dev.dunlin.membership;

import dev.dunlin.overlay.Member;
import java.util.Optional;

/**
 * What pings show of the way to one process and back. A round trip tests both directions. Waits are
 * in this node's waking time, so that its own pause is not held against the peer.
 */
final class Link {
  static final long OBSERVER_MILLIS = 250;
  static final long PARTNER_MILLIS = 1_000;

  /** While data shows that links work. It keeps a partner's connection open for the next vote. */
  private static final long RESTING_MILLIS = 10_000;

  private static final long LATE_MILLIS = 500;
  private static final long FAILED_MILLIS = 900;
  private static final long LASTING_MILLIS = 2_500;

  /** After a break, pings go out on every tick for this long. */
  private static final long PROBING_MILLIS = 300;

  /** The break and this many probes less one, with no answer, mean that nothing listens. */
  private static final int REFUSALS_MAX = 3;

  /** Each break is held against a link for this long, after those before it. */
  private static final long BREAK_DEBT_MILLIS = 2_000;

  private static final long DEBT_MILLIS_MAX = 16_000;

  final Member peer;
  private final Grace grace;

  /** How often to ping, or {@link Self#NEVER} if the link is only watched until it is mended. */
  long everyMillis = Self.NEVER;

  private long pingedAwake = Self.LONG_AGO;
  private long unansweredAwake = Self.NEVER;
  private long brokenAwake = Self.NEVER;
  private long brokenMillis;
  private long debtUntilAwake = Self.LONG_AGO;
  private long answeredPaddedAwake = Self.LONG_AGO;
  private int refusals;
  private boolean isProbeOut;
  private boolean hasAnswered;

  Link(Member peer, Grace grace) {
    this.peer = peer;
    this.grace = grace;
  }

  /**
   * Whether to ping now. If so, the ping is taken as sent. Data stands in for a partner's pings,
   * but not for an observer's, whose answers bring news of the other members.
   */
  boolean ping(long awake, boolean isDataFlowing) {
    long usualGap = isDataFlowing && everyMillis == PARTNER_MILLIS ? RESTING_MILLIS : everyMillis;
    boolean isWaiting = isBroken() || unansweredAwake != Self.NEVER;
    long gap = isProbing(awake) ? 1 : isWaiting ? OBSERVER_MILLIS : usualGap;
    if (awake - pingedAwake < gap) {
      return false;
    }
    pingedAwake = awake;
    unansweredAwake = Math.min(unansweredAwake, awake);
    isProbeOut = true;
    return true;
  }

  /** Whether the ping that goes now is to be a long one. All are, until one is answered. */
  boolean pads(long awake, boolean isDataFlowing) {
    return awake - answeredPaddedAwake >= (isDataFlowing ? RESTING_MILLIS : PARTNER_MILLIS);
  }

  void answeredPadded(long awake) {
    answeredPaddedAwake = Math.min(awake, pingedAwake);
  }

  void answered(long pingSentMillis) {
    // An answer from before the break says nothing about the link now.
    if (!isBroken() || pingSentMillis >= brokenMillis) {
      unansweredAwake = Self.NEVER;
      brokenAwake = Self.NEVER;
      refusals = 0;
      hasAnswered = true;
    }
  }

  void broke(long awake, long nowMillis) {
    if (!isBroken()) {
      brokenAwake = awake;
      brokenMillis = nowMillis;
      debtUntilAwake =
          Math.min(Math.max(debtUntilAwake, awake), awake + DEBT_MILLIS_MAX) + BREAK_DEBT_MILLIS;
      refusals = 1;
    } else if (isProbeOut) {
      // One break may be reported for each message that it lost.
      refusals++;
    }
    isProbeOut = false;
  }

  boolean isBroken() {
    return brokenAwake != Self.NEVER;
  }

  /** Whether it has just broken, and it is not known yet if the peer is there. */
  boolean isProbing(long awake) {
    return isBroken() && awake - brokenAwake < PROBING_MILLIS;
  }

  boolean isSound(long awake) {
    return hasAnswered && trouble(awake).isEmpty();
  }

  Optional<ChangeRequest.Trouble> trouble(long awake) {
    long silence = awake - Math.min(unansweredAwake, brokenAwake);
    if (silence >= LASTING_MILLIS + grace.millis() || debtUntilAwake - awake > DEBT_MILLIS_MAX) {
      return Optional.of(ChangeRequest.Trouble.LASTING);
    }
    if (silence >= FAILED_MILLIS + grace.millis() || refusals >= REFUSALS_MAX) {
      return Optional.of(ChangeRequest.Trouble.FAILED);
    }
    return silence >= LATE_MILLIS || isBroken()
        ? Optional.of(ChangeRequest.Trouble.LATE)
        : Optional.empty();
  }
}
