package dev.dunlin.engine.replica.epoch;

import java.time.Instant;
import java.util.List;

/** The gateways that take part in the epochs through this node: its own, and its guests'. */
public interface Gateways extends WriteRoute.Writers {
  /**
   * Whether all guests have agreed that this epoch may close. The first call for an epoch asks
   * them.
   *
   * @param takesWrites whether they are to send their writes for the {@link WriteRoute} too
   */
  boolean agreeToClose(long epoch, boolean takesWrites);

  /** The last epoch about which some guest was asked. */
  long askedEpoch();

  /** The clocks of those that agreed to close this epoch. */
  List<Instant> guestClocksAt(long epoch);
}
