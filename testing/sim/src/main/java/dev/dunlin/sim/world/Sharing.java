package dev.dunlin.sim.world;

/** How many nodes share one virtual machine, and how many {@link SharedCores} that has. */
public record Sharing(int nodes, int cores) {
  /** Each thread of each node has a core to itself. */
  public static final Sharing NONE = new Sharing(1, 0);
}
