package dev.dunlin.rows.room;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Keeps clients from taking the open files that the node needs for its data and its peers. Clients
 * get half of the process's limit, those who have yet to log in a sixth, and the node the rest.
 */
public final class OpenFiles {
  private OpenFiles() {}

  public static int forClients() {
    return share(2);
  }

  public static int forLogins() {
    return share(6);
  }

  private static int share(int divisor) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(system.getMaxFileDescriptorCount() / divisor, 1, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }
}
