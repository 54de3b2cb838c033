package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnChange;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.syntax.Errors;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The names of the sequences that PostgreSQL would have for serial and identity columns. The
 * catalog does not hold them, so this keeps relations from taking their place.
 */
public record SequenceNames(Catalog catalog) {
  private static final String END = "_seq";

  public static String of(String table, String column) {
    return table + "_" + column + END;
  }

  /** The schema of the sequence that a name finds on a path, unless a relation comes first. */
  Optional<String> schemaOf(String name, SearchPath path) {
    if (name.endsWith(END)) {
      for (String schema : path.schemas()) {
        if (path.find(List.of(schema, name)).isPresent()) {
          break;
        } else if (has(Schemas.fullName(schema, name))) {
          return Optional.of(schema);
        }
      }
    }
    return Optional.empty();
  }

  /** Throws if a definition would give one name to a relation and a sequence. */
  public void check(Definition definition) {
    switch (definition) {
      case Definition.Create create -> checkNew(create.relation());
      case Definition.Replace replace -> checkNew(replace.views().getFirst());
      case Definition.ReplacePlain replace -> checkNew(replace.view());
      case Definition.Migrate(Migration migration) -> checkRenames(migration);
      default -> {}
    }
  }

  private void checkNew(Relation relation) {
    List<String> numbered = numberedColumns(relation);
    if ((has(relation.name()) || !numbered.isEmpty()) && !isRelation(relation.name())) {
      checkRelationName(relation.name());
      numbered.forEach(column -> checkSequenceName(of(relation.name(), column)));
    }
  }

  private void checkRenames(Migration migration) {
    migration.newName().ifPresent(this::checkRelationName);
    for (String column :
        catalog.find(migration.name()).map(SequenceNames::numberedColumns).orElse(List.of())) {
      String renamed = column;
      for (ColumnChange change : migration.changes()) {
        if (change instanceof ColumnChange.Rename rename && rename.column().equals(column)) {
          renamed = rename.name();
        }
      }
      if (migration.newName().isPresent() || !renamed.equals(column)) {
        checkSequenceName(of(migration.newName().orElse(migration.name()), renamed));
      }
    }
  }

  private void checkRelationName(String name) {
    if (has(name)) {
      throw new SqlException(
              SqlState.DUPLICATE_TABLE, "relation " + Errors.quote(name) + " already exists")
          .withDetail("It is the sequence of a serial or identity column.");
    }
  }

  private void checkSequenceName(String name) {
    if (isRelation(name)) {
      throw SqlException.notSupported("a numbered column whose sequence's name is taken")
          .withDetail("Rename " + name + " first.");
    }
  }

  private boolean isRelation(String fullName) {
    return catalog.relations().stream().map(Relation::name).anyMatch(fullName::equals);
  }

  private boolean has(String fullName) {
    return fullName.endsWith(END)
        && catalog.relations().stream()
            .anyMatch(table ->
                numberedColumns(table).stream()
                    .anyMatch(column -> of(table.name(), column).equals(fullName)));
  }

  private static List<String> numberedColumns(Relation table) {
    return IntStream.range(0, table.fields().size())
        .filter(column -> Identity.of(table, column).isPresent())
        .mapToObj(column -> table.fields().get(column).name())
        .toList();
  }
}
