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
    Catalog catalog = session.database().catalog();
    boolean mayBeAltered =
        !(catalog instanceof CatalogVersion dated)
            || mayBeFromBackup()
            || catalog.numbering().versionOf(dated.tableDates().lastAltered()) >= version;
    List<ColumnHistory.Former> names = ColumnHistory.formerNames(table, catalog);
    return own.functions().newestVersion() > version
        || (mayBeAltered && own.places().anyMatch(place -> mayHaveTakenItsName(place, names)));
  }

  /** A backup of format 7 has no former names, so a dropped column may have had any. */
  private boolean mayHaveTakenItsName(int place, List<ColumnHistory.Former> names) {
    String name = table.fields().get(place).name();
    return names.stream().anyMatch(past -> past.name().equals(name) && past.place() != place)
        || (mayBeFromBackup()
            && IntStream.range(0, table.fields().size())
                .filter(other -> table.fields().get(other).isDropped())
                .anyMatch(dropped -> names.stream().noneMatch(past -> past.place() == dropped)));
  }
}
