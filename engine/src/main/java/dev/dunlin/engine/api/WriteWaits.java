package dev.dunlin.engine.api;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * What a node's unanswered writes have waited for. They are sampled several times a second, so a
 * write costs nothing here, and a wait shows before it ends. Any thread may call.
 */
public final class WriteWaits {
  /** An unanswered write waits for exactly one of these. */
  public enum Cause {
    /** The cluster is not live, or a guest has no session. */
    OUTAGE,
    /** Some owner's recent changes fill its memory. */
    MEMORY,
    /** The fullest disk has too little room for more. */
    DISK,
    /** This node's earlier writes have yet to reach the views. */
    BACKLOG,
    /** A write that was given up is still on its way. */
    EARLIER_WRITE,
    /** A guest has asked its host for the newest definitions. */
    HOST,
    /** A large write holds its keys. */
    HELD_KEYS,
    TRIAL,
    /** It is on the write route. */
    EPOCH,
    /** Its shards are logging and applying its pieces. */
    SHARDS,
    COMMIT,
    /** It is saved, and this node has yet to show that it reaches a majority. */
    MAJORITY;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Cause, Long> millis = new EnumMap<>(Cause.class);

  public synchronized void add(Cause cause, long writeMillis) {
    millis.merge(cause, writeMillis, Long::sum);
  }

  /** Summed over all writes. */
  public synchronized long millis(Cause cause) {
    return millis.getOrDefault(cause, 0L);
  }
}
