package dev.dunlin.serve.fanout;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.rows.room.FilterMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a relation, whose rows go to the {@link Tap}s that select them. It keeps its
 * newest changes, so a tap can join after any version from {@link #base} on.
 *
 * <p>A version costs it a look at each row, and a copy of those that a tap gets. It touches a tap
 * that gets none only when that is due to hear of progress. It never waits for a tap.
 */
final class SharedFeed {
  /** Clients are promised progress every 1 to 3 s, and an idle cluster has a version a second. */
  static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** Long enough for the subscribers of a dead node to notice, and to come here. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Kept(IndexedChanges part, long atNanos) {}

  final SharedFeeds.Kind kind;
  final Subscription source;
  private final SharedFeeds feeds;
  private final Batch noRows;
  private final TapIndex index;
  private final Deque<Kept> kept = new ArrayDeque<>();
  private final FilterMemory.Share keptMemory;

  /** The taps that have parts of the version that is coming. */
  private final Set<Tap> begun = new LinkedHashSet<>();

  /** The taps whose readers wait, the longest first. */
  private final SequencedSet<Tap> waiting = new LinkedHashSet<>();

  /** Completions of readers' futures. They run the readers' code, so they wait for the unlock. */
  private List<Runnable> wakes = new ArrayList<>();

  /** All changes after this version are kept. */
  private volatile long base;

  /** The last version of which all has come, and its query version. */
  private volatile long last;

  private int queryVersion;

  /** Also those that have ended: the source keeps the relation's changes until they have moved. */
  private final Set<Tap> taps = new LinkedHashSet<>();

  private volatile int tapCount;
  private volatile boolean isOpen = true;

  /** {@code source} gives the versions after {@code after}, in which the query version was that. */
  SharedFeed(
      SharedFeeds feeds, SharedFeeds.Kind kind, Subscription source, long after, int queryVersion) {
    this.feeds = feeds;
    this.kind = kind;
    this.source = source;
    this.queryVersion = queryVersion;
    base = after;
    last = after;
    noRows = kind.noRows();
    index = new TapIndex(kind.key());
    keptMemory = feeds.keptMemory.open();
  }

  long last() {
    return last;
  }

  int tapCount() {
    return tapCount;
  }

  boolean canGiveAllAfter(long version) {
    return isOpen && base <= version;
  }

  /** Null if it cannot give all after that version. {@code shown} are the subscriber's keys. */
  synchronized @Nullable Tap join(
      Selection selection, long after, Collection<List<@Nullable Object>> shown) {
    if (!canGiveAllAfter(after)) {
      return null;
    }
    IntHashSet watched = new IntHashSet(0);
    if (index.needsWatch(selection)) {
      for (List<@Nullable Object> key : shown) {
        watched.add(Selection.hashOf(key));
      }
    }
    Tap tap = new Tap(this, selection, after, watched, feeds.waitingMemory.open());
    taps.add(tap);
    tapCount = taps.size();
    feeds.subscriberCount.increment();
    index.add(tap);
    List<Kept> missed =
        kept.reversed().stream().takeWhile(each -> each.part().changes.version() > after).toList();
    for (Kept each : missed.reversed()) {
      replay(tap, each.part());
    }
    if (tap.end == null && !tap.hasBegun()) {
      finish(tap, Changes.progress(last, queryVersion, noRows));
    }
    return tap;
  }

  private void replay(Tap tap, IndexedChanges part) {
    if (tap.end == null) {
      IntArrayList rows = index.routeTo(tap, part);
      if (!rows.isEmpty() && !give(tap, part, rows)) {
        tap.dropBegun();
        detach(tap, new Tap.Overflowed());
        return;
      }
      // A part with no rows may stand for a switch, of which every subscriber is told.
      if (part.changes.complete() && (tap.hasBegun() || part.changes.rows().isEmpty())) {
        begun.remove(tap);
        finish(tap, progressAt(part.changes));
      }
    }
  }

  /** How the tap has ended, once its reader has read all that came before. */
  synchronized Tap.@Nullable End endOf(Tap tap) {
    return tap.hasWhole() ? null : tap.end;
  }

  /** If the tap ends first, the changes are incomplete and have no rows. */
  synchronized CompletableFuture<Changes> next(Tap tap) {
    if (tap.hasWhole() || tap.end != null) {
      return CompletableFuture.completedFuture(takeOrNothing(tap));
    }
    CompletableFuture<Changes> next = new CompletableFuture<>();
    tap.reader = next;
    tap.waitsSinceNanos = feeds.nanoTime();
    waiting.add(tap);
    return next;
  }

  void leave(Tap tap) {
    boolean wasLast;
    synchronized (this) {
      if (!taps.remove(tap)) {
        return;
      }
      tapCount = taps.size();
      feeds.subscriberCount.decrement();
      end(tap, new Tap.Failed(new SqlException(SqlState.CANCELED, "the subscription is closed")));
      tap.clear();
      wasLast = taps.isEmpty();
      if (wasLast) {
        stop();
      }
    }
    wake();
    if (wasLast) {
      feeds.close(this);
    }
  }

  /** Takes the source's next changes. */
  void accept(Changes changes) {
    synchronized (this) {
      if (isOpen) {
        route(changes);
      }
    }
    wake();
  }

  /** Lets go of all taps, since another feed can serve them. */
  void retire() {
    synchronized (this) {
      stop();
      index.all().forEach(tap -> end(tap, new Tap.Moved()));
    }
    wake();
  }

  /** A tap that has joined after a version which the source never reached may fare better. */
  void fail(RuntimeException reason) {
    synchronized (this) {
      stop();
      for (Tap tap : index.all()) {
        end(tap, tap.through > last ? new Tap.Moved() : new Tap.Failed(reason));
      }
    }
    wake();
  }

  private void stop() {
    isOpen = false;
    kept.clear();
    keptMemory.close();
  }

  private void route(Changes changes) {
    if (changes.queryVersion() > queryVersion + 1 && base < changes.version()) {
      refuseVersionsBefore(changes.version());
    }
    if (!changes.rows().isEmpty()) {
      IndexedChanges part = new IndexedChanges(changes);
      index
          .route(part)
          .forEach((tap, rows) -> {
            if (changes.version() > tap.through && !give(tap, part, rows)) {
              end(tap, new Tap.Overflowed());
            }
          });
      keep(part);
    }
    if (changes.complete()) {
      Changes progress = progressAt(changes);
      boolean switches = changes.queryVersion() != queryVersion;
      if (switches || (changes.rows().isEmpty() && !kept.isEmpty() && isBegun(kept.getLast()))) {
        keep(new IndexedChanges(progress));
      }
      last = changes.version();
      queryVersion = changes.queryVersion();
      List<Tap> told = switches ? index.all() : List.copyOf(begun);
      begun.clear();
      told.forEach(tap -> finish(tap, progress));
      reportProgress(progress);
    }
  }

  private static boolean isBegun(Kept newest) {
    return !newest.part().changes.complete();
  }

  /**
   * A source that has crossed several switches at once gives the difference from its own last
   * version. That is wrong for a subscriber that has had a version in between from elsewhere.
   */
  private void refuseVersionsBefore(long version) {
    index.all().stream()
        .filter(tap -> tap.through > last && tap.through < version)
        .forEach(tap -> end(tap, new Tap.Moved()));
    kept.clear();
    keptMemory.close();
    base = version;
  }

  /** Says false if the tap has no room. */
  private boolean give(Tap tap, IndexedChanges part, IntArrayList rows) {
    if (!tap.add(part.pick(rows.toArray()))) {
      return false;
    }
    index.watch(tap, part, rows);
    begun.add(tap);
    return true;
  }

  private void finish(Tap tap, Changes progress) {
    if (progress.version() > tap.through) {
      tap.finish(progress);
      if (tap.watchesTooMany()) {
        detach(tap, new Tap.Moved());
      }
      answer(tap);
    }
  }

  private void reportProgress(Changes progress) {
    long nowNanos = feeds.nanoTime();
    List<Tap> due =
        waiting.stream()
            .takeWhile(tap -> nowNanos - tap.waitsSinceNanos >= PROGRESS_NANOS)
            .toList();
    due.forEach(tap -> finish(tap, progress));
  }

  private void keep(IndexedChanges part) {
    long nowNanos = feeds.nanoTime();
    while (!kept.isEmpty() && nowNanos - kept.getFirst().atNanos() > KEPT_NANOS) {
      forgetOldest();
    }
    while (!keptMemory.tryAdd(part.bytes)) {
      if (kept.isEmpty()) {
        base = part.changes.version();
        return;
      }
      forgetOldest();
    }
    kept.add(new Kept(part, nowNanos));
  }

  private void forgetOldest() {
    IndexedChanges oldest = kept.remove().part();
    keptMemory.add(-oldest.bytes);
    base = Math.max(base, oldest.changes.version());
  }

  /** The tap has had all of its rows up to the last version, and is told so before its end. */
  private void end(Tap tap, Tap.End end) {
    if (tap.end == null) {
      tap.dropBegun();
      if (tap.through < last) {
        tap.finish(Changes.progress(last, queryVersion, noRows));
      }
      detach(tap, end);
      answer(tap);
    }
  }

  private void detach(Tap tap, Tap.End end) {
    tap.end = end;
    index.remove(tap);
    begun.remove(tap);
  }

  private void answer(Tap tap) {
    if (waiting.remove(tap)) {
      CompletableFuture<Changes> reader = requireNonNull(tap.reader);
      tap.reader = null;
      Changes changes = takeOrNothing(tap);
      wakes.add(() -> reader.complete(changes));
    }
  }

  private Changes takeOrNothing(Tap tap) {
    return tap.hasWhole()
        ? tap.take()
        : Changes.progress(tap.through, queryVersion, noRows).incomplete();
  }

  private void wake() {
    List<Runnable> due;
    synchronized (this) {
      due = wakes;
      wakes = new ArrayList<>();
    }
    due.forEach(Runnable::run);
  }

  private Changes progressAt(Changes changes) {
    return Changes.progress(changes.version(), changes.queryVersion(), noRows);
  }
}
