package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.Decoder.Effect;
import dev.dunlin.connect.kafka.Decoder.Needs;
import dev.dunlin.connect.registry.FramedReader;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.rows.json.FieldPaths;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.rows.wire.Utf8;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Decodes the formats {@code json} and {@code upsert}, whose values are rows. */
final class RowDecoder implements Decoder.Format {
  private final Connector source;
  private final Relation.Table table;
  private final RowMaker rows;
  private final OldRevisions oldRevisions;
  private final boolean isUpsert;
  private final JsonRow value;
  private final JsonRow key;
  private final FieldPaths valuePaths;
  private final FieldPaths keyPaths;
  private final JsonRow.Spelling plain;
  private final Set<String> formerNames;
  private final TrailingTombstones tombstones = new TrailingTombstones();

  /** The partitions of which the source has read a record. */
  private final BitSet begun = new BitSet();

  RowDecoder(Connector source, Relation.Table table, RowMaker rows) {
    this.source = source;
    this.table = table;
    this.rows = rows;
    oldRevisions = new OldRevisions(table, rows);
    isUpsert = source.format().equals("upsert");
    value = new JsonRow(table.fields());
    key = new JsonRow(table.fields());
    valuePaths = new FieldPaths(value, SourcePaths.ofValues(source, table));
    keyPaths = new FieldPaths(key, SourcePaths.ofKeys(source, table));
    formerNames =
        FormerNames.of(source).stream().map(FormerNames.Entry::name).collect(Collectors.toSet());
    plain = ConnectValues.ofPlainJson(source, table);
  }

  @Override
  public Effect decode(ConsumerRecord<byte[], byte[]> record) {
    value.clear();
    if (tombstones.take(record)) {
      return Effect.NONE;
    }
    byte[] bytes = record.value();
    if (bytes == null) {
      return decodeTombstone(record);
    }
    begun.set(record.partition());
    if (FramedReader.isFramed(bytes) && bytes[1] == 0) {
      throw JsonRow.invalid("it begins with zero bytes")
          .withDetail(
              "For Avro, or JSON under a registry, set the source's option schema_registry.");
    }
    JsonRow.parse(bytes, 0, bytes.length, valuePaths::read);
    Operation operation = Operation.ofValue(value, formerNames);
    return switch (operation) {
      case STORE -> store(record);
      case DELETE, FLATTENED_DELETE -> delete(record, operation == Operation.FLATTENED_DELETE);
      case ERROR -> leave(record);
      case RESET ->
          throw new SqlException(SqlState.INVALID_PARAMETER, "a reset cannot have a value");
    };
  }

  @Override
  public void restart(int partition, boolean followsRecords) {
    tombstones.restart(partition);
    begun.set(partition, followsRecords);
  }

  @Override
  public void recall(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = record.value();
    if (bytes == null) {
      return;
    }
    try {
      JsonRow.parse(bytes, 0, bytes.length, valuePaths::read);
      if (Operation.ofValue(value, formerNames).deletes()) {
        tombstones.noteDelete(record);
      }
    } catch (SqlException _) {
      // It is among the rejects.
    }
  }

  @Override
  public List<Supplier<@Nullable Object[]>> targetsOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = record.value();
    value.clear();
    if (bytes != null) {
      try {
        JsonRow.parse(bytes, 0, bytes.length, valuePaths::read);
      } catch (SqlException _) {
        // A key in broken JSON may have been cut short, or be the first of several.
        value.clear();
      }
    }
    Supplier<@Nullable Object[]> byValue =
        () -> rows.withAnyRevision(rows.key(value, plain, record), value, plain);
    // Under json, a record's key may be any other of its values.
    return isUpsert
        ? List.of(byValue, () -> rows.withAnyRevision(keyOf(record), value, plain))
        : List.of(byValue);
  }

  @Override
  public void forgetLast() {
    value.clear();
  }

  private Effect store(ConsumerRecord<byte[], byte[]> record) {
    // Debezium's flattened records have placeholders too.
    List<Integer> unsent =
        table.key().isPresent() ? Placeholder.columnsIn(value, table) : List.of();
    @Nullable Object[] row = withKey(rows.row(value, unsent, plain, record), record);
    return new Effect(null, row, new Needs(unsent, rows.omitted(value), null, null));
  }

  private Effect delete(ConsumerRecord<byte[], byte[]> record, boolean mayHaveFillers) {
    if (table.key().isEmpty()) {
      throw RowIds.noDeleteByKey();
    }
    tombstones.noteDelete(record);
    OldRevisions.Verdict verdict =
        mayHaveFillers
            ? oldRevisions.judge(value, plain, null, () -> false, /* mayBeFromPostgres= */ true)
            : OldRevisions.Verdict.SENT;
    @Nullable Object[] row = withKey(rows.key(value, plain, record), record);
    return new Effect(
        verdict == OldRevisions.Verdict.NOT_SENT ? row : rows.withRevision(row, value, plain),
        null,
        Needs.NONE.withRevision(verdict));
  }

  /** An error takes the place of the row with its key, and a table cannot hold one. */
  private Effect leave(ConsumerRecord<byte[], byte[]> record) {
    SqlException why =
        new SqlException(SqlState.INVALID_PARAMETER, "the row of the sink's view is an error");
    if (table.key().isEmpty()) {
      throw why;
    }
    return Effect.leaving(withKey(rows.key(value, plain, record), record), why);
  }

  private Effect decodeTombstone(ConsumerRecord<byte[], byte[]> record) {
    Operation operation = Operation.ofHeader(record);
    if (operation == Operation.RESET) {
      return begun.get(record.partition()) ? Effect.stalling(resetAt(record)) : Effect.NONE;
    }
    begun.set(record.partition());
    if (!isUpsert && (operation != Operation.DELETE || table.key().isEmpty())) {
      throw new SqlException(SqlState.INVALID_TEXT, "the record has no value")
          .withDetail("For tombstones, use the format upsert.");
    }
    return new Effect(keyOf(record), null, Needs.NONE);
  }

  private SqlException resetAt(ConsumerRecord<byte[], byte[]> record) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "the topic's sink has begun another snapshot, which does not say which rows have gone")
        .withDetail(
            "Delete the rows that the sink's relation no longer has, and go on with "
                + Offsets.skipStatement(source, record.partition(), record.offset() + 1));
  }

  /** A key is an object, or for one column a JSON string or the bare text. */
  private @Nullable Object[] keyOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] bytes = Decoder.requireKey(record);
    byte first = bytes.length == 0 ? 0 : bytes[0];
    key.clear();
    if (first == '{' || table.primaryKey().size() > 1) {
      JsonRow.parse(bytes, 0, bytes.length, keyPaths::read);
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

  /** Under {@code upsert} a tombstone has only the record's key, so that must be the row's. */
  private @Nullable Object[] withKey(
      @Nullable Object[] row, ConsumerRecord<byte[], byte[]> record) {
    if (!isUpsert || record.key() == null) {
      return row;
    }
    @Nullable Object[] given = keyOf(record);
    for (int c : table.primaryKey()) {
      if (value.has(c) && !Objects.equals(given[c], row[c])) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER,
            "the record's key and its value differ in \"%s\""
                .formatted(table.fields().get(c).name()));
      }
      row[c] = given[c];
    }
    return row;
  }
}
