package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sees to it that a repeat's RETURNING means what it did at the first try, whose rows it is
 * computed from.
 *
 * @param version at which that try was saved
 */
record FirstReturning(Session session, Relation.Table table, long version) {
  /** Throws if that cannot be done. A try from before format 8 has logged no {@code digest}. */
  void restore(
      Optional<ReturnedColumns.Digest> digest, Supplier<Optional<WriteSignature>> signature) {
    ReturnedColumns own = session.versions().returned();
    if (digest.map(own::differFrom).orElseGet(() -> mayHaveChanged(own))) {
      session
          .versions()
          .returnAsAtFirst(
              signature
                  .get()
                  .filter(first -> digest.equals(Optional.of(first.digest())))
                  .flatMap(first -> first.returningOver(table))
                  .flatMap(this::asDescribed)
                  .orElseThrow(ReturnedColumns::changed));
    }
  }

  /** The client may have been told of today's columns already. */
  private Optional<Statement.Returning> asDescribed(Statement.Returning first) {
    List<Field> told = session.versions().returning().orElseThrow().fields();
    if (!namesOf(told).equals(namesOf(first.fields()))) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new Statement.Returning(
              told,
              IntStream.range(0, told.size())
                  .mapToObj(c -> widened(first.columns().get(c), told.get(c).type()))
                  .toList()));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** Other implicit casts may round, or rest on the session's zone. */
  private static Expr widened(Expr value, Type type) {
    if (value.type().equals(type)) {
      return value;
    }
    if (!List.of(Type.INTEGER, Type.BIGINT, Type.TEXT).contains(type)) {
      throw ReturnedColumns.changed();
    }
    return Casts.implicit(value, type);
  }

  private static List<String> namesOf(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  /** A restore dates its writes anew, just before their tables begin. */
  boolean mayBeFromBackup() {
    return session.database().catalog() instanceof CatalogVersion catalog
        && (catalog.find(table.id()).isEmpty()
            || version < catalog.numbering().versionOf(catalog.firstVersion(table.id())));
  }

  private boolean mayHaveChanged(ReturnedColumns own) {
    // A backup does not have the former names of columns.
    if (mayBeFromBackup() && own.places().findAny().isPresent()) {
      return true;
    }
    Catalog catalog = session.database().catalog();
    boolean mayBeAltered =
        !(catalog instanceof CatalogVersion dated)
            || catalog.numbering().versionOf(dated.tableDates().lastAltered()) >= version;
    return own.functions().newestVersion() > version
        || (mayBeAltered && own.places().anyMatch(place -> hasTakenItsName(place, catalog)));
  }

  /** Format 7 kept only the last shapes of a table, with no dates. */
  private boolean hasTakenItsName(int place, Catalog catalog) {
    String name = table.fields().get(place).name();
    return IntStream.concat(
            catalog.migrations().shapesOf(table).stream()
                .mapToInt(shape -> namesOf(shape.fields()).indexOf(name)),
            catalog.names().columnsOf(table).former().stream()
                .filter(past -> past.name().equals(name))
                .mapToInt(ColumnHistory.Former::place))
        .anyMatch(former -> former >= 0 && former != place);
  }
}
