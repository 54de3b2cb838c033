package dev.dunlin.connect.upstream;

import dev.dunlin.core.Type;
import dev.dunlin.core.Type.Kind;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How to compare a column of the database with the one that Debezium fills from it. A text or JSON
 * column has Debezium's spelling of a value, which may differ from PostgreSQL's, so both are read
 * as the database's own type.
 *
 * @param sql selects the database's value. It has {@code %s} for the column
 * @param type the one in which both sides must be equal
 */
record ComparedColumn(String sql, Type type) {
  private static final String PLAIN = "%s";

  /** The types that Debezium sends as the strings which PostgreSQL prints, as it does enums. */
  private static final Set<String> STRINGS =
      Set.of(
          "text",
          "varchar",
          "bpchar",
          "citext",
          "name",
          "uuid",
          "xml",
          "ltree",
          "inet",
          "cidr",
          "macaddr",
          "macaddr8",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange");

  private static final Set<String> INTEGERS = Set.of("int2", "int4", "int8");
  private static final Set<String> DOCUMENTS = Set.of("json", "jsonb");
  private static final Set<String> OTHER_JSON_VALUES = Set.of("bool", "float4", "float8");

  private static final Map<String, Type> RESPELLED =
      Map.of(
          "bool", Type.BOOLEAN,
          "float4", Type.REAL,
          "float8", Type.DOUBLE,
          "numeric", Type.NUMERIC,
          "date", Type.DATE,
          "time", Type.TIME,
          "timestamp", Type.TIMESTAMP,
          "timestamptz", Type.TIMESTAMPTZ,
          "interval", Type.INTERVAL);

  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR, Kind.CHAR);
  private static final Set<Kind> TIMES =
      Set.of(Kind.DATE, Kind.TIME, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL);

  /** Empty if only Debezium knows what it makes of such a value, as of a point. */
  static Optional<ComparedColumn> of(UpstreamTable.Column column, Type local) {
    String base = column.baseType();
    boolean isString = STRINGS.contains(base) || !column.labels().isEmpty();
    boolean isAsPrinted = isString || INTEGERS.contains(base);
    if (!local.element().isJson() && !TEXTS.contains(local.element().kind())) {
      boolean isCount = INTEGERS.contains(base) && TIMES.contains(local.element().kind());
      return when(!isCount, base.equals("money") ? "%s::numeric" : PLAIN, local);
    }
    if (base.equals("numeric") && column.isArray() && !local.isArray()) {
      return when(true, "to_jsonb(%s::text[])", Type.JSONB);
    }
    if (!local.isArray() && (column.isArray() || base.equals("hstore"))) {
      return when(
          isAsPrinted || OTHER_JSON_VALUES.contains(base) || !column.isArray(),
          "to_jsonb(%s)",
          Type.JSONB);
    }
    if (isAsPrinted || DOCUMENTS.contains(base) || local.element().isJson()) {
      return when(isAsPrinted || DOCUMENTS.contains(base), PLAIN, local);
    }
    if (base.equals("bytea")) {
      return when(!column.isArray(), "translate(encode(%s, 'base64'), chr(10), '')", local);
    }
    return Optional.ofNullable(RESPELLED.get(base))
        .map(type -> new ComparedColumn(PLAIN, local.isArray() ? Type.arrayOf(type) : type));
  }

  /** Whether each side can look up a row by the other's value of this column. */
  boolean findsRows(Type local) {
    return sql.equals(PLAIN) && type.equals(local);
  }

  private static Optional<ComparedColumn> when(boolean isKnown, String sql, Type type) {
    return isKnown ? Optional.of(new ComparedColumn(sql, type)) : Optional.empty();
  }
}
