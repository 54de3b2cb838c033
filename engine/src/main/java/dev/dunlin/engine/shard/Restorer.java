package dev.dunlin.engine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.RowCursor;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.StateTree;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;

/** Scans the stores that a shard keeps whole in memory, a slice at a time, when it is opened. */
final class Restorer {
  /** Takes some rows of a store. */
  interface Target {
    void load(long store, Batch rows);
  }

  private final StateTree state;
  private final Manifest manifest;
  private final Target target;
  private final PrimitiveIterator.OfLong stores;
  private long store;
  private @Nullable RowCursor cursor;

  /** The tree has started from the manifest, whose cut these rules govern. */
  Restorer(StateTree state, Manifest manifest, Rules rules, Target target) {
    this.state = state;
    this.manifest = manifest;
    this.target = target;
    stores =
        Arrays.stream(manifest.stores()).filter(each -> Store.isLoaded(each, rules)).iterator();
  }

  /** Gives the same stores from files that the tree does not read yet. They are few, and small. */
  static void findHalts(Manifest manifest, Rules rules, SegmentSettings settings, Target target) {
    Arrays.stream(manifest.stores())
        .filter(store -> Store.isLoaded(store, rules))
        .forEach(store -> manifest.scan(store, settings, rows -> target.load(store, rows)));
  }

  /** Loads a slice, and says whether any may be left. */
  boolean advance() {
    if (cursor == null) {
      if (!stores.hasNext()) {
        return false;
      }
      store = stores.nextLong();
      cursor = state.open(store, manifest.layoutOf(store).orElseThrow()).latest().cursor(Arc.WHOLE);
    }
    if (!cursor.advance(rows -> target.load(store, rows))) {
      cursor = null;
    }
    return true;
  }
}
