package dev.dunlin.engine.api;

import java.time.Duration;

/**
 * The least time for which a node's shards keep what is no part of any table or view.
 *
 * @param writes how long a repeat of a write gets the first one's answer
 * @param changes how far back a subscriber can resume
 */
public record Lifetimes(Duration writes, Duration changes) {
  public static final Lifetimes DEFAULT = new Lifetimes(Duration.ofDays(1), Duration.ofHours(1));
}
