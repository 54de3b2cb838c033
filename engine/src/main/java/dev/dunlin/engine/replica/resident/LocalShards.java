package dev.dunlin.engine.replica.resident;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Lifetimes;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.AgreedTime;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.shard.CacheBudget;
import dev.dunlin.engine.machine.shard.Footprint;
import dev.dunlin.engine.machine.shard.ShardSieve;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.machine.shard.WorkerThread;
import dev.dunlin.overlay.Histories;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.LsmTree;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node owns or is the successor of, and the halves of those that it is
 * splitting, spread over its workers. Used on the event loop.
 */
public final class LocalShards {
  /** Whoever runs the shards under the present roster. */
  public interface Listener {
    void reply(NodeId gateway, Message.Reply reply);

    /** See {@link ShardWorker.EventLoop#judged}. */
    void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual);

    /** A shard has loaded, or has finished an epoch. */
    void queueTurn();

    /** No node can still want anything of an earlier epoch. */
    void horizonMoved(long oldestWanted);
  }

  /**
   * With more epochs unfinished, a node has no time for work that can wait. Among spares, twice as
   * many are usual.
   */
  private static final int SLACK_EPOCHS_MAX = 4;

  /**
   * In a larger cluster both followers keep a shard warm. A random 5% of 128 nodes has some shard's
   * owner and first standby a quarter of the time, and of 800 nearly always.
   */
  private static final int ONE_STANDBY_MEMBERS_MAX = 128;

  private static final long SLOW_PLANNING_MILLIS = 600;

  /** Whoever streams the owned shards' steps to their migration replicas. */
  public interface Tap {
    void took(LocalShard localShard, Step step);

    /** Whether some migration replica cannot be opened until a later cut is safe. */
    boolean awaitsCutAfter(long safeCut);
  }

  private final CatalogHistory catalogHistory;
  private final Planning planning;
  private final Lifetimes lifetimes;
  private final Archive archive;
  private final Loop eventLoop;
  private final List<WorkerThread> threads;
  private final Memory memory;
  private final Environment.Observer observer;
  private final CacheBudget cacheBudget;
  private final Loader loader;
  private final WarmStandbys warm;
  private final ReadFrontier readFrontier = new ReadFrontier();
  private final Map<ShardId, Shard> shards = new TreeMap<>();
  private final Map<ShardId, LocalShard> localShards = new TreeMap<>();
  private List<ShardId> ownedIds = List.of();
  private List<LocalShard> owned = List.of();
  private List<ShardWorker> ownedWorkers = List.of();
  private Optional<ShardId> spare = Optional.empty();
  private List<LocalShard> running = List.of();
  private List<ShardWorker> runningWorkers = List.of();
  private final WaveReplies waveReplies;
  private final AgreedTime agreedTime = new AgreedTime();
  private @Nullable Listener listener;
  private @Nullable Tap tap;
  private Runnable shadowsCanGoOn = () -> {};
  private final Runnable wake = this::wake;
  private int history;
  private boolean hasSpares;
  private int evenShare = 1;

  public LocalShards(
      CatalogHistory catalogHistory,
      Lifetimes lifetimes,
      Archive archive,
      Loop eventLoop,
      List<WorkerThread> threads,
      Memory memory,
      Environment.Observer observer) {
    this.observer = observer;
    cacheBudget = new CacheBudget(memory.of(MemoryUse.CACHES), memory::cacheBytes);
    this.memory = memory;
    this.catalogHistory = catalogHistory;
    this.lifetimes = lifetimes;
    this.archive = archive;
    this.eventLoop = eventLoop;
    this.threads = threads;
    waveReplies = new WaveReplies(eventLoop);
    planning = new Planning(catalogHistory, eventLoop, this::idlestThread);
    loader = new Loader(catalogHistory, planning, archive, eventLoop, new FromLoader());
    warm = new WarmStandbys(loader, eventLoop, this::newLocalShard);
  }

  /**
   * {@code canGoOn} hears when a migration replica has opened or finished an epoch, or a barrier
   * has come.
   */
  public void watch(Tap steps, Runnable canGoOn) {
    tap = steps;
    shadowsCanGoOn = canGoOn;
  }

  /**
   * Every shard has closed the current epoch, with these control records. See {@link
   * Planning#tryClose}.
   */
  public boolean tryCloseEpoch(List<Bytes> notices, Runnable retry) {
    Step barrier = new Step.Barrier(catalogHistory.current(), notices);
    long sinceMillis = eventLoop.nowMillis();
    return planning.tryClose(
        notices,
        () -> {
          logIfSlow(notices, eventLoop.nowMillis() - sinceMillis);
          owned.forEach(localShard -> requireNonNull(tap).took(localShard, barrier));
          shadowsCanGoOn.run();
        },
        retry);
  }

  private void logIfSlow(List<Bytes> notices, long millis) {
    if (millis >= SLOW_PLANNING_MILLIS && !owned.isEmpty()) {
      long epoch = catalogHistory.current();
      observer.log(
          "epoch %d waited %d ms here for %d control records%s"
              .formatted(
                  epoch,
                  millis,
                  notices.size(),
                  catalogHistory.epochCatalog().recapped() == epoch
                      ? ", and a snapshot of the catalog"
                      : ""));
    }
  }

  /** The same for the one who runs the shards, whose next turn then comes by itself. */
  public boolean tryCloseEpoch(List<Bytes> notices) {
    return tryCloseEpoch(notices, wake);
  }

  /** The same for the shards that it runs for others, if it owns none. */
  public boolean tryCloseEpochOfCopies(List<Bytes> notices) {
    return planning.tryClose(notices, () -> {}, wake);
  }

  /** Whether a migration replica of an owned shard waits for the next completed checkpoint. */
  public boolean isCutAwaited() {
    return requireNonNull(tap).awaitsCutAfter(catalogHistory.safeCut());
  }

  public Planning planning() {
    return planning;
  }

  /** An owned shard has been given a piece whose gateway waits for the outcome. */
  public void expectReply() {
    waveReplies.expectOne();
  }

  public CatalogHistory catalogHistory() {
    return catalogHistory;
  }

  /** Reads the control records at a completed checkpoint, which all shards have alike. */
  public void readControlRecords(
      long cut, Checkpoints.Reader<SortedMap<Long, List<Batch>>> reader) {
    archive.read(ownedIds.getFirst(), cut, CatalogHistory::isOfNotices, reader);
  }

  /** Takes the time of a barrier, and gives a whole second that the true time has reached. */
  public long reachedMicros(ClusterTime heard) {
    agreedTime.recall(heard, catalogHistory.epochCatalog().clock().micros(), eventLoop.nowMillis());
    return agreedTime.reachedMicros(heard, eventLoop.nowMillis());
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
  public List<LocalShard> owned() {
    return owned;
  }

  /**
   * Those for which it takes part in the epochs: the owned ones, or the one of which it is a spare.
   */
  public List<LocalShard> running() {
    return running;
  }

  public List<ShardWorker> runningWorkers() {
    return runningWorkers;
  }

  public List<ShardWorker> ownedWorkers() {
    return ownedWorkers;
  }

  /**
   * Those of successors too. Halves only borrow the room that is kept for a failover, so that a
   * split stops no write.
   */
  List<Footprint> footprints() {
    return localShards.values().stream()
        .filter(localShard -> !isHalf(localShard.id()))
        .map(localShard -> localShard.worker().footprint())
        .toList();
  }

  /** The recent changes of the shards that it runs and does not own, but for halves. */
  public long copiesRecentBytes() {
    return localShards.values().stream()
        .filter(localShard -> !localShard.isOwned && !isHalf(localShard.id()))
        .mapToLong(localShard -> localShard.worker().footprint().recentBytes())
        .sum();
  }

  /** Whether it could own all that it runs, with no write waiting for memory. */
  public boolean hasRoomForCopies() {
    return footprints().stream().mapToLong(Footprint::recentBytes).sum() <= memory.recentBytesMax();
  }

  /** How many times its even share of the shards it owns, as after a failover, and at least 1. */
  double ownedOverShare() {
    return Math.max(1, (double) owned.size() / evenShare);
  }

  void setTight(boolean tight) {
    readFrontier.setTight(tight);
    localShards.values().forEach(localShard -> localShard.readFrontier.setTight(tight));
  }

  public boolean owns(ShardId shard) {
    return ownedIds.contains(shard);
  }

  public ShardWorker worker(ShardId shard) {
    return localShard(shard).worker();
  }

  /** The newest version that all owned shards have finished. */
  public long finished() {
    long finished = Long.MAX_VALUE;
    for (LocalShard localShard : owned) {
      finished = Math.min(finished, localShard.finished());
    }
    return finished;
  }

  /** Whether the owned shards keep up with the epochs, so that other work does no harm. */
  public boolean haveSlack() {
    return catalogHistory.current() - finished() <= (hasSpares ? 2L : 1L) * SLACK_EPOCHS_MAX;
  }

  /** Whether the cluster is of the kind whose shards have spares. */
  public boolean hasSpares() {
    return hasSpares;
  }

  /** Says whether epochs finish so promptly that there is time for the shards of other nodes. */
  public void allowWarming(boolean isPrompt) {
    warm.setSlack(isPrompt && haveSlack());
  }

  /**
   * Keeps what is still of use under a new roster, and makes room for what is new.
   *
   * @param copies the shards and halves that it is to run beside their owners
   * @param asSpare the one of those that it runs as a spare
   */
  public void adopt(Ring ring, NodeId self, Collection<Shard> copies, Optional<ShardId> asSpare) {
    listener = null;
    evenShare = Math.ceilDiv(ring.roster().shards().size(), ring.roster().members().size());
    hasSpares = ring.roster().hasGuests();
    spare = asSpare;
    boolean keepsHistory = history == ring.roster().histories().current();
    long sharedEpoch = enter(ring.roster().histories());
    shards.clear();
    Stream.concat(ring.ownedBy(self).stream(), copies.stream())
        .forEach(shard -> shards.put(shard.id(), shard));
    localShards
        .values()
        .removeIf(localShard -> {
          Shard shard = shards.get(localShard.id());
          boolean useless =
              shard == null
                  || localShard.closed() > sharedEpoch
                  || (localShard.isOwned && !shard.owner().equals(self))
                  || (localShard.isMigrating
                      && (!keepsHistory || !localShard.worker().admin().overruns().isEmpty()));
          if (useless) {
            localShard.abandon();
          }
          return useless;
        });
    ownedIds = ring.ownedBy(self).stream().map(Shard::id).toList();
    // Owned shards are placed first, since they do the most work.
    Stream.concat(ownedIds.stream(), shards.keySet().stream())
        .filter(id -> !localShards.containsKey(id))
        .forEach(this::renew);
    warm.keep(toKeepWarm(ring, self));
    listOwned();
  }

  /**
   * Only owners and guests hear of cuts, and a node that is still copying cannot open them. A slow
   * one is to own nothing.
   */
  private List<Shard> toKeepWarm(Ring ring, NodeId self) {
    boolean hearsOfCuts = ring.roster().isServing(self) && !ring.roster().isSlow(self);
    boolean warmsBoth = ring.roster().members().size() > ONE_STANDBY_MEMBERS_MAX;
    // A guest has the heap and the cores for one shard, and only stands in for a node in any other.
    Optional<Shard> own = Runners.of(ring.roster()).shardOf(self);
    return ring.keptBy(self).stream()
        .filter(shard -> own.map(shard::equals).orElse(true))
        .filter(shard -> warmsBoth || shard.standby().equals(Optional.of(self)))
        .filter(shard -> shard.complete().contains(self))
        .filter(shard -> hearsOfCuts && !localShards.containsKey(shard.id()))
        .toList();
  }

  /** Returns the last epoch that is the same in the current history as in this node's memory. */
  private long enter(Histories histories) {
    long sharedEpoch = histories.sharedWith(history);
    if (history != histories.current()) {
      planning.settle();
      warm.keep(List.of());
    }
    history = histories.current();
    planning.setCameFromFormat4(histories.lastOfFormat4() > 0);
    // Shards can be loaded again, but the catalog and what clients were sent cannot be taken back.
    check(
        catalogHistory.current() - 1 <= sharedEpoch,
        "this node is at version %d, and inputs after %d were given up with a removed node: start it again",
        catalogHistory.current() - 1,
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

  /** Keeps the catalog history, and a successor or a half, at the newest completed checkpoint. */
  public void follow(ShardId shard, long safeCut) {
    LocalShard localShard = localShard(shard);
    loader.loadTo(localShard, safeCut);
    if (localShard.hasRun() && catalogHistory.current() > safeCut) {
      if (owned.isEmpty()) {
        catalogHistory.markSafe(safeCut);
      }
      localShard.safe(safeCut);
      catalogHistory
          .rulesAt(safeCut)
          .ifPresent(epochCatalog ->
              loader.open(
                  localShard, safeCut, localShard.sieve(epochCatalog), localShard.worker()::offer));
    }
  }

  /** A successor or half with no state. If it has been opened, another takes its place. */
  public LocalShard unopened(ShardId shard) {
    LocalShard old = localShard(shard);
    if (old.isMigrating) {
      loader.loadTo(renew(shard), old.loadTarget);
      listOwned();
    }
    return localShard(shard);
  }

  /** Opens a successor or a half as a migration replica, at its load target or a later cut. */
  public void open(LocalShard localShard) {
    localShard.isMigrating = true;
    listOwned();
    loader.loadTo(localShard, localShard.loadTarget);
  }

  /**
   * Whether the catalog history has been brought to a completed checkpoint for a successor or a
   * half.
   */
  public boolean hasCatalog(ShardId shard) {
    return localShard(shard).hasCaughtUp;
  }

  /**
   * Brings each owned shard that is behind a completed checkpoint up to it. Nobody keeps what it
   * would need to replay.
   */
  public void restore(long safeCut) {
    for (LocalShard localShard : owned) {
      if (localShard.hasRun() && localShard.finished() < safeCut) {
        renew(localShard.id());
      }
    }
    listOwned();
    for (LocalShard localShard : owned) {
      if (!isRestored(localShard, safeCut)) {
        loader.loadTo(localShard, safeCut);
      }
    }
  }

  /** Whether a shard can go on from its log. */
  public boolean isRestored(LocalShard localShard, long safeCut) {
    return !localShard.loading
        && localShard.finished() >= safeCut
        && catalogHistory.current() > safeCut;
  }

  public void saveDeltas() {
    for (LocalShard localShard : owned) {
      localShard.saveDeltas(catalogHistory, archive);
    }
  }

  /**
   * Every shard of the cluster has this cut on three nodes, and the owned ones have finished it.
   */
  public void safe(long cut) {
    catalogHistory.markSafe(cut);
    owned.forEach(localShard -> localShard.safe(cut));

    catalogHistory
        .rulesAt(cut)
        .ifPresent(epochCatalog -> {
          archive.safe(cut, ShardSieve.liveStores(epochCatalog));
          for (LocalShard localShard : owned) {
            loader.open(
                localShard, cut, localShard.sieve(epochCatalog), localShard.worker()::offer);
          }
          warm.safe(cut, epochCatalog);
        });
  }

  public LocalShard localShard(ShardId shard) {
    return requireNonNull(localShards.get(shard));
  }

  private boolean isHalf(ShardId id) {
    return id.lineage().stream().skip(1).anyMatch(shards::containsKey);
  }

  private void listOwned() {
    owned = ownedIds.stream().map(this::localShard).toList();
    for (LocalShard localShard : localShards.values()) {
      localShard.isOwned = owned.contains(localShard);
      localShard.isMigrating &= !localShard.isOwned;
    }
    ownedWorkers = owned.stream().map(LocalShard::worker).toList();
    running = spare.map(id -> List.of(localShard(id))).orElse(owned);
    runningWorkers = running.stream().map(LocalShard::worker).toList();
    List<LocalShard> opened =
        localShards.values().stream().filter(each -> each.isOwned || each.isMigrating).toList();
    cacheBudget.shareAmong(opened.size(), warm.count());
    int sharers = Math.max(1, owned.size());
    opened.forEach(
        each -> each.worker().admin().limitDifferences(memory.answerBytesMax(), sharers));
    opened.forEach(each -> each.worker().admin().limitRecent(memory.recentBytesMax() / sharers));
  }

  /** Makes a local shard that has not been opened, in place of any that there is. */
  private LocalShard renew(ShardId id) {
    LocalShard old = localShards.remove(id);
    if (old != null) {
      old.abandon();
    }
    Optional<LocalShard> standby = warm.take(id);
    standby.ifPresent(taken ->
        observer.log(
            "shard %d starts from its standby, which has %d MB of caches"
                .formatted(id.number(), taken.worker().admin().cacheBytes() >> 20)));
    LocalShard localShard = standby.orElseGet(() -> newLocalShard(requireNonNull(shards.get(id))));
    localShards.put(id, localShard);
    return localShard;
  }

  /** A shard with no state yet, on the worker with the least to do. */
  private LocalShard newLocalShard(Shard shard) {
    WorkerThread thread = idlestThread();
    ToEventLoop toEventLoop = new ToEventLoop();
    toEventLoop.resident =
        new LocalShard(
            shard,
            thread,
            new ShardWorker(
                shard,
                thread,
                cacheBudget,
                archive.segmentSettings(),
                toEventLoop,
                new FromWorker()),
            requireNonNull(tap));
    return toEventLoop.resident;
  }

  private WorkerThread idlestThread() {
    return Collections.min(threads, Comparator.comparingDouble(this::loadOf));
  }

  private void wake() {
    shadowsCanGoOn.run();
    if (listener != null) {
      listener.queueTurn();
    }
  }

  private double loadOf(Executor thread) {
    double warmLoad =
        warm.all().stream()
            .filter(localShard -> localShard.thread.equals(thread))
            .mapToDouble(localShard -> localShard.range.share() / 4)
            .sum();
    return warmLoad
        + localShards.values().stream()
            .filter(localShard -> localShard.thread.equals(thread))
            .mapToDouble(localShard -> localShard.range.share())
            .sum();
  }

  private void moveHorizon() {
    if (readFrontier.note(finished(), eventLoop.nowMillis())) {
      ownedWorkers.forEach(worker -> worker.forget(readFrontier.readable()));
      // A feed's exchange messages may come long after the shards have finished their epoch.
      if (listener != null) {
        listener.horizonMoved(
            Math.min(
                catalogHistory.safeCut(),
                Math.min(readFrontier.awaited(), readFrontier.readable())));
      }
    }
  }

  private final class FromLoader implements Loader.Listener {
    @Override
    public void loaded(LocalShard localShard) {
      wake();
    }

    @Override
    public void overtaken(LocalShard localShard) {
      boolean startsOver = localShard.finished() > 0;
      LocalShard fresh = renew(localShard.id());
      listOwned();
      // One that failed from the very start had a stale target. A later cut will be asked for.
      if (startsOver) {
        loader.loadTo(fresh, localShard.loadTarget);
      }
      loaded(fresh);
    }
  }

  /** Passes on what a worker has for the event loop, unless its local shard has been abandoned. */
  private final class ToEventLoop implements Executor {
    @Nullable LocalShard resident;

    @Override
    public void execute(Runnable task) {
      eventLoop.execute(() -> {
        if (!requireNonNull(resident).abandoned) {
          task.run();
        }
      });
    }
  }

  private final class FromWorker implements ShardWorker.EventLoop {
    @Override
    public void reply(NodeId gateway, Message.Reply reply) {
      if (reply instanceof Message.Written(long _, Outcome outcome)
          && !(outcome instanceof Outcome.Passed)) {
        waveReplies.add(() -> send(gateway, reply));
      } else {
        send(gateway, reply);
      }
    }

    private void send(NodeId gateway, Message.Reply reply) {
      if (listener != null) {
        listener.reply(gateway, reply);
      }
    }

    @Override
    public void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual) {
      if (listener != null) {
        listener.judged(shard, epoch, unusual);
      }
    }

    @Override
    public void finished(ShardId shard, long epoch) {
      LocalShard localShard = localShard(shard);
      localShard.finish(epoch);
      if (localShard.isMigrating) {
        if (localShard.readFrontier.note(epoch, eventLoop.nowMillis())) {
          localShard.worker().forget(localShard.readFrontier.readable());
        }
        shadowsCanGoOn.run();
      } else {
        moveHorizon();
      }
      if (listener != null) {
        listener.queueTurn();
      }
    }

    @Override
    public void damaged(ShardId shard, String why) {
      if (warm.restart(shard)) {
        return;
      }
      // Nobody has relied on a migration replica, so no term need end with it.
      if (localShard(shard).isOwned) {
        archive.damaged(shard, why);
      }
      renew(shard);
      listOwned();
    }

    @Override
    public void cut(ShardId shard, LsmTree.Checkpoint checkpoint) {
      localShard(shard).cut(checkpoint);
      observer.cut(shard, checkpoint);
      if (listener != null) {
        listener.queueTurn();
      }
    }
  }
}
