package dev.dunlin.bench.churn;

import java.util.Locale;

/** When in a replace some nodes are killed. */
public enum Phase {
  /** A few milliseconds after the statement was sent. Its author's node is among the killed. */
  LOGGED,

  /** Once a node lists the build. */
  BUILDING,

  /** Once a node lists the new query version, which it does before it has any result of it. */
  SWITCHING,

  /** Once the statement has returned. */
  AFTER;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
