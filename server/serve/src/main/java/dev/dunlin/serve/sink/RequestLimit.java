package dev.dunlin.serve.sink;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;

/** What the tries of a webhook's writer have learned from requests that were too large. */
public final class RequestLimit {
  private long bytesWanted = Long.MAX_VALUE;

  /** The version that the last such request had alone, or 0. */
  private long loneVersion;

  void noteRefusal(long bytes, long version) {
    bytesWanted = Math.min(bytesWanted, bytes) / 4;
    loneVersion = version;
  }

  /** Whether a request of this size is to end with the version that it is in. */
  boolean isFull(long bytes) {
    return bytes > bytesWanted;
  }

  /** Whether the sink is stuck at a version, and its operator has since accepted a gap. */
  boolean isToSkip(long after, Connector sink) {
    return after < loneVersion
        && loneVersion <= sink.option(Option.ACCEPT_GAP).map(Long::parseLong).orElse(0L);
  }
}
