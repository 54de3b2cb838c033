package dev.dunlin.serve.system;

import static dev.dunlin.sql.inspect.SystemCatalog.Routine.strict;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Field;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What PostgreSQL's catalog tells a dump of the users' functions. */
record DumpedFunctions(PostgresCatalog of) {
  private static final int SQL_LANGUAGE_OID = 14;

  void fillLanguages(CatalogRows rows) {
    if (!all().isEmpty()) {
      rows.add()
          .set("oid", SQL_LANGUAGE_OID)
          .set("lanname", "sql")
          .set("lanowner", Describing.OWNER_OID);
    }
  }

  void fill(CatalogRows rows) {
    for (SqlFunction function : all()) {
      List<Field> parameters = function.parameters();
      rows.add()
          .set("oid", Describing.oid(function.view()))
          .set("proname", of.names().bare(function.view().name()).replaceFirst("\\(\\)$", ""))
          .set("pronamespace", of.names().oidHolding(function.view().name()))
          .set("proowner", Describing.OWNER_OID)
          .set("prolang", SQL_LANGUAGE_OID)
          .set("procost", "100")
          .set("prorows", "0")
          .set("prosupport", "-")
          .set("prokind", "f")
          .set("proisstrict", parameters.stream().anyMatch(each -> !each.nullable()))
          .set("provolatile", function.view().traits().isVolatile() ? "v" : "s")
          .set("proparallel", "u")
          .set("pronargs", parameters.size())
          .set(
              "proargtypes",
              parameters.stream().map(each -> (long) PgType.oidOf(each.type())).toList())
          .set("prorettype", PgType.oidOf(function.result()))
          .set("prosrc", PortableSql.typed(function.view().sql(), function));
    }
  }

  void fillDependencies(CatalogRows rows) {
    for (SqlFunction function : all()) {
      new PgDescriptions(of)
          .addInputs(function.view(), "pg_proc", Describing.oid(function.view()), rows);
    }
  }

  Optional<Routine> find(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "pg_get_function_arguments", "pg_get_function_identity_arguments" ->
              describing(DumpedFunctions::parameters);
          case "pg_get_function_result" -> describing(each -> Types.fullName(each.result()));
          case "pg_get_function_sqlbody" -> describing(this::boundBody);
          default -> null;
        });
  }

  private Routine describing(Function<SqlFunction, @Nullable String> text) {
    return strict(
        Sort.TEXT,
        cells ->
            cells.stream()
                .findFirst()
                .flatMap(oid -> Describing.id(CatalogCells.number(oid)))
                .flatMap(of.withIndexes()::find)
                .flatMap(SqlFunction::of)
                .map(text)
                .orElse(null));
  }

  private static String parameters(SqlFunction function) {
    return function.parameters().stream()
        .map(each ->
            (each.name().matches("\\$\\d+") ? "" : Names.quoteIfNeeded(each.name()) + " ")
                + Types.fullName(each.type()))
        .collect(Collectors.joining(", "));
  }

  /** A quoted body is only checked, since a dump takes that from {@code prosrc}. */
  private @Nullable String boundBody(SqlFunction function) {
    String query = requireNonNull(of.names().definition(function.view(), of.dump()));
    return function.view().traits().isQuoted() && !PortableSql.isMarked(query)
        ? null
        : "BEGIN ATOMIC" + query + " END";
  }

  private List<SqlFunction> all() {
    return of.dump().isEmpty()
        ? List.of()
        : of.withIndexes().relations().stream()
            .flatMap(relation -> SqlFunction.of(relation).stream())
            .toList();
  }
}
