package dev.dunlin.bench.load;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * How an hour-six run went over time.
 *
 * @param minutes each whole minute from the start. In a scaled run they are shorter
 * @param lastThree the last three of them together, if the table was full in all three
 */
public record SteadyState(List<Span> minutes, Optional<Span> lastThree) {
  /**
   * The figures of the inputs that were planned between two times since the start.
   *
   * @param cpuMicros the nodes' CPU time for each saved event, or 0 if a node came or went
   */
  public record Span(
      Duration from, Duration until, Waits revisions, Waits newEvents, double cpuMicros) {
    public double p99() {
      return Math.max(revisions.p99(), newEvents.p99());
    }
  }

  /** The code is compiled by then, and the table still fills. */
  public Optional<Span> second() {
    return minutes.stream().skip(1).findFirst();
  }

  /** By p99. The first minute is left out, as the warm-up of new processes. */
  public Optional<Span> worst() {
    return minutes.stream().skip(1).max(Comparator.comparingDouble(Span::p99));
  }

  /** An event's CPU time in the last three minutes over that in the second, or 0 if unknown. */
  public double cpuGrowth() {
    double early = second().map(Span::cpuMicros).orElse(0.0);
    return early == 0 ? 0 : lastThree.map(Span::cpuMicros).orElse(0.0) / early;
  }
}
