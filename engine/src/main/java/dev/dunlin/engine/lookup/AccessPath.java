package dev.dunlin.engine.lookup;

import dev.dunlin.plan.Relation;
import java.util.Optional;

/**
 * How a read gets the rows of one scan.
 *
 * @param how the words of EXPLAIN
 */
public record AccessPath(Relation relation, String how, Optional<Relation.View> index) {
  private static final String SCAN = "Scan";

  static AccessPath scan(Relation relation) {
    return new AccessPath(relation, SCAN, Optional.empty());
  }

  static AccessPath byKey(Relation relation) {
    return new AccessPath(relation, "Lookup", Optional.empty());
  }

  boolean isScan() {
    return how.equals(SCAN);
  }

  public String describe() {
    return how
        + " "
        + relation.name()
        + index.map(used -> " using " + used.name()).orElse(isScan() ? "" : " by key");
  }
}
