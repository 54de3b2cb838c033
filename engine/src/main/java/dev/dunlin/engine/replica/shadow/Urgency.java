package dev.dunlin.engine.replica.shadow;

import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;

/**
 * Why a shard is to move, which says how long the move may wait for a migration replica that lags.
 */
enum Urgency {
  /** A slow owner holds the versions up for longer than a cold successor does. */
  SLOW_OWNER(4_000),
  /** Spares hide a slow owner, and a successor with no state would stop all results. */
  SLOW_AMONG_SPARES(60_000),

  /** The process waits a minute. If it is killed sooner, that costs no more than a cold move. */
  STOP(50_000),

  /** In an overload no migration replica keeps up, and these must still come to an end. */
  DRAIN_OR_SPLIT(90_000),

  /** A node that cannot keep up with a shard would hold the whole cluster up as its owner. */
  BALANCE(300_000);

  final long patienceMillis;

  Urgency(long patienceMillis) {
    this.patienceMillis = patienceMillis;
  }

  boolean isPressing() {
    return this == SLOW_OWNER || this == SLOW_AMONG_SPARES || this == STOP;
  }

  static Urgency of(Shard shard, Roster roster) {
    Member owner = roster.member(shard.owner()).orElseThrow();
    if (owner.slow() && !shard.splitting()) {
      return roster.hasGuests() ? SLOW_AMONG_SPARES : SLOW_OWNER;
    } else if (owner.stopping()) {
      return STOP;
    }
    return owner.draining() || shard.splitting() ? DRAIN_OR_SPLIT : BALANCE;
  }
}
