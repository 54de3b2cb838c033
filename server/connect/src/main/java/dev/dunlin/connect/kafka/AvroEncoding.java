package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.registry.AvroRows;
import dev.dunlin.connect.registry.RegistryException;
import dev.dunlin.connect.registry.SchemaRegistry;
import dev.dunlin.connect.sink.SinkKeys;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.AvroKeyNames;
import dev.dunlin.plan.connect.Connector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sink's keys and values as Avro, under the subjects that are named after its topic. */
final class AvroEncoding implements SinkEncoding {
  /** The key's schema must stay when other columns change, so an error's row goes as JSON text. */
  private static final List<Field> AFTER_KEY =
      List.of(new Field("_error", Type.TEXT, true), new Field("_reset", Type.BOOLEAN, true));

  private static final List<Field> BEFORE_VALUE =
      List.of(
          new Field(VERSION, Type.BIGINT, false),
          new Field(QUERY_VERSION, Type.BIGINT, false),
          new Field(OP, Type.TEXT, false));

  private final List<Integer> key;
  private final JsonEncoding json;
  private final AvroRows keys;
  private final AvroRows values;

  AvroEncoding(Connector sink, Relation relation) throws RegistryException {
    key = SinkKeys.of(sink, relation);
    json = new JsonEncoding(sink, relation);
    List<Field> columns = key.stream().map(relation.fields()::get).toList();
    List<String> names = AvroKeyNames.of(sink, columns.stream().map(Field::name).toList());
    List<Field> keyFields = new ArrayList<>();
    for (int k = 0; k < key.size(); k++) {
      keyFields.add(new Field(names.get(k), columns.get(k).type(), true));
    }
    keyFields.addAll(AFTER_KEY);
    List<Field> valueFields = Lists.concat(BEFORE_VALUE, relation.fields());
    // A sink that is refused should leave no subject behind.
    AvroRows.checkNames(valueFields);
    SchemaRegistry registry = new SchemaRegistry(sink);
    keys = new AvroRows(registry, sink.topic() + "-key", "Key", keyFields);
    values = new AvroRows(registry, sink.topic() + "-value", "Value", valueFields);
  }

  @Override
  public Encoder newEncoder() {
    return new AvroEncoder();
  }

  @Override
  public byte[] resetKey() {
    return keyOfNoRow(null, 1L);
  }

  @Override
  public byte[] keyPrefix() {
    return keys.header();
  }

  @Override
  public String layout() {
    return HexFormat.of().formatHex(keys.header());
  }

  private byte[] keyOfNoRow(@Nullable String error, @Nullable Long reset) {
    @Nullable Object[] cells = new Object[key.size() + AFTER_KEY.size()];
    cells[key.size()] = error;
    cells[key.size() + 1] = reset;
    return keys.write(Arrays.asList(cells));
  }

  private final class AvroEncoder implements Encoder {
    private final Encoder errors = json.newEncoder();

    @Override
    public byte[] key(Batch rows, int row) {
      @Nullable Object[] cells = new Object[key.size() + AFTER_KEY.size()];
      for (int k = 0; k < key.size(); k++) {
        cells[k] = rows.column(key.get(k)).cell(row);
      }
      return keys.write(Arrays.asList(cells));
    }

    @Override
    public byte[] errorKey(Batch rows, int row) {
      return keyOfNoRow(new String(errors.errorKey(rows, row), UTF_8), null);
    }

    @Override
    public byte[] value(Changes changes, int row, String op) {
      List<@Nullable Object> cells =
          new ArrayList<>(List.of(changes.version(), (long) changes.queryVersion(), op));
      for (int c = 0; c < changes.rows().width(); c++) {
        cells.add(changes.rows().column(c).cell(row));
      }
      return values.write(cells);
    }

    @Override
    public void close() {
      errors.close();
    }
  }
}
