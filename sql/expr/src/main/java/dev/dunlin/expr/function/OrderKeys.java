package dev.dunlin.expr.function;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Floats;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Gives a number, a date, a text or a UUID a BIGINT that never falls as the value rises. */
public final class OrderKeys {
  public static final String NAME = "order_key";

  private static final int TEXT_BYTES = 7;

  private OrderKeys() {}

  static void addTo(FunctionTable table) {
    table
        .define(NAME, Type.UNKNOWN)
        .returns(Type.BIGINT, row -> of(row.type(0), row.cell(0)))
        .neverFails();
  }

  private static long of(Type type, Object cell) {
    return switch (cell) {
      case Long bits when type.equals(Type.REAL) || type.equals(Type.DOUBLE) ->
          of(Floats.value(bits));
      case Number number -> of(number.doubleValue());
      default -> of(cell.toString());
    };
  }

  /** Both zeros give 0, and NaN the most. */
  public static long of(double value) {
    long magnitude = Double.doubleToLongBits(Math.abs(value));
    return value < 0 ? -magnitude : magnitude;
  }

  private static long of(String text) {
    // One character more, so that a cut through a surrogate pair is past the bytes that count.
    String start = text.substring(0, Math.min(text.length(), TEXT_BYTES + 1));
    long key = 0;
    for (byte part : Arrays.copyOf(start.getBytes(StandardCharsets.UTF_8), TEXT_BYTES)) {
      key = (key << Byte.SIZE) | Byte.toUnsignedInt(part);
    }
    return key;
  }
}
