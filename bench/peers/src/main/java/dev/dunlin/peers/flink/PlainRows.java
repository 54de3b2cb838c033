package dev.dunlin.peers.flink;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.support.TableRows;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.format.DecodingFormat;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.factories.DeserializationFormatFactory;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;

/**
 * The format of the Kafka records, made to cost Flink as little as a format can: each cell is a
 * byte of length, and then a long or UTF-8. Text is never decoded, and times are in milliseconds.
 */
public final class PlainRows implements DeserializationFormatFactory {
  public static final String NAME = "plain-rows";

  /** Values, and not keys, which have one column. */
  static final LongAdder ROWS_READ = new LongAdder();

  private static final byte NULL = -1;

  /** The first {@code width} cells of a row. {@code scratch} must have room for them. */
  public static byte[] encode(TableRows inputs, int row, int width, ByteBuffer scratch) {
    scratch.clear();
    for (int c = 0; c < width; c++) {
      Column column = inputs.rows().column(c);
      if (column.mark(row) == Marks.NULL) {
        scratch.put(NULL);
      } else if (column instanceof LongColumn longs) {
        long value = longs.values()[row];
        boolean isTime = inputs.types().get(c).kind() == Type.Kind.TIMESTAMP;
        scratch.put((byte) Long.BYTES).putLong(isTime ? value / 1000 : value);
      } else {
        byte[] text = ((String) requireNonNull(column.cell(row))).getBytes(StandardCharsets.UTF_8);
        scratch.put((byte) text.length).put(text);
      }
    }
    byte[] bytes = new byte[scratch.position()];
    scratch.get(0, bytes);
    return bytes;
  }

  @Override
  public String factoryIdentifier() {
    return NAME;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }

  @Override
  public DecodingFormat<DeserializationSchema<RowData>> createDecodingFormat(
      DynamicTableFactory.Context context, ReadableConfig options) {
    return new Format();
  }

  private record Format() implements DecodingFormat<DeserializationSchema<RowData>> {
    @Override
    public DeserializationSchema<RowData> createRuntimeDecoder(
        DynamicTableSource.Context context, DataType type) {
      return new Decoder(type.getLogicalType().getChildren(), context.createTypeInformation(type));
    }

    @Override
    public ChangelogMode getChangelogMode() {
      return ChangelogMode.insertOnly();
    }
  }

  private record Decoder(List<LogicalType> types, TypeInformation<RowData> produced)
      implements DeserializationSchema<RowData> {
    @Override
    public RowData deserialize(byte[] bytes) {
      if (types.size() > 1) {
        ROWS_READ.increment();
      }
      ByteBuffer in = ByteBuffer.wrap(bytes);
      GenericRowData row = new GenericRowData(types.size());
      for (int c = 0; c < types.size(); c++) {
        int length = in.get();
        if (length != NULL) {
          row.setField(c, cell(types.get(c), in, length));
        }
      }
      return row;
    }

    private static Object cell(LogicalType type, ByteBuffer in, int length) {
      return switch (type.getTypeRoot()) {
        case SMALLINT -> (short) in.getLong();
        case INTEGER -> (int) in.getLong();
        case BIGINT -> in.getLong();
        case TIMESTAMP_WITHOUT_TIME_ZONE -> TimestampData.fromEpochMillis(in.getLong());
        case DECIMAL -> {
          DecimalType decimal = (DecimalType) type;
          yield DecimalData.fromUnscaledLong(
              in.getLong(), decimal.getPrecision(), decimal.getScale());
        }
        default -> {
          in.position(in.position() + length);
          yield StringData.fromBytes(in.array(), in.arrayOffset() + in.position() - length, length);
        }
      };
    }

    @Override
    public boolean isEndOfStream(RowData next) {
      return false;
    }

    @Override
    public TypeInformation<RowData> getProducedType() {
      return produced;
    }
  }
}
