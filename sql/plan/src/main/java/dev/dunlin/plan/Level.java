package dev.dunlin.plan;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * The release whose rules govern an epoch. A start runs old commands and definitions again, and
 * they must end as they first did. So a change to how one is judged or applied acts only from the
 * level that brought it.
 *
 * <p>Every log starts at the first level, and a logged notice raises it to the roster's. Clients
 * are served at any level from {@link #OLDEST_SERVED} on, where nodes of the release before may
 * still run. So all that is logged or stored goes by the catalog's level, never by {@link #NEWEST}.
 */
public enum Level {
  /** Formats 4 and 5, which logged no level. */
  V5(5),
  V6(6),
  V7(7),
  V8(8),
  V9(9);

  public static final Level NEWEST = V9;

  /** The lowest at which this release runs beside others. Earlier ones are only replayed. */
  public static final Level OLDEST_SERVED = V9;

  private final int number;

  Level(int number) {
    this.number = number;
  }

  /** The level that is to govern under a roster with this floor. */
  public static Level servingAt(int floor) {
    return of(Math.max(floor, OLDEST_SERVED.number));
  }

  public int number() {
    return number;
  }

  public boolean servesClients() {
    return isAtLeast(OLDEST_SERVED);
  }

  /** That of the views which are bound at this level. */
  public int planVersion() {
    return servingAt(number).number;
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
    return of(in.readInt());
  }

  private static Level of(int number) {
    for (Level level : values()) {
      if (level.number == number) {
        return level;
      }
    }
    throw new MalformedException("unknown level " + number);
  }
}
