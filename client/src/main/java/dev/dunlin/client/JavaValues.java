package dev.dunlin.client;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.protocol.CellCheck;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.Field;
import dev.dunlin.core.Interval;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.*;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts between natural Java values and the cells that batches hold. */
public final class JavaValues {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int NANOS_PER_MICRO = 1000;

  /** Rounding costs time in proportion to the scale. No NUMERIC comes near this. */
  private static final int SCALE_MAX = 200_000;

  private JavaValues() {}

  /**
   * One row of a relation, as Java values. A cell that holds an error gives its {@link
   * SqlException}.
   */
  public static List<@Nullable Object> row(RelationInfo relation, Batch rows, int row) {
    List<@Nullable Object> values = new ArrayList<>(rows.width());
    for (int c = 0; c < rows.width(); c++) {
      byte mark = rows.column(c).mark(row);
      values.add(
          Marks.isError(mark)
              ? Marks.exception(mark)
              : fromCell(relation.fields().get(c).type(), rows.column(c).cell(row)));
    }
    return values;
  }

  public static @Nullable Object fromCell(Type type, @Nullable Object cell) {
    if (!(cell instanceof Long boxed)) {
      return type.kind() == Type.Kind.BYTEA && cell != null
          ? ByteaCells.bytes((String) cell)
          : cell;
    }
    long value = boxed;
    return switch (type.kind()) {
      case BOOLEAN -> value != 0;
      case SMALLINT, INTEGER -> Math.toIntExact(value);
      case NUMERIC -> BigDecimal.valueOf(value, type.scale());
      case REAL -> (float) Double.longBitsToDouble(value);
      case DOUBLE -> Double.longBitsToDouble(value);
      case DATE -> LocalDate.ofEpochDay(value);
      // Java has no 24:00, so the last instant of the day stands for it, as in JDBC.
      case TIME ->
          LocalTime.ofNanoOfDay(Math.min(value * NANOS_PER_MICRO, LocalTime.MAX.toNanoOfDay()));
      case TIMESTAMP ->
          LocalDateTime.ofInstant(Instant.EPOCH.plus(value, ChronoUnit.MICROS), ZoneOffset.UTC);
      case TIMESTAMPTZ -> Instant.EPOCH.plus(value, ChronoUnit.MICROS);
      default -> boxed;
    };
  }

  /** The cell for a value, rounded as PostgreSQL would round it for this column. */
  public static Object toCell(Field field, Object value) {
    Object cell;
    try {
      cell = convert(field.type(), value);
    } catch (ArithmeticException e) {
      throw CellCheck.outOfRange(field);
    }
    if (cell == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s, and cannot take a %s"
              .formatted(field.name(), field.type().sqlName(), value.getClass().getName()));
    }
    CellCheck.checkCell(field, cell);
    return cell;
  }

  /** The same for a key, which is never rounded: two keys could become one. */
  static Object toKeyCell(Field field, Object value) {
    Object cell = toCell(field, value);
    Object stored = fromCell(field.type(), cell);
    boolean isExact =
        switch (value) {
          case BigDecimal number -> number.compareTo((BigDecimal) requireNonNull(stored)) == 0;
          case LocalDate _, LocalTime _ -> value.equals(stored);
          case Temporal time -> time.getLong(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO == 0;
          default -> true;
        };
    if (!isExact) {
      throw SqlException.roundedKey(field.type()).withContext("column " + field.name());
    }
    return cell;
  }

  private static @Nullable Object convert(Type type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> value instanceof Boolean truth ? Long.valueOf(truth ? 1 : 0) : null;
      case SMALLINT, INTEGER, BIGINT -> whole(value);
      case NUMERIC -> decimal(type, value);
      case REAL, DOUBLE -> value instanceof Number number ? floatBits(type, number) : null;
      case CHAR -> value instanceof CharSequence text ? fitted(type, text.toString()) : null;
      case BYTEA -> value instanceof byte[] bytes ? ByteaCells.of(bytes) : null;
      case TIME ->
          value instanceof LocalTime time
              ? micros(Instant.EPOCH.plusNanos(time.toNanoOfDay()))
              : null;
      case TEXT, VARCHAR, JSON, JSONB, ARRAY, INET, CIDR ->
          value instanceof CharSequence text ? text.toString() : null;
      case UUID -> value instanceof UUID ? value : null;
      case DATE -> value instanceof LocalDate date ? Long.valueOf(date.toEpochDay()) : null;
      case TIMESTAMP ->
          value instanceof LocalDateTime time ? micros(time.toInstant(ZoneOffset.UTC)) : null;
      case TIMESTAMPTZ ->
          switch (value) {
            case Instant instant -> micros(instant);
            case OffsetDateTime time -> micros(time.toInstant());
            case ZonedDateTime time -> micros(time.toInstant());
            default -> null;
          };
      case INTERVAL ->
          switch (value) {
            case Interval span -> span;
            case Duration span ->
                new Interval(0, 0, span.dividedBy(ChronoUnit.MICROS.getDuration()));
            case Period span ->
                new Interval(
                    Math.toIntExact(span.toTotalMonths()), (int) span.get(ChronoUnit.DAYS), 0);
            default -> null;
          };
      case UNKNOWN -> null;
    };
  }

  /**
   * As in SQL, spaces past a CHAR's length are cut. A VARCHAR's are not: they count, and the column
   * may have been widened since the client learnt its length.
   */
  private static String fitted(Type type, String text) {
    if (type.precision() == Type.ANY) {
      return text;
    }
    int end = text.length();
    int excess = text.codePointCount(0, end) - type.precision();
    for (; excess > 0 && text.charAt(end - 1) == ' '; excess--) {
      end--;
    }
    return type.padded(text.substring(0, end));
  }

  private static @Nullable Long whole(Object value) {
    return switch (value) {
      case Long _, Integer _, Short _, Byte _ -> ((Number) value).longValue();
      case BigInteger number -> number.longValueExact();
      default -> null;
    };
  }

  private static @Nullable Object decimal(Type type, Object value) {
    BigDecimal number =
        switch (value) {
          case BigDecimal given -> given;
          case BigInteger given -> new BigDecimal(given);
          case Long _, Integer _, Short _, Byte _ ->
              BigDecimal.valueOf(((Number) value).longValue());
          default -> null;
        };
    if (number == null) {
      return null;
    }
    if (Math.absExact(number.scale()) > SCALE_MAX) {
      throw new ArithmeticException();
    }
    BigDecimal rounded =
        number.setScale(
            type.scale() == Type.ANY ? Math.max(0, number.scale()) : type.scale(),
            RoundingMode.HALF_UP);
    return type.heldAsLong() ? Long.valueOf(rounded.unscaledValue().longValueExact()) : rounded;
  }

  private static Long floatBits(Type type, Number number) {
    double value = type.kind() == Type.Kind.REAL ? number.floatValue() : number.doubleValue();
    boolean wasInfinite =
        (number instanceof Double || number instanceof Float)
            && Double.isInfinite(number.doubleValue());
    if ((Double.isInfinite(value) && !wasInfinite) || (value == 0 && number.doubleValue() != 0)) {
      throw new ArithmeticException();
    }
    return Double.doubleToLongBits(value);
  }

  private static Long micros(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), MICROS_PER_SECOND),
        (instant.getNano() + NANOS_PER_MICRO / 2) / NANOS_PER_MICRO);
  }
}
