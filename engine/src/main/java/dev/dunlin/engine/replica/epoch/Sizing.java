package dev.dunlin.engine.replica.epoch;

import dev.dunlin.overlay.Roster;

/**
 * How a cluster's size sets its pace. An epoch costs a message on every link, and waits for the
 * slowest node.
 */
public final class Sizing {
  private static final long EPOCH_MILLIS_MIN = 20;
  private static final int SMALL_CLUSTER = 8;
  private static final double MILLIS_FOR_EACH_DOUBLING = 25;

  private Sizing() {}

  public static long epochMillis(Roster roster) {
    return EPOCH_MILLIS_MIN + slackMillis(roster);
  }

  /** How much longer an epoch is than in a small cluster. */
  public static long slackMillis(Roster roster) {
    double times = Math.max(1, (double) roster.members().size() / SMALL_CLUSTER);
    return Math.round(MILLIS_FOR_EACH_DOUBLING * StrictMath.log(times) / StrictMath.log(2));
  }
}
