package dev.dunlin.engine.replica.epoch;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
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
import dev.dunlin.engine.replica.shadow.Spares;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
  private final Timeline timeline;
  private final InstantSource calendar;
  private final Expiry expiry;
  private final DiskFullPolicy diskFull;
  private final Handshake handshake;
  private final Closer closer;
  private final WriteRoute writeRoute;
  private final Gateways gateways;
  private final Map<ShardId, BarrierSource> sources = new LinkedHashMap<>();
  private final Map<ShardId, Long> storedCuts = new HashMap<>();
  private final Map<Long, Barrier> earlyBarriers = new HashMap<>();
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
      Spares spares,
      InputLog log,
      ShardWorker.ExchangeSender trees,
      Pace pace,
      InstantSource calendar,
      ResourcePressure resourcePressure,
      Straggling straggling,
      Gateways gateways,
      Timeline timeline) {
    this.timeline = timeline;
    this.gateways = gateways;
    this.straggling = straggling;
    this.ring = ring;
    this.localShards = localShards;
    this.spares = spares;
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
    writeRoute =
        new WriteRoute(
            ring,
            localShards,
            exchangeSender,
            gateways,
            (shard, epoch) -> replay != null && replay.hasReplayedBefore(shard, epoch));
    closer =
        new Closer(writeRoute, gateways, ring, localShards, log, pace, resourcePressure, expiry);
    adopt(ring.roster());
  }

  /** Takes a later roster of the same routing term. */
  public void adopt(Roster roster) {
    memberCount = roster.members().size();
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
        && finished() >= start.safeCut();
  }

  /** Whether it is live, and all of this node's shards have finished an epoch of this term. */
  public boolean hasCaughtUp() {
    return start != null && isLive() && localShards.finished() >= start.firstLive();
  }

  /** Whether the owners have just changed, and this node has yet to get back to its usual pace. */
  public boolean isInHurry() {
    return isActive && !timeline.isOver() && timeline.elapsedMillis() < HURRY_MILLIS_MAX;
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

  /**
   * The last epoch that this node has finished. A shard that it inherits does not set that back.
   */
  public long finished() {
    return Math.max(localShards.finished(), start == null ? 0 : start.newestFinished());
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

  /**
   * A version that holds every write acknowledged so far, anywhere: an owner applies an epoch's
   * inputs only once it has heard from all our shards that they closed the one before. That version
   * takes a close which is yet to be logged here, so a node that was voted out never gets to it.
   */
  public long versionWithAllSaved() {
    long open = Long.MAX_VALUE;
    for (LocalShard localShard : localShards.owned()) {
      open = Math.min(open, log.openEpoch(localShard.id()));
    }
    return open;
  }

  public void want(long version) {
    pace.want(version);
  }

  /** Has cuts come soon, even with no input, until one from this epoch on is safe. */
  public void wantSafeCut(long epochMin) {
    safeCutWanted = Math.max(safeCutWanted, epochMin);
  }

  /** Another node has closed this epoch. */
  public void heardOf(long epoch) {
    pace.closedElsewhere(epoch);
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
    if (epoch >= catalogHistory.current()) {
      earlyBarriers.put(epoch, Barrier.of(barrier));
    }
  }

  /** Takes the writes that all logs have forwarded in an epoch, for each of this node's shards. */
  public void writesArrived(long epoch, List<List<Section>> byShard) {
    for (int index = 0; index < byShard.size(); index++) {
      Forwarded rows = new Forwarded(localShards.owned().get(index).id(), byShard.get(index));
      writeRoute.arrived(epoch, rows);
      requireNonNull(replay).arrived(epoch, rows);
    }
  }

  /** Does all that can be done now, and says when to call again if nothing else happens. */
  public long advance() {
    handshake.advance();
    noteProgress();
    if (replay == null || forwarding == null) {
      return Long.MAX_VALUE;
    }
    forwarding.advance();
    sources.forEach(
        (shard, source) -> source.advance((epoch, notices) -> sendBarrier(shard, epoch, notices)));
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
    long outrunMillis = spares.outrunMillis();
    straggling.wasOutrun(outrunMillis);
    pace.setOutrun(outrunMillis > 0);
    pace.setCutAwaited(localShards.isCutAwaited() || catalogHistory.safeCut() < safeCutWanted);
    localShards.allowWarming(timeline.isOver() && pace.isPrompt());
    if (hasCaughtUp()) {
      closer.callForCutIfDue();
    }
    return Math.min(dueAtMillis, closer.closeIfDue(finished()));
  }

  private void noteProgress() {
    if (timeline.isOver()) {
      return;
    }
    timeline.note(Timeline.Step.LOGS, log.isOpen());
    if (start != null && replay != null) {
      timeline.note(Timeline.Step.HANDSHAKE, true);
      timeline.note(Timeline.Step.STATE, replay.areAllConnected());
      timeline.note(Timeline.Step.REPLAY, localShards.finished() >= start.lastClosed());
      timeline.note(Timeline.Step.NEW_VERSION, hasCaughtUp());
      if (hasCaughtUp() && !pace.isBehind(catalogHistory.current() - localShards.finished())) {
        timeline.end(replay.repeatedEpochs());
      }
    }
  }

  private void resumeAt(ResumePoint found) {
    start = found;
    safeCut = found.safeCut();
    replay = new LogApplier(ring, localShards, log, resourcePressure, pace, handshake, found);
    for (LocalShard localShard : localShards.owned()) {
      ShardId id = localShard.id();
      long resentAfter = found.neededAfter().values()[ring.indexOf(ring.shard(id).first())];
      spares.resumed(localShard, resentAfter, found.firstLive());
      sources.put(
          id,
          new BarrierSource(
              ring.shard(id), log.lookAhead(id, found.barriersAfter())::next, lastEpoch()));
    }
    List<Shard> owned = localShards.owned().stream().map(each -> ring.shard(each.id())).toList();
    forwarding = new Forwarding(ring, owned, log, exchangeSender, found, lastEpoch());
    writeRoute.beginAfter(found.firstLive());
    pace.wantAtOnce(found.firstLive());
    if (isActive) {
      vetoOpenEpochs(found);
    }
  }

  /**
   * A log from a copied folder may lack a piece of a commit whose decision another log has. No
   * commit is acknowledged while some shard has its epoch open, so all of those may lose.
   */
  private void vetoOpenEpochs(ResumePoint found) {
    for (LocalShard localShard : localShards.owned()) {
      ShardId id = localShard.id();
      if (found.vetoers().contains(ring.indexOf(ring.shard(id).first()))) {
        closer.append(id, Decisions.veto(log.openEpoch(id)));
      }
    }
  }

  /** In a cluster that stands still, later records of a log may not be committed. */
  private long lastEpoch() {
    return isActive ? Long.MAX_VALUE : requireNonNull(start).lastClosed();
  }

  private void sendBarrier(ShardId shard, long epoch, List<Bytes> notices) {
    LocalShard localShard = localShards.localShard(shard);
    // An earlier owner may have stored cuts that this one has not replayed yet. They must not be
    // trimmed under it.
    long storedCut =
        Math.max(
            requireNonNull(start).safeCut(),
            Math.min(storedCuts.getOrDefault(shard, 0L), localShard.savedThrough()));
    List<Section> part =
        new ArrayList<>(
            Barrier.part(
                ring.shard(shard).first(),
                notices,
                storedCut,
                diskFull.ownShortages() | pace.cpuShortage(straggling.busyPart())));
    ReadAheadLane.of(localShards.worker(shard).readAhead()).ifPresent(part::add);
    if (localShard.equals(localShards.owned().getFirst())) {
      catalogHistory.digestAt(epoch).ifPresent(digest -> part.add(Barrier.digest(digest)));
      diskFull.followersShortages().forEach(bits -> part.add(Barrier.state(storedCut, bits)));
      part.add(Barrier.clock(calendar.instant()));
      gateways.guestClocksAt(epoch).forEach(clock -> part.add(Barrier.clock(clock)));

      closer.horizons.report(epoch, expiry.time(), expiry.hasRoom()).ifPresent(part::add);
      straggling.cost().ifPresent(cost -> part.add(Barrier.cost(cost)));
    }
    exchangeSender.send(shard, Routes.BARRIER, epoch, part);
  }

  /** By the tag of a build's scan, how far all shards had read ahead at the last barrier. */
  public Map<Long, Long> readAhead() {
    return readAhead;
  }

  private void takeBarriers() {
    for (Barrier barrier = earlyBarriers.remove(catalogHistory.current());
        barrier != null;
        barrier = earlyBarriers.remove(catalogHistory.current())) {
      catalogHistory.checkShared(catalogHistory.current(), barrier::favors);
      EpochCatalog before = catalogHistory.epochCatalog();
      localShards.closeEpoch(barrier.notices());
      if (!catalogHistory.epochCatalog().equals(before)) {
        pace.wantAtOnce(catalogHistory.current());
      }
      if (catalogHistory.isCut(catalogHistory.current())) {
        pace.cutCalled();
      }

      closer.setTime(ClusterTime.of(barrier.nodesByClock(), memberCount));
      closer.horizons.heard(barrier.horizonLimits(), before.catalog(), expiry.time());
      readAhead = barrier.readAhead().slowestOf(ring.roster().shards().size());
      straggling.heard(barrier.nodesByCost());
      pace.adjust(barrier.shortages());
      diskFull.heard(barrier.shortages(), finished(), safeCut);
      safeCut = Math.max(safeCut, barrier.storedCut());
    }
  }

  private void trim() {
    if (safeCut > trimmedThrough) {
      trimmedThrough = safeCut;
      localShards.safe(safeCut);
      localShards.owned().forEach(localShard -> log.trim(localShard.id(), safeCut));
    }
  }
}
