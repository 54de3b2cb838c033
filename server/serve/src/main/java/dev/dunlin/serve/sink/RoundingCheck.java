package dev.dunlin.serve.sink;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.serve.wire.PgType;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/**
 * PostgreSQL silently rounds a value to its column's type. So the values for a column of another
 * type are first cast there and back, and must come back equal.
 */
final class RoundingCheck {
  private final Field field;
  private final TargetShape.Column column;
  private final boolean isNeeded;
  private final Set<String> unchecked = new HashSet<>();

  RoundingCheck(Field field, TargetShape.Column column) {
    this.field = field;
    this.column = column;
    isNeeded = mayRound(field.type(), column);
  }

  void add(String value) {
    if (isNeeded) {
      unchecked.add(value);
    }
  }

  void run(TargetDatabase database) throws SQLException {
    if (unchecked.isEmpty()) {
      return;
    }
    Object values = unchecked.toArray(String[]::new);
    unchecked.clear();
    String query =
        "SELECT 1 FROM unnest(?::text[]) v WHERE v::%s::text::%s <> v::%2$s LIMIT 1"
            .formatted(column.type(), comparedAs(field.type()));
    if (database.run(query, values).isPresent()) {
      throw new SQLException(
          "The column \"%s\" is %s there, which would round or change a value. Alter it to %s."
              .formatted(field.name(), column.type(), field.type().sqlName()));
    }
  }

  private static boolean mayRound(Type type, TargetShape.Column column) {
    int oid = (int) column.typeOid();
    if (oid == PgType.oidOf(type) || oid == PgType.TEXT.oid()) {
      return column.typeModifier() >= 0;
    }
    // A text is the only way to give a value of a type that Dunlin lacks, in any of its spellings.
    boolean isSpelling =
        PgType.of(type.element()).category().equals("S")
            && !column.isDomain()
            && PgType.find(oid).or(() -> PgType.elementOf(oid)).isEmpty();
    return !isSpelling && !(type.isJson() && oid == PgType.JSONB.oid());
  }

  /** An integer comes back from a NUMERIC with decimals, and JSON has no equality. */
  private static String comparedAs(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> "numeric";
      case JSON -> "jsonb";
      case ARRAY -> comparedAs(type.element()) + "[]";
      default -> PgType.of(type).catalogName();
    };
  }
}
