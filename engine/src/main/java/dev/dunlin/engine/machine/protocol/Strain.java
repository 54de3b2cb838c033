package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * How short of CPU time a node has been in about the last ten seconds.
 *
 * @param loadPercent of its machine, with what the host takes
 * @param lostPercent of the time, by which its event loop's ticks were overdue. That also shows a
 *     limit on the process, which leaves the machine idle
 */
public record Strain(int loadPercent, int lostPercent) {
  public static final Strain NONE = new Strain(0, 0);

  /** On busy hosts many machines pass 78% now and then. See journal/slow-machines.md. */
  private static final int LOAD_PERCENT_MIN = 82;

  private static final int LOAD_GAP_MIN = 20;
  private static final int LOST_PERCENT_MIN = 25;

  /** An owner's event loop has about twice the work of a spare's. */
  private static final int LOST_FACTOR_MIN = 3;

  /** Whether a shard would clearly run better on a node with the other. */
  public boolean isFarWorseThan(Strain other) {
    return isFarLaterThan(other)
        || (loadPercent >= LOAD_PERCENT_MIN
            && loadPercent >= other.loadPercent + LOAD_GAP_MIN
            && other.lostPercent < LOST_PERCENT_MIN);
  }

  public boolean isFarLaterThan(Strain other) {
    return lostPercent >= LOST_PERCENT_MIN && lostPercent >= LOST_FACTOR_MIN * other.lostPercent;
  }

  public void write(WireWriter out) {
    out.writeInt(loadPercent).writeInt(lostPercent);
  }

  public static Strain read(WireReader in) {
    return new Strain(in.readInt(), in.readInt());
  }
}
