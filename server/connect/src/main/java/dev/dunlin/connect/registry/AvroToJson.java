package dev.dunlin.connect.registry;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.wire.Utf8;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/**
 * Turns an Avro value into the JSON that a source would take for it. The library's own datum reader
 * is not used, since it builds whatever lengths and counts a damaged record claims. For one thread.
 */
final class AvroToJson {
  /** A null takes no bytes in Avro, so a few bytes can claim an array of billions. */
  private static final long GROWTH_BYTES_MAX = Runtime.getRuntime().maxMemory() / 128;

  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long bytesMax;

  byte[] convert(Schema schema, byte[] bytes, int from) {
    in = DecoderFactory.get().binaryDecoder(bytes, from, bytes.length - from, in);
    buffer = new ByteArrayOutputStream();
    bytesMax = 2L * bytes.length + GROWTH_BYTES_MAX;
    try (JsonGenerator out = JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), buffer)) {
      write(schema, out);
      if (!in.isEnd()) {
        throw invalid("there are bytes after the value");
      }
    } catch (EOFException _) {
      throw invalid("the value is cut short");
    } catch (IOException
        | AvroRuntimeException
        | JacksonException
        | UnsupportedOperationException failure) {
      throw invalid(String.valueOf(failure.getMessage()));
    }
    byte[] json = buffer.toByteArray();
    buffer = new ByteArrayOutputStream(0);
    in = DecoderFactory.get().binaryDecoder(new byte[0], in);
    return json;
  }

  static SqlException invalid(String why) {
    return new SqlException("22P03", "invalid Avro: " + why);
  }

  private void write(Schema schema, JsonGenerator out) throws IOException {
    if (buffer.size() > bytesMax) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "the Avro value is too large as JSON");
    }
    switch (schema.getType()) {
      case NULL -> out.writeNull();
      case BOOLEAN -> out.writeBoolean(in.readBoolean());
      case INT -> LogicalValues.writeWhole(schema, in.readInt(), out);
      case LONG -> LogicalValues.writeWhole(schema, in.readLong(), out);
      case FLOAT -> {
        float value = in.readFloat();
        var _ = isWhole(value) ? out.writeNumber((long) value) : out.writeNumber(value);
      }
      case DOUBLE -> {
        double value = in.readDouble();
        var _ = isWhole(value) ? out.writeNumber((long) value) : out.writeNumber(value);
      }
      case STRING -> LogicalValues.writeString(schema, take(in.readLong()), out);
      case BYTES -> LogicalValues.writeBytes(schema, take(in.readLong()), out);
      case FIXED -> LogicalValues.writeBytes(schema, take(schema.getFixedSize()), out);
      case ENUM -> out.writeString(choose(schema.getEnumSymbols(), in.readEnum()));
      case UNION -> write(choose(schema.getTypes(), in.readIndex()), out);
      case RECORD -> {
        out.writeStartObject();
        for (Schema.Field field : schema.getFields()) {
          write(field.schema(), out.writeName(field.name()));
        }
        out.writeEndObject();
      }
      case ARRAY -> {
        out.writeStartArray();
        for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
          for (long item = 0; item < count; item++) {
            write(schema.getElementType(), out);
          }
        }
        out.writeEndArray();
      }
      case MAP -> {
        out.writeStartObject();
        for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
          for (long entry = 0; entry < count; entry++) {
            byte[] name = take(in.readLong());
            write(schema.getValueType(), out.writeName(Utf8.decode(name, 0, name.length)));
          }
        }
        out.writeEndObject();
      }
    }
  }

  /** The shortest text of such a number fits no integer column, and may have other digits. */
  private static boolean isWhole(double value) {
    return Math.abs(value) < 0x1p63 && Double.compare((double) (long) value, value) == 0;
  }

  private byte[] take(long length) throws IOException {
    if (length < 0 || length > in.inputStream().available()) {
      throw new EOFException();
    }
    byte[] bytes = new byte[(int) length];
    in.readFixed(bytes);
    return bytes;
  }

  private static <T> T choose(List<T> choices, int index) {
    if (index < 0 || index >= choices.size()) {
      throw invalid("a union or an enum has no choice " + index);
    }
    return choices.get(index);
  }
}
