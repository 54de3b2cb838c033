package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a node keeps and does for one shard, across rosters. Any event only changes what is
 * known, and one step then does whatever follows from that.
 */
final class CheckpointReplica {
  /**
   * For so long a successor's copy goes first. After that, the other shards' safety counts more.
   */
  private static final long SUCCESSOR_FIRST_MILLIS = 30_000;

  /**
   * A node that has failed often returns within this time, with nearly all the files. Its
   * substitute copies no history until then, if the log is wide and two replicas are complete.
   */
  private static final long RETURN_WAIT_MILLIS = 45_000;

  private record Saved(long after, long through, List<EncodedRun> runs) {}

  final Chain chain;
  private final Host host;
  private final Merges merges;
  private final ShardId id;
  private final Source source;

  /** Two, so that a long copy of history never holds up the next safe cut. */
  private final Fetcher recent;

  private final Fetcher history;
  private final List<Reading<?>> readings = new ArrayList<>();

  /**
   * Saved deltas, by their cut, until that is safe. The engine makes each only once, so if the file
   * went bad before it was copied, no later cut could become safe.
   */
  private final NavigableMap<Long, Saved> unsafe = new TreeMap<>();

  private final Set<Long> cutsAwaitingTurn = new HashSet<>();
  private final Set<Long> cutsBeingWritten = new HashSet<>();

  /** The newest safe cuts that it has heard of, oldest first. */
  private final Deque<Long> safeCuts = new ArrayDeque<>();

  private @Nullable Shard placed;
  private @Nullable HolderTerm term;
  private long safeCut;
  private boolean isOwner;

  /** While this node is the shard's successor, since when. */
  private OptionalLong successorSinceMillis = OptionalLong.empty();

  /** While it stands in for a node that may soon be back, this paces its copy of history. */
  private @Nullable Pacer returnWait;

  private boolean isKept = true;
  private boolean isMigrating;
  private boolean stepQueued;

  CheckpointReplica(Host host, Merges merges, ShardId id) {
    this.host = host;
    this.merges = merges;
    this.id = id;
    chain = new Chain(new ShardFiles(host, id), this::wake);
    source = new Source(host, chain);
    recent = new Fetcher(host, id, chain, false, this::wake);
    history = new Fetcher(host, id, chain, true, this::wake);
  }

  boolean isOwner() {
    return isOwner;
  }

  boolean isKept() {
    return isKept;
  }

  /**
   * The safe cut to merge for, so that the later ones can still be opened, or 0 if there is none.
   */
  long cutForMerges() {
    boolean mayMerge = isKept && placed != null && chain.isSettled();
    return mayMerge && safeCuts.size() > host.settings.cutsKept() ? safeCuts.getFirst() : 0;
  }

  long liveBytes() {
    return chain.liveBytes + history.comingBytes();
  }

  /** Goes on with whatever has waited for room, and says whether that has kept an owner waiting. */
  boolean review() {
    if (!history.takeWantsRoom()) {
      return false;
    }
    wake();
    return isOwner && !readings.isEmpty();
  }

  /** The points of the ring that the shard holds. */
  LongPredicate ringPoints() {
    return requireNonNull(placed)::holds;
  }

  void adopt(Roster roster, Shard shard, NodeId self) {
    suspend();
    placed = shard;
    isKept = shard.group().contains(self);
    isOwner = isKept && shard.owner().equals(self);
    successorSinceMillis =
        shard.successor().equals(Optional.of(self))
            ? OptionalLong.of(successorSinceMillis.orElse(host.loop.nowMillis()))
            : OptionalLong.empty();
    if (!awaitsReturn(roster, shard, self)) {
      returnWait = null;
    } else if (returnWait == null) {
      returnWait = new Pacer(host.loop, (_, _) -> 0);
      returnWait.pause(RETURN_WAIT_MILLIS);
    }
    if (!isOwner) {
      writeSaved();
      unsafe.clear();
    }
    if (!isKept) {
      stopUsing();
    }
    if (shard.active() && shard.holders().contains(self)) {
      term = new HolderTerm(host, roster, shard, self);
    }
    wake();
  }

  private static boolean awaitsReturn(Roster roster, Shard shard, NodeId self) {
    return shard.witnesses().isWide()
        && shard.complete().size() == shard.group().size() - 1
        && !shard.complete().contains(self)
        && shard.successor().isEmpty()
        && shard.formers().stream()
            .flatMap(node -> roster.member(node).stream())
            .anyMatch(former -> !former.isUp() && !former.draining());
  }

  /** Starts from all that this node has of a shard that this one was split from. */
  void fork(CheckpointReplica whole) {
    chain.fork(whole.chain);
    safe(whole.safeCut);
    for (Reading<?> reading : List.copyOf(whole.readings)) {
      if (reading.shard.equals(id)) {
        whole.readings.remove(reading);

        readings.add(reading);
      }
    }
  }

  void suspend() {
    term = null;
    recent.interrupt();
    history.interrupt();
  }

  void discard() {
    suspend();
    stopUsing();
    isOwner = false;
    isKept = false;
    unsafe.clear();
    chain.discard();
  }

  void save(long after, long through, List<EncodedRun> runs, long waitMillis) {
    unsafe.put(through, new Saved(after, through, runs));
    if (waitMillis > 0) {
      // Nothing else may ever wake this replica, so the timer decides, and no reading of the clock.
      cutsAwaitingTurn.add(through);
      host.loop.schedule(
          waitMillis,
          () -> {
            cutsAwaitingTurn.remove(through);
            wake();
          });
    } else {
      wake();
    }
  }

  void safe(long cut) {
    if (cut > safeCut) {
      safeCut = cut;
      safeCuts.add(cut);
      if (safeCuts.size() > host.settings.cutsKept() + 1) {
        safeCuts.removeFirst();
      }
      host.loop.execute(() -> merges.consider(this));
    }
    wake();
  }

  void read(Reading<?> reading) {
    if (isKept) {
      readings.add(reading);
      wake();
    } else {
      reading.giveUp();
    }
  }

  /** Gives nothing while some of the deltas are still to be converted from format 4. */
  Optional<SegmentManifest> open(ShardId reader, long cut, List<Delta> tiling, Sieve sieve) {
    List<Delta> old = Format4.nextInputs(tiling);
    if (old.isEmpty()) {
      return Optional.of(host.open.open(reader, cut, tiling));
    }
    // A half's sieve would drop the other half's rows.
    if (!isMigrating && reader.equals(id)) {
      new Compaction(
              host, this, old, cut, new Format4(host, old, sieve), host.loop, new Migration(old))
          .start();
      isMigrating = true;
    }
    return Optional.empty();
  }

  void receive(NodeId from, Message message) {
    if (term == null) {
      return;
    }
    Peers peers = term.peers;
    switch (message) {
      case Message.Status status -> {
        peers.hear(from, status);
        safe(status.safeCut());
      }
      case Message.Want want -> host.send(from, id, source.answer(want));
      case Message.Ask ask -> host.send(from, id, source.answer(ask));
      case Message.Doubt doubt -> source.doubt(doubt.label());
      case Message.Bundle bundle -> toFetchers(fetcher -> fetcher.take(bundle, peers));
      case Message.Offer offer -> toFetchers(fetcher -> fetcher.take(offer));
      case Message.Piece piece -> {
        recent.take(piece, peers);
        history.take(piece, peers);
      }
    }
  }

  private void toFetchers(Consumer<Fetcher> answer) {
    answer.accept(recent);
    answer.accept(history);
    wake();
  }

  private void stopUsing() {
    recent.abandon();
    history.abandon();
    readings.forEach(Reading::giveUp);
    readings.clear();
  }

  private void wake() {
    if (!stepQueued) {
      stepQueued = true;
      host.loop.execute(this::step);
    }
  }

  private void step() {
    stepQueued = false;
    safeCut = Math.max(safeCut, chain.inventory().safeCut());
    writeSaved();
    unsafe.headMap(safeCut, true).clear();
    long awaitedCut = startReadings();
    HolderTerm current = term;
    if (current == null || !chain.isSettled()) {
      return;
    }
    // Only an owner knows the plan well enough to convert format 4, so the others copy the outcome.
    boolean copiesMerges = chain.inventory().hasFormat4();
    chain.prune(
        safeCut,
        copiesMerges
            ? current.peers.joint(chain.inventory()).bestTiling(safeCut).orElse(List.of())
            : List.of());
    Inventory own = chain.inventory();
    if (current.report(own, safeCut, host.scrubber.trusts(chain.all()))) {
      chain.dropSuspects();
    }
    Peers peers = current.peers;
    if (current.isInGroup() && peers.areAllHeard()) {
      boolean isAwaited = awaitedCut > 0;
      long cut = isAwaited || copiesMerges ? safeCut : peers.endOfHistory(own, safeCut);
      host.recentCopies.pause(
          host.spread.noteOffered(peers.end(), peers.lastBytes(own), host.loop.nowMillis()));
      recent.advance(
          peers, isAwaited ? host.fullSpeed : host.recentCopies, () -> peers.recent(own, cut));
      history.advance(
          peers,
          isAwaited ? host.fullSpeed : historyPacer(),
          () -> peers.history(own, cut, copiesMerges));
      current.reportIfLost(own, Math.max(safeCut, awaitedCut));
    }
  }

  private Pacer historyPacer() {
    if (returnWait != null && returnWait.waitMillis() > 0) {
      return returnWait;
    }
    return successorSinceMillis.isPresent()
            && host.loop.nowMillis() - successorSinceMillis.getAsLong() < SUCCESSOR_FIRST_MILLIS
        ? host.successorCopies
        : host.historyCopies;
  }

  private void writeSaved() {
    for (Saved saved : unsafe.values()) {
      // One that is about to be let go of cannot wait for its turn.
      boolean isDue =
          !isOwner || saved.through() <= safeCut || !cutsAwaitingTurn.contains(saved.through());
      if (isDue
          && !chain.inventory().covers(saved.after(), saved.through())
          && cutsBeingWritten.add(saved.through())) {
        DeltaWriter writer = new DeltaWriter(host, chain.files);
        saved.runs().forEach(run -> writer.append(run.bytes().array()));
        Span span = new Span(saved.after(), saved.through(), 0, false);
        writer.finish(
            writer.end(
                host.histories.current(),
                span,
                saved.runs().stream().map(EncodedRun::info).toList()),
            delta -> {
              cutsBeingWritten.remove(saved.through());
              chain.add(delta);
            });
      }
    }
  }

  /** Returns the highest cut that a read still waits for, or 0. */
  private long startReadings() {
    readings.removeIf(reading ->
        reading.tryToEnd(
            chain, () -> Optional.ofNullable(term).ifPresent(HolderTerm::repeatHolds)));
    return readings.stream().mapToLong(reading -> reading.cut).max().orElse(0);
  }

  /** The shard waits for it, so it takes no rest. */
  private final class Migration implements Compaction.Schedule {
    private final List<Delta> inputs;

    Migration(List<Delta> inputs) {
      this.inputs = inputs;
    }

    @Override
    public boolean isWanted() {
      return isKept && inputs.stream().allMatch(chain::has);
    }

    @Override
    public long restMillis(long workMillis) {
      return 0;
    }

    @Override
    public void ended() {
      isMigrating = false;
      wake();
    }
  }
}
