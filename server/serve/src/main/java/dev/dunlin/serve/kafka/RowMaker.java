package dev.dunlin.serve.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.DateTimeParser;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.session.RowDefaults;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Makes a table's rows of a record's fields, the columns' defaults and the record's timestamp. */
final class RowMaker {
  final RecordStamps stamps;
  final boolean stampsAreRevisions;
  final boolean computesRevisions;

  private final Relation.Table table;
  private final OptionalInt timestampColumn;
  private final boolean replacesWholeRows;
  private final int eventColumn;
  private final @Nullable LocalEventTime eventTime;
  private List<@Nullable Object> defaults = List.of();
  private Instant renewedAt = Instant.EPOCH;

  RowMaker(Connector source, Relation.Table table) {
    this.table = table;
    eventColumn = table.options().retention().map(TableOptions.Retention::column).orElse(-1);
    eventTime = LocalEventTime.of(table).orElse(null);
    timestampColumn = ConnectorTables.timestampColumn(source, table);
    stampsAreRevisions =
        timestampColumn.isPresent() && timestampColumn.equals(table.options().revision());
    computesRevisions =
        table.options().revision().stream()
            .anyMatch(c -> !(table.defaults().get(c) instanceof Expr.Literal));
    replacesWholeRows = table.key().isEmpty() || Omissions.of(source) == Omissions.REPLACE;
    stamps = new RecordStamps(source.format().equals("debezium"));
  }

  /** Works out {@code now()} for the records that follow. It is later each time. */
  void renewDefaults(Instant now) {
    Instant next = renewedAt.plus(1, ChronoUnit.MICROS);
    renewedAt = now.isAfter(next) ? now : next;
    defaults = RowDefaults.forRepeatable(table, renewedAt);
  }

  boolean isStamped(int column) {
    return timestampColumn.orElse(-1) == column;
  }

  boolean hasNoDefault(int column) {
    return defaults.get(column) == null;
  }

  /** The columns {@code unsent} are left to the caller. */
  @Nullable Object[] row(
      JsonRow given,
      List<Integer> unsent,
      JsonRow.Spelling spelling,
      ConsumerRecord<byte[], byte[]> record) {
    if (given.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "the record has no column of \"%s\"".formatted(table.name()));
    }
    @Nullable Object[] cells = new Object[defaults.size()];
    for (int c = 0; c < cells.length; c++) {
      if (unsent.isEmpty() || !unsent.contains(c)) {
        cells[c] = given.has(c) ? cell(given, c, spelling) : defaults.get(c);
      }
    }
    return stamped(cells, record);
  }

  /**
   * The columns that a record leaves out, if their stored values matter. A default such as now()
   * asks for a new value.
   */
  List<Integer> omitted(JsonRow given) {
    if (replacesWholeRows) {
      return List.of();
    }
    List<Integer> omitted = new ArrayList<>(0);
    for (int c = 0; c < defaults.size(); c++) {
      if (!given.has(c)
          && !isStamped(c)
          && !table.primaryKey().contains(c)
          && table.defaults().get(c) instanceof Expr.Literal) {
        omitted.add(c);
      }
    }
    return omitted;
  }

  /** A row with only its key and its timestamp. */
  @Nullable Object[] key(
      JsonRow given, JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    @Nullable Object[] cells = new Object[defaults.size()];
    table.primaryKey().forEach(c -> cells[c] = cell(given, c, spelling));
    return stamped(cells, record);
  }

  /** All of a record's rows are made. */
  void pass(ConsumerRecord<byte[], byte[]> record) {
    if (stampsAreRevisions && record.timestamp() >= 0) {
      stamps.pass(record);
    }
  }

  /** Nobody is there to correct a record, so an event time from further west is converted. */
  private @Nullable Object cell(JsonRow given, int column, JsonRow.Spelling spelling) {
    Object cell = given.cell(column, spelling);
    LocalEventTime time = column == eventColumn ? eventTime : null;
    if (time == null || !(cell instanceof Long reading)) {
      return cell;
    }
    String text = requireNonNull(given.text(column, spelling));
    if (table.primaryKey().contains(column)) {
      // A converted key would miss the row that an earlier release stored.
      time.checkText(text);
    }
    return time.ofReading(reading, DateTimeParser.offsetSecondsIn(text).orElse(Integer.MAX_VALUE));
  }

  private long stamp(ConsumerRecord<byte[], byte[]> record, int column) {
    long utc = stamps.of(record);
    return column == eventColumn && eventTime != null ? eventTime.ofReading(utc, 0) : utc;
  }

  private @Nullable Object[] stamped(
      @Nullable Object[] cells, ConsumerRecord<byte[], byte[]> record) {
    timestampColumn.ifPresent(
        c -> cells[c] = record.timestamp() < 0 ? null : (Object) stamp(record, c));
    return cells;
  }
}
