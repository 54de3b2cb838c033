package dev.dunlin.expr;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.function.NumericTypes;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import java.time.ZoneId;
import java.util.List;

/** Converts expressions between types, by PostgreSQL's rules for each context. */
public final class Casts {
  /** The function behind {@link #keepingPadding}. */
  public static final String PADDED_TEXT = "padded_text";

  private static final String CANNOT_COERCE = "42846";

  private Casts() {}

  /** A cast that the user wrote. */
  public static Expr explicit(Expr value, Type target) {
    Type source = value.type();
    if (!canCast(source, target)) {
      throw new SqlException(
          CANNOT_COERCE, "cannot cast type " + source.sqlName() + " to " + target.sqlName());
    }
    Type element = target.element();
    if (Types.isString(element)
        && !(source.isArray() == target.isArray()
            && Conversions.keepsCells(source.element(), element))
        && element.precision() != Type.ANY) {
      // Only a written cast cuts text that is too long.
      Expr whole = convert(value, target.isArray() ? Type.arrayOf(Type.TEXT) : Type.TEXT);
      return convert(
          Functions.call(
              target.isArray() ? PlanFunctions.CUT_ELEMENTS : "left",
              List.of(whole, precisionOf(element))),
          target);
    }
    return convert(value, target);
  }

  /** A value that goes into a column. A constant that does not fit is refused at once. */
  public static Expr assign(Expr value, Type target) {
    if (!canAssign(value.type(), target)) {
      throw mismatch(value.type(), target);
    }
    return value instanceof Expr.Literal literal && !target.hasTimePrecision()
        ? convertLiteral(literal, target)
        : convert(value, target);
  }

  /**
   * The same for a default. A time keeps the digits that its column lacks, since that may be
   * widened.
   */
  public static Expr assignDefault(Expr value, Type target) {
    Expr assigned = assign(value, target);
    Expr whole = target.hasTimePrecision() ? convert(value, target.ofValues()) : assigned;
    return assigned.equals(whole) || !(assigned instanceof Expr.Literal)
        ? assigned
        : new Expr.Call(
            PlanFunctions.ROUND_TIME, List.of(whole, precisionOf(target)), whole.type());
  }

  private static Expr precisionOf(Type type) {
    return new Expr.Literal(Type.INTEGER, (long) type.precision());
  }

  /** A conversion that needs no asking. */
  public static Expr implicit(Expr value, Type target) {
    if (!Types.convertsImplicitly(value.type(), target)) {
      throw mismatch(value.type(), target);
    }
    return convert(value, target);
  }

  /**
   * The type that all the values convert to implicitly, as for CASE and UNION. It keeps a scale or
   * a length only if that leaves every value printing as before.
   */
  public static Type common(List<Expr> values) {
    Type common = Type.UNKNOWN;
    for (Expr value : values) {
      Type type = value.type();
      if (!Types.convertsImplicitly(type, common)) {
        if (!Types.convertsImplicitly(common, type)) {
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "types " + common.sqlName() + " and " + type.sqlName() + " cannot be matched");
        }
        common = type;
      }
    }
    List<Expr> present =
        values.stream()
            .filter(value -> !(value instanceof Expr.Literal literal && literal.cell() == null))
            .toList();
    List<Type> types = Ops.types(present).stream().distinct().toList();
    if (types.size() == 1
        && types.getFirst().unconstrained().equals(common.unconstrained())
        && !Types.isUnknown(common)) {
      return types.getFirst();
    }
    return switch (common.kind()) {
      case UNKNOWN -> Type.TEXT;
      case NUMERIC ->
          commonNumeric(present.stream().map(value -> NumericTypes.operand(value).type()).toList());
      default -> common.unconstrained();
    };
  }

  /** A CHAR as text with its spaces, which a cast would drop. Any other value stays as it is. */
  public static Expr keepingPadding(Expr value) {
    return value.type().kind() == Type.Kind.CHAR
        ? Functions.call(PADDED_TEXT, List.of(value))
        : value;
  }

  public static boolean isCast(Expr.Call call) {
    return call.function().equals(Ops.CAST) || call.function().equals(ZonedFunctions.CAST);
  }

  /** An expression whose cells are the same exactly when this one's values are equal. */
  public static Expr canonical(Expr value) {
    if (Conversions.isCanonical(value.type())
        || (value instanceof Expr.Call call && call.function().equals(Ops.CANONICAL))) {
      return value;
    }
    return Constants.fold(new Expr.Call(Ops.CANONICAL, List.of(value), value.type()));
  }

  private static Type commonNumeric(List<Type> types) {
    boolean oneScale = types.stream().map(Type::scale).distinct().count() == 1;
    return oneScale ? types.stream().reduce(NumericTypes::covering).orElseThrow() : Type.NUMERIC;
  }

  private static boolean canAssign(Type source, Type target) {
    if (source.isArray() && target.isArray()) {
      return canAssign(source.element(), target.element());
    }
    return Types.isUnknown(source)
        || Types.isString(target)
        || (Types.isTimestamp(source) && target.kind() == Type.Kind.TIME)
        || Types.preferred(source) == Types.preferred(target);
  }

  private static boolean canCast(Type source, Type target) {
    return canAssign(source, target)
        || switch (source.kind()) {
          case TEXT, VARCHAR, CHAR -> true;
          case BOOLEAN -> target.kind() == Type.Kind.INTEGER;
          case ARRAY -> target.isArray() && canCast(source.element(), target.element());
          case INTEGER -> target.kind() == Type.Kind.BOOLEAN;
          case JSONB ->
              target.kind() == Type.Kind.BOOLEAN || Types.isExact(target) || Floats.isFloat(target);
          default -> false;
        };
  }

  /** A conversion that asks no context, and cuts no text. */
  public static Expr convert(Expr value, Type target) {
    if (target.hasTimePrecision()) {
      return Functions.call(
          PlanFunctions.ROUND_TIME,
          List.of(convert(value, target.ofValues()), precisionOf(target)));
    }
    if (value.type().equals(target)) {
      return value;
    }
    boolean untyped = Types.isUnknown(value.type());
    if (untyped && value instanceof Expr.Parameter parameter) {
      return new Expr.Parameter(parameter.index(), target);
    }
    if (value instanceof Expr.Literal literal) {
      try {
        return convertLiteral(literal, target);
      } catch (SqlException e) {
        // Bad text is a mistake in the statement. Any other failure counts only if a row meets it.
        if (untyped) {
          throw e;
        }
      }
    }
    return Zoned.affects(value.type(), target)
        ? Zoned.cast(value, target)
        : new Expr.Call(Ops.CAST, List.of(value), target);
  }

  private static Expr convertLiteral(Expr.Literal literal, Type target) {
    Object cell = literal.cell();
    ZoneId zone =
        Types.isUnknown(literal.type()) ? SessionZone.ofLiterals() : SessionZone.current();
    if (cell != null && Zoned.affects(literal.type(), target, zone)) {
      return new Expr.Literal(target, Conversions.inZone(literal.type(), target, cell, zone));
    }
    return new Expr.Literal(
        target, cell == null ? null : Conversions.convert(literal.type(), target, cell));
  }

  private static SqlException mismatch(Type source, Type target) {
    return new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "expected type " + target.sqlName() + " but expression is of type " + source.sqlName());
  }
}
