package dev.dunlin.engine.message;

/** The engine's own routes. They are negative, since the shared plan's count from 0. */
public final class Routes {
  /** Carries the word that an epoch has closed, with that epoch's notices. */
  public static final int WORD = -1;

  /** Carries what each shard has, once at the start of a roster. */
  public static final int MUSTER = -2;

  /** Carries the rows of replaced views between the shards, in the epoch of their switch. */
  public static final int SWITCH = -3;

  /**
   * Stands in for a stage where tables are watched. It finishes when the shard closes the epoch.
   */
  public static final int TABLE_STAGE = -1;

  private static final int FIRST_STAGE_FEED = -5;

  private Routes() {}

  /** The route that takes a stage's changes to the nodes with subscribers. */
  public static int feedOf(int stage) {
    return FIRST_STAGE_FEED - stage;
  }
}
