package dev.dunlin.serve.http;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.rows.room.ClientMemory;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** A body of JSON as it is written, a part at a time. */
final class Json {
  static final String TYPE = "application/json";

  private static final int PART_BYTES = 64 << 10;

  /** It does not stay as large as its longest value, since nothing counts it. */
  private static final class Buffer extends ByteArrayOutputStream {
    @Override
    public synchronized void reset() {
      super.reset();
      buf = buf.length > 2 * PART_BYTES ? new byte[0] : buf;
    }

    synchronized int capacity() {
      return buf.length;
    }
  }

  private final Buffer open = new Buffer();
  final JsonGenerator out =
      JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(open);
  private final List<byte[]> parts = new ArrayList<>();

  private boolean hasDocumentsAsText;

  /** Takes out the parameter {@code json=text}, under which a document is sent as a string. */
  void takeForm(Map<String, String> parameters) {
    hasDocumentsAsText = parameters.remove("json", "text");
  }

  /** The column as its cells are to be written. */
  Field form(Field column) {
    Type type = column.type();
    return hasDocumentsAsText && type.element().isJson()
        ? new Field(
            column.name(), type.isArray() ? Type.arrayOf(Type.TEXT) : Type.TEXT, column.nullable())
        : column;
  }

  boolean isFull() {
    return open.size() >= PART_BYTES;
  }

  /** The memory that it holds, and that nothing counts. */
  int bufferBytes() {
    return open.capacity();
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

  void writeWarnings(List<SqlException> warnings) {
    if (!warnings.isEmpty()) {
      out.writePOJOProperty("warnings", warnings.stream().map(Failures::json).toList());
    }
  }
}
