package dev.dunlin.serve.system;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.serve.wire.PgType;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.SystemCatalog.Reference;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Finds relations, types and schemas by name or by OID, for {@code regclass} and its like. */
record References(PostgresCatalog of) {
  static final List<Reference> SCHEMAS =
      List.of(
          new Reference(Describing.CATALOG_SCHEMA_OID, Names.CATALOG_SCHEMA),
          new Reference(Describing.SCHEMA_OID, Describing.SCHEMA),
          new Reference(13_000, "information_schema"));

  /** The catalog's own relations are numbered from here. */
  private static final int FIRST_SYSTEM_OID = 12_000;

  Optional<Function<Object, Reference>> cast(String type) {
    return finder(type)
        .map(find -> given -> find.apply(given).orElseGet(() -> missing(type, given)));
  }

  Optional<Function<Object, Optional<Reference>>> finder(String type) {
    return Optional.ofNullable(
        switch (type) {
          case "regclass" -> this::relation;
          case "regtype" -> References::type;
          case "regnamespace" -> given -> among(SCHEMAS, given);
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
      return of.owner(oid)
          .map(owner ->
              new Reference(
                  oid,
                  Names.quoteIfNeeded(
                      oid == Describing.oid(owner) ? owner.name() : Describing.keyName(owner))));
    }
    List<String> parts = Names.split(CatalogCells.text(given));
    String name = parts.getLast();
    int system =
        Layouts.names()
            .indexOf((parts.size() == 1 ? Names.CATALOG_SCHEMA : parts.getFirst()) + "." + name);
    if (system >= 0) {
      return Optional.of(new Reference(FIRST_SYSTEM_OID + system, name));
    }
    return parts.size() > 1 && !parts.getFirst().equals(Describing.SCHEMA)
        ? Optional.empty()
        : of.catalog()
            .find(name)
            .map(found -> new Reference(Describing.oid(found), Names.quoteIfNeeded(name)));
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

  private static boolean isOid(Object given) {
    return !(given instanceof String text) || text.matches("\\d{1,10}");
  }
}
