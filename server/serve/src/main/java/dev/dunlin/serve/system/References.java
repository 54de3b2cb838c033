package dev.dunlin.serve.system;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.SystemCatalog.Reference;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds relations, types and schemas by name or by OID, for {@code regclass} and its like. */
record References(PostgresCatalog of) {
  /** That of a relation of {@code pg_catalog}. */
  static long systemOid(String name) {
    return Layouts.oid(Names.CATALOG_SCHEMA + "." + name);
  }

  Optional<Function<Object, Reference>> cast(String type) {
    return finder(type)
        .map(find -> given -> find.apply(given).orElseGet(() -> missing(type, given)));
  }

  Optional<Function<Object, Optional<Reference>>> finder(String type) {
    return Optional.ofNullable(
        switch (type) {
          case "regclass" -> given -> relation(given).or(() -> sequence(given));
          case "regtype" -> References::type;
          case "regnamespace" ->
              given ->
                  among(
                      of.names().all(),
                      isOid(given)
                          ? given
                          : String.join(".", Names.split(CatalogCells.text(given))));
          case "regrole" ->
              given -> among(List.of(new Reference(Describing.OWNER_OID, Describing.OWNER)), given);
          default -> null;
        });
  }

  /** As in PostgreSQL, an unknown OID stands for itself, but an unknown name is an error. */
  private static Reference missing(String type, Object given) {
    if (isOid(given)) {
      return new Reference(
          CatalogCells.number(given),
          CatalogCells.number(given) == 0 ? "-" : CatalogCells.text(given));
    }
    throw type.equals("regclass")
        ? new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + given + "\" does not exist")
        : new SqlException(
            Errors.UNDEFINED_OBJECT,
            type.substring("reg".length()) + " \"" + given + "\" does not exist");
  }

  private Optional<Reference> relation(Object given) {
    if (isOid(given)) {
      long oid = CatalogCells.number(given);
      return Describing.id(oid)
          .flatMap(of.withIndexes()::find)
          .map(owner ->
              new Reference(
                  oid,
                  of.names()
                      .shown(
                          oid == Describing.oid(owner)
                              ? owner.name()
                              : Describing.keyName(owner))));
    }
    List<String> parts = Names.split(CatalogCells.text(given));
    String name = parts.getLast();
    String system = (parts.size() == 1 ? Names.CATALOG_SCHEMA : parts.getFirst()) + "." + name;
    if (Layouts.find(system).isPresent()) {
      return Optional.of(new Reference(Layouts.oid(system), name));
    }
    return of.names()
        .path()
        .find(parts)
        .map(found -> new Reference(Describing.oid(found), of.names().shown(found.name())));
  }

  private Optional<Reference> sequence(Object given) {
    List<SequenceListing> all = SequenceListing.allOf(of.catalog());
    Stream<SequenceListing> found;
    if (isOid(given)) {
      found = all.stream().filter(one -> one.oid() == CatalogCells.number(given));
    } else {
      List<String> parts = Names.split(CatalogCells.text(given));
      List<String> schemas =
          parts.size() == 1 ? of.names().path().schemas() : List.of(parts.get(parts.size() - 2));
      found =
          schemas.stream()
              .flatMap(schema ->
                  all.stream()
                      .filter(one ->
                          of.names().schemaOf(one.table()).equals(schema)
                              && of.names().bare(one.fullName()).equals(parts.getLast())));
    }
    return found.findFirst().map(one -> new Reference(one.oid(), of.names().shown(one.fullName())));
  }

  private static Optional<Reference> type(Object given) {
    List<Reference> types = new ArrayList<>();
    for (PgType type : PgType.values()) {
      types.add(new Reference(type.oid(), type.sqlName()));
      types.add(new Reference(type.arrayOid(), type.sqlName() + "[]"));
      if (type.catalogName().equals(given)) {
        return Optional.of(new Reference(type.oid(), type.sqlName()));
      }
    }
    return among(types, given);
  }

  private static Optional<Reference> among(List<Reference> all, Object given) {
    return all.stream()
        .filter(one ->
            isOid(given) ? one.oid() == CatalogCells.number(given) : one.name().equals(given))
        .findFirst();
  }

  static boolean isOid(Object given) {
    return !(given instanceof String text) || text.matches("\\d{1,10}");
  }
}
