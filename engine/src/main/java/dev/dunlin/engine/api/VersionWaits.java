package dev.dunlin.engine.api;

import dev.dunlin.core.NodeId;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;

/** The longest step of each recent version, on whichever node that was. Any thread may call. */
public final class VersionWaits {
  /** Over a minute of the shortest epochs. */
  private static final int VERSIONS_MAX = 4_096;

  /** What a version can wait for. */
  public enum Step {
    /** A sync of the node's log. */
    LOG_SYNC,
    /** Its workers had all their input, and had yet to give their output. */
    WORKERS,
    /** Its event loop did not run, as in a garbage collection or for want of a core. */
    PAUSE,
    /**
     * It kept the epoch open after it had heard that another node closed it. A guest heard late of
     * the close.
     */
    CLOSE,
    /** It was the last keeper to acknowledge a shard's records. A wide log does not wait for it. */
    REPLICATION,
    /** Its rows for a route came after those of all other senders. */
    EXCHANGE;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One step on one node.
   *
   * @param route that of an exchange, or the one whose rows the workers took longest to make
   */
  public record Wait(NodeId node, Step step, OptionalInt route, long millis) {}

  /**
   * A version that all nodes have finished.
   *
   * @param finishedAt when this node finished it
   * @param millis from when this node first knew that it was closing, until then
   */
  public record Version(long number, Instant finishedAt, long millis, Wait longest) {}

  private final Deque<Version> recent = new ArrayDeque<>();
  private final Map<Step, Long> ownMillis = new EnumMap<>(Step.class);

  public synchronized void add(Version version, NodeId self) {
    if (recent.size() == VERSIONS_MAX) {
      recent.removeFirst();
    }
    recent.addLast(version);
    if (version.longest().node().equals(self)) {
      ownMillis.merge(version.longest().step(), version.longest().millis(), Long::sum);
    }
  }

  /** The oldest comes first. */
  public synchronized List<Version> recent() {
    return List.copyOf(recent);
  }

  /** The sum of this node's steps of one kind that were the longest of their versions. */
  public synchronized long ownMillis(Step step) {
    return ownMillis.getOrDefault(step, 0L);
  }
}
