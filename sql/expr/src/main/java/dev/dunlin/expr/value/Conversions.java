package dev.dunlin.expr.value;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;

/** Converts one cell to another type. */
public final class Conversions {
  private Conversions() {}

  /** Whether a conversion leaves every cell as it is. */
  public static boolean keepsCells(Type from, Type to) {
    if (from.equals(to)) {
      return true;
    }
    return switch (to.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          from.kind() == Type.Kind.BOOLEAN
              || (Integers.isInteger(from) && Integers.largest(from) <= Integers.largest(to));
      case NUMERIC ->
          widensNumber(from, to)
              && from.heldAsLong() == to.heldAsLong()
              && (to.scale() == Type.ANY || to.scale() == Math.max(0, from.scale()));
      case DOUBLE -> from.kind() == Type.Kind.REAL;
      case TEXT, VARCHAR ->
          Types.isText(from)
              && (to.precision() == Type.ANY
                  || (from.precision() != Type.ANY && from.precision() <= to.precision()));
      case CHAR -> Types.isString(from) && to.precision() == Type.ANY;
      case TIMESTAMP, TIMESTAMPTZ -> Types.isTimestamp(from);
      default -> false;
    };
  }

  /** Whether a NUMERIC type holds every value of an exact type, with no rounding. */
  public static boolean widensNumber(Type from, Type to) {
    if (!Types.isExact(from) || to.kind() != Type.Kind.NUMERIC) {
      return false;
    }
    Type source = Types.asNumeric(from);
    if (to.scale() == Type.ANY) {
      return true;
    }
    return source.scale() != Type.ANY
        && source.scale() <= to.scale()
        && (to.precision() == Type.ANY
            || (source.precision() != Type.ANY
                && source.precision() - source.scale() <= to.precision() - to.scale()));
  }

  public static boolean mayFail(Type from, Type to) {
    if (keepsCells(from, to) || widensNumber(from, to)) {
      return false;
    }
    return switch (to.kind()) {
      case TEXT, VARCHAR, CHAR -> to.precision() != Type.ANY;
      case REAL, DOUBLE -> !(Types.isExact(from) && from.heldAsLong());
      case BOOLEAN -> !Integers.isInteger(from);
      case DATE, TIME -> !Types.isTimestamp(from);
      default -> true;
    };
  }

  /** The same value as a cell of another type, or a {@link SqlException}. */
  public static Object convert(Type from, Type to, Object cell) {
    if (from.equals(to)) {
      return cell;
    }
    if (from.kind() == Type.Kind.CHAR && Types.isText(to)) {
      return Texts.fit(to, Texts.unpadded((String) cell));
    }
    if (Types.isString(from) || from.kind() == Type.Kind.UNKNOWN) {
      return TextFormat.parse(to, (String) cell);
    }
    if (from.equals(Type.INET) && Types.isString(to)) {
      return Texts.fit(to, Network.of((String) cell).cell(Type.CIDR));
    }
    if (Types.isString(to)) {
      // A boolean's cast to text is not its output form either.
      return Texts.fit(
          to,
          from.kind() == Type.Kind.BOOLEAN
              ? String.valueOf((Long) cell != 0)
              : TextFormat.format(from, cell));
    }
    try {
      return switch (from.kind()) {
        case BOOLEAN -> cell;
        case SMALLINT, INTEGER, BIGINT -> fromInteger(to, (Long) cell);
        case NUMERIC -> fromDecimal(to, Decimals.value(from, cell));
        case REAL, DOUBLE -> fromFloat(from, to, Floats.value((Long) cell));
        case DATE -> Timestamps.ofDate((Long) cell);
        case TIMESTAMP, TIMESTAMPTZ ->
            switch (to.kind()) {
              case DATE -> Timestamps.date((Long) cell);
              case TIME -> Timestamps.timeOfDay((Long) cell);
              default -> cell;
            };
        case TIME -> to.kind() == Type.Kind.TIME ? cell : new Interval(0, 0, (Long) cell);
        case INTERVAL -> Timestamps.timeOfDay(((Interval) cell).micros());
        case JSON -> JsonText.normalise((String) cell);
        case ARRAY ->
            ArrayCells.map(
                from, to, (String) cell, element -> convert(from.element(), to.element(), element));
        case INET -> Network.of((String) cell).network().cell(to);
        case CIDR -> Network.of((String) cell).cell(to);
        case JSONB -> to.equals(Type.JSON) ? cell : fromJson(to, JsonText.parseTop((String) cell));
        default -> throw new IllegalArgumentException("no conversion from " + from + " to " + to);
      };
    } catch (ArithmeticException _) {
      throw Errors.outOfRange(to);
    }
  }

  /** As {@link #convert}, where one of the types is TIMESTAMPTZ, by the clocks of a zone. */
  public static Object inZone(Type from, Type to, Object cell, ZoneId zone) {
    if (from.isArray() && to.isArray()) {
      return ArrayCells.map(
          from, to, (String) cell, element -> inZone(from.element(), to.element(), element, zone));
    }
    if (cell instanceof String text && !from.isArray()) {
      return TextFormat.parse(to, text, zone);
    }
    if (Types.isString(to)) {
      return Texts.fit(to, TextFormat.format(from, cell, zone));
    }
    return to.kind() == Type.Kind.TIMESTAMPTZ
        ? Zones.toInstant(zone, (Long) convert(from, Type.TIMESTAMP, cell))
        : convert(Type.TIMESTAMP, to, Zones.toLocal(zone, (Long) cell));
  }

  private static Object fromInteger(Type to, long value) {
    return switch (to.kind()) {
      case BOOLEAN -> value == 0 ? 0L : 1L;
      case NUMERIC -> Decimals.cell(to, BigDecimal.valueOf(value));
      case REAL -> Floats.cell(to, (float) value);
      case DOUBLE -> Floats.cell(to, (double) value);
      default -> Integers.fit(to, value);
    };
  }

  private static Object fromDecimal(Type to, BigDecimal value) {
    return switch (to.kind()) {
      case NUMERIC -> Decimals.cell(to, value);
      case REAL -> Floats.cell(to, Floats.checked(value.floatValue(), false, value.signum() == 0));
      case DOUBLE ->
          Floats.cell(to, Floats.checked(value.doubleValue(), false, value.signum() == 0));
      default -> Integers.fit(to, value.setScale(0, RoundingMode.HALF_UP).longValueExact());
    };
  }

  private static Object fromFloat(Type from, Type to, double value) {
    return switch (to.kind()) {
      case REAL, DOUBLE -> Floats.cell(to, value);
      case NUMERIC -> {
        MathContext trusted =
            new MathContext(FloatText.trustedDigits(from), RoundingMode.HALF_EVEN);
        yield Decimals.cell(to, Decimals.trimScale(Floats.exact(value).round(trusted)));
      }
      default -> Integers.fit(to, Floats.toLong(value));
    };
  }

  private static Object fromJson(Type to, Json value) {
    if (to.kind() == Type.Kind.BOOLEAN && value instanceof Json.Truth truth) {
      return truth.value() ? 1L : 0L;
    }
    if (to.kind() != Type.Kind.BOOLEAN && value instanceof Json.Decimal number) {
      return fromDecimal(to, number.value());
    }
    throw Errors.invalidParameter(
        "cannot cast jsonb " + value.typeName() + " to type " + to.sqlName());
  }

  /** Whether values of a type are equal only when their cells are the same. */
  public static boolean isCanonical(Type type) {
    return switch (type.kind()) {
      case REAL, DOUBLE, INTERVAL, JSONB -> false;
      case ARRAY -> isCanonical(type.element());
      case NUMERIC -> type.scale() != Type.ANY;
      case CHAR -> type.precision() != Type.ANY;
      default -> true;
    };
  }

  /** The one cell that stands for all that are equal to this one. */
  public static Object canonical(Type type, Object cell) {
    if (isCanonical(type)) {
      return cell;
    }
    return switch (cell) {
      case Long bits -> Floats.value(bits) == 0 ? 0L : bits;
      case BigDecimal number -> Decimals.trimScale(number);
      case Interval span -> Intervals.canonical(span);
      case String text when type.kind() == Type.Kind.CHAR -> Texts.unpadded(text);
      case String text when type.isArray() ->
          ArrayCells.map(type, type, text, element -> canonical(type.element(), element));
      default -> JsonText.canonical((String) cell);
    };
  }
}
