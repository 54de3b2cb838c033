package dev.dunlin.cli;

import java.util.logging.LogManager;

/** The JDK closes the log as soon as a signal comes, and a node's hand-over begins only then. */
public final class LastingLogs extends LogManager {
  @Override
  public void reset() {}
}
