package dev.dunlin.engine.machine.protocol;

/** The engine's own routes. They are negative, since the shared plan's count from 0. */
public final class Routes {
  /** Carries the barrier that ends an epoch, with that epoch's notices. */
  public static final int BARRIER = -1;

  /** Carries what each shard has, once at the start of a routing term. */
  public static final int HANDSHAKE = -2;

  /** The rows of replaced views go between the shards in this many rounds at most. */
  public static final int SWITCH_ROUNDS_MAX = 32;

  /**
   * Stands in for a view's stage in the epoch of its switch, so that no other view waits for it.
   */
  public static final int SWITCH_STAGE = -2;

  /**
   * Stands in for a stage where tables are watched. It finishes when the shard closes the epoch.
   */
  public static final int TABLE_STAGE = -1;

  /** Carries the writes that were logged in an epoch to the shards of their keys. */
  public static final int WRITES = Integer.MIN_VALUE + SWITCH_ROUNDS_MAX;

  /** Tells the gateways that the shards have applied those, and which have ended unusually. */
  public static final int WRITE_OUTCOMES = WRITES + 1;

  private static final int FIRST_STAGE_FEED = -5;

  private Routes() {}

  /** The route of one round of a switch. */
  public static int switchRound(int round) {
    return Integer.MIN_VALUE + round;
  }

  public static boolean isOfWrites(int route) {
    return route == WRITES || route == WRITE_OUTCOMES;
  }

  /** Whether its rows are for the shards, and so for every runner of a shard. */
  public static boolean isForShards(int route) {
    return route >= 0 || isOfSwitch(route) || route == WRITES;
  }

  public static boolean isOfSwitch(int route) {
    return route < switchRound(SWITCH_ROUNDS_MAX);
  }

  public static boolean isFeed(int route) {
    return route > WRITE_OUTCOMES && route < HANDSHAKE;
  }

  /** A name for people. */
  public static String label(int route) {
    return switch (route) {
      case BARRIER -> "barrier";
      case HANDSHAKE -> "handshake";
      case WRITES -> "writes";
      case WRITE_OUTCOMES -> "outcomes";
      default ->
          route >= 0
              ? "exchange " + route
              : isOfSwitch(route) ? "switch" : "feed " + (FIRST_STAGE_FEED - route);
    };
  }

  /** The route that takes a stage's changes to the nodes with subscribers. */
  public static int feedOf(int stage) {
    return FIRST_STAGE_FEED - stage;
  }
}
