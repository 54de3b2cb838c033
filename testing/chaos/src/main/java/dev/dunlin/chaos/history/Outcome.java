package dev.dunlin.chaos.history;

import dev.dunlin.core.SqlState;

/** How a write ended, as its client can tell. */
public enum Outcome {
  SAVED,
  REFUSED,
  UNKNOWN;

  public static Outcome ofFailure(String state) {
    return state.equals(SqlState.OUTCOME_UNKNOWN) || isLostConnection(state) ? UNKNOWN : REFUSED;
  }

  public static boolean isLostConnection(String state) {
    return state.startsWith("08") && !state.equals(SqlState.PROTOCOL_VIOLATION);
  }

  /** Whether the documents allow this error for a good request, in a cluster with faults. */
  public static boolean isPassing(String state) {
    return state.startsWith("53")
        || state.equals(SqlState.UNAVAILABLE)
        || ofFailure(state) == UNKNOWN;
  }
}
