package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.core.Type;
import dev.dunlin.core.Type.Kind;
import java.util.Optional;

/**
 * The pairs of a type in PostgreSQL and a type here for which Debezium's form of a value would pass
 * for another value, with no reject.
 */
final class DebeziumTypes {
  private DebeziumTypes() {}

  static Optional<Finding> misfit(UpstreamTable.Column column, Type local, boolean hasSchemas) {
    return formOf(column, local, hasSchemas)
        .map(form ->
            Check.COLUMNS.found(
                "the column \"%s\" would get other values than the database has, since Debezium sends its type %s as %s"
                    .formatted(column.name(), column.baseType(), form),
                "Give it one type on both sides, or use a table that lacks it. CREATE SUBSCRIPTION reads any type into TEXT."));
  }

  private static Optional<String> formOf(
      UpstreamTable.Column column, Type type, boolean hasSchemas) {
    Kind local = type.element().kind();
    boolean isJson = local == Kind.JSON || local == Kind.JSONB;
    boolean isTimestamp = local == Kind.TIMESTAMP || local == Kind.TIMESTAMPTZ;
    return switch (column.baseType()) {
      case "bit", "varbit" ->
          unless(local == Kind.BOOLEAN && column.baseModifier() == 1, "bytes, or as a boolean");
      case "timetz" -> Optional.of("a time in UTC");
      case "float4" -> unless(local != Kind.DOUBLE, "its shortest digits");
      case "text", "varchar", "bpchar", "citext" ->
          unless(!isJson || !hasSchemas || (column.isArray() && !type.isArray()), "a JSON string");
      case "date" -> unless(hasSchemas || local == Kind.DATE, "a count of days");
      case "timestamp" -> unless(hasSchemas || isTimestamp, "a number");
      case "time" -> unless(hasSchemas || local == Kind.TIME || local == Kind.INTERVAL, "a number");
      case "point", "geometry", "geography" -> unless(isJson, "a JSON object");
      default -> Optional.empty();
    };
  }

  private static Optional<String> unless(boolean fits, String form) {
    return fits ? Optional.empty() : Optional.of(form);
  }
}
