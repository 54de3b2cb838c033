package dev.dunlin.engine.replica.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.segment.SegmentManifest;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens local shards from their checkpoints, and first the catalog history, whose rules say what
 * rows mean.
 */
final class Loader {
  /** Hears how a load ended, on the event loop. */
  interface Listener {
    void loaded(LocalShard localShard);

    /** A later cut is needed than the one it has, or than the checkpoints can still give. */
    void overtaken(LocalShard localShard);
  }

  private static final long TURN_CHECK_MILLIS = 5;

  /** A read may wait for files that are still being copied, and others then take their turns. */
  private static final long TURN_MILLIS_MAX = 2_000;

  private final CatalogHistory catalogHistory;
  private final Planning planning;
  private final Archive archive;
  private final Loop eventLoop;
  private final Listener listener;

  /** The local shard whose control records are being read, and since when. */
  private @Nullable LocalShard reading;

  private long readingSinceMillis;

  Loader(
      CatalogHistory catalogHistory,
      Planning planning,
      Archive archive,
      Loop eventLoop,
      Listener listener) {
    this.catalogHistory = catalogHistory;
    this.planning = planning;
    this.archive = archive;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  /**
   * Brings the catalog history past a completed checkpoint, and an owned local shard up to it
   * unless it is there already. A migration replica is opened once, and then runs on from its
   * owner's steps.
   */
  void loadTo(LocalShard localShard, long cut) {
    localShard.loadTarget = Math.max(localShard.loadTarget, cut);
    if (localShard.loading) {
      return;
    }
    long target = localShard.loadTarget;
    if (catalogHistory.current() <= target) {
      loadNotices(localShard, target);
    } else if (localShard.isOwned
        ? localShard.finished() >= target
        : !localShard.isMigrating || localShard.hasRun()) {
      localShard.hasCaughtUp = true;
      listener.loaded(localShard);
    } else if (localShard.hasRun()) {
      listener.overtaken(localShard);
    } else {
      // If the rules are forgotten, a later cut is safe, and will be asked for.
      catalogHistory
          .rulesAt(target)
          .ifPresent(epochCatalog -> open(localShard, target, epochCatalog));
    }
  }

  /**
   * Gives the files of a completed checkpoint on the event loop, unless they or the local shard are
   * gone.
   */
  void open(LocalShard localShard, long cut, Sieve sieve, Consumer<SegmentManifest> take) {
    archive.open(
        localShard.id(), cut, sieve, new Reading<>(localShard, take, Loader::release, () -> {}));
  }

  /**
   * Every shard has the same control records, which may be large. So they are read for one at a
   * time.
   */
  private void loadNotices(LocalShard localShard, long cut) {
    localShard.loading = true;
    if (planning.isBusy()
        || (reading != null
            && !reading.abandoned
            && eventLoop.nowMillis() - readingSinceMillis < TURN_MILLIS_MAX)) {
      eventLoop.schedule(
          TURN_CHECK_MILLIS,
          () -> {
            if (!localShard.abandoned) {
              goOn(localShard);
            }
          });
      return;
    }
    reading = localShard;
    readingSinceMillis = eventLoop.nowMillis();
    archive.read(
        localShard.id(),
        cut,
        CatalogHistory::isOfNotices,
        new Reading<>(
            localShard,
            notices -> catchUp(localShard, notices, cut),
            _ -> {},
            () -> listener.overtaken(localShard)));
  }

  private void catchUp(LocalShard localShard, SortedMap<Long, List<Batch>> notices, long cut) {
    reading = null;
    planning.catchUp(
        notices,
        cut,
        () -> {
          if (!localShard.abandoned) {
            goOn(localShard);
          }
        });
  }

  private void open(LocalShard localShard, long cut, EpochCatalog epochCatalog) {
    localShard.loading = true;
    archive.open(
        localShard.id(),
        cut,
        localShard.sieve(epochCatalog),
        new Reading<>(
            localShard,
            manifest ->
                localShard
                    .worker()
                    .open(
                        manifest,
                        epochCatalog,
                        () -> {
                          localShard.loaded(cut);
                          goOn(localShard);
                        }),
            Loader::release,
            () -> listener.overtaken(localShard)));
  }

  private void goOn(LocalShard localShard) {
    localShard.loading = false;
    loadTo(localShard, localShard.loadTarget);
  }

  private static void release(SegmentManifest manifest) {
    manifest.release().run();
  }

  /**
   * Hands an outcome to the event loop, which discards it if the local shard has been abandoned.
   */
  private final class Reading<T> implements Checkpoints.Reader<T> {
    private final LocalShard localShard;
    private final Consumer<T> take;
    private final Consumer<T> discard;
    private final Runnable ifGone;

    Reading(LocalShard localShard, Consumer<T> take, Consumer<T> discard, Runnable ifGone) {
      this.localShard = localShard;
      this.take = take;
      this.discard = discard;
      this.ifGone = ifGone;
    }

    @Override
    public void done(T outcome) {
      eventLoop.execute(() -> (localShard.abandoned ? discard : take).accept(outcome));
    }

    @Override
    public void gone() {
      eventLoop.execute(() -> {
        if (!localShard.abandoned) {
          ifGone.run();
        }
      });
    }

    @Override
    public boolean isCancelled() {
      return localShard.abandoned;
    }
  }
}
