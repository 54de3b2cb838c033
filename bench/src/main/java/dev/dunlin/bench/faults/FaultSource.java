package dev.dunlin.bench.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Causes the faults of a run, or knows when somebody else did. */
public interface FaultSource {
  /**
   * From this time of day, in Unix milliseconds, until the next mark, the named event was in force.
   */
  record Mark(long atMillis, String event) {}

  FaultSource NONE = List::of;

  /** The warm-up begins now. */
  default void start(Duration warmUp) {}

  /** Whether it ends the load itself, with {@link #isDone}, in place of the trial's length. */
  default boolean setsLength() {
    return false;
  }

  default boolean isDone() {
    return false;
  }

  /** Call after the load. The marks are in the order of their times. */
  List<Mark> finish() throws IOException, InterruptedException;
}
