package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.wire.Utf8;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Says what one record does to a table, by its source's format. A bad record throws its reason. */
final class Decoder {
  /**
   * Both rows have all the table's columns. A row that is deleted goes first.
   *
   * @param stall why the source may not pass the record
   */
  @SuppressWarnings("ArrayRecordComponent") // They are handed on, and never compared.
  record Effect(
      @Nullable Object @Nullable [] deleted,
      @Nullable Object @Nullable [] stored,
      Needs needs,
      @Nullable SqlException stall) {
    static final Effect NONE = new Effect(null, null, Needs.NONE);
    static final Effect TRUNCATE = new Effect(null, null, Needs.NONE);
    static final Effect NEW_SNAPSHOT = new Effect(null, null, Needs.NONE);

    Effect(
        @Nullable Object @Nullable [] deleted, @Nullable Object @Nullable [] stored, Needs needs) {
      this(deleted, stored, needs, null);
    }

    @SuppressWarnings("ReferenceEquality") // It has the components of NONE.
    boolean truncates() {
      return this == TRUNCATE;
    }

    /** Whether the reader must first save all that came before the record. */
    @SuppressWarnings("ReferenceEquality")
    boolean stops() {
      return this == TRUNCATE || this == NEW_SNAPSHOT || stall != null;
    }

    boolean needsStoredRow() {
      return !needs.unsent().isEmpty()
          || !needs.omitted().isEmpty()
          || needs.movesTo() != null
          || needs.expected() != null;
    }
  }

  /**
   * What an effect asks of {@link StoredRows}.
   *
   * @param unsent the columns that keep their stored values
   * @param omitted the columns that have their defaults only because the record leaves them out
   * @param movesTo the key that the deleted row is about to get
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Needs(
      List<Integer> unsent,
      List<Integer> omitted,
      @Nullable Object @Nullable [] movesTo,
      @Nullable Expected expected) {
    static final Needs NONE = new Needs(List.of(), List.of(), null, null);
  }

  /**
   * Cells that the deleted row must have, by column, or the delete is rejected. A stored NULL fits
   * any, since the database may have filled that column with no event.
   *
   * @param isKeyInDoubt see {@link ReplicaIdentity}. Otherwise see {@link DeferredKeys}
   */
  record Expected(Map<Integer, Object> cells, boolean isKeyInDoubt) {
    boolean fits(@Nullable Object @Nullable [] row) {
      return row == null
          ? !isKeyInDoubt
          : cells.entrySet().stream()
              .allMatch(
                  cell -> row[cell.getKey()] == null || cell.getValue().equals(row[cell.getKey()]));
    }

    SqlException misfit() {
      return isKeyInDoubt ? ReplicaIdentity.keyNotSent() : DeferredKeys.twinStays();
    }
  }

  final RowMaker rows;

  private final String format;
  private final Relation.Table table;
  private final JsonRow value;
  private final JsonRow key;
  private final JsonRow.Spelling plain;
  private final DebeziumDecoder events;

  Decoder(Connector source, Relation.Table table) {
    this.table = table;
    format = source.format();
    rows = new RowMaker(source, table);
    value = new JsonRow(table.fields());
    key = new JsonRow(table.fields());
    plain = ConnectValues.ofPlainJson(source);
    events = new DebeziumDecoder(source, table, rows);
  }

  static byte[] requireKey(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION, "the record deletes a row, but has no key");
    }
    return record.key();
  }

  Effect decode(ConsumerRecord<byte[], byte[]> record) {
    Effect effect = format.equals("debezium") ? events.decode(record) : decodeRow(record);
    rows.pass(record);
    return effect;
  }

  /** A partition is read again from an earlier place, which {@link #recall} may say more of. */
  void restart(int partition, boolean followsRecords) {
    events.restart(partition, followsRecords);
  }

  /** Reading goes on after this record, which has been taken. */
  void recall(ConsumerRecord<byte[], byte[]> record) {
    if (format.equals("debezium")) {
      events.recall(record);
    }
  }

  private Effect decodeRow(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = record.value();
    if (bytes == null) {
      if (format.equals("json")) {
        throw new SqlException(SqlState.INVALID_TEXT, "the record has no value")
            .withDetail("For tombstones, use the format upsert.");
      }
      return new Effect(keyOf(record), null, Needs.NONE);
    }
    JsonRow.parse(bytes, 0, bytes.length, value::read);
    @Nullable Object[] row = rows.row(value, List.of(), plain, record);
    if (format.equals("upsert") && record.key() != null) {
      takeKey(keyOf(record), row);
    }
    return new Effect(null, row, new Needs(List.of(), rows.omitted(value), null, null));
  }

  /** A key is an object, or for one column a JSON string or the bare text. */
  private @Nullable Object[] keyOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = requireKey(record);
    byte first = bytes.length == 0 ? 0 : bytes[0];
    key.clear();
    if (first == '{' || table.primaryKey().size() > 1) {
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
    return rows.key(key, plain, record);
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
