package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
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
   * @param isBoundAlike whether the running try is the first, or has its {@link SessionValues}
   */
  void restore(
      Optional<ReturnedColumns.Digest> digest, Optional<Bytes> signature, boolean isBoundAlike) {
    Versions own = session.versions();
    if (own.returning().isEmpty()) {
      return;
    }
    if (digest.isEmpty()) {
      throw savedBut("the release that saved it kept too little to give its RETURNING");
    }
    Optional<Statement.Returning> first =
        signature
            .flatMap(WriteSignature::decode)
            .filter(logged -> logged.digest().equals(digest.get()))
            .flatMap(logged -> logged.returningOver(table));
    if (own.returned().differFrom(digest.get())) {
      own.returnAsAtFirst(first.flatMap(this::asDescribed).orElseThrow(ReturnedColumns::changed));
      return;
    }
    if (isBoundAlike && isSavedWithPresentTypes()) {
      return;
    }
    // The digest leaves out types, and constants such as the time and the session's zone.
    Optional<Statement.Returning> restored =
        first.flatMap(logged -> asDescribed(logged).or(() -> withValuesOf(logged)));
    if (restored.isPresent()) {
      own.returnAsAtFirst(restored.get());
    } else if (own.signature().computes()
        && !signature.equals(Optional.of(own.signature().encodeHash()))) {
      throw savedBut("its RETURNING may have had another time, settings or types at the first try");
    }
  }

  private static SqlException savedBut(String why) {
    return new SqlException(SqlState.OUTCOME_UNKNOWN, "the write is saved, but " + why);
  }

  /** The first try may have saved nothing, and had types that are too narrow for the saved rows. */
  private boolean isSavedWithPresentTypes() {
    Catalog catalog = session.database().catalog();
    return !mayBeFromBackup()
        && version >= catalog.numbering().versionOf(catalog.names().columnsOf(table).retypedAt());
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
    // Only a column's length or precision has grown.
    if (type.unconstrained().equals(value.type().unconstrained())
        && (type.precision() == Type.ANY || type.scale() == value.type().scale())) {
      return Casts.assign(value, type);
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
}
