package dev.dunlin.membership;

import dev.dunlin.overlay.Hosts;

/**
 * Finds that this node has fallen far behind the epochs, which its peers name in their pongs. With
 * spares, epochs do not wait for such a node, but checkpoints do, and then all writes. Its event
 * loop or its links are hopelessly slow, so it asks to be voted out, and stays away for a while.
 */
final class Trailing {
  /** Writes are refused once a checkpoint is 20 s late. */
  private static final long GUEST_MILLIS_MAX = 11_000;

  /** Its guests hear of epochs from it, and must not go with it. */
  private static final long OWNER_MILLIS_MAX = 6_000;

  /** A node that has just been taken in has this long for its first catching up. */
  private static final long SETTLING_MILLIS = 30_000;

  private static final long AWAY_MILLIS = 120_000;

  /** What a node names until it has loaded the catalog. Being level with that shows nothing. */
  private static final long BLANK_EPOCH = 1;

  private long routing;
  private long ownEpoch;
  private long peersEpoch;
  private long awaitedEpoch;
  private long waitedMillis;
  private long settlingMillis;
  private long awayMillis;

  /** 0 while nothing tells this node of the epochs. */
  private long limitMillis;

  void adopt(View view) {
    boolean follows =
        view.isActive
            && view.roster.hasGuests()
            && view.seat.filter(seat -> view.roster.isServing(seat.id())).isPresent();
    if (limitMillis == 0 || view.roster.routing() != routing) {
      // Another history may use the same epochs again.
      routing = view.roster.routing();
      peersEpoch = 0;
      awaitedEpoch = 0;
      settlingMillis = SETTLING_MILLIS;
    }
    if (view.seat.isEmpty() && isFarBehind()) {
      awayMillis = AWAY_MILLIS;
    }
    if (follows) {
      boolean isGuest = Hosts.of(view.roster).isGuest(view.seat.orElseThrow().id());
      limitMillis = isGuest ? GUEST_MILLIS_MAX : OWNER_MILLIS_MAX;
    } else {
      limitMillis = 0;
    }
  }

  /** A peer with the same roster has this epoch open. */
  void heard(long epoch) {
    peersEpoch = Math.max(peersEpoch, epoch);
  }

  /** This node has run for so long since the last call, and now has this epoch open. */
  void advance(long openEpoch, long millis) {
    ownEpoch = openEpoch;
    awayMillis = Math.max(0, awayMillis - millis);
    settlingMillis = Math.max(0, settlingMillis - millis);
    waitedMillis += millis;
    if (ownEpoch >= awaitedEpoch) {
      settlingMillis = awaitedEpoch > BLANK_EPOCH ? 0 : settlingMillis;
      awaitedEpoch = peersEpoch;
      waitedMillis = 0;
    }
  }

  long ownEpoch() {
    return ownEpoch;
  }

  boolean asksToBeOut() {
    return awayMillis > 0 || isFarBehind();
  }

  private boolean isFarBehind() {
    return limitMillis > 0 && settlingMillis == 0 && waitedMillis >= limitMillis;
  }
}
