package dev.dunlin.bench.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;

/** Causes the faults of a run, or knows when somebody else did. */
public interface FaultSource {
  /**
   * From this time of day, in Unix milliseconds, until the next mark, the named event was in force.
   *
   * @param busiestOverMean the most CPU time that a node used meanwhile, or 0 if it was not
   *     measured
   */
  record Mark(long atMillis, String event, double busiestOverMean) {
    public Mark(long atMillis, String event) {
      this(atMillis, event, 0);
    }
  }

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

  /**
   * Call when {@link #isDone}. It starts the events that need another load, if there are some, and
   * gives the part of the first rate that they need.
   */
  default OptionalDouble startMore(Duration warmUp) {
    return OptionalDouble.empty();
  }

  /** Call after the load. The marks are in the order of their times. */
  List<Mark> finish() throws IOException, InterruptedException;
}
