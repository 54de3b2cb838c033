package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns the names that a statement gives into the catalog's {@linkplain Schemas full names}. */
public record SearchPath(List<String> schemas, Catalog catalog) {
  public static final List<String> DEFAULT = List.of(Schemas.PUBLIC);

  /** Those of its schemas that exist. New relations go into the first. */
  public List<String> existing() {
    return schemas.stream().filter(this::exists).toList();
  }

  /** The relation for a name, which may follow that of its schema. */
  public Optional<Relation> find(List<String> parts) {
    // Some system tables answer in an outage, when a node may have no catalog to ask.
    if (parts.size() > 1 && Schemas.isReserved(parts.get(parts.size() - 2))) {
      return Optional.empty();
    }
    for (String schema : parts.size() == 1 ? schemas : List.of(parts.get(parts.size() - 2))) {
      Optional<Relation> found =
          catalog
              .find(Schemas.fullName(schema, parts.getLast()))
              .filter(relation -> isIn(schema, relation.name()));
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  /** The full names that a name is tried as, in their order, with the one that has been found. */
  public List<String> triedFor(NameContext name, String found) {
    List<String> parts = Names.relation(name);
    Stream<String> onPath =
        schemas.stream()
            .filter(_ -> parts.size() == 1)
            .map(schema -> Schemas.fullName(schema, parts.getLast()));
    List<String> all = Stream.concat(onPath, Stream.of(found)).distinct().toList();
    // An earlier one that exists has been passed over, as closed to the user.
    return all.stream()
        .filter(full -> all.indexOf(full) >= all.indexOf(found) || catalog.find(full).isEmpty())
        .toList();
  }

  /** For a relation that should exist. If this node lacks it, the cluster says whether it does. */
  public String ofExisting(NameContext name) {
    List<String> parts = Names.relation(name);
    if (parts.size() == 1 && schemas.size() > 1) {
      Optional<Relation> found = find(parts);
      if (found.isPresent()) {
        return found.get().name();
      }
    }
    String schema =
        parts.size() > 1
            ? parts.getFirst()
            : schemas.stream().findFirst().orElse(Names.CATALOG_SCHEMA);
    String full = Schemas.fullName(schema, parts.getLast());
    if (!isIn(schema, full) && catalog.find(full).isPresent()) {
      throw Binding.undefined(name);
    }
    return full;
  }

  public String ofNew(NameContext name) {
    List<String> parts = Names.relation(name);
    return Errors.located(
        name,
        () ->
            ofNew(
                parts.size() > 1
                    ? parts.getFirst()
                    : existing().stream()
                        .findFirst()
                        .orElseThrow(() ->
                            new SqlException(
                                Errors.UNDEFINED_SCHEMA,
                                "no schema has been selected to create in")),
                parts.getLast()));
  }

  public String ofNew(String schema, String name) {
    if (!exists(schema)) {
      throw Schemas.missing(schema);
    }
    String full = Schemas.fullName(schema, name);
    if (!isIn(schema, full)) {
      throw SqlException.notSupported(
          "a name in public that begins with that of a schema and a dot");
    }
    return full;
  }

  /** For a new name in the schema of a relation that exists. */
  public String beside(String fullName, String name) {
    return ofNew(catalog.access().schemas().schemaOf(fullName), name);
  }

  public String bareName(String fullName) {
    return fullName.contains(".") ? catalog.access().schemas().bareName(fullName) : fullName;
  }

  private boolean exists(String schema) {
    return schema.equals(Schemas.PUBLIC) || catalog.access().schemas().has(schema);
  }

  private boolean isIn(String schema, String fullName) {
    return !fullName.contains(".") || catalog.access().schemas().schemaOf(fullName).equals(schema);
  }
}
