package dev.dunlin.core;

/** Bytes that are not what their format says. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedException(String message) {
    super(message);
  }

  /** For what was read from outside. A broken invariant is for {@link Invariants#check}. */
  public static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new MalformedException(complaint);
    }
  }
}
