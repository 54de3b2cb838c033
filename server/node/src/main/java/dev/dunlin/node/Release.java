package dev.dunlin.node;

import dev.dunlin.overlay.LevelRange;
import dev.dunlin.plan.Level;

/** The release that this process runs. */
final class Release {
  static final LevelRange LEVELS =
      new LevelRange(Level.OLDEST_SERVED.number(), Level.NEWEST.number());

  private Release() {}

  static NodeException cannotRunAt(int level) {
    return new NodeException(LEVELS.explainRefusal(level));
  }
}
