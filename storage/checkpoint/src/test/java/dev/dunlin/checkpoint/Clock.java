package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time. Tasks run in the order of their times, and then in the order given. */
final class Clock {
  private record Event(long atMillis, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
  private long nowMillis;
  private long order;

  long nowMillis() {
    return nowMillis;
  }

  void after(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, order++, task));
  }

  void run(long millis) {
    long end = nowMillis + millis;
    for (long count = 0; !events.isEmpty() && events.peek().atMillis() <= end; count++) {
      assertThat(count).as("tasks without a rest").isLessThan(5_000_000);
      Event event = events.remove();
      nowMillis = event.atMillis();
      event.task().run();
    }
    nowMillis = end;
  }

  void runUntil(String what, BooleanSupplier condition) {
    for (int step = 0; step < 60_000 && !condition.getAsBoolean(); step++) {
      run(10);
    }
    assertThat(condition.getAsBoolean()).as(what).isTrue();
  }
}
