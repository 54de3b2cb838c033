package dev.dunlin.engine.machine.shard;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.dataflow.KeySamples;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.engine.api.SinkTraces;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.SinkRules;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.operators.state.Steps;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard on its worker thread. The event loop calls the public methods, which only queue work,
 * and hears of the results through an {@link EventLoop} and an {@link ExchangeSender}, on its own
 * thread. This class takes the shard through its epochs. Its {@link #writes}, {@link #reads} and
 * {@link #admin administration} have classes of their own.
 *
 * <p>A shard starts at epoch 0 with nothing. It may be kept warm, be <em>opened</em> at a cut, and
 * then <em>runs</em> from its log. It lives across rosters, and connects under each.
 */
public final class ShardWorker {
  /** What a shard tells the event loop. */
  public interface EventLoop {
    void reply(NodeId gateway, Message.Reply reply);

    /**
     * It has judged an epoch's {@link Forwarded} rows, whose other pieces have the usual outcome.
     */
    default void judged(ShardId shard, long epoch, List<RoutedOutcome> unusual) {}

    void finished(ShardId shard, long epoch);

    /** What entered the shard's state between two cuts. No epoch waits for it. */
    void cut(ShardId shard, LsmTree.Checkpoint checkpoint);

    /** It has met a damaged block, and does nothing more. */
    void damaged(ShardId shard, String why);
  }

  /** The reducer trees of one roster. A shard sends each route and epoch to it once at most. */
  public interface ExchangeSender {
    void send(ShardId shard, int route, long epoch, List<Section> sections);

    /** Runs a task once little waits for the links, unless the roster ends first. */
    void whenClear(Runnable task);

    /** Whether it holds messages back for a {@link #flush}. Any thread may ask. */
    default boolean needsFlush() {
      return false;
    }

    /** The shard has nothing more to send for now. */
    default void flush(ShardId shard) {}
  }

  /** A shard that is catching up may hold as much of recent changes as this many memtables. */
  private static final int CATCH_UP_MEMTABLES_MAX = 16;

  /** More than a step of a horizon takes from a shard, even for a crowd of one time. */
  private static final long OLD_STEP_BYTES_MAX = 24 << 20;

  private final Shard shard;
  private final Turns turns;
  private final EventLoop eventLoop;
  private final LsmTree state;
  private final SegmentSettings settings;
  private final Tables tables;
  private final TableWrites tableWrites;
  private final ChangeHistory history;

  /** The cuts that have been closed and have not finished. */
  private final Deque<Long> openCuts = new ArrayDeque<>();

  /** From the event loop. Those that no turn takes are released when the shard is abandoned. */
  private final Queue<SegmentManifest> manifests = new ConcurrentLinkedQueue<>();

  private final Sent sent = new Sent();
  private final Sender sender;
  private final ShardFlow flow = new SharedPlanner().plan().newFlow(new FlowShard());
  private final Outputs outputs;
  private final Switches switches = new Switches(flow);
  private final CacheBudget.Account caches;
  private final CacheWarmer warmer;
  private final CatchUp catchUp;
  private final Chores chores;
  private final ExpiryPreparation expiryPreparation;
  private final BuildPreparation buildPreparation;
  private final Footprint footprint;
  private final KeySamples samples = new KeySamples();
  private final Questions questions;
  private final ShardWrites writes;
  private final ShardReads reads;
  private final ShardAdmin admin;
  private final Map<Long, EpochCatalog> rulesOfOpenEpochs = new HashMap<>();
  private @Nullable EpochCatalog finishedRules;
  private long finished;

  /**
   * The last epoch that the flow has finished, and its rules. One with a switch is finished only
   * after that.
   */
  private long flowed;

  private @Nullable EpochCatalog flowedRules;

  private boolean advanceQueued;

  private long openEpoch = 1;

  /** The files of earlier epochs may be another owner's. */
  private long firstOwnEpoch;

  private long offeredCut;

  public ShardWorker(
      Shard shard,
      WorkerThread worker,
      CacheBudget budget,
      SegmentSettings settings,
      Executor eventLoopThread,
      EventLoop eventLoop) {
    this.shard = shard;
    this.eventLoop = eventLoop;
    this.settings = settings;
    turns = new Turns(worker, eventLoopThread, why -> eventLoop.damaged(shard.id(), why));
    sender = new Sender(shard.id(), sent, turns);
    state = new LsmTree(shard::holds, settings);

    tables = new Tables(shard, state);
    tableWrites = new TableWrites(shard, tables);
    caches = budget.open(state, flow);
    warmer = new CacheWarmer(shard, state, flow, caches, settings, turns);
    catchUp = new CatchUp(CATCH_UP_MEMTABLES_MAX * settings.memtableBytes());
    chores =
        new Chores(
            turns,
            flow,
            sent,
            state,
            settings,
            new LiveWork(),
            cut -> eventLoop.cut(shard.id(), cut));
    expiryPreparation =
        new ExpiryPreparation(
            tables, flow, state.expiryReadAhead(), (_, job) -> turns.inSpareTime(job));
    footprint = new Footprint(() -> caches.settle(tables.bytes()));
    history = new ChangeHistory(shard.id(), state);
    outputs = new Outputs(history);
    admin = new ShardAdmin(shard, turns, tables, flow, switches, outputs, caches);
    buildPreparation = new BuildPreparation(tables, turns, admin::passBytesMax);
    Answers answers =
        new Answers(shard, tables, flow, history, samples, footprint, admin::passBytesMax);
    questions = new Questions(shard.id(), answers, turns, this::reply, this::rulesIfReadable);
    reads = new ShardReads(turns, questions, sender, flow);
    writes =
        new ShardWrites(shard, eventLoop, turns, tables, tableWrites, () -> openEpoch, this::reply);
  }

  public ShardWrites writes() {
    return writes;
  }

  public ShardReads reads() {
    return reads;
  }

  public ShardAdmin admin() {
    return admin;
  }

  /**
   * Starts from a cut, which {@code rules} govern, in place of epoch 0. Nothing else may be asked
   * of it until {@code done} has run, on the event loop.
   */
  public void open(SegmentManifest manifest, EpochCatalog epochCatalog, Runnable done) {
    manifests.add(manifest);
    turns.submit(() ->
        warmer.finishAt(
            manifests.remove(),
            epochCatalog,
            () -> {
              readHalts(
                  manifest,
                  epochCatalog,
                  (store, rows) -> flow.load(epochCatalog.plan(), store, rows));
              loaded(manifest.cut(), epochCatalog);
              turns.tellEventLoop(done);
            }));
  }

  /**
   * Brings its caches up to a safe cut, before it is opened. {@code done} runs on the event loop.
   */
  public void warm(SegmentManifest manifest, EpochCatalog epochCatalog, Runnable done) {
    manifests.add(manifest);
    turns.submit(
        () -> warmer.warmTo(manifests.remove(), epochCatalog, () -> turns.tellEventLoop(done)));
  }

  /** Gives it the files of a safe cut, to read in place of the rows that it holds. */
  public void offer(SegmentManifest manifest) {
    manifests.add(manifest);
    turns.submit(() -> {
      SegmentManifest offered = manifests.remove();
      if (offeredCut < firstOwnEpoch && finishedRules != null) {
        readHalts(offered, finishedRules, flow::inheritHalts);
      }
      offeredCut = offered.cut();
      state.offer(offered);
    });
  }

  /** Halts are the only stores that a shard keeps whole in memory. They are few, and small. */
  private void readHalts(
      SegmentManifest manifest, EpochCatalog epochCatalog, BiConsumer<Long, Batch> out) {
    for (long store : manifest.stores()) {
      if (Store.isLoaded(store, epochCatalog)) {
        manifest.scan(store, settings, rows -> out.accept(Store.idOf(store), rows));
      }
    }
  }

  private void loaded(long through, EpochCatalog epochCatalog) {
    tables.opened(through, epochCatalog.catalog());
    tables.openAt(through, epochCatalog.horizons());
    openEpoch = through + 1;
    flow.setTime(epochCatalog.clock().micros());
    flow.setHorizons(epochCatalog.horizons().forViews());
    flow.loaded(epochCatalog.plan(), through);
    history.opened(through);
    questions.forgetBefore(through);

    sent.forgetThrough(through);
    flowed = through;
    flowedRules = epochCatalog;
    finished = through;
    finishedRules = epochCatalog;
    questions.finished(through, epochCatalog);
    footprint.weighState();
  }

  /**
   * Goes on under a new roster, and sends again what some shard lacks. Earlier trunks get nothing
   * more, and waiting questions are dropped.
   *
   * @param neededAfter for each shard of the ring, an epoch that it has finished
   * @param firstLive the first epoch that no shard had closed
   * @param firstFeedEpoch the first epoch whose changes go to subscribers' nodes
   */
  public void connect(
      ExchangeSender exchangeSender,
      Ring ring,
      long[] neededAfter,
      long firstLive,
      long firstFeedEpoch) {
    connect(new Connection(exchangeSender, ring, neededAfter, firstFeedEpoch), firstLive, false);
  }

  /**
   * Begins to run beside its owner, from the cut at which it was opened. The sender gets all that
   * it sends, with no row left out. Every file that it is offered is the owner's.
   */
  public void connectAsCopy(ExchangeSender exchangeSender, Ring ring, long cut, long firstLive) {
    long[] neededAfter = new long[ring.roster().shards().size()];
    Arrays.fill(neededAfter, cut);
    connect(new Connection(exchangeSender, ring, neededAfter, cut + 1), firstLive, true);
  }

  /** A copy sends its feeds again, and its rows of all later epochs. */
  public void repeatAfter(long epoch) {
    turns.submit(() -> sender.repeatAfter(epoch));
  }

  private void connect(Connection next, long firstLive, boolean isCopy) {
    sender.announce(next);
    turns.submit(() -> {
      questions.dropAll();
      firstOwnEpoch = isCopy ? Long.MAX_VALUE : Math.max(firstLive, next.firstFeedEpoch);
      sender.connect(next);
      // A copy has sent nothing yet, and a later cut than its own may be safe already.
      if (!isCopy) {
        sender.resend(next);
      }
      catchUp.begin(firstLive);
      flow.beginTerm(firstLive, isCopy);
    });
  }

  /** No subscriber need resume from before this version, if the changes take so many bytes. */
  public void forgetChanges(long through, long bytesMin) {
    turns.submit(() -> history.forgetThrough(through, bytesMin));
  }

  /** Ends an epoch's inputs with the commits that have won, and starts its operators. */
  public void close(
      long epoch,
      EpochCatalog epochCatalog,
      boolean isCut,
      List<Long> winners,
      List<RelationId> widened) {
    turns.submit(() -> {
      tables.enter(epoch, epochCatalog);
      tableWrites.commit(winners, epoch, epochCatalog.catalog());
      EpochCatalog before = rulesOfOpenEpochs.getOrDefault(epoch - 1, finishedRules);
      tables.drainPace.closed(
          MeterHost.current().elapsedNanos(),
          footprint.handledBytes(),
          before != null && !before.horizons().times().equals(epochCatalog.horizons().times()));
      rulesOfOpenEpochs.put(epoch, epochCatalog);
      enterNextEpoch(epoch);
      if (isCut) {
        state.cutAt(epoch);
        openCuts.add(epoch);
      }
      Map<RelationId, Batch> changes = tables.close(epoch, epochCatalog.catalog());
      tables.planExpiry(
          epoch,
          epochCatalog.catalog(),
          next -> expiryPreparation.isReadyFor(next, epoch, finished, epochCatalog));
      buildPreparation.follow(epochCatalog.plan(), epoch, epochCatalog.clock().micros(), finished);
      openEpoch = epoch + 1;
      changes.forEach((table, rows) ->
          outputs.add(
              table,
              epoch,
              tables.shown(table, rows, epochCatalog.catalog(), widened),
              epochCatalog));
      changes.values().forEach(rows -> footprint.addChanges(epoch, rows));
      showExpired(epoch, epochCatalog);
      traceForSinks(epoch, changes, epochCatalog);

      feed(Routes.TABLE_STAGE, epoch);
      flow.setTime(epochCatalog.clock().micros());
      flow.setHorizons(epochCatalog.horizons().forViews());
      flow.open(epoch, epochCatalog.plan(), epochCatalog.watches().views(), changes);
      queueAdvance();
    });
  }

  /** Takes a route's rows. A repeat is ignored, and so is anything for a finished epoch. */
  public void deliver(int route, long epoch, List<Section> sections) {
    turns.submit(() -> {
      if (Routes.isOfSwitch(route)) {
        endSwitches(epoch, switches.receive(route, epoch, sections));
      } else {
        sections.forEach(section -> countInFlow(epoch, section.rows()));
        flow.deliver(route, epoch, sections);
      }
      queueAdvance();
    });
  }

  /** Every shard has this cut on disk, so none can need what was sent up to it. */
  public void safe(long cut) {
    turns.submit(() -> {
      sender.forgetThrough(cut);
      flow.safe(cut);
    });
  }

  /**
   * Lets go of the versions below {@code readable}. Scans have pinned their own rows. Lookups that
   * wait for their turn and subscribers that catch up hold it back, until the shard's recent rows
   * near the {@link ShardAdmin#limitRecent limit}, where writes would have to wait.
   */
  public void forget(long readable) {
    turns.submit(() -> {
      // Writes are refused by this same sum.
      if (footprint.recentBytes() > admin.recentBytesMax() / 4 * 3) {
        questions.failReadsBefore(Math.min(readable, offeredCut));
      }
      footprint.flowed(flowed, flow.recentBytes());
      state.forgetBefore(Math.min(questions.forgetBefore(readable), finished));
      footprint.weighIfDue();
    });
  }

  /** How far it has read ahead for builds. It queues nothing. */
  public List<ReadAheadReport> readAhead() {
    return buildPreparation.reports();
  }

  public Footprint footprint() {
    return footprint;
  }

  /** Skips all work from now on. */
  public void abandon() {
    turns.abandon(() -> {
      questions.abandon();
      switches.abandon();
      caches.close();
      state.close();
      warmer.close();
      manifests.forEach(manifest -> manifest.release().run());
    });
  }

  private void queueAdvance() {
    if (advanceQueued) {
      return;
    }
    advanceQueued = true;
    turns.addSlice(() -> {
      advanceQueued = false;
      catchUp.review(openEpoch - 1, flowed, footprint.recentBytes());
      flow.setHurried(catchUp.isOn());
      boolean flows = flow.advance();
      if (switches.advance(sender::exchange) || flows) {
        queueAdvance();
      }
      questions.answerWaiting();
      chores.queue();
      footprint.weighIfPast(caches.shareBytes() / 4);
    });
  }

  private void countInFlow(long epoch, Batch rows) {
    footprint.addInFlow(epoch, RowBytes.onHeap(rows));
  }

  private void showExpired(long epoch, EpochCatalog epochCatalog) {
    for (RelationId table : epochCatalog.horizons().times().keySet()) {
      if (!epochCatalog.watches().byRelation().containsKey(table)) {
        continue;
      }
      if (!epochCatalog.catalog().level().isAtLeast(Level.V8)
          && expiresOver(OLD_STEP_BYTES_MAX, table, epoch)) {
        // Format 7 logged steps that no heap could hold. Nobody is subscribed in their replay, and
        // whoever resumes from before one has to take a new snapshot.
        history.forgetThrough(epoch, 0);
      } else {
        Steps expired = tables.expiredIn(table, epoch)::advance;
        expired.finish(rows ->
            outputs.add(
                table,
                epoch,
                tables.shown(table, rows.negate(), epochCatalog.catalog(), List.of()),
                epochCatalog));
      }
    }
  }

  private void traceForSinks(long epoch, Map<RelationId, Batch> changes, EpochCatalog rules) {
    for (Connector sink : SinkRules.toTrace(rules.catalog())) {
      List<RelationId> read = SinkRules.tablesUnder(sink, rules.catalog());
      if (read.stream().map(changes::get).anyMatch(rows -> rows != null && !rows.isEmpty())) {
        history.trace(SinkTraces.ofWrites(sink), epoch);
      } else if (read.stream().anyMatch(table -> expiresOver(0, table, epoch))) {
        history.trace(SinkTraces.ofExpiries(sink), epoch);
      }
    }
  }

  private boolean expiresOver(long bytesMax, RelationId table, long epoch) {
    LongRead.Slices expired = tables.expiredIn(table, epoch);
    long[] bytes = {0};
    for (boolean more = true; more && bytes[0] <= bytesMax; ) {
      more = expired.advance(rows -> bytes[0] += RowBytes.of(rows));
    }
    return bytes[0] > bytesMax;
  }

  private void feed(int stage, long epoch) {
    Watches watches = rulesOf(epoch).watches();
    List<Section> sections = outputs.finish(stage, epoch, rulesOf(epoch));
    if (stage == Routes.SWITCH_STAGE || watches.feeds().contains(Routes.feedOf(stage))) {
      sender.feed(Routes.feedOf(stage), epoch, sections);
    }
  }

  /** The rules of an unfinished version, if all that a read of these relations needs is done. */
  private Optional<EpochCatalog> rulesIfReadable(List<RelationId> relations, long version) {
    return Optional.ofNullable(rulesOfOpenEpochs.get(version))
        .filter(epochCatalog -> reads.finishedFor(relations, epochCatalog.catalog()) >= version);
  }

  private EpochCatalog rulesOf(long epoch) {
    return requireNonNull(rulesOfOpenEpochs.get(epoch));
  }

  /**
   * Acts once: when the epoch is open and the flow has finished the one before, whichever comes
   * last.
   */
  private void enterNextEpoch(long epoch) {
    if (flowedRules != null && epoch == flowed + 1 && rulesOfOpenEpochs.containsKey(epoch)) {
      switches.enter(epoch, flowedRules, rulesOf(epoch));
    }
  }

  private void endSwitches(long epoch, List<Switch> ended) {
    if (!ended.isEmpty()) {
      ended.forEach(one ->
          outputs.add(
              Routes.SWITCH_STAGE, one.live.origin(), epoch, one.difference(), rulesOf(epoch)));
      feed(Routes.SWITCH_STAGE, epoch);
      finishFlowed();
    }
  }

  private void finishFlowed() {
    while (finished < flowed && !switches.areUnderWay(finished + 1)) {
      EpochCatalog epochCatalog = requireNonNull(rulesOfOpenEpochs.remove(++finished));
      if (finishedRules != null
          && finishedRules.building().size() > epochCatalog.building().size()) {
        // A build that was given up has freed its state all at once.
        footprint.weighState();
      }
      finishedRules = epochCatalog;
      tables.drainPace.finished(
          MeterHost.current().elapsedNanos(), footprint.handledBytes(), admin.passBytesMax());
      questions.finished(finished, epochCatalog);
      tables.removeDropped(finished, epochCatalog.catalog());
      if (history.finished(finished)) {
        tables.needsDate(finished);
      }
      if (openCuts.remove(finished)) {
        state.seal(finished);
        chores.reportCheckpoints();
      }
      chores.queue();
      long epoch = finished;
      turns.tellEventLoop(() -> eventLoop.finished(shard.id(), epoch));
    }
  }

  private void reply(NodeId gateway, Message.Reply reply) {
    turns.tellEventLoop(() -> eventLoop.reply(gateway, reply));
  }

  private final class LiveWork implements Chores.Epochs {
    @Override
    public boolean areUrgent() {
      return advanceQueued && catchUp.isOn();
    }

    @Override
    public void queueSlice() {
      queueAdvance();
    }
  }

  private final class FlowShard implements ShardFlow.Shard {
    @Override
    public LsmTree state() {
      return state;
    }

    @Override
    public boolean holds(long hash) {
      return shard.holds(hash);
    }

    @Override
    public Offload offload() {
      return chores;
    }

    @Override
    public long recentBytesMax() {
      return admin.passBytesMax();
    }

    @Override
    public long diskBytesMax() {
      return admin.diskBytesMax();
    }

    /** The upgrade throws their state away, and today's operators might misread it until then. */
    @Override
    public boolean isDistrusted(long epoch, int planVersion) {
      return planVersion < Relation.View.FIRST_KEPT_PLAN_VERSION
          && !rulesOf(epoch).catalog().level().trustsViews();
    }

    @Override
    public double ringShare() {
      return shard.share();
    }

    @Override
    public void scanTable(
        RelationId table, long epoch, Arc arc, ScanDemand demand, Consumer<Batch> rows) {
      tables.scan(table, epoch - 1, rulesOf(epoch).catalog(), arc, demand, rows);
      buildPreparation.handedOut(table, epoch);
    }

    @Override
    public void willReadExpired(RelationId table) {
      tables.willReadExpired(table);
    }

    @Override
    public Steps expiredRows(RelationId table, long epoch) {
      return tables.expiredIn(table, epoch)::advance;
    }

    @Override
    public void send(int route, long epoch, List<Section> sections) {
      samples.add(route, epoch, sections, rulesOf(epoch).plan());
      sections.forEach(section -> footprint.addSent(section.rows()));
      sender.exchange(route, epoch, sections);
    }

    @Override
    public void changed(RelationId view, long epoch, Batch changes) {
      countInFlow(epoch, changes);
      if (!switches.include(view, epoch)) {
        outputs.add(view, epoch, changes, rulesOf(epoch));
      }
    }

    @Override
    public OptionalLong pack(RelationId view, long epoch) {
      return OptionalLong.of(outputs.pack(view, epoch, rulesOf(epoch)));
    }

    @Override
    public void stageFinished(int stage, long epoch) {
      switches.stageFinished(stage, epoch);
      feed(stage, epoch);
    }

    @Override
    public boolean comparesVersionsAt(long epoch) {
      return !Switches.replacedOrigins(rulesOf(epoch - 1), rulesOf(epoch)).isEmpty();
    }

    @Override
    public void epochFinished(long epoch) {
      check(epoch == flowed + 1, "epoch %d finished after %d", epoch, flowed);
      footprint.publish(epoch, sent.bytes() + state.memtableBytes());
      flowed = epoch;
      flowedRules = rulesOf(epoch);
      enterNextEpoch(epoch + 1);
      finishFlowed();
    }
  }
}
