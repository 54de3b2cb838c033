package dev.dunlin.engine.resident;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.dataflow.Format4Stages;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.shard.CacheBudget;
import dev.dunlin.engine.shard.Footprint;
import dev.dunlin.engine.shard.ShardSieve;
import dev.dunlin.engine.shard.ShardWorker;
import dev.dunlin.engine.shard.WorkerThread;
import dev.dunlin.overlay.Histories;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.StateTree;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node owns or is the successor of, and the halves of those that it is
 * splitting, spread over its workers. Used on the hub.
 */
public final class Residents {
  /** Whoever runs the owned shards under the present roster. */
  public interface Listener {
    void reply(NodeId gateway, Message.Reply reply);

    /** A shard has loaded, or has finished an epoch. */
    void queueTurn();

    /** No node can still want anything of an earlier epoch. */
    void horizonMoved(long oldestWanted);
  }

  /** With more epochs unfinished, a node has no time for work that can wait. */
  private static final int SLACK_EPOCHS_MAX = 4;

  /** Whoever streams the owned shards' steps to their shadows. */
  public interface Tap {
    void took(Resident resident, Step step);

    /** Whether some shadow cannot be opened until a later cut is safe. */
    boolean awaitsCutAfter(long safeCut);
  }

  private final Ledger ledger;
  private volatile boolean cameFromFormat4;
  private final Lifetimes lifetimes;
  private final Archive archive;
  private final Loop hub;
  private final List<WorkerThread> threads;
  private final Memory memory;
  private final Environment.Observer observer;
  private final CacheBudget cacheBudget;
  private final Loader loader;
  private final WarmReplicas warm;
  private final Horizon horizon = new Horizon();
  private final Map<ShardId, Shard> shards = new TreeMap<>();
  private final Map<ShardId, Resident> residents = new TreeMap<>();
  private List<ShardId> ownedIds = List.of();
  private List<Resident> owned = List.of();
  private List<ShardWorker> ownedWorkers = List.of();
  private @Nullable Listener listener;
  private @Nullable Tap tap;
  private Runnable shadowsCanGoOn = () -> {};
  private int history;

  public Residents(
      Ledger ledger,
      Lifetimes lifetimes,
      Archive archive,
      Loop hub,
      List<WorkerThread> threads,
      Memory memory,
      Environment.Observer observer) {
    this.observer = observer;
    cacheBudget = new CacheBudget(memory::cacheBytes);
    this.memory = memory;
    this.ledger = ledger;
    this.lifetimes = lifetimes;
    this.archive = archive;
    this.hub = hub;
    this.threads = threads;
    loader = new Loader(ledger, this::plan, archive, hub, new FromLoader());
    warm = new WarmReplicas(loader, hub, this::newResident);
  }

  /** {@code canGoOn} hears when a shadow has opened or finished an epoch, or a barrier has come. */
  public void watch(Tap steps, Runnable canGoOn) {
    tap = steps;
    shadowsCanGoOn = canGoOn;
  }

  /** Every shard has closed the current epoch, with these notices. */
  public void closeEpoch(List<Bytes> notices) {
    Step barrier = new Step.Barrier(ledger.current(), notices);
    plan(() -> ledger.close(notices));
    owned.forEach(resident -> requireNonNull(tap).took(resident, barrier));
    shadowsCanGoOn.run();
  }

  /** Whether a shadow of an owned shard waits for the next safe cut. */
  public boolean isCutAwaited() {
    return requireNonNull(tap).awaitsCutAfter(ledger.safeCut());
  }

  /** Runs a step in which the ledger applies notices, on the caller's thread. */
  public void plan(Runnable applying) {
    Format4Stages.keepIf(cameFromFormat4, applying);
  }

  public Ledger ledger() {
    return ledger;
  }

  public Lifetimes lifetimes() {
    return lifetimes;
  }

  long unevictableBytes() {
    return cacheBudget.unevictableBytes();
  }

  /** Of how many producers one shard may keep a trace, once their writes are forgotten. */
  public int producersMax() {
    return Math.clamp(memory.producersMax() / owned.size(), 1, Integer.MAX_VALUE);
  }

  /** In ring order. */
  public List<Resident> owned() {
    return owned;
  }

  public List<ShardWorker> ownedWorkers() {
    return ownedWorkers;
  }

  /**
   * Those of successors too. Halves only borrow the room that is kept for a failover, so that a
   * split stops no write.
   */
  List<Footprint> footprints() {
    return residents.values().stream()
        .filter(resident -> !isHalf(resident.id()))
        .map(resident -> resident.worker().footprint())
        .toList();
  }

  void setTight(boolean tight) {
    horizon.setTight(tight);
    residents.values().forEach(resident -> resident.horizon.setTight(tight));
  }

  public boolean owns(ShardId shard) {
    return ownedIds.contains(shard);
  }

  public ShardWorker worker(ShardId shard) {
    return resident(shard).worker();
  }

  /** The newest version that all owned shards have finished. */
  public long finished() {
    long finished = Long.MAX_VALUE;
    for (Resident resident : owned) {
      finished = Math.min(finished, resident.finished());
    }
    return finished;
  }

  /** Whether the owned shards keep up with the epochs, so that other work does no harm. */
  public boolean haveSlack() {
    return ledger.current() - finished() <= SLACK_EPOCHS_MAX;
  }

  /** Says whether epochs finish so promptly that there is time for the shards of other nodes. */
  public void allowWarming(boolean isPrompt) {
    warm.setSlack(isPrompt && haveSlack());
  }

  /** Keeps what is still of use under a new roster, and makes room for what is new. */
  public void adopt(Ring ring, NodeId self) {
    listener = null;
    boolean keepsHistory = history == ring.roster().histories().current();
    long sharedEpoch = enter(ring.roster().histories());
    shards.clear();
    for (Shard shard : ring.keptBy(self)) {
      if (shard.owner().equals(self) || shard.successor().equals(Optional.of(self))) {
        shards.put(shard.id(), shard);
      }
      if (shard.owner().equals(self) && shard.splitting()) {
        shard.halves().forEach(half -> shards.put(half.id(), half));
      }
    }
    residents
        .values()
        .removeIf(resident -> {
          Shard shard = shards.get(resident.id());
          boolean useless =
              shard == null
                  || resident.closed() > sharedEpoch
                  || (resident.isOwned && !shard.owner().equals(self))
                  || (resident.isShadow
                      && (!keepsHistory || !resident.worker().overruns().isEmpty()));
          if (useless) {
            resident.abandon();
          }
          return useless;
        });
    ownedIds = ring.ownedBy(self).stream().map(Shard::id).toList();
    // Owned shards are placed first, since they do the most work.
    Stream.concat(ownedIds.stream(), shards.keySet().stream())
        .filter(id -> !residents.containsKey(id))
        .forEach(this::renew);
    listOwned();
    warm.keep(toKeepWarm(ring, self));
  }

  /** A node that owns no shard hears of no cuts, and one that is still copying cannot open them. */
  private List<Shard> toKeepWarm(Ring ring, NodeId self) {
    return ring.keptBy(self).stream()
        .filter(shard -> shard.heir().equals(Optional.of(self)) && shard.complete().contains(self))
        .filter(shard -> !owned.isEmpty() && !residents.containsKey(shard.id()))
        .toList();
  }

  /** Returns the last epoch that is the same in the current history as in this node's memory. */
  private long enter(Histories histories) {
    long sharedEpoch = histories.sharedWith(history);
    if (history != histories.current()) {
      warm.keep(List.of());
    }
    history = histories.current();
    cameFromFormat4 = histories.lastOfFormat4() > 0;
    // Shards can be loaded again, but the catalog and what clients were sent cannot be taken back.
    check(
        ledger.current() - 1 <= sharedEpoch,
        "this node is at version %d, and inputs after %d were given up with a removed node: start it again",
        ledger.current() - 1,
        sharedEpoch);
    return sharedEpoch;
  }

  /** The node is out of the roster. What it has may still serve if it comes back as the owner. */
  public void suspend() {
    listener = null;
  }

  public void reportTo(Listener runner) {
    listener = runner;
  }

  /** Keeps the ledger, and a successor or a half, at the newest safe cut. */
  public void follow(ShardId shard, long safeCut) {
    Resident resident = resident(shard);
    loader.loadTo(resident, safeCut);
    if (resident.hasRun() && ledger.current() > safeCut) {
      if (owned.isEmpty()) {
        ledger.markSafe(safeCut);
      }
      resident.safe(safeCut);
      ledger
          .rulesAt(safeCut)
          .ifPresent(rules ->
              loader.open(resident, safeCut, resident.sieve(rules), resident.worker()::offer));
    }
  }

  /** A successor or half with no state. If it has been opened, another takes its place. */
  public Resident unopened(ShardId shard) {
    Resident old = resident(shard);
    if (old.isShadow) {
      loader.loadTo(renew(shard), old.loadTarget);
      listOwned();
    }
    return resident(shard);
  }

  /** Opens a successor or a half as a shadow, at its load target or a later cut. */
  public void open(Resident resident) {
    resident.isShadow = true;
    listOwned();
    loader.loadTo(resident, resident.loadTarget);
  }

  /** Whether the ledger has been brought to a safe cut for a successor or a half. */
  public boolean hasCatalog(ShardId shard) {
    return resident(shard).hasCaughtUp;
  }

  /**
   * Brings each owned shard that is behind a safe cut up to it. Nobody keeps what it would need to
   * replay.
   */
  public void restore(long safeCut) {
    for (Resident resident : owned) {
      if (resident.hasRun() && resident.finished() < safeCut) {
        renew(resident.id());
      }
    }
    listOwned();
    for (Resident resident : owned) {
      if (!isRestored(resident, safeCut)) {
        loader.loadTo(resident, safeCut);
      }
    }
  }

  /** Whether a shard can go on from its log. */
  public boolean isRestored(Resident resident, long safeCut) {
    return !resident.loading && resident.finished() >= safeCut && ledger.current() > safeCut;
  }

  public void saveDeltas() {
    for (Resident resident : owned) {
      resident.saveDeltas(ledger, archive);
    }
  }

  /**
   * Every shard of the cluster has this cut on three nodes, and the owned ones have finished it.
   */
  public void safe(long cut) {
    ledger.markSafe(cut);
    owned.forEach(resident -> resident.safe(cut));

    ledger
        .rulesAt(cut)
        .ifPresent(rules -> {
          archive.safe(cut, ShardSieve.liveStores(rules));
          for (Resident resident : owned) {
            loader.open(resident, cut, resident.sieve(rules), resident.worker()::offer);
          }
          warm.safe(cut, rules);
        });
  }

  public Resident resident(ShardId shard) {
    return requireNonNull(residents.get(shard));
  }

  private boolean isHalf(ShardId id) {
    return id.lineage().stream().skip(1).anyMatch(shards::containsKey);
  }

  private void listOwned() {
    owned = ownedIds.stream().map(this::resident).toList();
    for (Resident resident : residents.values()) {
      resident.isOwned = owned.contains(resident);
      resident.isShadow &= !resident.isOwned;
    }
    ownedWorkers = owned.stream().map(Resident::worker).toList();
    List<Resident> running =
        residents.values().stream().filter(each -> each.isOwned || each.isShadow).toList();
    cacheBudget.shareAmong(running.size());
    int sharers = Math.max(1, owned.size());
    running.forEach(each -> each.worker().limitDifferences(memory.answerBytesMax(), sharers));
    running.forEach(each -> each.worker().limitRecent(memory.recentBytesMax() / sharers));
  }

  /** Makes a resident that has not been opened, in place of any that there is. */
  private Resident renew(ShardId id) {
    Resident old = residents.remove(id);
    if (old != null) {
      old.abandon();
    }
    Resident resident = warm.take(id).orElseGet(() -> newResident(requireNonNull(shards.get(id))));
    residents.put(id, resident);
    return resident;
  }

  /** A shard with no state yet, on the worker with the least to do. */
  private Resident newResident(Shard shard) {
    WorkerThread thread = Collections.min(threads, Comparator.comparingDouble(this::loadOf));
    ToHub toHub = new ToHub();
    toHub.resident =
        new Resident(
            shard,
            thread,
            new ShardWorker(
                shard, thread, cacheBudget, archive.segmentSettings(), toHub, new FromWorker()),
            requireNonNull(tap));
    return toHub.resident;
  }

  private double loadOf(Executor thread) {
    double warmLoad =
        warm.all().stream()
            .filter(resident -> resident.thread.equals(thread))
            .mapToDouble(resident -> resident.range.share() / 4)
            .sum();
    return warmLoad
        + residents.values().stream()
            .filter(resident -> resident.thread.equals(thread))
            .mapToDouble(resident -> resident.range.share())
            .sum();
  }

  private void moveHorizon() {
    if (horizon.note(finished(), hub.nowMillis())) {
      ownedWorkers.forEach(worker -> worker.forget(horizon.readable()));
      // A feed's parcels may come long after the shards have finished their epoch.
      if (listener != null) {
        listener.horizonMoved(
            Math.min(ledger.safeCut(), Math.min(horizon.awaited(), horizon.readable())));
      }
    }
  }

  private final class FromLoader implements Loader.Listener {
    @Override
    public void loaded(Resident resident) {
      shadowsCanGoOn.run();
      if (listener != null) {
        listener.queueTurn();
      }
    }

    @Override
    public void overtaken(Resident resident) {
      boolean startsOver = resident.finished() > 0;
      Resident fresh = renew(resident.id());
      listOwned();
      // One that failed from the very start had a stale target. A later cut will be asked for.
      if (startsOver) {
        loader.loadTo(fresh, resident.loadTarget);
      }
      loaded(fresh);
    }
  }

  /** Passes on what a worker has for the hub, unless its resident has been abandoned. */
  private final class ToHub implements Executor {
    @Nullable Resident resident;

    @Override
    public void execute(Runnable task) {
      hub.execute(() -> {
        if (!requireNonNull(resident).abandoned) {
          task.run();
        }
      });
    }
  }

  private final class FromWorker implements ShardWorker.Hub {
    @Override
    public void reply(NodeId gateway, Message.Reply reply) {
      if (listener != null) {
        listener.reply(gateway, reply);
      }
    }

    @Override
    public void finished(ShardId shard, long epoch) {
      Resident resident = resident(shard);
      resident.finish(epoch);
      if (resident.isShadow) {
        if (resident.horizon.note(epoch, hub.nowMillis())) {
          resident.worker().forget(resident.horizon.readable());
        }
        shadowsCanGoOn.run();
        return;
      }

      moveHorizon();
      if (listener != null) {
        listener.queueTurn();
      }
    }

    @Override
    public void damaged(ShardId shard, String why) {
      if (warm.restart(shard)) {
        return;
      }
      // Nobody has relied on a shadow, so no term need end with it.
      if (resident(shard).isOwned) {
        archive.damaged(shard, why);
      }
      renew(shard);
      listOwned();
    }

    @Override
    public void cut(ShardId shard, StateTree.Checkpoint checkpoint) {
      resident(shard).cut(checkpoint);
      observer.cut(shard, checkpoint);
      if (listener != null) {
        listener.queueTurn();
      }
    }
  }
}
