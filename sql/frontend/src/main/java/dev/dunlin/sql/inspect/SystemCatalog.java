package dev.dunlin.sql.inspect;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's catalog, as the queries of tools see it. A cell is null, a Boolean, a Long for any
 * integer, a {@link Reference}, a List for an array, or else the value's text.
 */
public interface SystemCatalog {
  /** The last column of each relation that has OIDs, which only its name finds. */
  Column TABLE_OID = new Column("tableoid", Sort.OID);

  Optional<Table> table(String schema, String name);

  Optional<Routine> routine(String name);

  /**
   * What a cast to a type such as {@code regclass} makes of a name or an OID, if that is such a
   * type.
   */
  Optional<Function<Object, Reference>> referenceCast(String type);

  /** Rows that are made when they are first read. */
  record Table(List<Column> columns, Supplier<List<List<@Nullable Object>>> rows) {}

  record Column(String name, Sort sort) {}

  /** A function, which is given NULLs too. */
  record Routine(Sort result, Function<List<@Nullable Object>, @Nullable Object> body) {
    /** One that gives NULL if any argument is NULL. */
    public static Routine strict(Sort result, Function<List<Object>, @Nullable Object> body) {
      return new Routine(
          result,
          cells -> {
            List<Object> present = new ArrayList<>();
            for (Object cell : cells) {
              if (cell == null) {
                return null;
              }
              present.add(cell);
            }
            return body.apply(present);
          });
    }
  }

  /** An OID that is shown as its object's name. */
  record Reference(long oid, String name) {}
}
