package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.session.RowDefaults;
import dev.dunlin.serve.wire.Utf8;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Says what one record does to a table, by its source's format. A bad record throws its reason. */
final class Decoder {
  /** Both rows have all the table's columns. A row that is deleted goes first. */
  @SuppressWarnings("ArrayRecordComponent") // They are handed on, and never compared.
  record Effect(
      @Nullable Object @Nullable [] deleted,
      @Nullable Object @Nullable [] stored,
      boolean truncates) {
    static final Effect NONE = new Effect(null, null, false);
  }

  private final String format;
  private final Relation.Table table;
  private final OptionalInt timestampColumn;
  private final JsonRow value;
  private final JsonRow key;
  private final Envelope valueEnvelope;
  private final Envelope keyEnvelope;
  private final ChangeEvent event;
  private final JsonRow.Spelling plain;
  private List<@Nullable Object> defaults = List.of();

  Decoder(Connector source, Relation.Table table) {

    this.table = table;
    format = source.format();
    timestampColumn = ConnectorTables.timestampColumn(source, table);
    value = new JsonRow(table.fields());
    key = new JsonRow(table.fields());
    event = new ChangeEvent(table.fields());
    valueEnvelope = new Envelope(source);
    keyEnvelope = new Envelope(source);
    plain = ConnectValues.ofPlainJson(source);
  }

  /** Works out {@code now()} for the records that follow. */
  void renewDefaults() {
    defaults = RowDefaults.forRepeatable(table, Instant.now());
  }

  Effect decode(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = record.value();
    if (bytes == null) {
      if (format.equals("json")) {
        throw new SqlException(SqlState.INVALID_TEXT, "the record has no value")
            .withDetail("For tombstones, use the format upsert.");
      }
      return new Effect(keyOf(record), null, false);
    }
    if (format.equals("debezium")) {
      return decodeEvent(record);
    }
    JsonRow.parse(bytes, 0, bytes.length, value::read);
    @Nullable Object[] row = row(value, plain, record);
    if (format.equals("upsert") && record.key() != null) {
      takeKey(keyOf(record), row);
    }
    return new Effect(null, row, false);
  }

  private Effect decodeEvent(ConsumerRecord<byte[], byte[]> record) {
    JsonRow.Spelling spelling = valueEnvelope.open(record.value(), event::read);
    boolean hasOldKey = table.primaryKey().stream().allMatch(event.before::has);
    return switch (event.op()) {
      case "c", "r" -> new Effect(null, row(event.after, spelling, record), false);
      case "u" -> {
        @Nullable Object[] row = row(event.after, spelling, record);
        @Nullable Object[] old = hasOldKey ? key(event.before, spelling, record) : row;
        boolean hasMoved =
            table.primaryKey().stream()
                .anyMatch(c -> old[c] != null && !Objects.equals(old[c], row[c]));
        yield new Effect(hasMoved ? old : null, row, false);
      }
      case "d" ->
          new Effect(hasOldKey ? key(event.before, spelling, record) : keyOf(record), null, false);
      case "t" -> new Effect(null, null, true);
      default ->
          throw new SqlException(SqlState.INVALID_TEXT, "the record is not a Debezium change event")
              .withDetail("Its op must be c, r, u, d or t.");
    };
  }

  private @Nullable Object[] row(
      JsonRow given, JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    if (given.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "the record has no column of \"%s\"".formatted(table.name()));
    }
    @Nullable Object[] cells = new Object[defaults.size()];
    for (int c = 0; c < cells.length; c++) {
      cells[c] = given.has(c) ? given.cell(c, spelling) : defaults.get(c);
    }
    return stamped(cells, record);
  }

  private @Nullable Object[] key(
      JsonRow given, JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    @Nullable Object[] cells = new Object[defaults.size()];
    table.primaryKey().forEach(c -> cells[c] = given.cell(c, spelling));
    return stamped(cells, record);
  }

  private @Nullable Object[] stamped(
      @Nullable Object[] cells, ConsumerRecord<byte[], byte[]> record) {
    timestampColumn.ifPresent(c ->
        cells[c] =
            record.timestamp() < 0
                ? null
                : (Object) ConnectValues.micros(record.timestamp(), "millis"));
    return cells;
  }

  /** A key is an object, or for one column a JSON string or the bare text. */
  private @Nullable Object[] keyOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = record.key();
    if (bytes == null) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION, "the record deletes a row, but has no key");
    }
    byte first = bytes.length == 0 ? 0 : bytes[0];
    JsonRow.Spelling spelling = plain;
    key.clear();
    if (format.equals("debezium")) {
      spelling = keyEnvelope.open(bytes, key::read);
    } else if (first == '{' || table.primaryKey().size() > 1) {
      JsonRow.parse(bytes, 0, bytes.length, key::read);
    } else if (first == '"') {
      JsonRow.parse(
          bytes, 0, bytes.length, parser -> key.set(table.primaryKey().getFirst(), parser));
    } else {
      key.set(
          table.primaryKey().getFirst(),
          JsonToken.VALUE_STRING,
          Utf8.decode(bytes, 0, bytes.length));
    }
    return key(key, spelling, record);
  }

  /** A tombstone has only the key, so the key must be the row's. */
  private void takeKey(@Nullable Object[] given, @Nullable Object[] row) {
    for (int c : table.primaryKey()) {
      if (value.has(c) && !Objects.equals(given[c], row[c])) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER,
            "the record's key and its value differ in \"%s\""
                .formatted(table.fields().get(c).name()));
      }
      row[c] = given[c];
    }
  }
}
