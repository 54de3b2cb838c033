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

  /** The machines that held real clusters up had 80% or more, and the usual one 50 to 65. */
  private static final int LOAD_PERCENT_MIN = 78;

  private static final int LOAD_GAP_MIN = 12;
  private static final int LOST_PERCENT_MIN = 15;

  /** An owner's event loop has about twice the work of a spare's. */
  private static final int LOST_FACTOR_MIN = 3;

  /** Whether a shard would clearly run better on a node with the other. */
  public boolean isFarWorseThan(Strain other) {
    boolean isCrowded =
        loadPercent >= LOAD_PERCENT_MIN && loadPercent >= other.loadPercent + LOAD_GAP_MIN;
    boolean isLate =
        lostPercent >= LOST_PERCENT_MIN && lostPercent >= LOST_FACTOR_MIN * other.lostPercent;
    return isLate || (isCrowded && other.lostPercent < LOST_PERCENT_MIN);
  }

  public void write(WireWriter out) {
    out.writeInt(loadPercent).writeInt(lostPercent);
  }

  public static Strain read(WireReader in) {
    return new Strain(in.readInt(), in.readInt());
  }
}
