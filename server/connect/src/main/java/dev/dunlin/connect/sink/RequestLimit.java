package dev.dunlin.connect.sink;

import dev.dunlin.plan.connect.Connector;

/** What the tries of a webhook's writer have learned from requests that were too large. */
public final class RequestLimit {
  private long bytesWanted = Long.MAX_VALUE;

  /** The version that the last such request had alone, or 0. */
  private long loneVersion;

  /** Like {@link #loneVersion}, but a snapshot counts too. */
  private long indivisibleVersion;

  void noteRefusal(long bytes, long onlyVersion, boolean isSnapshot) {
    bytesWanted = Math.min(bytesWanted, bytes) / 4;
    loneVersion = isSnapshot ? 0 : onlyVersion;
    indivisibleVersion = onlyVersion;
  }

  void noteDelivery(long bytes, long lastVersion) {
    if (indivisibleVersion > 0 && lastVersion >= indivisibleVersion) {
      // That version caused the refusals, so they say nothing about later requests.
      bytesWanted = Long.MAX_VALUE;
      indivisibleVersion = 0;
    }
    // Half leaves room for the version that ends a request.
    bytesWanted = Math.max(bytesWanted, bytes / 2);
  }

  /** Whether a request of this size is to end with the version that it is in. */
  boolean isFull(long bytes) {
    return bytes > bytesWanted;
  }

  /** Whether the sink is stuck at a version, and its operator has since accepted a gap. */
  boolean isToSkip(long after, Connector sink) {
    return after < loneVersion && loneVersion <= SinkStatements.acceptedGapEnd(sink);
  }
}
