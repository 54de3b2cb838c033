package dev.dunlin.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonCells;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.sink.SinkKeys;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** A sink's keys and values as JSON objects. */
final class JsonEncoding implements SinkEncoding {
  private final List<Field> fields;
  private final List<Integer> key;
  private final List<Integer> all;

  JsonEncoding(Connector sink, Relation relation) {
    fields = relation.fields();
    key = SinkKeys.of(sink, relation);
    all = IntStream.range(0, fields.size()).boxed().toList();
  }

  @Override
  public Encoder newEncoder() {
    return new JsonEncoder();
  }

  @Override
  public byte[] resetKey() {
    return "\"reset\"".getBytes(UTF_8);
  }

  @Override
  public byte[] keyPrefix() {
    return new byte[] {'{'};
  }

  @Override
  public String layout() {
    return "";
  }

  private final class JsonEncoder implements Encoder {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final JsonGenerator json =
        JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), buffer);

    @Override
    public byte[] key(Batch rows, int row) {
      json.writeStartObject();
      writeCells(rows, row, key);
      // JSON's null and SQL's NULL are written alike, and are two keys.
      for (int c : key) {
        if (fields.get(c).type().isJson() && "null".equals(rows.column(c).cell(row))) {
          json.writeBooleanProperty("_json_null:" + fields.get(c).name(), true);
        }
      }
      return end();
    }

    @Override
    public byte[] errorKey(Batch rows, int row) {
      json.writeStartObject().writeObjectPropertyStart("_error");
      writeCells(rows, row, all);
      json.writeEndObject();
      return end();
    }

    @Override
    public byte[] value(Changes changes, int row, String op) {
      json.writeStartObject()
          .writeNumberProperty(VERSION, changes.version())
          .writeNumberProperty(QUERY_VERSION, changes.queryVersion())
          .writeStringProperty(OP, op);
      writeCells(changes.rows(), row, all);
      return end();
    }

    private void writeCells(Batch rows, int row, List<Integer> columns) {
      for (int c : columns) {
        JsonCells.write(
            fields.get(c).type(),
            rows.column(c).cell(row),
            ZoneOffset.UTC,
            json.writeName(fields.get(c).name()));
      }
    }

    private byte[] end() {
      json.writeEndObject().flush();
      byte[] bytes = buffer.toByteArray();
      buffer.reset();
      return bytes;
    }

    @Override
    public void close() {
      json.close();
    }
  }
}
