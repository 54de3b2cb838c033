package dev.dunlin.client;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * A table or a view. It stays that one relation: if the name is dropped and made again, describe it
 * again.
 *
 * @param key the places of the columns that tell its rows apart, if any do
 * @param revision the place of a table's revision column, if it has one
 * @param stamp tells it from a relation that has the same id after the cluster was put back from a
 *     backup, or 0 if that is not known
 */
public record RelationInfo(
    RelationId id,
    String name,
    boolean isTable,
    List<Field> fields,
    Optional<List<Integer>> key,
    OptionalInt revision,
    Optional<Retention> retention,
    long stamp) {
  /** Rows leave once the time in the column at this place is longer ago than {@code length}. */
  public record Retention(int column, Duration length) {}

  public RelationInfo(
      RelationId id,
      String name,
      boolean isTable,
      List<Field> fields,
      Optional<List<Integer>> key) {
    this(id, name, isTable, fields, key, OptionalInt.empty(), Optional.empty(), 0);
  }

  public List<Type> types() {
    return Field.types(fields);
  }
}
