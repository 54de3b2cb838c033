package dev.dunlin.serve.fanout;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.FilterMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link SharedFeed}s. A relation usually has one. A subscriber that resumes from before
 * what that has kept starts another, which later ones join, and which retires once it has caught
 * up.
 */
public final class SharedFeeds {
  /**
   * A subscriber waits for a feed that is this many versions behind it, but not for one further.
   */
  static final long BEHIND_VERSIONS_MAX = 128;

  /** Idle subscribers hear of progress when their feed does, so this spreads them over time. */
  private static final long SOURCE_PROGRESS_MILLIS = 50;

  /** Subscriptions of one kind get the same changes and errors. */
  public record Kind(
      RelationId origin,
      String name,
      List<Field> fields,
      List<Integer> key,
      boolean hidesFailedRows) {
    public static Kind of(Relation relation, boolean hidesFailedRows) {
      return new Kind(
          relation.origin(),
          relation.name(),
          relation.fields(),
          relation.key().orElse(List.of()),
          hidesFailedRows);
    }

    Batch noRows() {
      return Batch.empty(fields.stream().map(Field::type).toList());
    }
  }

  final FilterMemory keptMemory;
  final FilterMemory waitingMemory;

  /** It counts each source already. A feed counts its taps in place of that. */
  final LongAdder subscriberCount;

  private final LongSupplier nanoClock;
  private final Map<Kind, List<SharedFeed>> feeds = new HashMap<>();

  public SharedFeeds(Memory memory, LongAdder subscriberCount, LongSupplier nanoClock) {
    keptMemory = new FilterMemory(memory.of(MemoryUse.SHARED_FEEDS));
    waitingMemory = new FilterMemory(memory.of(MemoryUse.TAPS));
    this.subscriberCount = subscriberCount;
    this.nanoClock = nanoClock;
  }

  long nanoTime() {
    return nanoClock.getAsLong();
  }

  /** Null if no feed can give all after that version soon. */
  @Nullable Tap join(Kind kind, long after, Function<SharedFeed, @Nullable Tap> joining) {
    while (true) {
      SharedFeed feed = best(kind, after);
      Tap tap = feed == null ? null : joining.apply(feed);
      if (feed == null || tap != null) {
        return tap;
      }
    }
  }

  /**
   * The same, but it starts a feed if there is none. A crowd that comes at once starts only one.
   */
  Tap joinOrStart(
      Kind kind,
      long after,
      Function<SharedFeed, @Nullable Tap> joining,
      Supplier<SharedFeed> starting) {
    while (true) {
      Tap tap = join(kind, after, joining);
      if (tap != null) {
        return tap;
      }
      synchronized (this) {
        if (best(kind, after) == null) {
          return start(starting.get(), joining);
        }
      }
    }
  }

  synchronized Tap start(SharedFeed feed, Function<SharedFeed, @Nullable Tap> joining) {
    Tap first = requireNonNull(joining.apply(feed));
    feeds.computeIfAbsent(feed.kind, _ -> new ArrayList<>()).add(feed);
    subscriberCount.decrement();
    feed.source.reportProgressEvery(SOURCE_PROGRESS_MILLIS);
    Thread.ofVirtual().name("shared feed").start(() -> pump(feed));
    return first;
  }

  /** Call it once the feed has no taps. */
  void close(SharedFeed feed) {
    synchronized (this) {
      List<SharedFeed> same = requireNonNull(feeds.get(feed.kind));
      same.remove(feed);
      if (same.isEmpty()) {
        feeds.remove(feed.kind);
      }
    }
    subscriberCount.increment();
    feed.source.close();
  }

  private synchronized @Nullable SharedFeed best(Kind kind, long after) {
    return feeds.getOrDefault(kind, List.of()).stream()
        .filter(feed -> feed.canGiveAllAfter(after) && after - feed.last() <= BEHIND_VERSIONS_MAX)
        .max(
            Comparator.<SharedFeed>comparingLong(feed -> Math.min(feed.last(), after))
                .thenComparingInt(SharedFeed::tapCount))
        .orElse(null);
  }

  private void pump(SharedFeed feed) {
    try {
      while (feed.tapCount() > 0) {
        long before = feed.last();
        Changes changes = feed.source.next().join();
        feed.accept(changes);
        if (changes.complete() && retires(feed, before)) {
          return;
        }
      }
    } catch (CompletionException failure) {
      feed.fail(
          failure.getCause() instanceof RuntimeException cause ? SqlException.of(cause) : failure);
    } catch (RuntimeException failure) {
      feed.fail(SqlException.of(failure));
    }
  }

  /**
   * Two feeds that have caught up take turns to be ahead, so this goes by the version before its
   * newest. The one with fewer taps gives way.
   */
  private synchronized boolean retires(SharedFeed feed, long before) {
    boolean isNeedless =
        feeds.getOrDefault(feed.kind, List.of()).stream()
            .anyMatch(other ->
                !other.equals(feed)
                    && other.canGiveAllAfter(before)
                    && other.last() >= before
                    && other.tapCount() >= feed.tapCount());
    if (isNeedless) {
      feed.retire();
    }
    return isNeedless;
  }
}
