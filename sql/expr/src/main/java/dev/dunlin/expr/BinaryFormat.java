package dev.dunlin.expr;

import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.DecimalText;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Network;
import dev.dunlin.expr.value.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** PostgreSQL's binary form of each type. */
public final class BinaryFormat {
  private static final String INVALID_BINARY = "22P03";
  private static final long EPOCH_MICROS = Timestamps.POSTGRES_EPOCH_DAY * Timestamps.DAY;
  private static final String JSONB_VERSION = "\1";
  private static final int GROUP_BASE = 10_000;
  private static final short POSITIVE = 0;
  private static final short NEGATIVE = 0x4000;

  /** NaN and the two infinities have both of the sign's top bits set. */
  private static final int NOT_FINITE = 0xC000;

  private BinaryFormat() {}

  /** The cell that some bytes stand for, within the type's precision, scale and length. */
  public static Object parse(Type type, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      Object cell = read(type, in);
      require(!in.hasRemaining(), type);
      return cell;
    } catch (BufferUnderflowException _) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    } catch (ArithmeticException _) {
      throw Errors.outOfRange(type);
    }
  }

  public static byte[] format(Type type, Object cell) {
    return switch (type.kind()) {
      case BOOLEAN -> bigEndian((Long) cell, 1);
      case SMALLINT -> bigEndian((Long) cell, Short.BYTES);
      case INTEGER -> bigEndian((Long) cell, Integer.BYTES);
      case BYTEA -> ByteaCells.bytes((String) cell);
      case INET, CIDR -> Network.of((String) cell).toBinary(type);
      case ARRAY ->
          throw new IllegalArgumentException("an array's binary form needs its element's OID");
      case BIGINT, DOUBLE, TIME -> bigEndian((Long) cell, Long.BYTES);
      case REAL -> bigEndian(Float.floatToIntBits((float) Floats.value((Long) cell)), Float.BYTES);
      case NUMERIC -> formatDecimal(Decimals.value(type, cell));
      case TEXT, VARCHAR, CHAR, JSON, UNKNOWN -> ((String) cell).getBytes(StandardCharsets.UTF_8);
      case JSONB -> (JSONB_VERSION + cell).getBytes(StandardCharsets.UTF_8);
      case DATE -> bigEndian((Long) cell - Timestamps.POSTGRES_EPOCH_DAY, Integer.BYTES);
      case TIMESTAMP, TIMESTAMPTZ -> bigEndian((Long) cell - EPOCH_MICROS, Long.BYTES);
      case UUID -> {
        UUID id = (UUID) cell;
        yield ByteBuffer.allocate(16)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .array();
      }
      case INTERVAL -> {
        Interval span = (Interval) cell;
        yield ByteBuffer.allocate(16)
            .putLong(span.micros())
            .putInt(span.days())
            .putInt(span.months())
            .array();
      }
    };
  }

  private static Object read(Type type, ByteBuffer in) {
    return switch (type.kind()) {
      case BOOLEAN -> in.get() == 0 ? 0L : 1L;
      case SMALLINT -> (long) in.getShort();
      case INTEGER -> (long) in.getInt();
      case BIGINT -> in.getLong();
      case REAL -> Floats.cell(type, in.getFloat());
      case DOUBLE -> Floats.cell(type, in.getDouble());
      case NUMERIC -> Decimals.cell(type, readDecimal(in));
      case TEXT, VARCHAR, CHAR, JSON, UNKNOWN -> TextFormat.parse(type, readText(in));
      case JSONB -> {
        require(in.get() == JSONB_VERSION.charAt(0), type);
        yield TextFormat.parse(type, readText(in));
      }
      case DATE ->
          Timestamps.checkedDate(
              finite(in.getInt(), Integer.MAX_VALUE) + Timestamps.POSTGRES_EPOCH_DAY);
      case TIMESTAMP, TIMESTAMPTZ ->
          Timestamps.round(
              Timestamps.checked(Math.addExact(finite(in.getLong(), Long.MAX_VALUE), EPOCH_MICROS)),
              type.precision());
      case TIME -> Timestamps.roundTimeOfDay(in.getLong(), type.precision());
      case INET, CIDR -> Network.ofBinary(type, in).cell(type);
      case ARRAY ->
          throw new IllegalArgumentException("an array's binary form needs its element's OID");
      case BYTEA -> {
        byte[] bytes = new byte[in.remaining()];
        in.get(bytes);
        yield ByteaCells.of(bytes);
      }
      case UUID -> new UUID(in.getLong(), in.getLong());
      case INTERVAL -> {
        long micros = in.getLong();
        int days = in.getInt();
        yield new Interval(in.getInt(), days, micros);
      }
    };
  }

  private static long finite(long value, long infinity) {
    if (value == infinity || value == ~infinity) {
      throw Timestamps.notFinite();
    }
    return value;
  }

  private static String readText(ByteBuffer in) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(in).toString();
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.INVALID_CHARACTER, "invalid byte sequence for encoding \"UTF8\"");
    }
  }

  /** A count of groups, the first one's power of 10,000, the sign, the scale, and the groups. */
  private static BigDecimal readDecimal(ByteBuffer in) {
    int count = Short.toUnsignedInt(in.getShort());
    int weight = in.getShort();
    short sign = in.getShort();
    int scale = in.getShort();
    if ((sign & NOT_FINITE) == NOT_FINITE) {
      throw DecimalText.notFinite();
    }
    require(
        (sign == POSITIVE || sign == NEGATIVE) && scale >= 0 && scale <= Decimals.SCALE_MAX,
        Type.NUMERIC);
    // A small BigDecimal is a long, where a BigInteger is always an array.
    BigDecimal digits = BigDecimal.ZERO;
    for (int i = 0; i < count; i++) {
      short group = in.getShort();
      require(group >= 0 && group < GROUP_BASE, Type.NUMERIC);
      digits = digits.multiply(BigDecimal.valueOf(GROUP_BASE)).add(BigDecimal.valueOf(group));
    }
    return (sign == NEGATIVE ? digits.negate() : digits)
        .scaleByPowerOfTen((weight + 1 - count) * Decimals.GROUP_DIGITS)
        .setScale(scale, RoundingMode.DOWN);
  }

  private static byte[] formatDecimal(BigDecimal value) {
    int width = Decimals.GROUP_DIGITS;
    int fractionGroups = Math.ceilDiv(value.scale(), width);
    String digits =
        value.signum() == 0
            ? ""
            : value.abs().scaleByPowerOfTen(fractionGroups * width).toPlainString();
    String padded = "0".repeat(Math.floorMod(-digits.length(), width)) + digits;
    int count = padded.length() / width;
    int weight = count == 0 ? 0 : count - fractionGroups - 1;
    while (count > 0 && padded.startsWith("0000", (count - 1) * width)) {
      count--;
    }
    ByteBuffer out = ByteBuffer.allocate(Short.BYTES * (4 + count));
    out.putShort((short) count)
        .putShort((short) weight)
        .putShort(value.signum() < 0 ? NEGATIVE : POSITIVE)
        .putShort((short) value.scale());
    for (int group = 0; group < count; group++) {
      out.putShort((short) Integer.parseInt(padded, group * width, (group + 1) * width, 10));
    }
    return out.array();
  }

  private static byte[] bigEndian(long value, int width) {
    byte[] bytes = new byte[width];
    for (int i = 0; i < width; i++) {
      bytes[i] = (byte) (value >> (Byte.SIZE * (width - 1 - i)));
    }
    return bytes;
  }

  private static void require(boolean wellFormed, Type type) {
    if (!wellFormed) {
      throw new SqlException(
          INVALID_BINARY, "incorrect binary data format for type " + type.sqlName());
    }
  }
}
