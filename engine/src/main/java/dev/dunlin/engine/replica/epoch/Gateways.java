package dev.dunlin.engine.replica.epoch;

import java.time.Instant;
import java.util.List;

/** The gateways that take part in the epochs through this node: its own, and its guests'. */
public interface Gateways extends WriteRoute.Writers {
  /** The clocks of the guests that have read theirs lately enough for this epoch's barrier. */
  List<Instant> guestClocksAt(long epoch);
}
