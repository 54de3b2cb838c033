package dev.dunlin.plan;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * The release whose rules govern an epoch. A start runs old commands and definitions again, and
 * they must end as they first did. So a change to how one is judged or applied acts only from the
 * level that brought it.
 *
 * <p>Every log starts at the first level, and a logged notice raises it. No client is served before
 * the {@link #NEWEST} governs, so code that only serves clients never needs to ask.
 */
public enum Level {
  /** Formats 4 and 5, which logged no level. */
  V5(5),
  V6(6),
  V7(7),
  V8(8),
  V9(9);

  public static final Level NEWEST = V9;

  private final int number;

  Level(int number) {
    this.number = number;
  }

  public boolean isAtLeast(Level other) {
    return number >= other.number;
  }

  /** Whether an upgrade between two levels is the one that brings this level's rules. */
  public boolean isReachedBy(Level from, Level to) {
    return !from.isAtLeast(this) && to.isAtLeast(this);
  }

  /** Whether views run at this level, and keep their state through an upgrade from it. */
  public boolean trustsViews() {
    return isAtLeast(V8);
  }

  public void write(WireWriter out) {
    out.writeInt(number);
  }

  public static Level read(WireReader in) {
    int number = in.readInt();
    for (Level level : values()) {
      if (level.number == number) {
        return level;
      }
    }
    throw new MalformedException("unknown level " + number);
  }
}
