package dev.dunlin.engine;

/**
 * Kinds of message that should not wait behind each other. A network may carry each on a connection
 * of its own.
 */
public enum TrafficClass {
  /** Heartbeats and votes. They are small, and a late one is taken for a failure. */
  CONTROL,
  /** Log records and exchange messages, which acknowledgments and results wait for. */
  DATA,
  /** Checkpoint files. */
  BULK;

  /** The lane of a message that an engine has sent. */
  public static TrafficClass of(byte[] message) {
    return switch (Envelope.of(message)) {
      case MEMBERSHIP -> CONTROL;
      case LOG,
          TREE,
          ROUTED,
          BROADCAST,
          SHADOW,
          DISK_ROOM,
          ROLL_CALL,
          HOSTING,
          TO_STAND_IN,
          FROM_STAND_IN ->
          DATA;
      case CHECKPOINT -> BULK;
    };
  }
}
