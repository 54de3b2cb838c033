package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.api.Memory;
import dev.dunlin.overlay.Roster;
import dev.dunlin.tree.Racing;

/**
 * How a cluster's size sets its pace. An epoch costs a message on every link, and waits for the
 * slowest node.
 */
public final class Sizing {
  private static final long EPOCH_MILLIS_MIN = 20;
  private static final int SMALL_CLUSTER = 8;
  private static final double MILLIS_FOR_EACH_DOUBLING = 25;

  /** Of the slack. With spares an epoch is that much shorter, since few have to wait for a node. */
  private static final double SLACK_PART_WITH_SPARES = 0.4;

  private static final int UNFINISHED_MAX = 3;

  /** There several short epochs are always on their way through the hops. */
  private static final int UNFINISHED_MAX_WITH_SPARES = 7;

  private static final long HEDGE_MILLIS_MIN = 4;
  private static final int HEDGES_IN_SLACK = 20;

  private static final int RELAYS_IN_ROW = 3;

  private Sizing() {}

  /** Of an epoch with inputs, while CPU time is plentiful. */
  static long shortestEpochMillis(Roster roster) {
    double part = roster.hasGuests() ? SLACK_PART_WITH_SPARES : 1;
    return EPOCH_MILLIS_MIN + Math.round(part * (double) slackMillis(roster));
  }

  /** Epochs that may be closed and unfinished at once. Past it, the open epoch grows. */
  static int unfinishedMax(Roster roster) {
    return roster.hasGuests() ? UNFINISHED_MAX_WITH_SPARES : UNFINISHED_MAX;
  }

  /** About how long an epoch lasts under load. */
  public static long epochMillis(Roster roster) {
    return EPOCH_MILLIS_MIN + slackMillis(roster);
  }

  /**
   * A spare waits for a small part of an epoch before it sends for its owner, and a runner for
   * about an epoch before it asks. See journal/terms-that-outlive-owners.md.
   */
  public static Racing racing(Roster roster, Memory memory) {
    return new Racing(
        HEDGE_MILLIS_MIN + slackMillis(roster) / HEDGES_IN_SLACK,
        epochMillis(roster),
        memory.congestedBytes() / 2,
        memory.relayedBytesMax(),
        RELAYS_IN_ROW);
  }

  /** How much longer an epoch is than in a small cluster. */
  public static long slackMillis(Roster roster) {
    double times = Math.max(1, (double) roster.members().size() / SMALL_CLUSTER);
    return Math.round(MILLIS_FOR_EACH_DOUBLING * StrictMath.log(times) / StrictMath.log(2));
  }
}
