package dev.dunlin.connect.sink;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.rows.wire.PgType;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * PostgreSQL silently rounds a value to its column's type. So the values for a column of another
 * type are first cast there and back, and must come back equal.
 */
final class RoundingCheck {
  private static final Set<Long> MONEY_OIDS = Set.of(790L, 791L);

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
    String query = "SELECT 1 FROM unnest(?::text[]) v WHERE %s LIMIT 1".formatted(isChanged());
    if (database.run(query, values).isPresent()) {
      throw new SQLException(
          "The column \"%s\" is %s there, which would round or change a value. Alter it to %s."
              .formatted(field.name(), column.type(), field.type().sqlName()));
    }
  }

  /** The condition that the column does not keep the value whose text is {@code v}. */
  private String isChanged() {
    Type type = field.type();
    boolean isMoney = MONEY_OIDS.contains(column.typeOid());
    if (isMoney && isText(type) && !type.isArray()) {
      // Only an amount with decimals can be rounded.
      return "CASE WHEN v ~ '^[-+$0-9, ]*[.][0-9]+ *$' THEN v::money::numeric <> translate(v, '$, ', '')::numeric END";
    }
    int oid = (int) column.typeOid();
    PgType target = elementType(oid).orElse(PgType.TEXT);
    String brackets = column.type().endsWith("[]") ? "[]" : "";
    String by = "text";
    String compared = comparedAs(type);
    if (isMoney) {
      by = "numeric" + brackets;
      compared = by;
    } else if (isText(type) && !target.category().equals("S")) {
      compared = unrounded(target) + brackets;
    } else if (target == PgType.BOOL && PgType.of(type.element()).category().equals("N")) {
      by = "int" + brackets;
    }
    return "v::%s::%s::%s <> v::%3$s".formatted(column.type(), by, compared);
  }

  /** The type that keeps all that a spelling of this one can say. */
  private static String unrounded(PgType target) {
    return switch (target) {
      case FLOAT4, FLOAT8 -> "numeric";
      case DATE, TIMESTAMP -> "timestamptz";
      case TIME -> "timetz";
      case JSON -> "text";
      default -> target.catalogName();
    };
  }

  static boolean isText(Type type) {
    return PgType.of(type.element()).category().equals("S");
  }

  private static Optional<PgType> elementType(int oid) {
    return PgType.find(oid).or(() -> PgType.elementOf(oid));
  }

  private static boolean mayRound(Type type, TargetShape.Column column) {
    int oid = (int) column.typeOid();
    if (oid == PgType.oidOf(type) || oid == PgType.TEXT.oid()) {
      return column.typeModifier() >= 0;
    }
    // A text is the only way to give a value of a type that Dunlin lacks, in any of its spellings.
    boolean isSpelling =
        isText(type) && !MONEY_OIDS.contains(column.typeOid()) && elementType(oid).isEmpty();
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
