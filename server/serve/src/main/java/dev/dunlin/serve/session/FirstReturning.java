package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Sees to it that a repeat's RETURNING means what it did at the first try, whose rows it is
 * computed from.
 *
 * @param version at which that try was saved
 */
record FirstReturning(Session session, Relation.Table table, long version) {
  /**
   * Throws if that cannot be done. A try from before format 8 has logged no {@code digest}.
   *
   * @param mayBeRepeat false if the running try is known to be the first
   */
  void restore(
      Optional<ReturnedColumns.Digest> digest,
      Optional<WriteSignature> signature,
      boolean mayBeRepeat) {
    ReturnedColumns own = session.versions().returned();
    Optional<Statement.Returning> first =
        signature
            .filter(logged -> digest.equals(Optional.of(logged.digest())))
            .flatMap(logged -> logged.returningOver(table));
    Optional<Statement.Returning> restored = Optional.empty();
    if (digest.map(own::differFrom).orElseGet(() -> mayHaveChanged(own))) {
      restored =
          Optional.of(first.flatMap(this::asDescribed).orElseThrow(ReturnedColumns::changed));
    } else if (mayBeRepeat && session.versions().returning().isPresent()) {
      // The digest leaves out constants, such as the time and the session's zone.
      restored = first.flatMap(logged -> asDescribed(logged).or(() -> withValuesOf(logged)));
      if (restored.isEmpty() && own.sources().readsTime()) {
        throw new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "the write is saved, but its RETURNING reads the time, and that of the first try is not known");
      }
    }
    restored.ifPresent(session.versions()::returnAsAtFirst);
  }

  /** For a star that has come to cover more columns, or renamed ones. */
  private Optional<Statement.Returning> withValuesOf(Statement.Returning first) {
    Statement.Returning own = session.versions().returning().orElseThrow();
    List<Expr> values = WriteSignature.computedIn(first);
    List<Expr> owns = WriteSignature.computedIn(own);
    // A widening may take one column's cast away, and give another column one.
    if (!Ops.types(values).equals(Ops.types(owns))
        || IntStream.range(0, values.size())
            .anyMatch(c -> !values.get(c).inputs().equals(owns.get(c).inputs()))) {
      return Optional.empty();
    }
    Iterator<Expr> next = values.iterator();
    List<Expr> columns = new ArrayList<>(own.columns());
    columns.replaceAll(column -> column instanceof Expr.Input ? column : next.next());
    return Optional.of(new Statement.Returning(own.fields(), List.copyOf(columns)));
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
    return own.sources().functions().stream().anyMatch(called -> mayBeAnother(called, catalog))
        || (mayBeAltered
            && own.sources().hasStar()
            && table.fields().stream().anyMatch(Field::isDropped))
        || (mayBeAltered && own.places().anyMatch(place -> mayHaveTakenItsName(place, names)));
  }

  private boolean mayBeAnother(ReturnedColumns.Called called, Catalog catalog) {
    return called.version() > version
        && !(mayBeFromBackup() && hasAlwaysHadItsName(called.function(), catalog));
  }

  /**
   * A restore dates all functions anew, but keeps their numbers. Those rise, and a replaced or
   * dropped function leaves a gap among them.
   */
  private boolean hasAlwaysHadItsName(Relation function, Catalog catalog) {
    String name = SqlFunction.of(function).orElseThrow().bareName();
    boolean hasNamesake =
        catalog.relations().stream()
            .flatMap(each -> SqlFunction.of(each).stream())
            .anyMatch(
                other -> other.bareName().equals(name) && !other.view().id().equals(function.id()));
    return !hasNamesake
        && catalog.find(function.id()).isPresent()
        && (function.id().number() < table.id().number()
            || IntStream.range(1, function.id().number())
                .allMatch(number -> catalog.find(new RelationId(number)).isPresent()));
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
