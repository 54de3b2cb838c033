package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One read. It waits until the chain covers its range, and then pins the deltas, so that no
 * compaction can take them away. On damage it goes back to waiting, for the rest of the range.
 */
final class Reading {
  private static final int PIECES_AT_ONCE = 2;

  private final Host host;

  /** The shard that is read, which may be a half of the one whose chain this is. */
  final ShardId shard;

  private final long through;
  private final LongPredicate stores;
  private final Checkpoints.Reader reader;
  private Chain chain;
  private Runnable ended;
  private long after;
  private List<Delta> pinned = List.of();
  private @Nullable ChunkScan scan;
  private boolean isOver;

  /** The damaged delta that the reader has had some of, and how many chunks of it are behind. */
  private @Nullable Label begun;

  private int passed;

  Reading(
      Host host,
      ShardId shard,
      Chain chain,
      long after,
      long through,
      LongPredicate stores,
      Checkpoints.Reader reader,
      Runnable ended) {
    this.host = host;
    this.shard = shard;
    this.chain = chain;
    this.after = after;
    this.through = through;
    this.stores = stores;
    this.reader = reader;
    this.ended = ended;
  }

  /** Goes on in the chain of a half. */
  void moveTo(Chain half, Runnable nowEnded) {
    pinned.forEach(delta -> half.files.retain(delta.file()));
    chain.unpin(pinned);
    chain = half;
    ended = nowEnded;
  }

  boolean isOver() {
    return isOver;
  }

  /** The cut that it waits for the chain to reach, or 0. */
  long awaitedCut() {
    return scan == null && !isOver ? through : 0;
  }

  /** Starts if it can, and returns false if it has just found that it never will. */
  boolean tryStart() {
    if (isOver || scan != null) {
      return true;
    }
    if (reader.isCancelled()) {
      end();
    } else if (after < through && (chain.hides(after) || chain.hides(through))) {
      giveUp();
      return false;
    } else if (chain.covers(after, through)) {
      pinned = chain.pin(after, through);
      // Another owner's version adds up to the same, but what is left of it may not.
      if (begun != null && !begun.equals(pinned.getFirst().label())) {
        giveUp();
        return false;
      }
      scan = new ChunkScan(host.disk, pinned, stores, passed);
      host.loop.execute(this::step);
    }
    return true;
  }

  void giveUp() {
    if (!isOver) {
      end();
      reader.gone();
    }
  }

  private void step() {
    if (isOver) {
      return;
    }
    if (reader.isCancelled()) {
      end();
      return;
    }
    ChunkScan current = requireNonNull(scan);
    if (current.isDone()) {
      end();
      reader.done();
      return;
    }
    List<Chunk> chunks = new ArrayList<>();
    Runnable next = nextAfterReading(current, chunks);
    if (chunks.isEmpty()) {
      host.loop.execute(next);
    } else {
      reader.chunks(chunks, () -> host.loop.execute(next));
    }
  }

  private Runnable nextAfterReading(ChunkScan current, List<Chunk> into) {
    try {
      current.next((long) PIECES_AT_ONCE * host.settings.pieceBytes(), into);
      return this::step;
    } catch (Delta.DamagedException damage) {
      return () -> waitForRepair(damage.delta, current.passed());
    }
  }

  private void waitForRepair(Delta damaged, int chunksPassed) {
    if (!isOver) {
      after = damaged.after();
      passed = chunksPassed;
      begun = chunksPassed > 0 ? damaged.label() : null;
      scan = null;
      chain.damaged(damaged);
      unpin();
    }
  }

  private void end() {
    isOver = true;
    unpin();
    ended.run();
  }

  private void unpin() {
    chain.unpin(pinned);
    pinned = List.of();
  }
}
