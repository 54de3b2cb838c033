package dev.dunlin.log;

/** The log can't be used without risk to saved inputs, so the node must stop. */
public final class UnusableLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnusableLogException(String message) {
    super(message);
  }
}
