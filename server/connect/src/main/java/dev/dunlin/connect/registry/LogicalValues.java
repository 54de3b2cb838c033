package dev.dunlin.connect.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.json.StandIns;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;

/** Writes the values of Avro's logical types, and of Debezium's, as the text that SQL reads. */
final class LogicalValues {
  /** Kafka Connect's converters keep a type's name in this property. */
  static final String CONNECT_NAME = "connect.name";

  static final String JSON = "io.debezium.data.Json";

  private static final byte[] PLACEHOLDER = "__debezium_unavailable_value".getBytes(UTF_8);
  private static final int DECIMAL_BYTES_MAX = 8192;
  private static final int SCALE_MAX = 20_000;
  private static final int UUID_BYTES = 16;
  private static final int DURATION_BYTES = 12;

  private LogicalValues() {}

  static void writeWhole(Schema schema, long value, JsonGenerator out) {
    String text;
    try {
      text = textOf(schema, value);
    } catch (SqlException _) {
      text = StandIns.TIME_OUT_OF_RANGE;
    }
    if (text == null) {
      out.writeNumber(value);
    } else {
      out.writeString(text);
    }
  }

  private static @Nullable String textOf(Schema schema, long value) {
    return switch (nameOf(schema)) {
      case "date", "io.debezium.time.Date" ->
          TextFormat.format(Type.DATE, Timestamps.checkedDate(value));
      case "timestamp-millis" -> instant(value, TimeUnit.MILLISECONDS);
      case "timestamp-micros" -> instant(value, TimeUnit.MICROSECONDS);
      case "timestamp-nanos" -> instant(value, TimeUnit.NANOSECONDS);
      case "local-timestamp-millis", "io.debezium.time.Timestamp" ->
          local(value, TimeUnit.MILLISECONDS);
      case "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          local(value, TimeUnit.MICROSECONDS);
      case "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
          local(value, TimeUnit.NANOSECONDS);
      case "time-millis", "io.debezium.time.Time" -> span(value, TimeUnit.MILLISECONDS);
      case "time-micros", "io.debezium.time.MicroTime", "io.debezium.time.MicroDuration" ->
          span(value, TimeUnit.MICROSECONDS);
      case "io.debezium.time.NanoTime", "io.debezium.time.NanoDuration" ->
          span(value, TimeUnit.NANOSECONDS);
      default -> null;
    };
  }

  static void writeString(Schema schema, byte[] utf8, JsonGenerator out) {
    if (nameOf(schema).equals(JSON) && !Arrays.equals(utf8, PLACEHOLDER)) {
      JsonRow.parse(
          utf8,
          0,
          utf8.length,
          parser -> {
            if (parser.currentToken() == JsonToken.VALUE_NULL) {
              out.writeString(StandIns.JSON_NULL);
            } else {
              out.copyCurrentStructureExact(parser);
            }
          });
    } else {
      out.writeUTF8String(utf8, 0, utf8.length);
    }
  }

  static void writeBytes(Schema schema, byte[] bytes, JsonGenerator out) throws IOException {
    String name = nameOf(schema);
    ByteBuffer parts = ByteBuffer.wrap(bytes);
    if (name.equals("decimal")) {
      out.writeNumber(
          decimal(bytes, schema.getObjectProp("scale") instanceof Integer scale ? scale : 0));
    } else if (name.equals("big-decimal")) {
      BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, null);
      byte[] unscaled = new byte[Math.clamp(in.readLong(), 0, bytes.length)];
      in.readFixed(unscaled);
      out.writeNumber(decimal(unscaled, in.readInt()));
    } else if (name.equals("uuid") && bytes.length == UUID_BYTES) {
      out.writeString(new UUID(parts.getLong(), parts.getLong()).toString());
    } else if (name.equals("duration") && bytes.length == DURATION_BYTES) {
      parts.order(ByteOrder.LITTLE_ENDIAN);
      out.writeString(
          "%s months %s days %s milliseconds"
              .formatted(
                  Integer.toUnsignedString(parts.getInt()),
                  Integer.toUnsignedString(parts.getInt()),
                  Integer.toUnsignedString(parts.getInt())));
    } else {
      out.writeString("\\x" + HexFormat.of().formatHex(bytes));
    }
  }

  private static String nameOf(Schema schema) {
    if (!schema.hasProps()) {
      return "";
    }
    return schema.getLogicalType() != null
        ? schema.getLogicalType().getName()
        : Objects.requireNonNullElse(schema.getProp(CONNECT_NAME), "");
  }

  private static String decimal(byte[] unscaled, int scale) {
    if (unscaled.length == 0
        || unscaled.length > DECIMAL_BYTES_MAX
        || scale > SCALE_MAX
        || scale < -SCALE_MAX) {
      throw AvroToJson.invalid("a decimal has no digits, or too many");
    }
    return new BigDecimal(new BigInteger(unscaled), scale).toPlainString();
  }

  private static String instant(long count, TimeUnit unit) {
    String text = withoutZone(count, unit);
    return marked(text.endsWith(" BC") ? text.replace(" BC", "Z BC") : text + "Z", count, unit);
  }

  private static String local(long count, TimeUnit unit) {
    return marked(withoutZone(count, unit), count, unit);
  }

  private static String withoutZone(long count, TimeUnit unit) {
    String text = TextFormat.format(Type.TIMESTAMP, Timestamps.checked(micros(count, unit)));
    return text.replace(' ', 'T').replace("TBC", " BC");
  }

  private static String span(long count, TimeUnit unit) {
    return marked(
        TextFormat.format(Type.INTERVAL, new Interval(0, 0, micros(count, unit))), count, unit);
  }

  private static String marked(String text, long count, TimeUnit unit) {
    return unit == TimeUnit.NANOSECONDS ? StandIns.ofNanos(text, count) : text;
  }

  private static long micros(long count, TimeUnit unit) {
    return unit == TimeUnit.NANOSECONDS ? Math.floorDiv(count, 1000) : unit.toMicros(count);
  }
}
