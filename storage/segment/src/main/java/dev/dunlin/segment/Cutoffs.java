package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cutoffs that a read or a merge applies to each of a store's runs and recent rows. Nearly
 * always, one serves for all. But a cutoff that has been given up, as when a retention is reset,
 * still holds for the rows that were added before that.
 */
final class Cutoffs {
  private final Cutoff common;
  private final List<Cutoff> onlyCommon;
  private @Nullable IdentityHashMap<Object, List<Cutoff>> bySource;

  Cutoffs(Cutoff common) {
    this.common = common;
    onlyCommon = common.isNone() ? List.of() : List.of(common);
  }

  /** A copy that has only the cutoff which serves for all. */
  Cutoffs onlyCommon() {
    return new Cutoffs(common);
  }

  /** Adds a cutoff for some {@link Run}s or {@link RecentRows}. */
  void add(Cutoff cutoff, List<?> sources) {
    if (common.covers(cutoff)) {
      return;
    }
    IdentityHashMap<Object, List<Cutoff>> all =
        bySource == null ? new IdentityHashMap<>() : bySource;
    bySource = all;
    sources.forEach(source -> all.put(source, Lists.concat(of(source), List.of(cutoff))));
  }

  /** Whether one cutoff serves for all sources. */
  boolean areUniform() {
    return bySource == null;
  }

  List<Cutoff> of(Object source) {
    return bySource == null ? onlyCommon : bySource.getOrDefault(source, onlyCommon);
  }

  boolean takeAllOf(Run run) {
    for (Cutoff cutoff : of(run)) {
      if (cutoff.takesAllOf(run.info)) {
        return true;
      }
    }
    return false;
  }

  boolean mayTakeAnyOf(Run run) {
    for (Cutoff cutoff : of(run)) {
      if (cutoff.mayTakeAnyOf(run.info)) {
        return true;
      }
    }
    return false;
  }

  Batch kept(Object source, Batch rows) {
    Batch left = rows;
    for (Cutoff cutoff : of(source)) {
      left = cutoff.kept(left);
    }
    return left;
  }
}
