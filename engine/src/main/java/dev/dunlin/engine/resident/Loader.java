package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Loop;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads checkpoints into residents, and into the ledger, whose rules say what the rows mean. */
final class Loader {
  /** Hears how a load ended, on the hub. */
  interface Listener {
    void loaded(Resident resident);

    /** The deltas that it needed have been compacted, so what it has is of no use. */
    void overtaken(Resident resident);
  }

  private final Ledger ledger;
  private final Archive archive;
  private final Loop hub;
  private final Listener listener;
  private final Map<Executor, Sideline> sidelines = new LinkedHashMap<>();

  Loader(Ledger ledger, Archive archive, Loop hub, Listener listener) {
    this.ledger = ledger;
    this.archive = archive;
    this.hub = hub;
    this.listener = listener;
  }

  /** Brings the ledger past a safe cut, and the resident up to it unless it is there already. */
  void loadTo(Resident resident, long cut) {
    resident.loadTarget = Math.max(resident.loadTarget, cut);
    if (resident.loading) {
      return;
    }
    long target = resident.loadTarget;
    if (ledger.current() <= target) {
      loadNotices(resident, target);
    } else if (resident.finished() < target) {
      // If the rules are forgotten, a later cut is safe, and will be asked for.
      ledger.rulesAt(target).ifPresent(rules -> loadState(resident, target, rules));
    } else {
      resident.hasCaughtUp = true;
      listener.loaded(resident);
    }
  }

  private void loadNotices(Resident resident, long cut) {
    List<Chunk> notices = new ArrayList<>();
    resident.loading = true;
    archive.read(
        resident.id(),
        0,
        cut,
        Ledger::isOfNotices,
        new Reading(
            resident,
            (some, more) -> {
              notices.addAll(some);
              more.run();
            },
            () -> ledger.catchUp(notices, cut)));
  }

  private void loadState(Resident resident, long cut, Rules rules) {
    boolean wasLoadedBefore = resident.finished() > 0;
    resident.loading = true;
    archive.read(
        resident.id(),
        resident.finished(),
        cut,
        store -> !Ledger.isOfNotices(store),
        new Reading(
            resident,
            (some, more) ->
                hub.execute(() ->
                    pace(resident, done -> resident.worker().load(cut, rules, some, done), more)),
            () -> {
              resident.worker().loaded(cut, rules);
              resident.loaded(cut);
              // A long first load leaves it several cuts behind.
              resident.hasCaughtUp |= wasLoadedBefore;
            }));
  }

  /** The cluster waits for an owner's load, but not for a successor's. */
  private void pace(Resident resident, Consumer<Runnable> load, Runnable more) {
    if (resident.isOwned) {
      load.accept(more);
    } else {
      sidelines
          .computeIfAbsent(resident.thread, _ -> new Sideline(hub))
          .add(
              resident,
              ended ->
                  load.accept(() -> {
                    ended.run();
                    more.run();
                  }));
    }
  }

  /** Lets other loads go on in place of those of abandoned residents. */
  void skipAbandoned() {
    sidelines.values().forEach(Sideline::advance);
  }

  private final class Reading implements Checkpoints.Reader {
    private final Resident resident;
    private final BiConsumer<List<Chunk>, Runnable> take;
    private final Runnable finish;

    Reading(Resident resident, BiConsumer<List<Chunk>, Runnable> take, Runnable finish) {
      this.resident = resident;
      this.take = take;
      this.finish = finish;
    }

    @Override
    public void chunks(List<Chunk> some, Runnable more) {
      take.accept(some, more);
    }

    @Override
    public void done() {
      onHub(() -> {
        finish.run();
        resident.loading = false;
        loadTo(resident, resident.loadTarget);
      });
    }

    @Override
    public void gone() {
      onHub(() -> listener.overtaken(resident));
    }

    @Override
    public boolean isCancelled() {
      return resident.abandoned;
    }

    private void onHub(Runnable task) {
      hub.execute(() -> {
        if (!resident.abandoned) {
          task.run();
        }
      });
    }
  }
}
