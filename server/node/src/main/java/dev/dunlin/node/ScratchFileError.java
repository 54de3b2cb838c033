package dev.dunlin.node;

/**
 * A scratch file could not be written or read back. The disk is not to be trusted, so the node
 * stops.
 */
final class ScratchFileError extends Error {
  private static final long serialVersionUID = 1;

  ScratchFileError(String why) {
    super(why);
  }
}
