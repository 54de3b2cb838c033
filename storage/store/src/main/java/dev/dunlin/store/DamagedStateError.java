package dev.dunlin.store;

/**
 * Cold state could not be read back. It is an error, and no exception, so that nothing turns it
 * into a rejected write or a failed read and goes on: the node stops, and its shards are loaded
 * again from their checkpoints.
 */
public final class DamagedStateError extends Error {
  private static final long serialVersionUID = 1;

  public DamagedStateError(String why) {
    super(why);
  }
}
