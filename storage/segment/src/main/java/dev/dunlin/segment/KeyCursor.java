package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lookup that goes a step at a time. It holds only the keys that are left, so it may rest between
 * steps for as long as its version can be read.
 */
public final class KeyCursor {
  private final Supplier<Sources> sources;
  private final Function<Targets, Lookup> lookups;
  private final SegmentSettings settings;
  private Targets left;

  /** The scan of a key that has too many rows for one step. */
  private @Nullable RowCursor crowd;

  KeyCursor(
      Supplier<Sources> sources,
      Function<Targets, Lookup> lookups,
      Targets keys,
      SegmentSettings settings) {
    this.lookups = lookups;
    this.sources = sources;
    this.settings = settings;
    left = keys;
  }

  /** Gives at most one batch, which is not empty, and says whether more may be left. */
  public boolean advance(Consumer<Batch> out) {
    if (crowd != null) {
      crowd = crowd.advance(out) ? crowd : null;
    } else if (left.size() > 0) {
      int readCount = lookups.apply(left).readFirst(out);
      if (readCount == 0) {
        crowd = Lookup.cursor(sources, left, 0, settings);
      }
      left = left.keysFrom(Math.max(1, readCount));
    }
    return crowd != null || left.size() > 0;
  }
}
