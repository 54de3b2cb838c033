package dev.dunlin.serve.fanout;

import com.carrotsearch.hppc.IntHashSet;
import dev.dunlin.core.Changes;
import dev.dunlin.rows.room.FilterMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's place on a {@link SharedFeed}, and the rows that wait for it. The feed's lock
 * guards it.
 *
 * <p>Its reader is given a version only once all of it is here. So the feed can let go of a tap at
 * any moment, and the subscriber can go on elsewhere after the last version that it has read.
 */
final class Tap {
  /** Why a feed gives a tap nothing more. */
  sealed interface End {}

  /** The subscriber is to join a feed again, which may be the same. */
  record Moved() implements End {}

  /** More has come than it may hold. The subscriber is to read at its own pace. */
  record Overflowed() implements End {}

  /** A subscription of its own would have failed alike. */
  record Failed(RuntimeException reason) implements End {}

  private static final long WAITING_BYTES_MAX = 4 << 20;
  private static final int SPARE_KEYS = 64;

  final SharedFeed feed;
  final Selection selection;

  /** Hashes, of which none is ever taken out: see {@link #watchesTooMany}. */
  final IntHashSet watchedKeys;

  private final int watchedKeysMax;
  private final FilterMemory.Share memory;

  /** The subscriber has, or will have once it has read {@link #whole}, all up to this version. */
  long through;

  /** The parts of a version whose last is yet to come. */
  private final List<Changes> begun = new ArrayList<>();

  private final Deque<Changes> whole = new ArrayDeque<>(2);

  /** Set while the subscriber waits, which it does only if nothing is whole. */
  @Nullable CompletableFuture<Changes> reader;

  long waitsSinceNanos;
  @Nullable End end;

  Tap(
      SharedFeed feed,
      Selection selection,
      long after,
      IntHashSet watchedKeys,
      FilterMemory.Share memory) {
    this.feed = feed;
    this.selection = selection;
    this.watchedKeys = watchedKeys;
    this.memory = memory;
    through = after;
    watchedKeysMax = 2 * watchedKeys.size() + SPARE_KEYS;
  }

  /** Says false if there is no room. */
  boolean add(Changes part) {
    long bytes = IndexedChanges.bytesOf(part);
    if (memory.heldBytes() + bytes > WAITING_BYTES_MAX || !memory.tryAdd(bytes)) {
      return false;
    }
    begun.add(part);
    return true;
  }

  /** All of a version has been added. {@code progress} says so, unless the last part does. */
  void finish(Changes progress) {
    if (begun.isEmpty() || !begun.getLast().complete()) {
      begun.add(progress);
    }
    whole.addAll(begun);
    begun.clear();
    through = progress.version();
  }

  boolean hasBegun() {
    return !begun.isEmpty();
  }

  void dropBegun() {
    begun.forEach(this::release);
    begun.clear();
  }

  boolean hasWhole() {
    return !whole.isEmpty();
  }

  Changes take() {
    Changes part = whole.remove();
    release(part);
    return part;
  }

  /**
   * Only the subscriber knows which of the watched keys it still shows. So once they have doubled,
   * it joins again with just those.
   */
  boolean watchesTooMany() {
    return watchedKeys.size() > watchedKeysMax;
  }

  void clear() {
    begun.clear();
    whole.clear();
    memory.close();
  }

  private void release(Changes part) {
    if (!part.rows().isEmpty()) {
      memory.add(-IndexedChanges.bytesOf(part));
    }
  }
}
