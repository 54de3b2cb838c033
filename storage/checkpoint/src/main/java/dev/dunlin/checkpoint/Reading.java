package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import dev.dunlin.segment.DamagedSegmentError;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A request that waits until a chain has all of a shard's state at one cut. */
final class Reading<T> {
  /** The shard that is read, which may be a half of the one whose chain this is. */
  final ShardId shard;

  final long cut;

  private final Function<List<Delta>, Optional<T>> read;
  private final Checkpoints.Reader<T> reader;

  /** {@code read} takes a tiling, and gives nothing if it has to be asked again. */
  Reading(
      ShardId shard,
      long cut,
      Function<List<Delta>, Optional<T>> read,
      Checkpoints.Reader<T> reader) {
    this.shard = shard;
    this.cut = cut;
    this.read = read;
    this.reader = reader;
  }

  /** Ends if it can, and says whether it has. {@code gaveUp} hears if it never could have. */
  boolean tryToEnd(Chain chain, Runnable gaveUp) {
    if (reader.isCancelled()) {
      return true;
    }
    if (chain.inventory().safeCut() > cut) {
      giveUp();
      gaveUp.run();
      return true;
    }
    Optional<T> outcome;
    try {
      outcome = chain.tiling(cut).flatMap(read);
    } catch (DamagedSegmentError _) {
      // The chain hears of the damage, and then fetches that delta again.
      return false;
    }
    outcome.ifPresent(reader::done);
    return outcome.isPresent();
  }

  void giveUp() {
    reader.gone();
  }
}
