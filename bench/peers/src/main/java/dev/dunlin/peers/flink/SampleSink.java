package dev.dunlin.peers.flink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.DynamicTableSink.DataStructureConverter;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/** A connector that keeps a {@link Sample} of a query's result in this process. */
public final class SampleSink implements DynamicTableSinkFactory {
  static final String NAME = "sample";
  static final ConfigOption<String> QUERY =
      ConfigOptions.key("query").stringType().noDefaultValue();
  static final Map<String, Sample> SAMPLES = new ConcurrentHashMap<>();
  static final LongAdder CHANGES = new LongAdder();

  @Override
  public String factoryIdentifier() {
    return NAME;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(QUERY);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    return new TableSink(
        requireNonNull(context.getCatalogTable().getOptions().get(QUERY.key())),
        context.getPhysicalRowDataType());
  }

  private record TableSink(String query, DataType type) implements DynamicTableSink {
    @Override
    public ChangelogMode getChangelogMode(ChangelogMode requested) {
      return ChangelogMode.all();
    }

    @Override
    public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
      String name = query;
      LogicalTypeRoot key = type.getChildren().getFirst().getLogicalType().getTypeRoot();
      DataStructureConverter converter = context.createDataStructureConverter(type);
      Sink<RowData> sink = _ -> new Writer(requireNonNull(SAMPLES.get(name)), key, converter);
      return SinkV2Provider.of(sink);
    }

    @Override
    public DynamicTableSink copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return NAME;
    }
  }

  private record Writer(Sample sample, LogicalTypeRoot key, DataStructureConverter converter)
      implements SinkWriter<RowData> {
    @Override
    public void write(RowData change, SinkWriter.Context context) {
      CHANGES.increment();
      if ((key == LogicalTypeRoot.INTEGER && !Sample.holds(change.getInt(0)))
          || (key == LogicalTypeRoot.BIGINT && !Sample.holds(change.getLong(0)))) {
        return;
      }
      Row row = (Row) requireNonNull(converter.toExternal(change));
      List<@Nullable Object> cells = new ArrayList<>(row.getArity());
      for (int c = 0; c < row.getArity(); c++) {
        cells.add(row.getField(c));
      }
      sample.change(cells, RowDataUtil.isAccumulateMsg(change) ? 1 : -1);
    }

    @Override
    public void flush(boolean isLast) {}

    @Override
    public void close() {}
  }
}
