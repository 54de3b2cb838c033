package dev.dunlin.serve.fanout;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that gives at least the rows of a {@link Selection}, and takes them from a {@link
 * SharedFeed} whenever it can. It changes between two states, and only between versions:
 *
 * <pre>
 * alone    it has a subscription of its own: until its first version, and after its tap overflowed
 * tapped   it reads from a feed, which its own subscription has become if there was no other
 * </pre>
 *
 * <p>Either way it gives what a subscription of its own would, without some rows and some progress.
 * One thread calls all its methods. Changes that are incomplete and have no rows mean nothing.
 */
public final class SharingSubscription implements Subscription {
  /** After an overflow, it tries this often to join a feed again. */
  private static final long JOIN_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What it needs from its session. */
  public interface Host {
    /** Opens a subscription of its own, which begins as the client has asked. */
    Subscription open();

    Subscription resume(long after);

    /**
     * Whether this node has been through a version that a client names. Only the engine can judge
     * any other.
     */
    boolean hasPassed(long version);

    /** The relation's query version in that version, or an earlier one. */
    int queryVersionAt(long version);

    /** The keys of the rows that the client has, if a replace could take one out of its WHERE. */
    Collection<List<@Nullable Object>> shownKeys();
  }

  private final SharedFeeds feeds;
  private final SharedFeeds.Kind kind;
  private final Selection selection;
  private final Host host;

  // One of these two is set, once it has begun.
  private @Nullable Subscription own;
  private @Nullable Tap tap;

  /**
   * The last version that {@link #own} has given. Empty while it is within one, or has had none.
   */
  private volatile OptionalLong ownVersion = OptionalLong.empty();

  private long skippedThrough;

  /** Progress to the version of a shared lookup, which it has yet to give. */
  private @Nullable Changes first;

  private long progressGapMillis;

  /** When its tap overflowed, or it last tried to join a feed after that. */
  private OptionalLong triedAtNanos = OptionalLong.empty();

  /** Call one of the two methods that begin it. */
  public SharingSubscription(
      SharedFeeds feeds, SharedFeeds.Kind kind, Selection selection, Host host) {
    this.feeds = feeds;
    this.kind = kind;
    this.selection = selection;
    this.host = host;
  }

  /** Begins as the client has asked. */
  public void begin(OptionalLong after) {
    if (after.isPresent() && host.hasPassed(after.getAsLong())) {
      tap = tapAfter(after.getAsLong());
    } else {
      own = host.open();
    }
  }

  /** Begins with progress to the version that {@link SharedLookups#readShared} has given. */
  public void beginAt(Changes snapshot) {
    tap = tapAfter(snapshot.version());
    first = Changes.progress(snapshot.version(), snapshot.queryVersion(), kind.noRows());
  }

  /** The client has got a later version than the first in another way. */
  public void skipThrough(long version) {
    skippedThrough = version;
  }

  @Override
  public CompletableFuture<Changes> next() {
    Changes owed = first;
    if (owed != null) {
      first = null;
      return CompletableFuture.completedFuture(owed);
    }
    if (tap == null) {
      ownVersion.ifPresent(this::share);
    } else {
      switch (tap.feed.endOf(tap)) {
        case null -> {}
        case Tap.Failed failed -> {
          return CompletableFuture.failedFuture(failed.reason());
        }
        case Tap.Moved _ -> leave(tap, tapAfter(tap.through));
        case Tap.Overflowed _ -> goAlone(tap);
      }
    }
    if (tap != null) {
      return tap.feed.next(tap);
    }
    ownVersion = OptionalLong.empty();
    return requireNonNull(own)
        .next()
        .thenApply(changes -> {
          if (changes.complete()) {
            ownVersion = OptionalLong.of(changes.version());
          }
          return changes;
        });
  }

  @Override
  public void reportProgressEvery(long millis) {
    progressGapMillis = millis;
    if (own != null) {
      own.reportProgressEvery(millis);
    }
  }

  @Override
  public void hideFailedRows() {
    throw new IllegalStateException("the host hides failed rows, in all that it opens");
  }

  @Override
  public void close() {
    if (tap != null) {
      tap.feed.leave(tap);
    } else if (own != null) {
      own.close();
    }
  }

  private void share(long version) {
    Subscription alone = requireNonNull(own);
    long after = Math.max(version, skippedThrough);
    if (triedAtNanos.isEmpty()) {
      // After a slow lookup, a feed from its own version would be too far behind for others to
      // join.
      boolean isNear = after - version < SharedFeeds.BEHIND_VERSIONS_MAX / 2;
      tap =
          isNear
              ? feeds.joinOrStart(
                  kind, after, feed -> join(feed, after), () -> feed(alone, version))
              : tapAfter(after);
    } else if (feeds.nanoTime() - triedAtNanos.getAsLong() >= JOIN_GAP_NANOS) {
      // It starts no feed: that would run ahead of a reader that is catching up, and overflow
      // again.
      triedAtNanos = OptionalLong.of(feeds.nanoTime());
      tap = feeds.join(kind, after, feed -> join(feed, after));
    }
    if (tap != null) {
      own = null;
      if (!tap.feed.source.equals(alone)) {
        alone.close();
      }
    }
  }

  private Tap tapAfter(long version) {
    return feeds.joinOrStart(
        kind, version, feed -> join(feed, version), () -> feed(host.resume(version), version));
  }

  private void goAlone(Tap overflowed) {
    own = host.resume(overflowed.through);
    own.reportProgressEvery(progressGapMillis);
    ownVersion = OptionalLong.empty();
    triedAtNanos = OptionalLong.of(feeds.nanoTime());
    leave(overflowed, null);
  }

  /** The old feed may be all that keeps the relation's changes, so it is left last. */
  private void leave(Tap old, @Nullable Tap next) {
    tap = next;
    old.feed.leave(old);
  }

  private SharedFeed feed(Subscription source, long after) {
    return new SharedFeed(feeds, kind, source, after, host.queryVersionAt(after));
  }

  private @Nullable Tap join(SharedFeed feed, long after) {
    return feed.join(selection, after, host.shownKeys());
  }
}
