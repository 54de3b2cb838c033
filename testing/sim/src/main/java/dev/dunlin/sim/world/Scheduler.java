package dev.dunlin.sim.world;

import static dev.dunlin.core.Invariants.check;

import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time. Everything in a run is one of its events, and they run in one thread. */
public final class Scheduler {
  private record Event(long atMicros, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(atMicros, other.atMicros);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  private static final long POLL_MICROS = 10_000;

  /** A storm of messages, or a loop in which no time passes, must fail and not hang. */
  private static final long EVENTS_PER_SECOND_MAX = 3_000_000;

  private static final int NODES_FOR_EACH_ALLOWANCE = 100;

  private final Optional<Consumer<String>> trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long eventsPerSecondMax = EVENTS_PER_SECOND_MAX;
  private long nowMicros;
  private long eventCount;
  private long second;
  private long eventsInSecond;
  private long fingerprint;
  private @Nullable Throwable failure;

  public Scheduler(Optional<Consumer<String>> trace) {
    this.trace = trace;
  }

  /** Adds a line to the trace, if one is kept. */
  public void note(Supplier<String> line) {
    trace.ifPresent(out -> out.accept("%9.3f %s".formatted(nowMicros / 1e6, line.get())));
  }

  /** A large cluster has more events without being in a storm. */
  void allowFor(int nodes) {
    eventsPerSecondMax = EVENTS_PER_SECOND_MAX * Math.max(1, nodes / NODES_FOR_EACH_ALLOWANCE);
  }

  public long nowMicros() {
    return nowMicros;
  }

  public long eventCount() {
    return eventCount;
  }

  /** Ends the run with this failure, as soon as the present event is over. */
  public void abort(Throwable failure) {
    if (this.failure == null) {
      this.failure = failure;
    }
  }

  /** Events that are due together run in the order in which they were added. */
  public void after(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, task));
  }

  /** Runs events until {@code done}. Returns false if that takes longer than the limit. */
  public boolean runUntil(BooleanSupplier done, long limitMicros) {
    long deadline = nowMicros + limitMicros;
    while (!done.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.atMicros() > deadline) {
        nowMicros = deadline;
        return false;
      }
      nowMicros = events.remove().atMicros();
      trace(nowMicros);
      requireNoStorm();
      event.task().run();
      if (failure != null) {
        throw new AssertionError(failure.getMessage(), failure);
      }
    }
    return true;
  }

  /** As {@link #runUntil}, for a condition that costs too much to test after every event. */
  public boolean poll(BooleanSupplier done, long limitMicros) {
    long deadline = nowMicros + limitMicros;
    while (!done.getAsBoolean()) {
      if (nowMicros >= deadline) {
        return false;
      }
      runFor(POLL_MICROS);
    }
    return true;
  }

  public void runFor(long micros) {
    runUntil(() -> false, micros);
  }

  /** Mixes something that happened into the fingerprint. */
  public void trace(long value) {
    fingerprint = Long.rotateLeft((fingerprint ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Two runs with the same fingerprint did the same things at the same times. */
  public long fingerprint() {
    return fingerprint;
  }

  private void requireNoStorm() {
    if (nowMicros / 1_000_000 != second) {
      second = nowMicros / 1_000_000;
      eventsInSecond = 0;
    }
    check(++eventsInSecond < eventsPerSecondMax, "one second has had millions of events");
  }
}
