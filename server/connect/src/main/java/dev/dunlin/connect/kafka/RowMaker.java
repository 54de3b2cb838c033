package dev.dunlin.connect.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.FedColumns;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.transaction.RowDefaults;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;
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
  private final UnknownFields unknownFields;
  private final JsonRow.Review review = this::exactCell;

  /**
   * The option {@code extra_decimals = 'round'} takes numbers such as a float's
   * 0.30000000000000004. It is off because it also rounds true digits in silence. Choose it if
   * producers compute amounts in floats. See journal/bugs/source-misreads-values.md.
   */
  private final boolean rounds;

  /** The columns to watch for {@link FedColumns}, and those of them that records have filled. */
  private final int[] unfed;

  private final BitSet fed = new BitSet();

  private final @Nullable LocalEventTime eventTime;
  private List<@Nullable Object> defaults = List.of();
  private Instant renewedAt = Instant.EPOCH;

  RowMaker(Connector source, Relation.Table table) {
    this.table = table;
    eventColumn = table.options().retention().map(TableOptions.Retention::column).orElse(-1);
    eventTime = LocalEventTime.of(table).orElse(null);
    unknownFields = new UnknownFields(source, table);
    // Once a column is in Debezium's events, all have it, and so show whether it has a field.
    unfed =
        source.format().equals("debezium")
            ? new int[0]
            : FedColumns.unnoted(source, table).toArray();
    rounds = source.option(Option.EXTRA_DECIMALS).equals(Optional.of("round"));
    timestampColumn = ConnectorTables.timestampColumn(source, table);
    stampsAreRevisions =
        timestampColumn.isPresent() && timestampColumn.equals(table.options().revision());
    computesRevisions =
        table.options().revision().stream()
            .anyMatch(c -> !(table.defaults().get(c) instanceof Expr.Literal));
    replacesWholeRows = table.key().isEmpty() || Omissions.of(source) == Omissions.REPLACE;
    stamps =
        new RecordStamps(
            source.format().equals("debezium"),
            timestampColumn.isPresent()
                ? table.fields().get(timestampColumn.getAsInt()).type()
                : Type.TIMESTAMP);
  }

  /** Works out {@code now()} for the records that follow. It is later each time. */
  void renewDefaults(Instant now) {
    Instant next = renewedAt.plus(1, ChronoUnit.MICROS);
    renewedAt = now.isAfter(next) ? now : next;
    defaults = RowDefaults.forRepeatable(table, renewedAt);
  }

  /** The added columns that records have filled for the first time. */
  IntStream newlyFedColumns() {
    return fed.stream();
  }

  boolean isStamped(int column) {
    return timestampColumn.orElse(-1) == column;
  }

  boolean hasNoDefault(int column) {
    return defaults.get(column) == null;
  }

  /** Whether a field has the value that its column takes by default. */
  boolean isDefault(JsonRow given, int column, JsonRow.Spelling spelling) {
    try {
      return Objects.equals(defaults.get(column), cell(given, column, spelling));
    } catch (SqlException _) {
      return false;
    }
  }

  /** Throws if a field has a column's {@linkplain RenamedFields former name}. */
  void checkNames(JsonRow given) {
    unknownFields.renamed.check(given);
  }

  /** The columns {@code unsent} are left to the caller. */
  @Nullable Object[] row(
      JsonRow given,
      List<Integer> unsent,
      JsonRow.Spelling spelling,
      ConsumerRecord<byte[], byte[]> record) {
    checkNames(given);
    if (given.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "the record has no column of \"%s\"".formatted(table.name()));
    }
    unknownFields.check(given);
    for (int c : unfed) {
      if (given.has(c)) {
        fed.set(c);
      }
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
          && !table.fields().get(c).isDropped()
          && !table.primaryKey().contains(c)
          && (table.defaults().get(c) instanceof Expr.Literal || hasNoDefault(c))) {
        omitted.add(c);
      }
    }
    return omitted;
  }

  /** A row with only its key and its timestamp. */
  @Nullable Object[] key(
      JsonRow given, JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    checkNames(given);
    @Nullable Object[] cells = new Object[defaults.size()];
    table.primaryKey().forEach(c -> cells[c] = cell(given, c, spelling));
    return stamped(cells, record);
  }

  /** The same of a whole row, with its revision. */
  @Nullable Object[] keyOf(@Nullable Object[] row) {
    @Nullable Object[] cells = new Object[row.length];
    table.primaryKey().forEach(c -> cells[c] = row[c]);
    table.options().revision().ifPresent(c -> cells[c] = row[c]);
    return cells;
  }

  /** Gives a {@link #key} the revision that some fields have, unless timestamps are revisions. */
  @Nullable Object[] withRevision(
      @Nullable Object[] key, JsonRow given, JsonRow.Spelling spelling) {
    if (!stampsAreRevisions) {
      table.options().revision().ifPresent(c -> key[c] = cell(given, c, spelling));
    }
    return key;
  }

  /** The same, but a revision that cannot be read is left out. */
  @Nullable Object[] withAnyRevision(
      @Nullable Object[] key, JsonRow given, JsonRow.Spelling spelling) {
    try {
      return withRevision(key, given, spelling);
    } catch (SqlException _) {
      return key;
    }
  }

  /** All of a record's rows are made. */
  void pass(ConsumerRecord<byte[], byte[]> record) {
    if (stampsAreRevisions && record.timestamp() >= 0) {
      stamps.pass(record);
    }
  }

  @Nullable Object cell(JsonRow given, int column, JsonRow.Spelling spelling) {
    Object cell = given.cell(column, spelling, review);
    checkNoKeyIsCut(column, given.wasCut());
    return cell;
  }

  private void checkNoKeyIsCut(int column, boolean isCut) {
    if (isCut && table.primaryKey().contains(column)) {
      Field field = table.fields().get(column);
      throw SqlException.roundedKey(field.type()).withContext("column " + field.name());
    }
  }

  /** Nobody is there to correct a record, so a time with an offset is converted. */
  private Object exactCell(int column, String text, Object cell) {
    Type type = table.fields().get(column).type().element();
    boolean isKey = table.primaryKey().contains(column);
    if (isKey) {
      ExactValues.checkKey(type, text, cell);
    }
    if (!rounds && ExactValues.isRounded(type, text, cell)) {
      throw ExactValues.rounded(type)
          .withDetail("To round such values, set the source's option extra_decimals to round.");
    }
    OptionalLong instant = ExactValues.instantOf(type, text, cell);
    if (instant.isEmpty()) {
      return cell;
    }
    LocalEventTime time = column == eventColumn ? eventTime : null;
    Long converted = time == null ? instant.getAsLong() : time.ofInstant(instant.getAsLong());
    // A converted key would miss the row that any other writer has stored from the same text.
    if (isKey && !converted.equals(cell)) {
      throw ExactValues.offsetDropped(time == null ? "UTC" : time.zone().name());
    }
    return converted;
  }

  private long stamp(ConsumerRecord<byte[], byte[]> record, int column) {
    long utc = stamps.of(record);
    checkNoKeyIsCut(column, stamps.cuts(record));
    return column == eventColumn && eventTime != null ? eventTime.ofUtcReading(utc) : utc;
  }

  private @Nullable Object[] stamped(
      @Nullable Object[] cells, ConsumerRecord<byte[], byte[]> record) {
    timestampColumn.ifPresent(
        c -> cells[c] = record.timestamp() < 0 ? null : (Object) stamp(record, c));
    return cells;
  }
}
