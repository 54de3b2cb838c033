package dev.dunlin.client.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Interval;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Whether cells are what their types promise. Operators rely on that without looking, and a logged
 * row is replayed for ever, so a node checks every cell that a client sends.
 */
public final class CellCheck {
  /** The most cells in one write, counting each row's weight as one. */
  public static final int CELLS_MAX = 4 << 20;

  /** A repeated value is sent once, so a short frame can stand for much more text than this. */
  private static final long CHARACTERS_MAX = 64 << 20;

  private static final int WHOLE_DIGITS_MAX = 131_072;
  private static final int SCALE_MAX = 16_383;
  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long END_DAY = LocalDate.of(5_874_898, 1, 1).toEpochDay();
  private static final long TIMESTAMP_END_DAY = LocalDate.of(294_247, 1, 1).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private static final int CHECKED_SLOTS = 64;

  private CellCheck() {}

  /** Checks the shape of a write: its size, its columns and its weights. */
  private static void checkShape(List<Field> fields, Batch rows) {
    if (rows.size() * (rows.width() + 1L) > CELLS_MAX) {
      throw tooLarge(CELLS_MAX + " cells");
    }
    if (rows.width() != fields.size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "a write has " + rows.width() + " columns, but its table has " + fields.size());
    }
    for (int c = 0; c < fields.size(); c++) {
      if (fields.get(c).type().heldAsLong() != (rows.column(c) instanceof LongColumn)) {
        throw mismatch(fields.get(c));
      }
    }
    for (long weight : rows.weights()) {
      if (weight != 1 && weight != -1) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER, "a row's weight must be +1 or -1, not " + weight);
      }
    }
  }

  /** Checks a whole write, and gives about how many bytes it takes in memory. */
  public static long checkWrite(List<Field> fields, Batch rows) {
    checkShape(fields, rows);
    long characters = 0;
    for (int c = 0; c < fields.size(); c++) {
      Field field = fields.get(c);
      checkMarks(field, rows.column(c));
      switch (rows.column(c)) {
        case LongColumn longs -> checkLongs(field, longs.values());
        case ObjectColumn objects ->
            characters += checkObjects(field, objects, CHARACTERS_MAX - characters);
      }
    }
    return rows.estimatedBytes() + characters;
  }

  /** Checks one boxed value. */
  public static void checkCell(Field field, Object cell) {
    if (field.type().heldAsLong() && cell instanceof Long value) {
      checkLongs(field, new long[] {value});
    } else {
      checkObject(field, cell);
    }
  }

  public static SqlException tooLarge(String limit) {
    return new SqlException(SqlState.LIMIT_EXCEEDED, "a write may hold at most " + limit);
  }

  public static SqlException outOfRange(Field field) {
    boolean isTime =
        switch (field.type().kind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> true;
          default -> false;
        };
    return bad(
        isTime ? SqlState.DATETIME_OUT_OF_RANGE : SqlState.NUMBER_OUT_OF_RANGE,
        field,
        "is out of range");
  }

  private static void checkMarks(Field field, Column column) {
    byte[] marks = column.marks();
    boolean fits = true;
    switch (column) {
      case LongColumn longs -> {
        long[] values = longs.values();
        for (int row = 0; marks != null && row < marks.length; row++) {
          fits &= marks[row] == Marks.VALUE || (marks[row] == Marks.NULL && values[row] == 0);
        }
      }
      case ObjectColumn objects -> {
        for (int row = 0; row < objects.size(); row++) {
          fits &=
              (marks == null ? Marks.VALUE : marks[row])
                  == (objects.cell(row) == null ? Marks.NULL : Marks.VALUE);
        }
      }
    }
    if (!fits) {
      throw bad(SqlState.INVALID_PARAMETER, field, "is neither a value nor a plain NULL");
    }
  }

  /**
   * Gives the cells' length. A text that repeats is one object, and is mostly checked only once.
   */
  @SuppressWarnings("ReferenceEquality")
  private static long checkObjects(Field field, ObjectColumn cells, long charactersMax) {
    @Nullable Object[] checked = new Object[CHECKED_SLOTS];
    int[] lengths = new int[CHECKED_SLOTS];
    long characters = 0;
    for (int row = 0; row < cells.size(); row++) {
      Object cell = cells.cell(row);
      if (cell != null) {
        int slot = cell instanceof String text ? text.hashCode() & (CHECKED_SLOTS - 1) : 0;
        if (checked[slot] != cell) {
          lengths[slot] = checkObject(field, cell);
          checked[slot] = cell;
        }
        characters += lengths[slot];
        if (characters > charactersMax) {
          throw tooLarge(CHARACTERS_MAX + " characters");
        }
      }
    }
    return characters;
  }

  /** A NULL holds 0, which is in every type's range. */
  private static void checkLongs(Field field, long[] values) {
    switch (field.type().kind()) {
      case BOOLEAN -> checkRange(field, values, 0, 1);
      case SMALLINT -> checkRange(field, values, Short.MIN_VALUE, Short.MAX_VALUE);
      case INTEGER -> checkRange(field, values, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BIGINT -> {}
      case NUMERIC -> {
        long most = Math.powExact(10L, field.type().precision()) - 1;
        checkRange(field, values, -most, most);
      }
      case DATE -> checkRange(field, values, FIRST_DAY, END_DAY - 1);
      case TIMESTAMP, TIMESTAMPTZ ->
          checkRange(
              field, values, FIRST_DAY * MICROS_PER_DAY, TIMESTAMP_END_DAY * MICROS_PER_DAY - 1);
      case REAL, DOUBLE -> checkFloats(field, values);
      case TIME -> checkRange(field, values, 0, MICROS_PER_DAY);
      case TEXT, VARCHAR, CHAR, UUID, INTERVAL, JSON, JSONB, BYTEA, ARRAY, INET, CIDR, UNKNOWN ->
          throw mismatch(field);
    }
  }

  private static void checkRange(Field field, long[] values, long least, long most) {
    for (long value : values) {
      if (value < least || value > most) {
        throw outOfRange(field);
      }
    }
  }

  private static void checkFloats(Field field, long[] values) {
    boolean isReal = field.type().kind() == Type.Kind.REAL;
    for (long bits : values) {
      double value = Double.longBitsToDouble(bits);
      // doubleToLongBits gives one pattern for every NaN.
      if (Double.doubleToLongBits(isReal ? (float) value : value) != bits) {
        throw outOfRange(field);
      }
    }
  }

  /** Gives the cell's length in characters or digits. */
  private static int checkObject(Field field, Object cell) {
    Type.Kind kind = field.type().kind();
    return switch (cell) {
      case String text
          when kind == Type.Kind.TEXT || kind == Type.Kind.VARCHAR || field.type().isSentAsText() ->
          checkText(field, text);
      case String text when kind == Type.Kind.CHAR && field.type().padded(text).equals(text) ->
          checkText(field, text);
      case String text when kind == Type.Kind.BYTEA && ByteaCells.isCell(text) -> text.length();
      case BigDecimal number when kind == Type.Kind.NUMERIC -> checkDecimal(field, number);
      case UUID _ when kind == Type.Kind.UUID -> 0;
      case Interval _ when kind == Type.Kind.INTERVAL -> 0;
      default -> throw mismatch(field);
    };
  }

  private static int checkText(Field field, String text) {
    int length = 0;
    for (int at = 0; at < text.length(); length++) {
      int point = text.codePointAt(at);
      if (point == 0 || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
        throw bad(SqlState.INVALID_CHARACTER, field, "holds NUL or half of a surrogate pair");
      }
      at += Character.charCount(point);
    }
    if (field.type().precision() != Type.ANY && length > field.type().precision()) {
      throw bad(
          SqlState.STRING_TOO_LONG,
          field,
          "is longer than " + field.type().precision() + " characters");
    }
    return length;
  }

  private static int checkDecimal(Field field, BigDecimal number) {
    Type type = field.type();
    boolean scaleFits =
        type.scale() == Type.ANY
            ? number.scale() >= 0 && number.scale() <= SCALE_MAX
            : number.scale() == type.scale();
    int digitsMax =
        type.precision() == Type.ANY ? WHOLE_DIGITS_MAX + number.scale() : type.precision();
    // Counting the digits of a huge number is slow, so its bits are counted first.
    if (!scaleFits
        || number.unscaledValue().bitLength() > 4L * digitsMax
        || number.precision() > digitsMax) {
      throw outOfRange(field);
    }
    return number.precision();
  }

  private static SqlException mismatch(Field field) {
    return bad(SqlState.DATATYPE_MISMATCH, field, "is not of that type");
  }

  private static SqlException bad(String state, Field field, String problem) {
    return new SqlException(
        state,
        "a value for column \"" + field.name() + "\" (" + field.type().sqlName() + ") " + problem);
  }
}
