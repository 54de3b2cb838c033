package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Folds a chain from epoch 0 to a safe cut into a new base, in slices. It must start at 0: a
 * table's rows are applied in order, and only a fold of its whole history has no deletes left in
 * it.
 */
final class Compaction {
  /** How much more room rows take in memory than in a file, about. */
  private static final int EXPANSION = 8;

  /** All stores together may hold this many times what one may. */
  private static final int PILES_HELD = 4;

  /**
   * How many times its own length a slice is followed by rest. All shards fall due at about the
   * same time, so only a compaction that is far behind may take half of a core.
   */
  private static final int LEISURELY_REST = 7;

  /**
   * A large chain may only double, since its length is disk on three nodes, and a failover's time.
   */
  private static final long SLACK_BYTES = 128L << 20;

  private static final double LATE_TIMES_DUE = 1.25;
  private static final int LEISURELY_GROWTH_PART = 16;

  /** A chain is left as it is unless a compaction would keep at most this share of it. */
  private static final double KEPT_SHARE_MAX = 2.0 / 3;

  private enum Phase {
    /** Folds a sample, to learn whether the rest is worth doing. */
    SAMPLING,
    /** Reads the indexes, to learn how many partitions each store needs. */
    MEASURING,
    /** Reads the chunks into piles. Those that don't fold go straight to the new base. */
    SORTING,
    /** Folds the stores that fit in memory, and spills the last rows of the others. */
    EMPTYING,
    FOLDING,
    OVER
  }

  private final Host host;
  private final Replica replica;
  private final Chain chain;
  private final long cut;
  private final Sieve sieve;
  private final LongPredicate isLiveStore;
  private final Runnable ended;
  private final List<Delta> inputs;
  private final long inputWeight;
  private final Sample sample;
  private final ChunkScan sampleScan;
  private final ChunkScan scan;
  private final DeltaWriter output;
  private final String spillFile;
  private final long pileBytesMax;
  private final boolean startsLate;
  private final long startWeight;
  private final NavigableMap<Long, Pile> piles = new TreeMap<>();
  private final Deque<Pile> spilled = new ArrayDeque<>();
  private Phase phase;
  private int measuredCount;
  private long heldBytes;
  private long syncedBytes;

  Compaction(Host host, Replica replica, long cut, Sieve sieve, Runnable ended) {
    this.host = host;
    this.replica = replica;
    this.cut = cut;
    this.sieve = sieve;
    isLiveStore = store -> store == Chunk.NOTICES || sieve.isLive(store);
    this.ended = ended;
    chain = replica.chain;
    inputs = chain.pin(0, cut);
    scan = new ChunkScan(host.disk, inputs, isLiveStore, 0);
    inputWeight = chain.baseBytes() + chain.weightThrough(cut, host.settings.deltaChargeBytes());
    sample = new Sample(sieve, Math.ceilDiv(inputWeight + 1, host.settings.partitionBytes()));
    sampleScan = new ChunkScan(host.disk, inputs, isLiveStore, 0);
    phase = isMixed(chain, cut) ? Phase.MEASURING : Phase.SAMPLING;
    output = new DeltaWriter(host, chain.files);
    spillFile = chain.files.create(ShardFiles.Kind.SPILL);
    startsLate = timesDue(chain, cut, host.settings) >= LATE_TIMES_DUE;
    startWeight = wholeWeight();
    pileBytesMax = EXPANSION * host.settings.partitionBytes();
  }

  /**
   * Waiting for the deltas to outweigh the base keeps the work at little over one pass for a row.
   * After a split it does not wait, since every copy and load pays for the other half's rows.
   */
  static boolean isDue(Chain chain, long cut, CheckpointSettings settings) {
    if (cut <= chain.baseCut() || !chain.covers(0, cut) || chain.hides(cut)) {
      return false;
    }
    return isMixed(chain, cut) || timesDue(chain, cut, settings) >= 1;
  }

  private static boolean isMixed(Chain chain, long cut) {
    long mixedThrough = chain.mixedThrough();
    return 0 < mixedThrough && mixedThrough <= cut;
  }

  private static double timesDue(Chain chain, long cut, CheckpointSettings settings) {
    Chain.Judged last = chain.judged();
    long charge = settings.deltaChargeBytes();
    long allowedBytes =
        Math.min(settings.compactionGrowth() * last.liveBytes(), last.liveBytes() + SLACK_BYTES);
    return (double) (chain.weightThrough(cut, charge) - chain.weightThrough(last.cut(), charge))
        / (double) Math.max(settings.compactionFloorBytes(), allowedBytes);
  }

  void step() {
    if (!replica.isOwner()) {
      abandon();
      return;
    }
    long startMillis = host.loop.nowMillis();
    Phase before = phase;
    try {
      switch (phase) {
        case SAMPLING -> sample();
        case MEASURING -> measure();
        case SORTING -> sort();
        case EMPTYING -> empty();
        case FOLDING -> fold();
        case OVER -> {}
      }
    } catch (Delta.DamagedException damage) {
      chain.damaged(damage.delta);
      abandon();
    }
    if (phase == Phase.OVER) {
      return;
    }
    long restMillis = restFactor() * (host.loop.nowMillis() - startMillis);
    long writtenBytes = output.length() + host.disk.size(spillFile);
    // Syncs bound the disk's queue, and the spill can be read only after one.
    if (writtenBytes - syncedBytes > pileBytesMax || (phase != before && !spilled.isEmpty())) {
      syncedBytes = writtenBytes;
      host.disk.sync(() -> host.loop.schedule(restMillis, this::step));
    } else {
      host.loop.schedule(restMillis, this::step);
    }
  }

  /** With a retention a chain never stops growing, so the disk levels off only if this keeps up. */
  private int restFactor() {
    return startsLate || wholeWeight() - startWeight > inputWeight / LEISURELY_GROWTH_PART
        ? 1
        : LEISURELY_REST;
  }

  private long wholeWeight() {
    return chain.weightThrough(Long.MAX_VALUE, host.settings.deltaChargeBytes());
  }

  private void sample() throws Delta.DamagedException {
    List<Chunk> chunks = new ArrayList<>();
    sampleScan.next(host.settings.pieceBytes(), chunks);
    chunks.forEach(sample::add);
    if (!sampleScan.isDone()) {
      return;
    }
    long keptBytes = sample.keptBytes();
    if ((double) keptBytes <= KEPT_SHARE_MAX * (double) inputWeight) {
      phase = Phase.MEASURING;
    } else {
      chain.spare(cut, Math.min(keptBytes, inputWeight));
      abandon();
    }
  }

  private void measure() throws Delta.DamagedException {
    long left = host.settings.pieceBytes();
    for (; left > 0 && measuredCount < inputs.size(); measuredCount++) {
      Delta delta = inputs.get(measuredCount);
      left -= Header.BYTES + delta.label().indexLength();
      for (ChunkIndex.Entry entry : ChunkIndex.read(host.disk, delta)) {
        if (entry.sumCount() != Section.NO_FOLD && isLiveStore.test(entry.store())) {
          piles
              .computeIfAbsent(entry.store(), store -> new Pile(store, entry.sumCount()))
              .count(entry.length());
        }
      }
    }
    if (measuredCount == inputs.size()) {
      phase = Phase.SORTING;
    }
  }

  private void sort() throws Delta.DamagedException {
    List<Chunk> chunks = new ArrayList<>();
    scan.next(host.settings.pieceBytes(), chunks);
    for (Chunk chunk : chunks) {
      if (chunk.sumCount() == Section.NO_FOLD) {
        output.add(chunk);
        continue;
      }
      Pile pile = requireNonNull(piles.get(chunk.store()));
      heldBytes -= pile.heldBytes();
      pile.add(sieve.keep(chunk.store(), chunk.rows()), chunk.encodedRows().array().length);
      heldBytes += pile.heldBytes();
      if (pile.heldBytes() > pileBytesMax) {
        spill(pile);
      }
      if (heldBytes > PILES_HELD * pileBytesMax) {
        spillLargerPiles();
      }
    }
    if (scan.isDone()) {
      phase = Phase.EMPTYING;
    }
  }

  private void spillLargerPiles() {
    long mean = heldBytes / piles.size();
    for (Pile pile : piles.values()) {
      if (pile.heldBytes() > 0 && pile.heldBytes() >= mean) {
        spill(pile);
      }
    }
  }

  private void spill(Pile pile) {
    heldBytes -= pile.heldBytes();
    pile.spill(host.disk, spillFile, host.settings.partitionBytes());
  }

  private void empty() {
    for (long left = pileBytesMax; left > 0 && !piles.isEmpty(); ) {
      Pile pile = piles.pollFirstEntry().getValue();
      left -= pile.heldBytes();
      if (!pile.hasSpilled()) {
        pile.foldHeld(output);
        continue;
      }
      if (pile.heldBytes() > 0) {
        spill(pile);
      }
      spilled.add(pile);
    }
    if (piles.isEmpty()) {
      phase = Phase.FOLDING;
    }
  }

  private void fold() {
    Pile pile = spilled.peekFirst();
    if (pile == null) {
      output.finish(output.endChunks(0, cut, true), chain::add);
      end();
    } else if (!pile.foldSpilled(host.disk, spillFile, 2 * pileBytesMax, output)) {
      abandon();
    } else if (!pile.hasSpilled()) {
      spilled.removeFirst();
    }
  }

  private void abandon() {
    output.abandon();
    end();
  }

  private void end() {
    phase = Phase.OVER;
    chain.unpin(inputs);
    chain.files.release(spillFile);
    // Two syncs see the base into the chain, and until then the same compaction would seem due.
    host.disk.sync(() -> host.disk.sync(ended));
  }
}
