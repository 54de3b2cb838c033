package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.BinaryFormat;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.sql.syntax.Limits;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Single values as messages carry them. An array is held as its text, and has one dimension. */
public final class WireValues {
  private WireValues() {}

  /** The cell for a parameter, for which the client declared the type {@code oid}. */
  public static Object parse(int oid, Type type, byte[] value, boolean binary, ZoneId zone) {
    if (!binary) {
      return TextFormat.parse(type, Utf8.decode(value, 0, value.length), zone);
    }
    return PgType.elementOf(oid)
        .<Object>map(element -> readArray(element.type(), new Message('\0', value)))
        .orElseGet(() -> parseBinary(type, value));
  }

  public static Object parseBinary(Type type, byte[] value) {
    return type.isArray()
        ? TextFormat.parse(type, readArray(type.element(), new Message('\0', value)))
        : BinaryFormat.parse(type, value);
  }

  static byte[] binary(Type type, Object cell) {
    return type.isArray()
        ? binaryArray(PgType.of(type.element()), (String) cell)
        : BinaryFormat.format(type, cell);
  }

  static byte[] binaryArray(PgType declared, String text) {
    Type element = declared.type();
    List<@Nullable String> elements = ArrayText.parse(text);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    IntConsumer putInt =
        number -> bytes.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    IntStream.of(1, elements.contains(null) ? 1 : 0, declared.oid(), elements.size(), 1)
        .forEach(putInt);
    for (String one : elements) {
      byte[] value =
          one == null ? new byte[0] : BinaryFormat.format(element, TextFormat.parse(element, one));
      putInt.accept(one == null ? -1 : value.length);
      bytes.writeBytes(value);
    }
    return bytes.toByteArray();
  }

  private static String readArray(Type element, Message array) {
    int dimensions = array.readInt();
    if (dimensions != 0 && dimensions != 1) {
      throw SqlException.notSupported("an array of several dimensions");
    }
    // Whether it has NULLs, and its elements' type. After the count comes its first index.
    array.readLong();
    long count = dimensions == 0 ? 0 : array.readLong() >> Integer.SIZE;
    Limits.checkSize(count, Limits.EXPRESSION_SIZE_MAX, "an array", "elements");
    List<@Nullable String> elements = new ArrayList<>();
    while (elements.size() < count) {
      byte[] value = array.readValue();
      elements.add(
          value == null ? null : TextFormat.format(element, BinaryFormat.parse(element, value)));
    }
    array.end();
    return ArrayText.format(elements);
  }
}
