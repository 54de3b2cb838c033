package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import java.util.HashSet;
import java.util.Set;

/** Tells a migration or a replace that new views starve from one that only waits. */
final class LostTries {
  /** A wait for one backfill or transaction counts once. */
  private static final int COUNT_MAX = 2;

  private final Set<RelationId> met = new HashSet<>();
  private int count;

  /** Takes the views over its relation. A later try counts only if one of those is new. */
  void note(Set<RelationId> views) {
    if (met.addAll(views) || count == 0) {
      count++;
    }
  }

  boolean isStarved() {
    return count > COUNT_MAX;
  }
}
