package dev.dunlin.sim.world;

import dev.dunlin.overlay.LevelRange;
import dev.dunlin.plan.Level;

/** The two releases of an upgrade. Both are today's code, and differ in the levels they claim. */
public final class Releases {
  private static final int NEWEST = Level.NEWEST.number();

  public static final LevelRange OLD = new LevelRange(NEWEST - 1, NEWEST - 1);
  public static final LevelRange NEW = new LevelRange(NEWEST - 1, NEWEST);

  private Releases() {}
}
