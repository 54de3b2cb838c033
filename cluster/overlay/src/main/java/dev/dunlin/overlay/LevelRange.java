package dev.dunlin.overlay;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** The {@linkplain Levels levels} of the clusters in which one release can run. */
public record LevelRange(int oldest, int newest) {
  /** That of the first release that can run beside another. */
  public static final LevelRange FIRST = new LevelRange(Levels.FIRST.floor(), Levels.FIRST.floor());

  public boolean contains(int level) {
    return oldest <= level && level <= newest;
  }

  public boolean overlaps(LevelRange other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  /** Why this release cannot run in a cluster of another level, and what to do about that. */
  public String explainRefusal(int level) {
    return "the cluster is at level %d, and this release of Dunlin runs at %s: start this node with the cluster's release"
        .formatted(level, this);
  }

  public void write(WireWriter out) {
    out.writeInt(oldest).writeInt(newest);
  }

  public static LevelRange read(WireReader in) {
    return new LevelRange(in.readInt(), in.readInt());
  }

  @Override
  public String toString() {
    return oldest == newest ? "level " + newest : "levels %d to %d".formatted(oldest, newest);
  }
}
