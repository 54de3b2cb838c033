package dev.dunlin.serve.direct;

import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells a relation from one that had its number in a lost history. A cluster that has gone back, as
 * to a backup, gives those numbers and the places of added columns out again, but its versions
 * skip. A view's stamp is the first version that is known to have had its origin. A table's is a
 * hash of that, its name and its added columns, and after a migration of all its columns.
 */
final class RelationStamps {
  private RelationStamps() {}

  static long of(Relation relation, Catalog catalog) {
    return all(relation, catalog.migrations().shapesOf(relation).getLast(), catalog).getLast();
  }

  private static long firstVersion(Relation relation, Catalog catalog) {
    return catalog.numbering().versionOf(oldest(relation, catalog).firstVersion());
  }

  /** The columns that the client with this stamp knows. Empty if it means another relation. */
  static Optional<List<Field>> columnsOf(Relation relation, long stamp, Catalog catalog) {
    if (!oldest(relation, catalog).id().equals(relation.origin())) {
      return Optional.of(relation.fields())
          .filter(_ -> catalog.numbering().epochOf(stamp).isPresent());
    }
    return catalog.migrations().shapesOf(relation).reversed().stream()
        .filter(shape -> all(relation, shape, catalog).contains(stamp))
        .map(Migrations.Shape::fields)
        .findFirst();
  }

  /** How many of {@link #columnsOf}, at its end, were added after the stamp was given. */
  static int addedSince(Relation relation, long stamp, Catalog catalog) {
    return catalog.migrations().shapesOf(relation).reversed().stream()
        .mapToInt(shape -> all(relation, shape, catalog).reversed().indexOf(stamp))
        .filter(count -> count >= 0)
        .findFirst()
        .orElse(0);
  }

  /** One for each number of added columns that it may have had in this shape, fewest first. */
  private static List<Long> all(Relation relation, Migrations.Shape shape, Catalog catalog) {
    long version = firstVersion(relation, catalog);
    if (!(relation instanceof Relation.Table table)) {
      return List.of(version);
    }
    int firstWidth = AddedColumns.firstWidth(table);
    long first = mixed(version, shape.name());
    if (shape.after() > 0) {
      first = Hashing.combine(first, shape.after());
      for (Field field : shape.fields().subList(0, firstWidth)) {
        first = mixed(first, field);
      }
    }
    List<Long> stamps = new ArrayList<>(List.of(first));
    for (Field added : shape.fields().subList(firstWidth, shape.fields().size())) {
      stamps.add(mixed(stamps.getLast(), added));
    }
    return stamps;
  }

  private static long mixed(long stamp, Field column) {
    return mixed(stamp, column.name() + " " + column.type().sqlName());
  }

  private static long mixed(long stamp, String text) {
    return text.chars().asLongStream().reduce(stamp, Hashing::combine);
  }

  private static QueryVersions.Entry oldest(Relation relation, Catalog catalog) {
    return catalog.lineageOf(relation).entries().stream()
        .filter(entry -> entry.origin().equals(relation.origin()))
        .findFirst()
        .orElseThrow();
  }
}
