package dev.dunlin.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Measures the nodes at each minute of an hour-six run, to give its {@link SteadyState}. */
final class MinuteWatch {
  private static final int MINUTES_TO_FILL = 3;
  private static final int LAST_MINUTES = 3;

  private final Duration minute;
  private final Supplier<CompletableFuture<Usage>> measure;
  private final List<CompletableFuture<Usage>> usages = new ArrayList<>();

  MinuteWatch(Duration minute, Supplier<CompletableFuture<Usage>> measure) {
    this.minute = minute;
    this.measure = measure;
  }

  Duration minute() {
    return minute;
  }

  /** All inputs up to this time since the start have been offered. */
  void advanceTo(long offeredNanos) {
    while (offeredNanos >= usages.size() * minute.toNanos()) {
      usages.add(measure.get());
    }
  }

  SteadyState finish(Timeline timeline, List<Arrivals> subscribers) {
    int whole = usages.size() - 1;
    return new SteadyState(
        IntStream.range(0, whole).mapToObj(i -> span(i, i + 1, timeline, subscribers)).toList(),
        whole >= MINUTES_TO_FILL + LAST_MINUTES
            ? Optional.of(span(whole - LAST_MINUTES, whole, timeline, subscribers))
            : Optional.empty());
  }

  private SteadyState.Span span(int first, int end, Timeline timeline, List<Arrivals> subscribers) {
    Duration from = minute.multipliedBy(first);
    Duration until = minute.multipliedBy(end);
    Timeline.Freshness freshness =
        timeline.freshness(subscribers, System.nanoTime(), from.toNanos(), until.toNanos());
    Usage before = usages.get(first).join();
    Usage after = usages.get(end).join();
    long saved = after.rowsSaved() - before.rowsSaved();
    return new SteadyState.Span(
        from,
        until,
        freshness.revisions(),
        freshness.newEvents(),
        saved == 0 ? 0 : (double) after.cpuNanosSince(before) / 1000 / (double) saved);
  }
}
