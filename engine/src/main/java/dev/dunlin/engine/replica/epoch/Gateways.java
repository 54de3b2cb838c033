package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Section;
import dev.dunlin.plan.Catalog;
import java.time.Instant;
import java.util.List;

/** The gateways that take part in the epochs through this node: its own, and its guests'. */
public interface Gateways {
  /** See {@link WriteRoute.Writers#admitArrivals}. */
  default void admitArrivals() {}

  /** How many writes wait for the {@link WriteRoute}. */
  int waitingCount();

  /** Gives up the waiting writes, for an epoch that this catalog governs. */
  List<Section> take(long epoch, Catalog catalog);

  /**
   * Every shard has judged an epoch's writes.
   *
   * @param heardCount how many members have heard that they were logged
   * @param unusual a section for each gateway that has an unusual outcome
   */
  void answered(long epoch, int heardCount, List<Section> unusual);

  /** A takeover has cut off some of the writes that were taken for an epoch, which has closed. */
  void cutOff(long epoch);

  /**
   * How many members this node speaks for that have an epoch's barrier, with itself. Only one
   * runner's answers count for each place, and no member is at home in two places.
   */
  default int heardCount(long epoch) {
    return 0;
  }

  /** Whether that is too few, and more should soon be heard of. */
  default boolean expectsMoreToHear(long epoch) {
    return false;
  }

  /** The clocks of the guests that have read theirs lately enough for this epoch's barrier. */
  default List<Instant> guestClocksAt(long epoch) {
    return List.of();
  }
}
