package dev.dunlin.log;

/**
 * A node's logical clock, by which a leader tells what it sent after a question came. A moment ends
 * at the latest when something is sent whose answer will be a {@link LeadProof}.
 */
final class Moments {
  private long present = 1;

  long present() {
    return present;
  }

  /** Ends the present moment, and gives it. */
  long end() {
    return present++;
  }
}
