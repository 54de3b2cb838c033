package dev.dunlin.checkpoint;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a node keeps and does for one shard, across rosters. Any event only changes what is
 * known, and one step then does whatever follows from that.
 */
final class Replica {
  private record Saved(long after, long through, List<Chunk> chunks, long dueAtMillis) {}

  final Chain chain;
  private final Host host;
  private final ShardId id;
  private final Source source;

  /** Two, so that a long copy of history never holds up the next safe cut. */
  private final Fetcher recent;

  private final Fetcher history;
  private final List<Reading> readings = new ArrayList<>();

  /**
   * Saved deltas, by their cut, until that is safe. The engine makes each only once, so if the file
   * went bad before it was copied, no later cut could become safe.
   */
  private final NavigableMap<Long, Saved> unsafe = new TreeMap<>();

  private final Set<Long> cutsBeingWritten = new HashSet<>();
  private @Nullable Term term;
  private long safeCut;
  private boolean isOwner;
  private boolean isKept = true;
  private boolean stepQueued;

  Replica(Host host, ShardId id) {
    this.host = host;
    this.id = id;
    chain = new Chain(new ShardFiles(host, id), this::wake);
    source = new Source(host, chain);
    recent = new Fetcher(host, id, chain, this::wake);
    history = new Fetcher(host, id, chain, this::wake);
  }

  boolean isOwner() {
    return isOwner;
  }

  boolean isKept() {
    return isKept;
  }

  void adopt(Roster roster, Shard shard, NodeId self) {
    suspend();
    isKept = shard.group().contains(self);
    isOwner = isKept && shard.owner().equals(self);
    if (!isOwner) {
      writeSaved();
      unsafe.clear();
    }
    if (!isKept) {
      stopUsing();
    }
    if (shard.active() && shard.holders().contains(self)) {
      term = new Term(host, roster, shard, self);
    }
    wake();
  }

  /** Starts from all that this node has of a shard that this one was split from. */
  void fork(Replica whole) {
    chain.fork(whole.chain);
    safe(whole.safeCut);
    for (Reading reading : List.copyOf(whole.readings)) {
      if (reading.shard.equals(id)) {
        whole.readings.remove(reading);
        reading.moveTo(chain, this::wake);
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
    unsafe.clear();
    chain.discard();
  }

  void save(long after, long through, List<Chunk> chunks, long waitMillis) {
    unsafe.put(through, new Saved(after, through, chunks, host.loop.nowMillis() + waitMillis));
    if (waitMillis > 0) {
      host.loop.schedule(waitMillis, this::wake);
    } else {
      wake();
    }
  }

  void safe(long cut) {
    safeCut = Math.max(safeCut, cut);
    wake();
  }

  void read(
      ShardId shard, long after, long through, LongPredicate stores, Checkpoints.Reader reader) {
    if (isKept) {
      readings.add(new Reading(host, shard, chain, after, through, stores, reader, this::wake));
      wake();
    } else {
      reader.gone();
    }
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
      case Message.Piece piece -> toFetchers(fetcher -> fetcher.take(piece, peers));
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
    List.copyOf(readings).forEach(Reading::giveUp);
  }

  private void wake() {
    if (!stepQueued) {
      stepQueued = true;
      host.loop.execute(this::step);
    }
  }

  private void step() {
    stepQueued = false;
    safeCut = Math.max(safeCut, chain.baseCut());
    writeSaved();
    unsafe.headMap(safeCut, true).clear();
    long awaitedCut = startReadings();
    Term current = term;
    if (current == null || !chain.isSettled()) {
      return;
    }
    Inventory own = chain.inventory();
    if (current.report(own, safeCut)) {
      chain.dropSuspects();
    }
    Peers peers = current.peers;
    if (current.isInGroup() && peers.areAllHeard()) {
      boolean isAwaited = awaitedCut > 0;
      recent.advance(
          peers,
          isAwaited ? host.fullSpeed : host.recentCopies,
          () -> peers.firstGap(own, safeCut, Long.MAX_VALUE));
      history.advance(
          peers,
          isAwaited ? host.fullSpeed : host.historyCopies,
          () -> peers.history(own, safeCut));
      current.reportIfLost(own, Math.max(safeCut, awaitedCut));
    }
  }

  private void writeSaved() {
    for (Saved saved : unsafe.values()) {
      // One that is about to be let go of cannot wait for its turn.
      boolean isDue =
          !isOwner || saved.through() <= safeCut || saved.dueAtMillis() <= host.loop.nowMillis();
      if (isDue
          && !chain.covers(saved.after(), saved.through())
          && cutsBeingWritten.add(saved.through())) {
        DeltaWriter writer = new DeltaWriter(host, chain.files);
        saved.chunks().forEach(writer::add);
        writer.finish(
            writer.endChunks(saved.after(), saved.through(), false),
            delta -> {
              cutsBeingWritten.remove(delta.through());
              chain.add(delta);
            });
      }
    }
  }

  /** Returns the highest cut that a read still waits for, or 0. */
  private long startReadings() {
    long awaitedCut = 0;
    for (Reading reading : List.copyOf(readings)) {
      if (!reading.tryStart() && term != null) {
        term.repeatHolds();
      }
      awaitedCut = Math.max(awaitedCut, reading.awaitedCut());
    }
    readings.removeIf(Reading::isOver);
    return awaitedCut;
  }
}
