package dev.dunlin.bench.load;

import dev.dunlin.bench.check.ChangeRecord;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers. Each has a thread that notes when each version came, and records it if it is to
 * be checked.
 */
public final class Audience {
  private static final Duration POLL = Duration.ofMillis(10);

  private final List<Arrivals> arrivals = new ArrayList<>();
  private final List<Arrivals> touched = new ArrayList<>();
  private final List<Arrivals> untouched = new ArrayList<>();
  private volatile @Nullable String failure;

  /** Follows until the subscription ends. */
  public void add(Subscriber subscriber, Optional<ChangeRecord> record, boolean stormsTouch) {
    Arrivals times = new Arrivals();
    (stormsTouch ? touched : untouched).add(times);
    arrivals.add(times);
    Thread.ofVirtual().name("subscriber").start(() -> follow(subscriber, record, times));
  }

  /** The position from which every subscriber has every version. */
  public long firstCommonVersion() {
    return arrivals.stream().mapToLong(Arrivals::first).max().orElseThrow();
  }

  /**
   * Waits until all hold a version, for as long as they keep moving. Gives the reason if they never
   * will.
   */
  public Optional<String> await(long version) throws InterruptedException {
    Patience patience = new Patience();
    while (failure == null && slowestVersion() < version) {
      if (patience.hasRunOut(
          arrivals.stream().mapToLong(one -> Math.min(version, one.last())).sum())) {
        failure = "a subscriber is stuck at version " + slowestVersion() + ", and needs " + version;
      }
      Thread.sleep(POLL);
    }
    return failure();
  }

  long slowestVersion() {
    return arrivals.stream().mapToLong(Arrivals::last).min().orElseThrow();
  }

  List<Arrivals> arrivals() {
    return arrivals;
  }

  /** Of the views that storms touch, or of the others. */
  List<Arrivals> arrivals(boolean stormsTouch) {
    return stormsTouch ? touched : untouched;
  }

  Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  private void follow(Subscriber subscriber, Optional<ChangeRecord> record, Arrivals times) {
    try {
      while (true) {
        Changes changes = subscriber.next();
        long atNanos = System.nanoTime();
        if (record.isPresent()) {
          record.get().add(changes);
        }
        times.add(changes.version(), atNanos);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = "the subscriber of " + subscriber.relation().name() + " failed: " + e.getMessage();
    }
  }
}
