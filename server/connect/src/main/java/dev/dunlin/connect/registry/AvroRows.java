package dev.dunlin.connect.registry;

import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Writes rows as Avro records, under a schema that it has registered. Any thread may call. */
public final class AvroRows {
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  private final List<Field> fields;
  private final Schema schema;
  private final GenericDatumWriter<GenericData.Record> writer;
  private final byte[] header;

  /** Every field may be null, so that adding or removing one is a compatible change. */
  public AvroRows(SchemaRegistry registry, String subject, String name, List<Field> fields)
      throws RegistryException {
    checkNames(fields);
    this.fields = fields;
    schema =
        Schema.createRecord(
            name, null, "dunlin", false, fields.stream().map(AvroRows::fieldOf).toList());
    writer = new GenericDatumWriter<>(schema);
    header = FramedReader.header(registry.register(subject, schema));
  }

  public static void checkNames(List<Field> fields) {
    Set<String> taken = new HashSet<>();
    for (Field field : fields) {
      if (!NAME.matcher(field.name()).matches() || !taken.add(field.name())) {
        throw SqlException.notSupported(
                "sending a column named \"%s\" as Avro".formatted(field.name()))
            .withDetail(
                "Use a view that gives it a name of ASCII letters, digits and underscores, which begins with a letter.");
      }
    }
  }

  /** The bytes with which each record begins. */
  public byte[] header() {
    return header.clone();
  }

  /** Takes a cell for each field. */
  public byte[] write(List<@Nullable Object> cells) {
    GenericData.Record record = new GenericData.Record(schema);
    for (int c = 0; c < fields.size(); c++) {
      Object cell = cells.get(c);
      record.put(c, cell == null ? null : datumOf(fields.get(c).type(), cell));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(header);
    try {
      writer.write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  private static Schema.Field fieldOf(Field field) {
    Schema nullable = Schema.createUnion(Schema.create(Schema.Type.NULL), schemaOf(field.type()));
    return new Schema.Field(field.name(), nullable, null, Schema.Field.NULL_DEFAULT_VALUE);
  }

  private static Schema schemaOf(Type type) {
    if (isDecimal(type)) {
      return LogicalTypes.decimal(type.precision(), type.scale())
          .addToSchema(Schema.create(Schema.Type.BYTES));
    }
    return switch (type.kind()) {
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case SMALLINT, INTEGER -> Schema.create(Schema.Type.INT);
      case BIGINT -> Schema.create(Schema.Type.LONG);
      case REAL -> Schema.create(Schema.Type.FLOAT);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case TIMESTAMP ->
          LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMPTZ ->
          LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      case TIME -> LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case BYTEA -> Schema.create(Schema.Type.BYTES);
      case JSON, JSONB -> {
        Schema text = Schema.create(Schema.Type.STRING);
        text.addProp(LogicalValues.CONNECT_NAME, LogicalValues.JSON);
        yield text;
      }
      default -> Schema.create(Schema.Type.STRING);
    };
  }

  private static Object datumOf(Type type, Object cell) {
    if (isDecimal(type)) {
      BigDecimal number = new BigDecimal(TextFormat.format(type, cell));
      return ByteBuffer.wrap(
          number.setScale(type.scale(), RoundingMode.UNNECESSARY).unscaledValue().toByteArray());
    }
    return switch (type.kind()) {
      case BOOLEAN -> (Long) cell != 0;
      case SMALLINT, INTEGER, DATE -> Math.toIntExact((Long) cell);
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> cell;
      case BYTEA -> ByteBuffer.wrap(ByteaCells.bytes((String) cell));
      case REAL -> Float.valueOf(TextFormat.format(type, cell));
      case DOUBLE -> Double.valueOf(TextFormat.format(type, cell));
      default -> TextFormat.format(type, cell);
    };
  }

  /** Avro's decimal has a precision and a scale, so any other number goes as text. */
  private static boolean isDecimal(Type type) {
    return type.kind() == Type.Kind.NUMERIC && type.precision() != Type.ANY;
  }
}
