package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Census;
import dev.dunlin.client.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What each node that answered has used so far, and how many rows were saved by then. */
record Usage(Map<String, NodeInfo> nodes, long rowsSaved) {
  /** Asks on other threads, so that the load is not held up. */
  static CompletableFuture<Usage> measure(List<String> contacts, long rowsSaved) {
    return CompletableFuture.supplyAsync(
        () -> new Usage(Census.take(contacts), rowsSaved), Thread::startVirtualThread);
  }

  long heapUsedBytes() {
    return nodes.values().stream().mapToLong(NodeInfo::heapUsedBytes).sum();
  }

  /**
   * Zero if the nodes changed in between, since the time of a process that has ended is not known.
   */
  long cpuNanosSince(Usage earlier) {
    return cpuNanosByNode(earlier).stream().mapToLong(Long::longValue).sum();
  }

  /** The busiest node's CPU time over the median node's, or zero if that is not known. */
  double busiestOverMedianSince(Usage earlier) {
    List<Long> used = cpuNanosByNode(earlier).stream().sorted().toList();
    double median =
        used.isEmpty()
            ? 0
            : (double) (used.get((used.size() - 1) / 2) + used.get(used.size() / 2)) / 2;
    return median > 0 ? (double) used.getLast() / median : 0;
  }

  private List<Long> cpuNanosByNode(Usage earlier) {
    List<Long> used = new ArrayList<>();
    for (Map.Entry<String, NodeInfo> before : earlier.nodes.entrySet()) {
      NodeInfo now = nodes.get(before.getKey());
      if (now == null || now.processId() != before.getValue().processId()) {
        return List.of();
      }
      used.add(now.cpuNanos() - before.getValue().cpuNanos());
    }
    return nodes.size() == earlier.nodes.size() ? used : List.of();
  }
}
