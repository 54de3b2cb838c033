package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.sink.SinkKeys;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.JsonCells;
import dev.dunlin.rows.json.JsonNulls;
import dev.dunlin.rows.json.JsonRow;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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

  /** It has today's form if it comes out the same when it is read and written again. */
  @Override
  public KeyForm formOf(byte[] keyBytes) {
    JsonRow given = new JsonRow(key.stream().map(fields::get).toList());
    @Nullable Object[] cells = new Object[fields.size()];
    try (Encoder encoder = newEncoder()) {
      JsonRow.parse(keyBytes, 0, keyBytes.length, given::read);
      if (given.isEmpty()) {
        // An error's key has only metadata, and the one row of a view may have no key columns.
        return given.unknownFields().isEmpty() ? KeyForm.SAME : KeyForm.UNRELATED;
      }
      for (int k = 0; k < key.size(); k++) {
        cells[key.get(k)] = given.cell(k, JsonRow.Spelling.PLAIN);
      }
      Batch row = new BatchBuilder(Field.types(fields), 1).add(1, cells).build();
      return Arrays.equals(keyBytes, encoder.key(row, 0)) ? KeyForm.SAME : KeyForm.ALIKE;
    } catch (SqlException _) {
      // A consumer may still take 1.0 for the integer 1.
      return KeyForm.ALIKE;
    }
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
      writeKeyCells(rows, row, key);
      key.forEach(c -> JsonNulls.writeMarks(fields.get(c), rows.column(c).cell(row), json));
      return end();
    }

    @Override
    public byte[] errorKey(Batch rows, int row) {
      json.writeStartObject().writeObjectPropertyStart("_error");
      writeKeyCells(rows, row, all);
      json.writeEndObject();
      return end();
    }

    @Override
    public byte[] value(Changes changes, int row, String op) {
      json.writeStartObject()
          .writeNumberProperty(VERSION, changes.version())
          .writeNumberProperty(QUERY_VERSION, changes.queryVersion())
          .writeStringProperty(OP, op);
      for (int c : all) {
        JsonCells.writeField(
            fields.get(c), changes.rows().column(c).cell(row), ZoneOffset.UTC, json);
      }
      return end();
    }

    /**
     * A key's bytes are its identity in the topic, so an array stays the text that it always was.
     */
    private void writeKeyCells(Batch rows, int row, List<Integer> columns) {
      for (int c : columns) {
        JsonCells.write(
            fields.get(c).type().isArray() ? Type.TEXT : fields.get(c).type(),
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
