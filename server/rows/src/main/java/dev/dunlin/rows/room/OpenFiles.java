package dev.dunlin.rows.room;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Keeps clients from taking the open files that the node needs for its data and its peers. */
public final class OpenFiles {
  /** One for each of three protocols, one for those who have yet to log in, and the node's. */
  private static final int SHARES = 6;

  private OpenFiles() {}

  /** As many connections as are wanted, or as one share of the process's limit allows. */
  public static int allow(int wanted) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(system.getMaxFileDescriptorCount() / SHARES, 1, wanted)
        : wanted;
  }
}
