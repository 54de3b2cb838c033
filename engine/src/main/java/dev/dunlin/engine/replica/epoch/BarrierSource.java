package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Bytes;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a shard's part of each barrier in its log. That takes none of the shard's state, so a new
 * owner lets epochs close everywhere while it is still opening and replaying.
 */
final class BarrierSource {
  private final Shard shard;
  private final Supplier<@Nullable Entry> entries;
  private final long lastEpoch;
  private List<Bytes> notices = new ArrayList<>();

  /**
   * {@code entries} gives the log from the start of an epoch. None past {@code lastEpoch} counts.
   */
  BarrierSource(Shard shard, Supplier<@Nullable Entry> entries, long lastEpoch) {
    this.shard = shard;
    this.entries = entries;
    this.lastEpoch = lastEpoch;
  }

  /** Gives each epoch that has newly closed, with its control records. */
  void advance(BiConsumer<Long, List<Bytes>> closed) {
    for (Entry entry = entries.get();
        entry != null && entry.epoch() <= lastEpoch;
        entry = entries.get()) {
      switch (entry) {
        case Entry.Input input ->
            ControlRecords.fromLog(shard, input.payload()).ifPresent(notices::add);
        case Entry.Close close -> {
          List<Bytes> ofEpoch = notices;
          notices = new ArrayList<>();
          closed.accept(close.epoch(), ofEpoch);
        }
      }
    }
  }
}
