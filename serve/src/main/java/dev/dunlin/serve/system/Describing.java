package dev.dunlin.serve.system;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.plan.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How PostgreSQL's catalog would describe our relations. */
final class Describing {
  static final String SCHEMA = "public";

  /** Relations have no owner, but tools show one. */
  static final String OWNER = "dunlin";

  private static final int FIRST_OID = 16384;

  private Describing() {}

  static int oid(Relation relation) {
    return FIRST_OID + relation.id().number();
  }

  static String relkind(Relation relation) {
    return switch (relation.kind()) {
      case TABLE -> "r";
      case MATERIALIZED_VIEW -> "m";
      case VIEW -> "v";
    };
  }

  static String kindName(Relation relation) {
    return relation.kind().words();
  }

  static String keyName(Relation.Table table) {
    return table.name() + "_pkey";
  }

  static List<String> keyColumns(Relation relation) {
    return relation.key().orElse(List.of()).stream()
        .map(column -> relation.fields().get(column).name())
        .toList();
  }

  static String typeName(Type type) {
    if (type.precision() == Type.ANY) {
      return type.sqlName();
    }
    String scale = type.kind() == Type.Kind.NUMERIC ? "," + type.scale() : "";
    return type.sqlName() + "(" + type.precision() + scale + ")";
  }

  static @Nullable String defaultText(Relation relation, int column) {
    if (!(relation instanceof Relation.Table table)) {
      return null;
    }
    Expr value = table.defaults().get(column);
    return value instanceof Expr.Literal literal && literal.cell() == null
        ? null
        : ExprText.describe(value);
  }
}
