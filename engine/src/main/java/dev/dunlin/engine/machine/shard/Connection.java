package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A shard's way to the others under one roster, and what each of them still needs. */
final class Connection {
  final ShardWorker.ExchangeSender exchangeSender;
  final long firstFeedEpoch;

  /** No shard needs this epoch, or an earlier one. */
  final long noneNeedThrough;

  private final Ring ring;
  private final long[] neededAfter;
  private final long allNeedAfter;

  Connection(
      ShardWorker.ExchangeSender exchangeSender,
      Ring ring,
      long[] neededAfter,
      long firstFeedEpoch) {
    this.exchangeSender = exchangeSender;
    this.ring = ring;
    this.neededAfter = neededAfter;
    this.firstFeedEpoch = firstFeedEpoch;
    noneNeedThrough = Arrays.stream(neededAfter).min().orElseThrow();
    allNeedAfter = Arrays.stream(neededAfter).max().orElseThrow();
  }

  /** The sections, less their rows for shards that have finished the epoch. */
  List<Section> needed(long epoch, List<Section> sections) {
    if (epoch > allNeedAfter) {
      return sections;
    }
    List<Section> needed = new ArrayList<>(sections.size());
    for (Section section : sections) {
      Batch rows =
          section.target() instanceof Section.ByKey key
              ? needed(epoch, section.rows(), key.columns())
              : section.rows();
      if (!rows.isEmpty()) {
        needed.add(section.withRows(rows));
      }
    }
    return needed;
  }

  private Batch needed(long epoch, Batch rows, List<Integer> key) {
    return Hashing.within(rows, rows.columns(key), hash -> neededAfter[ring.indexOf(hash)] < epoch);
  }
}
