package dev.dunlin.serve.direct;

import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a relation from one that had its number in a lost history. A cluster that has gone back, as
 * to a backup, gives those numbers and the places of added columns out again, but its versions
 * skip. A view's stamp is the first version that is known to have had its origin. A table's is a
 * hash of that, its name and its added columns.
 */
final class RelationStamps {
  private RelationStamps() {}

  static long of(Relation relation, Catalog catalog) {
    return all(relation, catalog).getLast();
  }

  /** Whether a client that was given this stamp means this relation. */
  static boolean fits(Relation relation, long stamp, Catalog catalog) {
    boolean isFirstForgotten = !oldest(relation, catalog).id().equals(relation.origin());
    return isFirstForgotten
        ? catalog.numbering().epochOf(stamp).isPresent()
        : all(relation, catalog).contains(stamp);
  }

  /** One for each set of columns that it has had, oldest first. */
  private static List<Long> all(Relation relation, Catalog catalog) {
    long version = catalog.numbering().versionOf(oldest(relation, catalog).firstVersion());
    if (!(relation instanceof Relation.Table table)) {
      return List.of(version);
    }
    List<Long> stamps = new ArrayList<>(List.of(mixed(version, table.name())));
    for (Field added :
        table.fields().subList(AddedColumns.firstWidth(table), table.fields().size())) {
      stamps.add(mixed(stamps.getLast(), added.name() + " " + added.type().sqlName()));
    }
    return stamps;
  }

  private static long mixed(long stamp, String text) {
    return text.chars().asLongStream().reduce(stamp, Hashing::combine);
  }

  private static QueryVersions.Entry oldest(Relation relation, Catalog catalog) {
    return catalog.queryVersions(relation).entries().stream()
        .filter(entry -> entry.origin().equals(relation.origin()))
        .findFirst()
        .orElseThrow();
  }
}
