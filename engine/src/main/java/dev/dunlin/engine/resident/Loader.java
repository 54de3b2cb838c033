package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.segment.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens residents from their checkpoints, and first the ledger, whose rules say what rows mean. */
final class Loader {
  /** Hears how a load ended, on the hub. */
  interface Listener {
    void loaded(Resident resident);

    /** A later cut is needed than the one it has, or than the checkpoints can still give. */
    void overtaken(Resident resident);
  }

  private static final long TURN_CHECK_MILLIS = 5;

  /** A read may wait for files that are still being copied, and others then take their turns. */
  private static final long TURN_MILLIS_MAX = 2_000;

  private final Ledger ledger;
  private final Executor planning;
  private final Archive archive;
  private final Loop hub;
  private final Listener listener;

  /** What waits for the ledger that is being prepared. Empty if none is. */
  private final List<Runnable> afterPreparing = new ArrayList<>();

  /** The resident whose notices are being read, and since when. */
  private @Nullable Resident reading;

  private long readingSinceMillis;

  Loader(Ledger ledger, Executor planning, Archive archive, Loop hub, Listener listener) {
    this.ledger = ledger;
    this.planning = planning;
    this.archive = archive;
    this.hub = hub;
    this.listener = listener;
  }

  /**
   * Brings the ledger past a safe cut, and an owned resident up to it unless it is there already. A
   * shadow is opened once, and then runs on from its owner's steps.
   */
  void loadTo(Resident resident, long cut) {
    resident.loadTarget = Math.max(resident.loadTarget, cut);
    if (resident.loading) {
      return;
    }
    long target = resident.loadTarget;
    if (ledger.current() <= target) {
      loadNotices(resident, target);
    } else if (resident.isOwned
        ? resident.finished() >= target
        : !resident.isShadow || resident.hasRun()) {
      resident.hasCaughtUp = true;
      listener.loaded(resident);
    } else if (resident.hasRun()) {
      listener.overtaken(resident);
    } else {
      // If the rules are forgotten, a later cut is safe, and will be asked for.
      ledger.rulesAt(target).ifPresent(rules -> open(resident, target, rules));
    }
  }

  /** Gives the files of a safe cut on the hub, unless they or the resident are gone. */
  void open(Resident resident, long cut, Sieve sieve, Consumer<Manifest> take) {
    archive.open(
        resident.id(), cut, sieve, new Reading<>(resident, take, Loader::release, () -> {}));
  }

  /** Every shard has the same notices, which may be large. So they are read for one at a time. */
  private void loadNotices(Resident resident, long cut) {
    resident.loading = true;
    if (!afterPreparing.isEmpty()
        || (reading != null
            && !reading.abandoned
            && hub.nowMillis() - readingSinceMillis < TURN_MILLIS_MAX)) {
      hub.schedule(
          TURN_CHECK_MILLIS,
          () -> {
            if (!resident.abandoned) {
              goOn(resident);
            }
          });
      return;
    }
    reading = resident;
    readingSinceMillis = hub.nowMillis();
    archive.read(
        resident.id(),
        cut,
        Ledger::isOfNotices,
        new Reading<>(
            resident,
            notices -> catchUp(resident, notices, cut),
            _ -> {},
            () -> listener.overtaken(resident)));
  }

  /** A node that has just started follows others' logs already, so its hub must not stall. */
  private void catchUp(Resident resident, SortedMap<Long, List<Batch>> notices, long cut) {
    reading = null;
    Runnable finish =
        () -> {
          if (!resident.abandoned) {
            planning.execute(() -> ledger.catchUp(notices, cut));
            goOn(resident);
          }
        };
    if (!ledger.isBlank()) {
      finish.run();
      return;
    }
    afterPreparing.add(finish);
    if (afterPreparing.size() == 1) {
      resident.thread.execute(() ->
          planning.execute(() -> {
            Runnable takeOver = ledger.prepareCatchUp(notices, cut);
            hub.execute(() -> {
              // The roster that abandoned it may have begun another history.
              if (!resident.abandoned) {
                takeOver.run();
              }
              List<Runnable> waited = List.copyOf(afterPreparing);
              afterPreparing.clear();
              waited.forEach(Runnable::run);
            });
          }));
    }
  }

  private void open(Resident resident, long cut, Rules rules) {
    resident.loading = true;
    archive.open(
        resident.id(),
        cut,
        resident.sieve(rules),
        new Reading<>(
            resident,
            manifest ->
                resident
                    .worker()
                    .open(
                        manifest,
                        rules,
                        () -> {
                          resident.loaded(cut);
                          goOn(resident);
                        }),
            Loader::release,
            () -> listener.overtaken(resident)));
  }

  private void goOn(Resident resident) {
    resident.loading = false;
    loadTo(resident, resident.loadTarget);
  }

  private static void release(Manifest manifest) {
    manifest.release().run();
  }

  /** Hands an outcome to the hub, which discards it if the resident has been abandoned. */
  private final class Reading<T> implements Checkpoints.Reader<T> {
    private final Resident resident;
    private final Consumer<T> take;
    private final Consumer<T> discard;
    private final Runnable ifGone;

    Reading(Resident resident, Consumer<T> take, Consumer<T> discard, Runnable ifGone) {
      this.resident = resident;
      this.take = take;
      this.discard = discard;
      this.ifGone = ifGone;
    }

    @Override
    public void done(T outcome) {
      hub.execute(() -> (resident.abandoned ? discard : take).accept(outcome));
    }

    @Override
    public void gone() {
      hub.execute(() -> {
        if (!resident.abandoned) {
          ifGone.run();
        }
      });
    }

    @Override
    public boolean isCancelled() {
      return resident.abandoned;
    }
  }
}
