package dev.dunlin.serve.direct;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;

/**
 * Tells a relation from one that had its number in a lost history. A cluster that has gone back, as
 * to a backup, gives those numbers out again, but its versions skip.
 */
final class RelationDates {
  private RelationDates() {}

  /** The first version that is known to have had this relation's origin. */
  static long since(Relation relation, Catalog catalog) {
    return catalog.numbering().versionOf(oldest(relation, catalog).firstVersion());
  }

  /** Whether a client that was told {@code since} means this relation. */
  static boolean isSame(Relation relation, long since, Catalog catalog) {
    boolean isFirstForgotten = !oldest(relation, catalog).id().equals(relation.origin());
    return isFirstForgotten
        ? catalog.numbering().epochOf(since).isPresent()
        : since == since(relation, catalog);
  }

  private static QueryVersions.Entry oldest(Relation relation, Catalog catalog) {
    return catalog.queryVersions(relation).entries().stream()
        .filter(entry -> entry.origin().equals(relation.origin()))
        .findFirst()
        .orElseThrow();
  }
}
