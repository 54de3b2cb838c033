package dev.dunlin.peers;

import dev.dunlin.bench.check.CheckedViews;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.Generator;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Stretch;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.peers.flink.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The inputs that {@code dunlin bench} sends, and a probe. */
final class TollgateJob implements Job {
  /** Each tick revises one payment of {@link Sample#PROBE_MERCHANT}, which this query shows. */
  static final String PROBED_QUERY = "spend_per_minute";

  private static final int LOAD_BATCH_ROWS = 50_000;

  private final Workload workload;
  private final Stretch stretch;
  private final Generator generator;
  private final TollgateSql sql;

  TollgateJob(Workload workload, long rate) {
    this.workload = workload;
    stretch =
        new Stretch(workload.scale().history(), rate, System.currentTimeMillis() * 1000, null);
    generator = new Generator(workload, stretch.startMicros());
    sql = new TollgateSql(workload.queries().queries());
  }

  @Override
  public String name() {
    return workload.queries().name() + " " + workload.queries().queries().size();
  }

  @Override
  public List<String> schema() {
    return QuerySet.schema();
  }

  @Override
  public boolean hasRevisions() {
    return true;
  }

  @Override
  public List<String> sharedViews() {
    return sql.sharedViews();
  }

  @Override
  public Map<String, String> selects() {
    return sql.selects();
  }

  /** Flink's average of decimals has six places. */
  @Override
  public List<StandingQuery> checked() {
    return CheckedViews.choose(workload).stream()
        .map(query ->
            new StandingQuery(
                query.name(), query.select().replace("avg(amount)", "round(avg(amount), 6)")))
        .toList();
  }

  @Override
  public Stream<TableRows> initial() {
    return Arrays.stream(Table.values()).flatMap(this::initial);
  }

  @Override
  public List<TableRows> inputs(long from, long to) {
    List<TableRows> inputs = new ArrayList<>();
    generator
        .inputs(stretch, stretch.firstSlot() + from, stretch.firstSlot() + to)
        .forEach(some -> inputs.add(rowsOf(some.table(), some.rows())));
    if (sql.selects().containsKey(PROBED_QUERY)) {
      inputs.add(probe(to));
    }
    return inputs;
  }

  @Override
  public List<TableRows> closing(long count) {
    return List.of();
  }

  private Stream<TableRows> initial(Table table) {
    long rows = workload.scale().initialRows(table);
    return LongStream.iterate(0, from -> from < rows, from -> from + LOAD_BATCH_ROWS)
        .mapToObj(from -> generator.initial(table, from, Math.min(rows, from + LOAD_BATCH_ROWS)))
        .map(batch -> rowsOf(table, batch));
  }

  private TableRows probe(long cents) {
    long merchant = Sample.PROBE_MERCHANT;
    long time = stretch.startMicros();
    BatchBuilder row = new BatchBuilder(Table.PAYMENTS.types(), 1);
    row.add(1, -1L, merchant, 21L, null, cents, "USD", "US", "pos", "sale", "approved", time);
    return rowsOf(Table.PAYMENTS, row.build());
  }

  private static TableRows rowsOf(Table table, Batch rows) {
    return new TableRows(table.sqlName(), table.types(), rows);
  }
}
