package dev.dunlin.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** How long the garbage collector has stopped this process. */
final class CollectorPauses {
  /** ZGC and Shenandoah also count whole cycles, which run beside the program. */
  private static final List<GarbageCollectorMXBean> PAUSES =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private CollectorPauses() {}

  static long totalMillis() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : PAUSES) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }
}
