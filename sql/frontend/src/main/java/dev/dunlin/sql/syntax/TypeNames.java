package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.sql.grammar.SqlParser.ModifiersContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarTypeContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import java.util.List;
import java.util.Set;

/** The types that SQL's type names stand for. */
public final class TypeNames {
  private static final int NUMERIC_DIGITS_MAX = 1_000;
  private static final int VARCHAR_LENGTH_MAX = 10_485_760;

  /** Requests are bounded by their bytes as sent, so padding must not add very many. */
  private static final int CHAR_LENGTH_MAX = 256;

  private static final int REAL_BITS = 24;
  private static final int DOUBLE_BITS = 53;

  private static final Set<String> UNSUPPORTED =
      Set.of(
          """
          bigserial bit box circle daterange int4range
          int8range jsonpath line lseg macaddr money name numrange oid path point polygon
          regclass regnamespace regproc regtype serial serial2 serial4 serial8 smallserial timetz
          tsquery tsrange tstzrange tsvector varbit xml\
          """
              .split("\\s+", -1));

  private TypeNames() {}

  public static Type of(TypeContext type) {
    return type.array == null ? of(type.scalarType()) : Type.arrayOf(of(type.scalarType()));
  }

  public static Type of(ScalarTypeContext node) {
    String name = internalName(node);
    if (name.equals("bpchar") && node.name().getText().matches("(?i).*\\W\"?char\"?")) {
      // Unless it is the bare keyword, that names a type of one byte.
      throw Errors.unsupported(node, "type \"char\"").withDetail("Write CHAR(1).");
    }
    Type type =
        switch (name) {
          case "bool" -> Type.BOOLEAN;
          case "int2" -> Type.SMALLINT;
          case "int4" -> Type.INTEGER;
          case "int8" -> Type.BIGINT;
          case "numeric" -> Type.NUMERIC;
          case "float4" -> Type.REAL;
          case "float8" -> Type.DOUBLE;
          case "text" -> Type.TEXT;
          case "varchar" -> Type.of(Type.Kind.VARCHAR);
          case "uuid" -> Type.UUID;
          case "date" -> Type.DATE;
          case "timestamp" -> Type.TIMESTAMP;
          case "timestamptz" -> Type.TIMESTAMPTZ;
          case "interval" -> Type.INTERVAL;
          case "jsonb" -> Type.JSONB;
          case "json" -> Type.JSON;
          case "time" -> Type.TIME;
          case "bytea" -> Type.BYTEA;
          case "inet" -> Type.INET;
          case "cidr" -> Type.CIDR;
          case "bpchar" ->
              isOfOneCharacter(node) ? new Type(Type.Kind.CHAR, 1, Type.ANY) : Type.CHAR;
          default ->
              throw UNSUPPORTED.contains(name)
                  ? Errors.unsupported(node, "type " + name)
                  : Errors.at(
                      node,
                      Errors.UNDEFINED_OBJECT,
                      "type " + Errors.quote(name) + " does not exist");
        };
    return node.modifiers() == null ? type : modified(type, node);
  }

  /** The name in PostgreSQL's catalog, which also labels a cast's column. */
  public static String internalName(ScalarTypeContext node) {
    Errors.refuse(node.intervalUnit(0), "an interval type with units");
    if (node.DOUBLE() != null) {
      return "float8";
    }
    if (node.VARYING() != null) {
      return "varchar";
    }
    if (node.ZONE() != null) {
      return Names.of(node) + (node.WITH() != null ? "tz" : "");
    }
    List<String> parts = Names.parts(node.name());
    boolean inCatalog = parts.size() == 2 && parts.getFirst().equals(Names.CATALOG_SCHEMA);
    return switch (inCatalog ? parts.getLast() : String.join(".", parts)) {
      case "boolean" -> "bool";
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "decimal", "dec" -> "numeric";
      case "char", "character" -> "bpchar";
      case "real" -> "float4";
      case "float" ->
          node.modifiers() != null && Literals.count(node.modifiers().INTEGER(0)) <= REAL_BITS
              ? "float4"
              : "float8";
      case String name -> name;
    };
  }

  /** SQL's CHAR with no length is, except before a quoted text. */
  private static boolean isOfOneCharacter(ScalarTypeContext node) {
    return !Names.parts(node.name()).getLast().equals("bpchar")
        && node.getParent() instanceof TypeContext;
  }

  private static Type modified(Type type, ScalarTypeContext node) {
    ModifiersContext modifiers = node.modifiers();
    if (type.kind() == Type.Kind.NUMERIC) {
      int precision = first(modifiers, NUMERIC_DIGITS_MAX, "NUMERIC precision");
      long scale = modifiers.INTEGER(1) == null ? 0 : Literals.count(modifiers.INTEGER(1));
      if (modifiers.minus != null || scale > precision) {
        throw Errors.unsupported(node, "a NUMERIC scale that is negative or above its precision");
      }
      return Type.numeric(precision, (int) scale);
    }
    if (modifiers.INTEGER(1) != null) {
      throw Errors.at(node, SqlState.INVALID_PARAMETER, "invalid type modifier");
    }
    if (Names.of(node).equals("float")) {
      first(modifiers, DOUBLE_BITS, "precision for type float");
      return type;
    }
    return switch (type.kind()) {
      case VARCHAR -> Type.varchar(first(modifiers, VARCHAR_LENGTH_MAX, "length for type varchar"));
      case CHAR -> {
        int length = first(modifiers, VARCHAR_LENGTH_MAX, "length for type char");
        if (length > CHAR_LENGTH_MAX) {
          throw Errors.unsupported(node, "a CHAR of over " + CHAR_LENGTH_MAX + " characters");
        }
        yield new Type(Type.Kind.CHAR, length, Type.ANY);
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ -> {
        long decimals = Literals.count(modifiers.INTEGER(0));
        yield decimals < Timestamps.MICROSECOND_DIGITS
            ? new Type(type.kind(), (int) decimals, Type.ANY)
            : type;
      }
      case INTERVAL -> {
        if (Literals.count(modifiers.INTEGER(0)) < Timestamps.MICROSECOND_DIGITS) {
          throw Errors.unsupported(node, "an interval's precision below microseconds");
        }
        yield type;
      }
      default ->
          throw Errors.syntax(
              node, "type modifier is not allowed for type " + Errors.quote(type.sqlName()));
    };
  }

  private static int first(ModifiersContext modifiers, int max, String what) {
    long value = Literals.count(modifiers.INTEGER(0));
    if (value < 1 || value > max) {
      throw Errors.at(
          modifiers.getParent(),
          SqlState.INVALID_PARAMETER,
          what + " must be between 1 and " + max);
    }
    return (int) value;
  }
}
