package dev.dunlin.serve.http;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.serve.room.ClientMemory;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** A body of JSON as it is written, a part at a time. */
final class Json {
  static final String TYPE = "application/json";

  private static final int PART_BYTES = 64 << 10;

  private final ByteArrayOutputStream open = new ByteArrayOutputStream();
  final JsonGenerator out =
      JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(open);
  private final List<byte[]> parts = new ArrayList<>();

  boolean isFull() {
    return open.size() >= PART_BYTES;
  }

  /** What has been written since the last call. */
  byte[] take() {
    out.flush();
    byte[] part = open.toByteArray();
    open.reset();
    return part;
  }

  /** Call between values, every so often. Throws if there is no room. */
  void payIfFull(ClientMemory.Share memory) {
    if (isFull()) {
      parts.add(take());
      memory.take(parts.getLast().length);
    }
  }

  /** In place of {@link #payIfFull}, once the status is known. */
  void sendIfFull(Exchange exchange, HttpResponseStatus status) throws IOException {
    if (isFull()) {
      exchange.send(status, TYPE, take());
    }
  }

  void respond(Exchange exchange, HttpResponseStatus status) throws IOException {
    out.writeRaw('\n').close();
    parts.add(open.toByteArray());
    if (exchange.hasBegun()) {
      exchange.send(status, TYPE, parts.getLast());
    } else {
      exchange.respond(status, TYPE, parts);
    }
  }

  void writeColumns(List<Field> fields) {
    out.writeArrayPropertyStart("columns");
    for (Field field : fields) {
      out.writeStartObject()
          .writeStringProperty("name", field.name())
          .writeStringProperty("type", field.type().sqlName())
          .writeEndObject();
    }
    out.writeEndArray();
  }

  /** As PostgreSQL's to_json does: numbers with all their digits, and times as in ISO 8601. */
  void writeCell(Type type, @Nullable Object cell, ZoneId zone) {
    if (cell == null) {
      out.writeNull();
      return;
    }
    switch (type.kind()) {
      case BOOLEAN -> out.writeBoolean((Long) cell != 0);
      case SMALLINT, INTEGER, BIGINT -> out.writeNumber((long) (Long) cell);
      case NUMERIC, REAL, DOUBLE -> writeNumber(TextFormat.format(type, cell, zone));
      case JSONB -> out.writeRawValue((String) cell);
      case TIMESTAMP, TIMESTAMPTZ -> out.writeString(iso(TextFormat.format(type, cell, zone)));
      default -> out.writeString(TextFormat.format(type, cell, zone));
    }
  }

  /** JSON has no number for NaN or Infinity. */
  private void writeNumber(String text) {
    if (Character.isDigit(text.charAt(text.length() - 1))) {
      out.writeNumber(text);
    } else {
      out.writeString(text);
    }
  }

  private static String iso(String timestamp) {
    int space = timestamp.indexOf(' ');
    if (space < 0) {
      return timestamp;
    }
    boolean endsInHours = "+-".indexOf(timestamp.charAt(timestamp.length() - 3)) >= 0;
    return timestamp.substring(0, space)
        + 'T'
        + timestamp.substring(space + 1)
        + (endsInHours ? ":00" : "");
  }
}
