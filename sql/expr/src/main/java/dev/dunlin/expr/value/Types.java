package dev.dunlin.expr.value;

import dev.dunlin.core.Type;
import java.util.List;

/** The families of types, and which may turn into which unasked. */
public final class Types {
  /** Within a family, a kind converts implicitly to those after it. The last is preferred. */
  private static final List<List<Type.Kind>> FAMILIES =
      List.of(
          List.of(
              Type.Kind.SMALLINT,
              Type.Kind.INTEGER,
              Type.Kind.BIGINT,
              Type.Kind.NUMERIC,
              Type.Kind.REAL,
              Type.Kind.DOUBLE),
          List.of(Type.Kind.CHAR, Type.Kind.VARCHAR, Type.Kind.TEXT),
          List.of(Type.Kind.TIME, Type.Kind.INTERVAL),
          List.of(Type.Kind.JSON, Type.Kind.JSONB),
          List.of(Type.Kind.CIDR, Type.Kind.INET),
          List.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ));

  private Types() {}

  public static boolean isText(Type type) {
    return type.kind() == Type.Kind.TEXT || type.kind() == Type.Kind.VARCHAR;
  }

  /** A text or a CHAR. */
  public static boolean isString(Type type) {
    return isText(type) || type.kind() == Type.Kind.CHAR;
  }

  public static boolean isTimestamp(Type type) {
    return type.kind() == Type.Kind.TIMESTAMP || type.kind() == Type.Kind.TIMESTAMPTZ;
  }

  public static boolean isUnknown(Type type) {
    return type.kind() == Type.Kind.UNKNOWN;
  }

  /** An integer or a NUMERIC. */
  public static boolean isExact(Type type) {
    return type.kind() == Type.Kind.NUMERIC || Integers.isInteger(type);
  }

  /** The NUMERIC type that just holds an exact type. */
  public static Type asNumeric(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> Type.numeric(5, 0);
      case INTEGER -> Type.numeric(10, 0);
      case BIGINT -> Type.numeric(19, 0);
      default -> type;
    };
  }

  /** The kind that is preferred among a type's family, which also names that family. */
  public static Type.Kind preferred(Type type) {
    return family(type).getLast();
  }

  public static boolean convertsImplicitly(Type from, Type to) {
    if (from.isArray() && to.isArray()) {
      return convertsImplicitly(from.element(), to.element());
    }
    List<Type.Kind> family = family(from);
    return isUnknown(from)
        || (isString(from) && isString(to))
        || family.indexOf(to.kind()) >= family.indexOf(from.kind());
  }

  /** A type's name with its precision, scale or length. */
  public static String fullName(Type type) {
    if (type.isArray()) {
      return fullName(type.element()) + "[]";
    }
    if (type.precision() == Type.ANY) {
      return type.sqlName();
    }
    if (type.hasTimePrecision()) {
      return type.sqlName().replaceFirst(" ", "(" + type.precision() + ") ");
    }
    return type.sqlName()
        + "("
        + type.precision()
        + (type.scale() == Type.ANY ? "" : "," + type.scale())
        + ")";
  }

  private static List<Type.Kind> family(Type type) {
    for (List<Type.Kind> family : FAMILIES) {
      if (family.contains(type.kind())) {
        return family;
      }
    }
    return List.of(type.kind());
  }
}
