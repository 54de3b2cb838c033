package dev.dunlin.checkpoint;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads deltas whole, one at a time, to find damage while other replicas can still mend it. Those
 * that start-up found, or that a peer doubts, are read at once. All are read again and again,
 * slowly.
 */
final class Scrubber {
  /** After each piece of a round. */
  private static final long REST_MILLIS = 200;

  /** A whole piece would be too large for the collector's young regions. */
  private static final int READS_OF_A_PIECE = 4;

  /** For so long after live work was late, proofs read at a quarter of the rate of copies. */
  private static final long WARY_MILLIS = 2_000;

  private static final int WARY_SLOWDOWN = 4;

  static final long ROUND_GAP_MILLIS = 10 * 60_000;

  private static final class Check {
    final Delta delta;
    final CRC32C checksum = new CRC32C();
    long offset;

    Check(Delta delta) {
      this.delta = delta;
    }
  }

  private final Host host;
  private final Supplier<List<Chain>> chains;
  private final SequencedSet<Delta> unproven = new LinkedHashSet<>();
  private final SequencedSet<Delta> round = new LinkedHashSet<>();
  private @Nullable Check urgent;
  private @Nullable Check patrolled;
  private long waryUntilMillis = Long.MIN_VALUE;

  Scrubber(Host host, Supplier<List<Chain>> chains) {
    this.host = host;
    this.chains = chains;
    host.loop.schedule(ROUND_GAP_MILLIS, this::beginRound);
  }

  /** Until it has been read, no replica that has this delta is complete. */
  void doubt(Delta delta) {
    if (unproven.add(delta) && unproven.size() == 1) {
      host.loop.execute(this::prove);
    }
  }

  /**
   * The live work is late. After a start, an owned shard needs the core and the disk more than the
   * proof of all its files does, since it checks each block that it reads.
   */
  void giveWay() {
    waryUntilMillis = host.loop.nowMillis() + WARY_MILLIS;
  }

  boolean trusts(Collection<Delta> deltas) {
    return unproven.isEmpty() || deltas.stream().noneMatch(unproven::contains);
  }

  private void prove() {
    Check check = urgent == null ? new Check(unproven.getFirst()) : urgent;
    long before = check.offset;
    urgent = advance(check) ? check : null;
    if (urgent == null) {
      unproven.remove(check.delta);
      holders(check.delta).forEach(Chain::proved);
    }
    if (!unproven.isEmpty()) {
      long restMillis =
          host.loop.nowMillis() < waryUntilMillis
              ? WARY_SLOWDOWN
                  * 1_000L
                  * (check.offset - before)
                  / host.settings.historyBytesPerSecond()
              : 0;
      host.loop.schedule(Math.max(host.mergeSteps.waitMillis(), restMillis), this::prove);
    }
  }

  private void beginRound() {
    chains.get().forEach(chain -> round.addAll(chain.all()));
    patrol();
  }

  private void patrol() {
    if (patrolled == null && round.isEmpty()) {
      host.loop.schedule(ROUND_GAP_MILLIS, this::beginRound);
      return;
    }
    Check check = patrolled == null ? new Check(round.removeFirst()) : patrolled;
    long before = check.offset;
    patrolled = advance(check) ? check : null;
    host.loop.schedule(
        REST_MILLIS * (check.offset - before) / host.settings.pieceBytes(), this::patrol);
  }

  /** Reads a piece, and says whether there is more. */
  private boolean advance(Check check) {
    Delta delta = check.delta;
    if (holders(delta).isEmpty()) {
      return false;
    }
    Label label = delta.label();
    int length =
        (int)
            Math.min(host.settings.pieceBytes() / READS_OF_A_PIECE, label.length() - check.offset);
    Optional<byte[]> bytes = delta.read(host, check.offset, length);
    if (bytes.isEmpty()) {
      return false;
    }
    check.checksum.update(bytes.get());
    check.offset += length;
    if (check.offset < label.length()) {
      return true;
    }
    if ((int) check.checksum.getValue() != label.checksum()) {
      host.damaged.accept(delta);
    }
    return false;
  }

  private List<Chain> holders(Delta delta) {
    return chains.get().stream().filter(chain -> chain.has(delta)).toList();
  }
}
