package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Section;
import dev.dunlin.overlay.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Which epochs' rows each shard still needs at the start of a routing term. */
public final class ShardNeeds {
  private final Ring ring;
  private final long[] neededAfter;
  private final long allNeedAfter;

  /** {@code neededAfter} has, for each shard of the ring, an epoch that it has finished. */
  public ShardNeeds(Ring ring, long[] neededAfter) {
    this.ring = ring;
    this.neededAfter = neededAfter;
    allNeedAfter = Arrays.stream(neededAfter).max().orElseThrow();
  }

  /** No shard needs this epoch, or an earlier one. */
  public long noneNeedThrough() {
    return Arrays.stream(neededAfter).min().orElseThrow();
  }

  /** The sections, less their rows for shards that have finished the epoch. */
  public List<Section> of(long epoch, List<Section> sections) {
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
