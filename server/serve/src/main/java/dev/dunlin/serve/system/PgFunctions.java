package dev.dunlin.serve.system;

import static dev.dunlin.sql.inspect.SystemCatalog.Routine.strict;

import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.wire.PgType;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions with which tools read {@code pg_catalog}. */
record PgFunctions(PostgresCatalog of) {
  Optional<Routine> find(String name) {
    // There is one schema to search, and there are no privileges.
    if (name.matches("pg_\\w+_is_visible|has_\\w+_privilege|pg_has_role")) {
      return Optional.of(strict(Sort.BOOLEAN, _ -> true));
    }
    // Nothing has a comment, and no node knows the size of a whole relation.
    if (name.matches("\\w+_description|pg_tablespace_location|pg_size_pretty")) {
      return Optional.of(strict(Sort.TEXT, _ -> null));
    }
    if (name.matches("pg_(table|relation|total_relation|indexes|database|tablespace)_size")) {
      return Optional.of(strict(Sort.BIGINT, _ -> null));
    }
    if (name.startsWith("to_reg")) {
      return new References(of)
          .finder(name.substring("to_".length()))
          .map(find -> unary(Sort.REFERENCE, given -> find.apply(given).orElse(null)));
    }
    return Optional.ofNullable(
        switch (name) {
          case "format_type" -> new Routine(Sort.TEXT, PgFunctions::formatType);
          case "pg_cancel_backend" ->
              unary(Sort.BOOLEAN, id -> of.backends().cancel(CatalogCells.number(id)));
          case "pg_get_serial_sequence" -> strict(Sort.TEXT, this::sequenceName);
          case "pg_get_expr" -> unary(Sort.TEXT, CatalogCells::text);
          case "pg_get_userbyid" -> unary(Sort.TEXT, _ -> Describing.OWNER);
          case "pg_encoding_to_char" -> unary(Sort.TEXT, _ -> "UTF8");
          case "pg_get_viewdef" ->
              unary(
                  Sort.TEXT,
                  view ->
                      of.owner(new References(of).cast("regclass").orElseThrow().apply(view))
                          .map(Describing::definition)
                          .orElse(null));
          case "pg_get_constraintdef" -> unary(Sort.TEXT, this::constraintDefinition);
          case "pg_get_indexdef" -> strict(Sort.TEXT, this::indexDefinition);
          case "pg_relation_is_publishable" -> unary(Sort.BOOLEAN, _ -> false);
          // Pools call it to clean a session, which can hold no such lock.
          case "pg_advisory_unlock_all" -> strict(Sort.TEXT, _ -> "");
          case "current_schemas" ->
              unary(
                  Sort.TEXT.array(),
                  all ->
                      all.equals(true)
                          ? List.of(Names.CATALOG_SCHEMA, Describing.SCHEMA)
                          : List.of(Describing.SCHEMA));
          case "current_setting" ->
              unary(Sort.TEXT, setting -> of.session().settings().get(CatalogCells.text(setting)));
          case "quote_literal" ->
              unary(
                  Sort.TEXT,
                  value ->
                      Literals.quote(
                          value instanceof Boolean ? value.toString() : CatalogCells.text(value)));
          case "quote_ident" ->
              unary(Sort.TEXT, text -> Names.quoteIfNeeded(CatalogCells.text(text)));
          default -> null;
        });
  }

  /** A function of its first argument. Any others only say how to lay the text out. */
  private static Routine unary(Sort result, Function<Object, @Nullable Object> body) {
    return strict(
        result, arguments -> arguments.isEmpty() ? null : body.apply(arguments.getFirst()));
  }

  private static @Nullable String formatType(List<@Nullable Object> arguments) {
    Object oid = arguments.size() == 2 ? arguments.getFirst() : null;
    if (oid == null) {
      return null;
    }
    int modifier = (int) CatalogCells.number(Objects.requireNonNullElse(arguments.getLast(), -1L));
    return PgType.find((int) CatalogCells.number(oid))
        .map(type -> Types.fullName(type.modified(modifier)))
        .or(() ->
            PgType.elementOf((int) CatalogCells.number(oid)).map(type -> type.sqlName() + "[]"))
        .orElse("-");
  }

  private @Nullable String constraintDefinition(Object oid) {
    return Optional.ofNullable(of.checks().get(CatalogCells.number(oid)))
        .map(PostgresCatalog.Check::text)
        .or(() -> of.owner(oid).map(table -> "PRIMARY KEY " + Describing.keyList(table)))
        .orElse(null);
  }

  /** With a column's number, just that column. */
  private @Nullable String indexDefinition(List<Object> arguments) {
    long column = arguments.size() > 1 ? CatalogCells.number(arguments.get(1)) : 0;
    return arguments.stream()
        .findFirst()
        .flatMap(of::owner)
        .map(table ->
            column <= 0
                ? Describing.indexDefinition(table)
                : Describing.keyColumns(table).stream()
                    .skip(column - 1)
                    .findFirst()
                    .map(Names::quoteIfNeeded)
                    .orElse(""))
        .or(() ->
            arguments.stream()
                .findFirst()
                .flatMap(of::index)
                .map(index -> index.definition(column)))
        .orElse(null);
  }

  private @Nullable String sequenceName(List<Object> arguments) {
    Relation table =
        arguments.size() == 2
            ? of.owner(
                    new References(of).cast("regclass").orElseThrow().apply(arguments.getFirst()))
                .orElse(null)
            : null;
    for (int c = 0; table != null && c < table.fields().size(); c++) {
      if (table.fields().get(c).name().equals(arguments.getLast())
          && Identity.of(table, c).isPresent()) {
        return Describing.SCHEMA + "." + Describing.sequenceName(table, c);
      }
    }
    return null;
  }
}
