package dev.dunlin.connect.kafka;

import static java.util.Objects.requireNonNull;

import dev.dunlin.connect.kafka.Decoder.Effect;
import dev.dunlin.connect.kafka.Decoder.Expected;
import dev.dunlin.connect.kafka.Decoder.Needs;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.rows.json.JsonRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Says what one of Debezium's change events does to a table. A bad one throws its reason. */
final class DebeziumDecoder implements Decoder.Format {
  /** A change of key is a delete and a create, each with the other's key in a header. */
  private static final String NEW_KEY = "__debezium.newkey";

  private static final String OLD_KEY = "__debezium.oldkey";

  private static final long CREATED_KEYS_BYTES = 4 << 20;

  private final Connector source;
  private final Relation.Table table;
  private final RowMaker rows;
  private final EventDoubts doubts;
  private final JsonRow key;
  private final ChangeEvent event;
  private final Envelope valueEnvelope;
  private final Envelope keyEnvelope;

  private final OldRevisions oldRevisions;
  private final TrailingTombstones tombstones = new TrailingTombstones();

  /** How the last record's values are written, or null if it has none that could be read. */
  private JsonRow.@Nullable Spelling valueSpelling;

  /** The value that {@link #markOf} has read into the event, until that is decoded. */
  private @Nullable Opened opened;

  @SuppressWarnings("ArrayRecordComponent")
  private record Opened(byte[] value, JsonRow.Spelling spelling) {}

  private final Map<Integer, CreatedKeys> createdKeys = new HashMap<>();

  private final Map<Integer, Long> snapshotsAllowedThrough;

  /** For each partition, what its last event says of a snapshot. */
  private final Map<Integer, SnapshotMark> lastMarks = new HashMap<>();

  DebeziumDecoder(Connector source, Relation.Table table, RowMaker rows, EventDoubts doubts) {
    this.doubts = doubts;
    this.source = source;
    this.table = table;
    this.rows = rows;
    oldRevisions = new OldRevisions(table, rows);
    key = new JsonRow(table.fields());
    event = new ChangeEvent(table.fields());
    valueEnvelope = new Envelope(source);
    keyEnvelope = new Envelope(source);
    snapshotsAllowedThrough = Offsets.startsOf(source);
  }

  @Override
  public Optional<TransactionMark> markOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null) {
      return Optional.empty();
    }
    try {
      opened = new Opened(value, open(value));
      return Optional.of(event.mark());
    } catch (RuntimeException _) {
      // An event with a bad row is still a part of its transaction.
      return TransactionMark.of(valueEnvelope, value);
    }
  }

  @Override
  public void forgetLast() {
    opened = null;
  }

  private JsonRow.Spelling open(byte[] value) {
    Opened last = opened;
    opened = null;
    return last != null && Arrays.equals(last.value(), value)
        ? last.spelling()
        : valueEnvelope.open(value, event::read);
  }

  @Override
  public Effect decode(ConsumerRecord<byte[], byte[]> record) {
    valueSpelling = null;
    if (tombstones.take(record)) {
      return Effect.NONE;
    }
    if (record.value() == null) {
      return deleteByKey(record);
    }
    JsonRow.Spelling spelling = open(record.value());
    valueSpelling = spelling;
    Optional<SqlException> foreign = doubts.ofOrigin(event);
    if (foreign.isPresent()) {
      return Effect.stalling(foreign.get());
    }
    rows.checkNames(event.after);
    SqlException stall = doubts.ofNames(event).orElse(missingColumn());
    if (stall != null) {
      return Effect.stalling(stall);
    }
    if (beginsSnapshot(record)) {
      return Effect.NEW_SNAPSHOT;
    }
    createdKeys(record).enter(event.transaction(), event.beginsTransaction());
    Optional<SqlException> doubt = event.isFromPostgres() ? doubt(record) : Optional.empty();
    if (doubt.isPresent()) {
      return Effect.stalling(doubt.get());
    }
    if (event.op().equals("c") && record.key() != null && !doubts.asksDatabase()) {
      createdKeys(record).add(record.key());
    }
    boolean hasOldKey = table.primaryKey().stream().allMatch(event.before::has);
    return switch (event.op()) {
      case "c", "r" -> store(null, spelling, record);
      case "u" ->
          store(
              hasOldKey && !isKeyInDoubt(record) ? rows.key(event.before, spelling, record) : null,
              spelling,
              record);
      case "d" -> {
        tombstones.noteDelete(record);
        yield hasOldKey ? delete(spelling, record) : deleteByKey(record);
      }
      case "t" -> Effect.TRUNCATE;
      default ->
          throw new SqlException(SqlState.INVALID_TEXT, "the record is not a Debezium change event")
              .withDetail("Its op must be c, r, u, d or t.");
    };
  }

  @Override
  public void restart(int partition, boolean followsRecords) {
    tombstones.restart(partition);
    lastMarks.compute(partition, (_, _) -> followsRecords ? SnapshotMark.NONE : null);
  }

  @Override
  public void recall(ConsumerRecord<byte[], byte[]> record) {
    if (record.value() == null) {
      createdKeys(record).resumeInAnyTransaction();
      return;
    }
    try {
      var _ = open(record.value());
    } catch (SqlException _) {
      // It is among the rejects.
      return;
    }

    lastMarks.put(record.partition(), SnapshotMark.of(event));
    createdKeys(record).resume(event.transaction());
    if (event.op().equals("d")) {
      tombstones.noteDelete(record);
    }
  }

  @Override
  public List<Supplier<@Nullable Object[]>> targetsOf(ConsumerRecord<byte[], byte[]> record) {
    Supplier<@Nullable Object[]> byKey = () -> rows.key(key, openKey(record), record);
    JsonRow.Spelling spelling = valueSpelling;
    if (spelling == null) {
      return List.of(byKey);
    }
    return Stream.<Supplier<@Nullable Object[]>>of(
            byKey,
            () -> rows.key(event.before, spelling, record),
            () -> rows.key(event.after, spelling, record))
        .<Supplier<@Nullable Object[]>>map(
            target -> () -> rows.withAnyRevision(target.get(), event.after, spelling))
        .toList();
  }

  private Optional<SqlException> doubt(ConsumerRecord<byte[], byte[]> record) {
    List<Integer> omitted =
        event.after.isEmpty()
            ? List.of()
            : rows.omitted(event.after).stream().filter(rows::hasNoDefault).toList();
    return doubts
        .ofRow(event, omitted)
        .or(() -> event.op().equals("d") ? doubtOfDelete(record) : Optional.empty())
        .or(() ->
            record.headers().lastHeader(OLD_KEY) != null
                    && columns().anyMatch(c -> Placeholder.is(event.after.given(c)))
                ? doubts.ofMovedValue()
                : Optional.empty());
  }

  private Optional<SqlException> doubtOfDelete(ConsumerRecord<byte[], byte[]> record) {
    if (!doubts.asksDatabase() && mayHaveTwin(record)) {
      return doubts.ofReusedKey();
    }
    return hasFiller(event.before, valueEnvelope) && !hasWholeRow(record)
        ? doubts.ofFiller(isAllFillers())
        : Optional.empty();
  }

  /** A deferrable key cannot be the replica identity, so more than the key is sent under one. */
  private boolean mayHaveTwin(ConsumerRecord<byte[], byte[]> record) {
    CreatedKeys keys = createdKeys(record);
    boolean isCreated = record.key() != null && keys.has(record.key());
    return record.headers().lastHeader(NEW_KEY) != null
        ? isCreated || keys.isIncomplete()
        : isCreated && hasMoreThanKey(sentFields(record));
  }

  private CreatedKeys createdKeys(ConsumerRecord<byte[], byte[]> record) {
    return createdKeys.computeIfAbsent(
        record.partition(),
        _ -> new CreatedKeys(CREATED_KEYS_BYTES / Math.max(1, source.partitions())));
  }

  /**
   * Debezium sends every column that it can, so one that is missing would be NULL in every row. A
   * column that was added to the table may yet be added in the database.
   */
  private @Nullable SqlException missingColumn() {
    if (event.snapshot().isEmpty() || event.after.isEmpty()) {
      return null;
    }
    for (int c : rows.omitted(event.after)) {
      if (c < firstAddedColumn() && rows.hasNoDefault(c)) {
        return new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "Debezium does not send the column \"%s\"".formatted(table.fields().get(c).name()))
            .withDetail(
                "It leaves out generated columns, and types that it does not know. Follow the topic with a table that lacks the column. To store NULL instead, use ALTER SOURCE %s SET (partial = 'replace')"
                    .formatted(source.name()));
      }
    }
    return null;
  }

  private boolean beginsSnapshot(ConsumerRecord<byte[], byte[]> record) {
    SnapshotMark mark = SnapshotMark.of(event);
    if (mark.beginsAfter(lastMarks.get(record.partition()))
        && record.offset() > snapshotsAllowedThrough.getOrDefault(record.partition(), 0L)) {
      return true;
    }
    lastMarks.put(record.partition(), mark);
    return false;
  }

  private Effect store(
      @Nullable Object @Nullable [] old,
      JsonRow.Spelling spelling,
      ConsumerRecord<byte[], byte[]> record) {
    List<Integer> unsent =
        event.op().equals("r") ? List.of() : Placeholder.columnsIn(event.after, table);
    @Nullable Object[] row = rows.row(event.after, unsent, spelling, record);
    boolean hasMoved =
        old != null
            && table.primaryKey().stream()
                .anyMatch(c -> old[c] != null && !Objects.equals(old[c], row[c]));
    Needs needs =
        new Needs(
            unsent, rows.omitted(event.after), hasMoved && !unsent.isEmpty() ? row : null, null);
    return old != null && hasMoved
        ? atOldRevision(old, row, needs, spelling, record)
        : new Effect(null, row, needs);
  }

  private Effect delete(JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    return atOldRevision(
        rows.key(event.before, spelling, record),
        null,
        new Needs(List.of(), List.of(), newKey(record), expected(spelling, record)),
        spelling,
        record);
  }

  /** An effect that deletes {@code old} at the revision which it had, if that was sent. */
  private Effect atOldRevision(
      @Nullable Object[] old,
      @Nullable Object @Nullable [] stored,
      Needs needs,
      JsonRow.Spelling spelling,
      ConsumerRecord<byte[], byte[]> record) {
    boolean hasSchema = valueEnvelope.hadSchema();
    OldRevisions.Verdict verdict =
        oldRevisions.judge(
            event.before,
            spelling,
            hasSchema ? valueEnvelope.defaults() : null,
            () -> hasSchema && hasWholeRow(record),
            event.isFromPostgres());
    return new Effect(
        verdict == OldRevisions.Verdict.NOT_SENT
            ? old
            : rows.withRevision(old, event.before, spelling),
        stored,
        needs.withRevision(verdict));
  }

  /** An index that is a replica identity has no nullable column. */
  private boolean hasWholeRow(ConsumerRecord<byte[], byte[]> record) {
    return sentFields(record).stream().anyMatch(valueEnvelope.nullable()::contains);
  }

  private @Nullable Expected expected(
      JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    if (!hasFiller(event.before, valueEnvelope) || hasWholeRow(record)) {
      return null;
    }
    if (isKeyInDoubt(record)) {
      Map<Integer, Object> cells = tellingCells(spelling);
      if (isAllFillers() && cells.isEmpty()) {
        throw ReplicaIdentity.keyNotSent();
      }
      return new Expected(cells);
    }
    // An index's values may look like fillers too. A true delete of this key finds its row.
    return isAllFillers() ? new Expected(Map.of()) : null;
  }

  private boolean isAllFillers() {
    return table.primaryKey().stream().allMatch(c -> isFiller(event.before, c, valueEnvelope));
  }

  /** A header has no schema, unless Connect is told so. Its values are then as the key's are. */
  private @Nullable Object @Nullable [] newKey(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader(NEW_KEY);
    if (header == null || header.value() == null) {
      return null;
    }
    try {
      JsonRow.Spelling spelling = openKey(record);
      var _ = keyEnvelope.open(header.value(), key::read);
      return rows.key(key, spelling, record);
    } catch (SqlException _) {
      // The delete holds even so. The create is rejected if it needs a value of the old row.
      return null;
    }
  }

  /**
   * A key with a filler is true if nothing else was sent, or if the whole row was. See {@link
   * ReplicaIdentity}.
   */
  private boolean isKeyInDoubt(ConsumerRecord<byte[], byte[]> record) {
    if (!hasFiller(event.before, valueEnvelope)) {
      return false;
    }
    List<String> sent = sentFields(record);
    return sent.stream().noneMatch(valueEnvelope.nullable()::contains) && hasMoreThanKey(sent);
  }

  private boolean hasMoreThanKey(List<String> fields) {
    List<String> keyNames =
        table.primaryKey().stream()
            .map(c -> FieldNames.fold(table.fields().get(c).name()))
            .toList();
    return fields.stream().anyMatch(name -> !keyNames.contains(FieldNames.fold(name)));
  }

  private List<String> sentFields(ConsumerRecord<byte[], byte[]> record) {
    JsonNode value = JsonMapper.shared().readTree(record.value());
    JsonNode before = (value.has("payload") ? value.path("payload") : value).path("before");
    return ReplicaIdentity.sentFields(before, valueEnvelope.defaults(), valueEnvelope.nullable());
  }

  /**
   * The old row's cells that can tell it from a stored one. A filler proves nothing, and no event
   * says what a column that was added has in the rows that were there.
   */
  private Map<Integer, Object> tellingCells(JsonRow.Spelling spelling) {
    Map<Integer, Object> cells = new HashMap<>();
    try {
      IntStream.range(0, firstAddedColumn())
          .filter(c -> !table.primaryKey().contains(c) && !rows.isStamped(c))
          .filter(c -> !isFiller(event.before, c, valueEnvelope))
          .filter(c -> !Placeholder.is(event.before.given(c)))
          .forEach(c -> cells.put(c, requireNonNull(rows.cell(event.before, c, spelling))));
      return cells;
    } catch (SqlException _) {
      // The change that gave the row this value was rejected, so the stored row is an older one.
      return Map.of();
    }
  }

  private int firstAddedColumn() {
    return table.fields().size() - table.options().fills().size();
  }

  private Effect deleteByKey(ConsumerRecord<byte[], byte[]> record) {
    JsonRow.Spelling spelling = openKey(record);
    // Compaction may leave a tombstone without its delete.
    if (record.value() == null && hasFiller(key, keyEnvelope)) {
      throw ReplicaIdentity.keyNotSent();
    }
    return new Effect(rows.key(key, spelling, record), null, Needs.NONE);
  }

  private JsonRow.Spelling openKey(ConsumerRecord<byte[], byte[]> record) {
    key.clear();
    return keyEnvelope.open(Decoder.requireKey(record), key::read);
  }

  private boolean hasFiller(JsonRow row, Envelope envelope) {
    return table.primaryKey().stream().anyMatch(c -> isFiller(row, c, envelope));
  }

  private boolean isFiller(JsonRow row, int column, Envelope envelope) {
    return ReplicaIdentity.isFiller(
        table.fields().get(column).name(), row.given(column), envelope.defaults());
  }

  private IntStream columns() {
    return IntStream.range(0, table.fields().size());
  }
}
