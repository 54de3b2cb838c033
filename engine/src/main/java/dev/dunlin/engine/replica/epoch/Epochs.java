package dev.dunlin.engine.replica.epoch;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.Decisions;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.shadow.Lead;
import dev.dunlin.engine.replica.shadow.ShardReplicas;
import dev.dunlin.engine.replica.shadow.Spare;
import dev.dunlin.engine.replica.shadow.Spares;
import dev.dunlin.engine.waits.Starvation;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.log.LogTail;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a node's shards through the epochs, in one routing term.
 *
 * <p>The <em>current</em> epoch is the one after the last whose {@link Barrier} is complete: every
 * shard of the cluster has closed it. Only the current epoch is closed here, so no two shards are
 * more than one apart. No later epoch's inputs are applied, and so acknowledged. Hence a write that
 * starts after another was acknowledged never gets an earlier position, on any node.
 *
 * <pre>
 * shaking hands   its logs open, and all owners find the resume point ({@link Handshake})
 * resuming        barriers go out from the logs ({@link BarrierSource}), and epochs close
 *                 ({@link Closer}). Shards open their state and catch up ({@link LogApplier})
 * live            every shard has closed an epoch in this term. Some may still be catching up
 * still           in place of live, if some shard is not active: it has replayed as far as all
 *                 have closed, logs nothing, and only answers reads of that version
 * </pre>
 *
 * <p>A spare has no part in the handshake, and resumes once its owner has told it how that ended.
 * It sends the same parts from its log and takes the same barriers, but a {@link Spare} feeds its
 * shard. If a roster makes it the owner, it is {@linkplain #promote promoted} and stops for
 * nothing. An heir that runs no copy {@linkplain #inherit replays} from the last checkpoint, also
 * with no handshake.
 */
public final class Epochs {
  /** A failed replica is replaced after this long, even if results are still late. */
  private static final long HURRY_MILLIS_MAX = 5_000;

  private final Ring ring;
  private final boolean isActive;
  private final LocalShards localShards;
  private final Spares spares;
  private final CatalogHistory catalogHistory;
  private final InputLog log;
  private final ShardWorker.ExchangeSender exchangeSender;
  private final Pace pace;
  private final ResourcePressure resourcePressure;
  private final Straggling straggling;

  private final InstantSource calendar;
  private final Expiry expiry;
  private final DiskFullPolicy diskFull;
  private final Handshake handshake;

  private final WriteRoute writeRoute;
  private final Takeovers takeovers;
  private final ShardReplicas replicas;
  private final Map<ShardId, BarrierSource> sources = new LinkedHashMap<>();
  private final Map<ShardId, Long> storedCuts = new HashMap<>();
  private final List<LogTail> tails = new ArrayList<>();
  private final LostRounds lostRounds = new LostRounds(this::needs);
  private final NavigableMap<Long, Barrier> earlyBarriers = new TreeMap<>();
  private Gateways gateways = new NoGateways();
  private Closer closer;
  private Timeline timeline;
  private long rosterNumber;

  /** Null on an owner. */
  private @Nullable Spare spare;

  /** The epoch that was open when it first led its logs as their owner. */
  private long firstOwnEpoch;

  /** A spare has sent no part from its log, and no answer, for some epochs up to this one. */
  private long silentThrough;

  /** Whether it has become the owner within the routing term. */
  private boolean isPromoted;

  /** How the term began for the shard that it is to replay within it, until it has begun to. */
  private @Nullable Lead inherited;

  private LongConsumer beginsAfter = _ -> {};
  private boolean lacksOldRounds;

  /** The last epoch that an owner had finished, when this node took up its shards. */
  private long finishedBefore;

  /** The rounds of the write route that have ended before that. */
  private final Map<Long, List<List<Section>>> earlyWrites = new TreeMap<>();

  private long lastBarrier;
  private long standInCount;
  private Set<NodeId> leadingSpares = Set.of();
  private @Nullable ResumePoint start;
  private @Nullable LogApplier replay;
  private @Nullable Forwarding forwarding;
  private OptionalLong commonEpoch = OptionalLong.empty();
  private long memberCount;
  private Map<Long, Long> readAhead = Map.of();
  private long safeCut;
  private long safeCutWanted;
  private long trimmedThrough = -1;

  public Epochs(
      Ring ring,
      LocalShards localShards,
      ShardReplicas replicas,
      InputLog log,
      ShardWorker.ExchangeSender trees,
      Pace pace,
      InstantSource calendar,
      ResourcePressure resourcePressure,
      Straggling straggling,
      Takeovers takeovers,
      Timeline timeline) {
    this.takeovers = takeovers;
    this.timeline = timeline;

    this.straggling = straggling;
    this.ring = ring;
    this.localShards = localShards;
    this.replicas = replicas;
    spares = replicas.spares();
    spare = replicas.spare().orElse(null);
    this.log = log;
    exchangeSender = pace.batching(trees);
    this.pace = pace;
    this.resourcePressure = resourcePressure;
    this.calendar = calendar;
    isActive = ring.roster().isActive();
    catalogHistory = localShards.catalogHistory();
    KeptChanges keptChanges = new KeptChanges();
    expiry = new Expiry(localShards, log, keptChanges, resourcePressure.reserveBytes());
    diskFull = new DiskFullPolicy(catalogHistory, pace, resourcePressure, expiry, keptChanges);
    handshake = new Handshake(ring, localShards, spares, log, exchangeSender);
    writeRoute = new WriteRoute(ring, localShards, exchangeSender, this::judgesSoon);
    closer = newCloser();
    adopt(ring.roster());
  }

  private Closer newCloser() {
    return new Closer(writeRoute, gateways, ring, localShards, log, pace, resourcePressure, expiry);
  }

  /** It begins to serve gateways, as a spare or as an owner. */
  public void serve(Gateways next) {
    gateways = next;
    writeRoute.serve(next);
    closer = newCloser();
    closer.setTime(expiry.time());
    firstOwnEpoch = start == null ? 0 : Long.MAX_VALUE;
  }

  /**
   * Goes on as the owner of the shard that it has run as a spare. Returns for each route the last
   * epoch in which it may leave a part unsent, or nothing if the copy cannot go on from the log.
   */
  public Optional<IntToLongFunction> promote(Spare.Inheritance inheritance) {

    LocalShard copy = localShards.owned().getFirst();
    long keptAfter =
        Math.max(
            Math.max(safeCut, log.trimmedThrough(copy.id())),
            Math.max(catalogHistory.safeCut(), catalogHistory.skippedThrough()));
    // A copy may have been opened at a checkpoint that its own log has yet to reach.
    if (start == null
        || copy.closed() < keptAfter
        || copy.closed() > log.committedEpoch(copy.id())) {
      return Optional.empty();
    }
    spare = null;
    isPromoted = true;
    timeline = timeline.restart(rosterNumber);
    Lead lead = inheritance.lead();
    spares.resumed(copy, lead.start(), catalogHistory.current());
    // Until the term's first checkpoint some shard may be replaying, and lack the last owner's
    // rows.
    long cut = Math.max(keptAfter, copy.loadTarget());
    boolean resends = cut < Math.min(copy.finished(), lead.firstLive() - 1);
    long sentThrough = resends ? cut : copy.finished();
    ResumePoint point =
        ResumePoint.withinTerm(shardCount(), safeCut, sentThrough, catalogHistory.current());
    replay =
        new LogApplier(ring, localShards, log, resourcePressure, pace, _ -> firstOwnEpoch, point);
    replay.inherit(copy, inheritance.forwarded(), exchangeSender);
    if (resends) {
      forwarding =
          new Forwarding(
              ring, List.of(ring.shard(copy.id())), log, exchangeSender, point, lastEpoch());
    }
    writeRoute.forgetThrough(copy.finished());
    long lastSilent = Math.max(silentThrough, copy.finished());
    // Its operators send all that they have yet to finish, however old.
    return Optional.of(route ->
        Routes.isForShards(route) && (resends || route != Routes.WRITES)
            ? sentThrough
            : lastSilent);
  }

  /**
   * Goes on as the owner of a shard of which it runs no copy. It replays from the last checkpoint,
   * and its trees ask for the rounds since then, which the other runners still keep.
   *
   * @param beginsAfter hears that checkpoint's epoch, before anything is sent
   */
  public void inherit(Lead lead, LongConsumer beginsAfter) {
    inherited = lead;
    this.beginsAfter = beginsAfter;
    isPromoted = true;
    firstOwnEpoch = Long.MAX_VALUE;
  }

  private void replayWithinTerm(Lead lead) {
    LocalShard own = localShards.owned().getFirst();
    long cut = Math.max(handshake.safeCutOf(own), catalogHistory.skippedThrough());
    inherited = null;
    lacksOldRounds = !lead.hasAllRoundsAfter(cut, catalogHistory.current());
    if (lacksOldRounds) {
      return;
    }
    beginsAfter.accept(cut);
    finishedBefore = Math.max(cut, lead.finished());
    spares.resumed(own, lead.start(), log.openEpoch(own.id()));
    replay =
        new LogApplier(
            ring,
            localShards,
            log,
            resourcePressure,
            pace,
            _ -> firstOwnEpoch,
            ResumePoint.withinTerm(shardCount(), cut, cut, log.openEpoch(own.id())));
    begin(ResumePoint.withinTerm(shardCount(), cut, cut, lead.firstLive()));
    // What a shard has declined is in its log, and must be known before its rows come.
    readLogs();
    earlyWrites.forEach(this::writesArrived);
    earlyWrites.clear();
  }

  /** An owner has been told that a part of a round is gone. */
  public void lost(int route, long epoch) {
    lostRounds.add(route, epoch, pace.nowMillis());
  }

  /** Any round has ended. */
  public void delivered(int route, long epoch) {
    lostRounds.delivered(route, epoch);
  }

  /** Whether an owner cannot go on without a round. Subscribers can fetch what a feed has lost. */
  private boolean needs(int route, long epoch) {
    return switch (route) {
      case Routes.HANDSHAKE -> start == null;
      case Routes.BARRIER -> epoch >= catalogHistory.current();
      case Routes.WRITE_OUTCOMES ->
          epoch >= writeRoute.oldestUnanswered() || epoch > localShards.finished();
      default -> Routes.isForShards(route) && epoch > localShards.finished();
    };
  }

  /** Why it can get no further in this routing term, if it cannot. */
  public Optional<String> whyStranded() {
    if (lacksOldRounds) {
      return Optional.of("its checkpoint is from before the routing term");
    }
    return Optional.of("its log was trimmed before it could read it")
        .filter(_ ->
            tails.stream().anyMatch(LogTail::isLost) || (replay != null && replay.isStranded()))
        .or(() -> lostRounds.whyStranded(spareFinished(), pace.nowMillis()));
  }

  /** The last epoch that the spares of all its shards have finished, or 0 if one has none. */
  private long spareFinished() {
    return localShards.owned().stream().mapToLong(own -> spares.finished(own.id())).min().orElse(0);
  }

  /**
   * Whether this is a spare that could send all its shard's parts, if the owner did not. One that
   * lags hears of closes late, and leaves takeovers to the other.
   */
  private boolean canStandIn() {
    return spare != null
        && isActive
        && isLive()
        && replicas.isSpareRunning()
        && !spares.isLeftBehind(spare.shard().id());
  }

  /** Whether some runner of a shard would judge an epoch's rows with no long wait. */
  private boolean judgesSoon(ShardId shard, long epoch) {
    boolean hasRunAsSpare = spare == null ? isPromoted : replicas.isSpareRunning();
    return (replay != null && replay.hasReplayedBefore(shard, epoch))
        || (hasRunAsSpare && !pace.isBehind(epoch - localShards.localShard(shard).closed()))
        || spares.keepsUp(shard, epoch);
  }

  private int shardCount() {
    return ring.roster().shards().size();
  }

  /** Takes a later roster of the same routing term. */
  public void adopt(Roster roster) {
    memberCount = roster.members().size();
    rosterNumber = roster.number();
    // A group may have changed. The checkpoints say again what each has.
    storedCuts.clear();
  }

  public WriteRoute writeRoute() {
    return writeRoute;
  }

  public Closer closer() {
    return closer;
  }

  public boolean isLive() {
    return start != null
        && catalogHistory.current() > start.firstLive()
        && finishedHere() >= start.safeCut();
  }

  /**
   * Whether it is live, and no write that an earlier owner took is still on the write route, where
   * a later one could pass it.
   */
  public boolean mayServe() {
    return isLive() && catalogHistory.current() > firstOwnEpoch;
  }

  /** Whether it is live, and all of this node's shards have finished an epoch of this term. */
  public boolean hasCaughtUp() {
    return start != null && isLive() && localShards.finished() >= start.firstLive();
  }

  /** Whether the owners have just changed, and this node has yet to get back to its usual pace. */
  public boolean isInHurry() {
    return isActive
        && spare == null
        && !isPromoted
        && !timeline.isOver()
        && timeline.elapsedMillis() < HURRY_MILLIS_MAX;
  }

  /** The version at which the cluster stands still, once this node has got there. */
  public OptionalLong stillVersion() {
    return !isActive
            && start != null
            && catalogHistory.current() > start.lastClosed()
            && localShards.finished() >= start.lastClosed()
        ? OptionalLong.of(start.lastClosed())
        : OptionalLong.empty();
  }

  /** The last epoch that every log had closed when this term began. Call once it is live. */
  public long resumedAfter() {
    return requireNonNull(start).commonEpoch();
  }

  /** The last epoch in which any log had an input when this term began. Call once it is live. */
  public long lastInputEpoch() {
    return requireNonNull(start).lastInputEpoch();
  }

  /** Where a pending history forks, once that is known. Nothing runs until a roster records it. */
  public OptionalLong commonEpoch() {
    return commonEpoch;
  }

  /** The last epoch that the quickest runner of each of its shards has finished. */
  public long finished() {
    long quickest = Long.MAX_VALUE;
    for (LocalShard localShard : localShards.running()) {
      quickest =
          Math.min(quickest, Math.max(localShard.finished(), spares.finished(localShard.id())));
    }
    return Math.max(finishedHere(), start == null ? 0 : quickest);
  }

  /** The last that this node or its owner has. A shard that it inherits does not set that back. */
  public long finishedHere() {
    if (spare != null) {
      long ownersFinished = spare.lead().map(Lead::finished).orElse(0L);
      return Math.max(ownersFinished, localShards.running().getFirst().finished());
    }
    return Math.max(localShards.finished(), finishedBefore);
  }

  /** Whether a shard has state to answer questions from. */
  public boolean canAnswer(ShardId shard) {
    return replay != null && replay.isConnected(shard);
  }

  public long openEpoch(ShardId shard) {
    return log.openEpoch(shard);
  }

  /**
   * Whether a shard can judge a trial that came while this epoch was open in its log. It must have
   * got to that epoch, since a commit is acknowledged at the barrier, before its shards apply it,
   * and since the write may have been bound by that epoch's catalog.
   */
  public boolean canJudge(ShardId shard, long epoch) {
    return replay != null
        && replay.hasAllSaved(shard)
        && catalogHistory.current() >= epoch
        && localShards.localShard(shard).closed() + 1 >= epoch;
  }

  public boolean isBehindWithCheckpoints() {
    return catalogHistory.hasUnsafeCut() && pace.isLastCutOld();
  }

  /** The time of day that the nodes agree on, in whole seconds. */
  public long clockMicros() {
    return expiry.clockMicros();
  }

  public ClusterTime time() {
    return expiry.time();
  }

  public DiskFullPolicy diskFull() {
    return diskFull;
  }

  /** The first epoch that some log of this node has open, as far as it knows. */
  public long openEpoch() {
    long open = Long.MAX_VALUE;
    for (LocalShard localShard : localShards.owned()) {
      open = Math.min(open, log.openEpoch(localShard.id()));
    }
    // A deposed owner may get a barrier before its own copy of the log has the close.
    return Math.max(open, catalogHistory.current());
  }

  public void want(long version) {
    pace.wantForReader(version);
  }

  /** Has cuts come soon, even with no input, until one from this epoch on is safe. */
  public void wantSafeCut(long epochMin) {
    safeCutWanted = Math.max(safeCutWanted, epochMin);
  }

  /**
   * How an owner does against its spares. While all work off a backlog, runners drift apart by
   * chance, and a move would only take one away. So a lead counts beyond the quickest one's own
   * lag.
   */
  public Starvation.Race race() {
    return lostRounds.callForHandOver(spareFinished(), pace.nowMillis())
        ? Starvation.Race.OVER
        : new Starvation.Race(
            spares.leadMillis() - pace.overdueMillis(),
            takeovers.isOftenDeposed(),
            leadingSpares.size(),
            shardCount());
  }

  /** Another node has closed this epoch. */
  public void heardOf(long epoch) {
    pace.closedElsewhere(epoch);
    takeovers.heardOf(epoch);
  }

  /** The shard's holders know of no safe cut past this one, and have no delta past the last. */
  public void surveyed(ShardId shard, long cut, long lastCut) {
    handshake.surveyed(shard, cut, lastCut);
  }

  /** The shard's deltas up to this cut are on all three of its replicas. */
  public void stored(ShardId shard, long cut) {
    storedCuts.put(shard, cut);
  }

  /**
   * Takes all shards' reports, and goes on. But if some logs are outdated, it names them and waits.
   */
  public List<ShardId> resume(List<Section> reports) {
    if (spare != null || isPromoted) {
      return List.of();
    }
    ResumePoint found = ResumePoint.of(reports);
    if (!found.outdated().isEmpty()) {
      return found.outdated().stream()
          .map(index -> ring.roster().shards().get(index).id())
          .toList();
    }
    if (!ring.roster().histories().isPending()) {
      resumeAt(found);
    } else if (isActive) {
      commonEpoch = OptionalLong.of(found.commonEpoch());
    }
    return List.of();
  }

  /**
   * Every shard of the cluster has closed this epoch. Barriers that are sent again come in any
   * order.
   */
  public void allClosed(long epoch, List<Section> barrier) {
    if (epoch >= catalogHistory.current() - (spare == null ? 0 : 1)) {
      earlyBarriers.put(epoch, Barrier.of(barrier));
    }
  }

  /** Takes the writes that all logs have forwarded in an epoch, for each of this node's shards. */
  public void writesArrived(long epoch, List<List<Section>> byShard) {
    if (start == null && isPromoted) {
      earlyWrites.put(epoch, byShard);
      return;
    } else if (start == null) {
      silentThrough = Math.max(silentThrough, epoch);
    }
    for (int index = 0; index < byShard.size(); index++) {
      Forwarded rows = new Forwarded(localShards.running().get(index).id(), byShard.get(index));
      writeRoute.arrived(epoch, rows);
      if (spare == null) {
        requireNonNull(replay).arrived(epoch, rows);
      }
    }
  }

  /** Does all that can be done now, and says when to call again if nothing else happens. */
  public long advance() {
    return spare == null ? advanceAsOwner() : advanceAsSpare(spare);
  }

  private long advanceAsSpare(Spare own) {
    if (start == null && isActive) {
      own.lead().ifPresent(lead -> resumeAsSpare(lead, own.rewoundTo().orElse(Long.MAX_VALUE)));
    }
    if (start == null) {
      earlyBarriers.headMap(catalogHistory.current()).clear();
      return Long.MAX_VALUE;
    }
    readLogs();
    takeBarriers();
    writeRoute.forgetThrough(catalogHistory.safeCut());
    long dueAtMillis = writeRoute.advance(pace.nowMillis());
    // An earlier epoch is the owner's to close, since it may have to veto its commits.
    if (isLive()) {
      dueAtMillis = Math.min(dueAtMillis, closer.closeIfDue(finished()));
    }
    return canStandIn()
        ? Math.min(
            dueAtMillis,
            takeovers.advanceAsSpare(
                own.shard(), spares.finished(own.shard().id()) == 0, pace.nowMillis()))
        : dueAtMillis;
  }

  private void readLogs() {
    requireNonNull(forwarding).advance();
    sources.forEach(
        (shard, source) -> source.advance((epoch, notices) -> sendBarrier(shard, epoch, notices)));
    closer.appendWaiting();
  }

  private long advanceAsOwner() {
    if (!isPromoted) {
      handshake.advance();
    } else if (inherited != null && handshake.isReady()) {
      replayWithinTerm(inherited);
    }
    noteProgress();
    if (replay == null || forwarding == null) {
      return Long.MAX_VALUE;
    }
    readLogs();
    if (firstOwnEpoch == Long.MAX_VALUE
        && localShards.owned().stream().map(LocalShard::id).allMatch(closer::leads)) {
      firstOwnEpoch =
          localShards.owned().stream()
              .mapToLong(each -> log.openEpoch(each.id()))
              .max()
              .orElseThrow();
      pace.wantAtOnce(firstOwnEpoch);
    }
    replay.connect(exchangeSender);
    takeBarriers();
    if (isActive) {
      localShards.saveDeltas();
    }
    replay.feed(Math.min(catalogHistory.current(), lastEpoch()));
    long dueAtMillis = forwarding.isResending() ? pace.nowMillis() + 1 : Long.MAX_VALUE;
    if (!isActive) {
      return dueAtMillis;
    }
    dueAtMillis = Math.min(dueAtMillis, writeRoute.advance(pace.nowMillis()));
    if (replay.areAllConnected() && !forwarding.isResending()) {
      trim();
    }
    straggling.waited(pace.unfinishedMillis());
    pace.setCutAwaited(localShards.isCutAwaited() || catalogHistory.safeCut() < safeCutWanted);
    localShards.allowWarming((isPromoted || timeline.isOver()) && pace.isPrompt());
    if (hasCaughtUp()) {
      closer.callForCutIfDue();
    }
    dueAtMillis = Math.min(dueAtMillis, closer.closeIfDue(finished()));
    return ring.roster().hasGuests()
        ? Math.min(dueAtMillis, takeovers.advanceAsOwner(pace))
        : dueAtMillis;
  }

  private void noteProgress() {
    if (timeline.isOver()) {
      return;
    }
    timeline.note(Timeline.Step.LOGS, log.isOpen());
    if (start != null && replay != null) {
      timeline.note(Timeline.Step.HANDSHAKE, !isPromoted);
      timeline.note(Timeline.Step.STATE, replay.areAllConnected());
      timeline.note(
          Timeline.Step.REPLAY, !isPromoted && localShards.finished() >= start.lastClosed());
      boolean hasNewVersion = hasCaughtUp() && localShards.finished() >= firstOwnEpoch;
      timeline.note(Timeline.Step.NEW_VERSION, hasNewVersion);
      if (hasNewVersion && !pace.isBehind(catalogHistory.current() - localShards.finished())) {
        timeline.end(replay.repeatedEpochs());
      }
    }
  }

  private void resumeAt(ResumePoint found) {
    finishedBefore = found.newestFinished();
    replay =
        new LogApplier(ring, localShards, log, resourcePressure, pace, handshake::openEpoch, found);
    for (LocalShard localShard : localShards.owned()) {
      int index = ring.indexOf(ring.shard(localShard.id()).first());
      spares.resumed(localShard, found.startOf(index), found.firstLive());
    }
    begin(found);
    if (isActive) {
      vetoOpenEpochs(found);
    }
  }

  private void resumeAsSpare(Lead lead, long afterEpochMax) {
    log.lookAheadIfCommitted(lead.shard(), afterEpochMax)
        .ifPresent(tail -> {
          silentThrough = Math.max(silentThrough, Math.max(tail.after(), lead.firstLive() - 1));
          begin(ResumePoint.withinTerm(shardCount(), 0, tail.after(), lead.firstLive()));
        });
  }

  private void begin(ResumePoint found) {
    start = found;
    safeCut = found.safeCut();
    List<Shard> shards = localShards.running().stream().map(each -> ring.shard(each.id())).toList();
    for (Shard shard : shards) {
      LogTail tail = log.lookAhead(shard.id(), found.barriersAfter());
      tails.add(tail);
      sources.put(shard.id(), new BarrierSource(shard, () -> next(shard.id(), tail), lastEpoch()));
    }
    forwarding = new Forwarding(ring, shards, log, exchangeSender, found, lastEpoch());
    writeRoute.beginAfter(found.firstLive());
    pace.wantAtOnce(found.firstLive());
  }

  private @Nullable Entry next(ShardId shard, LogTail tail) {
    Entry entry = tail.next();
    if (entry != null) {
      closer.committed(shard, entry);
      takeovers.committed(entry);
    }
    return entry;
  }

  /**
   * A log from a copied folder may lack a piece of a commit whose decision another log has. No
   * commit is acknowledged while some shard has its epoch open, so all of those may lose.
   */
  private void vetoOpenEpochs(ResumePoint found) {
    for (LocalShard localShard : localShards.owned()) {
      ShardId id = localShard.id();
      if (found.vetoers().contains(ring.indexOf(ring.shard(id).first()))) {
        closer.append(id, Decisions.veto(log.openEpoch(id)), () -> false);
      }
    }
  }

  /** In a cluster that stands still, later records of a log may not be committed. */
  private long lastEpoch() {
    return isActive ? Long.MAX_VALUE : requireNonNull(start).lastClosed();
  }

  private void sendBarrier(ShardId shard, long epoch, List<Bytes> notices) {
    LocalShard localShard = localShards.localShard(shard);
    long storedCut;
    long shortages;
    if (spare == null) {
      // An earlier owner may have stored cuts that this one has not replayed yet. They must not be
      // trimmed under it.
      storedCut =
          Math.max(
              requireNonNull(start).safeCut(),
              Math.min(storedCuts.getOrDefault(shard, 0L), localShard.savedThrough()));
      shortages = diskFull.ownShortages() | pace.cpuShortage(straggling.busyPart());
      spares.said(
          shard,
          storedCut,
          diskFull.followersShortages().stream().reduce(shortages, (one, other) -> one | other));
    } else {
      // Its part may take the place of the owner's, and must then hide none of this.
      storedCut = spare.lead().orElseThrow().storedCut();
      shortages = spare.lead().orElseThrow().shortages();
    }
    List<Section> part =
        new ArrayList<>(Barrier.part(ring.shard(shard).first(), notices, storedCut, shortages));
    if (spare != null) {
      part.add(Barrier.standIn(log.standIn(shard).map(InputLog.StandIn::node)));
    }
    ReadAheadLane.of(localShards.worker(shard).readAhead()).ifPresent(part::add);
    if (localShard.equals(localShards.running().getFirst())) {
      catalogHistory.digestAt(epoch).ifPresent(digest -> part.add(Barrier.digest(digest)));
      diskFull.followersShortages().forEach(bits -> part.add(Barrier.state(storedCut, bits)));
      // A spare's host may report its clock too, and none may count twice.
      if (spare == null) {
        part.add(Barrier.clock(calendar.instant()));
      }
      gateways.guestClocksAt(epoch).forEach(clock -> part.add(Barrier.clock(clock)));

      closer.horizons.report(epoch, expiry.time(), expiry.hasRoom()).ifPresent(part::add);
      straggling.cost().ifPresent(cost -> part.add(Barrier.cost(cost)));
    }
    exchangeSender.send(shard, Routes.BARRIER, epoch, part);
  }

  /** The last epoch whose barrier has come by this node's own trees. */
  public long lastBarrier() {
    return lastBarrier;
  }

  /** For how many shards a spare spoke in that barrier. */
  public long standInCount() {
    return standInCount;
  }

  /** The spares that led their logs, by that barrier. */
  public Set<NodeId> leadingSpares() {
    return leadingSpares;
  }

  /** By the tag of a build's scan, how far all shards had read ahead at the last barrier. */
  public Map<Long, Long> readAhead() {
    return readAhead;
  }

  private void takeBarriers() {
    while (!earlyBarriers.isEmpty() && earlyBarriers.firstKey() <= catalogHistory.current()) {
      long epoch = earlyBarriers.firstKey();
      Barrier barrier = earlyBarriers.firstEntry().getValue();
      // A spare's host may have passed the control records on already.
      if (epoch == catalogHistory.current()) {
        catalogHistory.checkShared(epoch, barrier::favors);
        if (!localShards.tryCloseEpoch(barrier.notices())) {
          return;
        }
      }
      earlyBarriers.remove(epoch);
      if (epoch == catalogHistory.current() - 1 && epoch > lastBarrier) {
        lastBarrier = epoch;
        standInCount = barrier.standInCount();
        leadingSpares = barrier.leadingSpares();
        catalogHistory.rulesAt(epoch).ifPresent(before -> heed(barrier, before));
      }
    }
  }

  /** Takes the readings of the barrier that has made the current epoch so. */
  private void heed(Barrier barrier, EpochCatalog before) {
    if (!catalogHistory.epochCatalog().equals(before)) {
      pace.wantAtOnce(catalogHistory.current());
    }
    if (catalogHistory.isCut(catalogHistory.current())) {
      pace.cutCalled();
    }
    closer.setTime(ClusterTime.of(barrier.nodesByClock(), memberCount));
    closer.horizons.heard(barrier.horizonLimits(), before.catalog(), expiry.time());
    readAhead = barrier.readAhead().slowestOf(shardCount());
    straggling.heard(barrier.nodesByCost());
    pace.adjust(barrier.shortages());
    diskFull.heard(barrier.shortages(), finishedHere(), safeCut);
    safeCut = Math.max(safeCut, barrier.storedCut());
  }

  /**
   * A promoted spare may hear of a cut that its last owner had stored, and that it has yet to
   * reach.
   */
  private void trim() {
    if (safeCut > trimmedThrough && localShards.finished() >= safeCut) {
      trimmedThrough = safeCut;
      localShards.safe(safeCut);
    }
    for (LocalShard localShard : localShards.owned()) {
      if (log.leads(localShard.id()) && log.trimmedThrough(localShard.id()) < trimmedThrough) {
        log.trim(localShard.id(), trimmedThrough);
      }
    }
  }
}
