package dev.dunlin.serve.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.serve.kafka.Decoder.Effect;
import dev.dunlin.serve.kafka.Decoder.Needs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Says what one of Debezium's change events does to a table. A bad one throws its reason. */
final class DebeziumDecoder {
  /** A change of key is a delete and a create, each with the other's key in a header. */
  private static final String NEW_KEY = "__debezium.newkey";

  private final Relation.Table table;
  private final RowMaker rows;
  private final JsonRow key;
  private final ChangeEvent event;
  private final Envelope valueEnvelope;
  private final Envelope keyEnvelope;

  /** For each partition, the key of its last delete. */
  private final Map<Integer, byte[]> deletedKeys = new HashMap<>();

  private final Map<Integer, Long> snapshotsAllowedThrough;

  /** For each partition, the offset of its last event that no snapshot goes on from. */
  private final Map<Integer, Long> streamedOffsets;

  DebeziumDecoder(
      Connector source, Relation.Table table, RowMaker rows, Map<Integer, Long> streamedOffsets) {
    this.streamedOffsets = streamedOffsets;
    this.table = table;
    this.rows = rows;
    key = new JsonRow(table.fields());
    event = new ChangeEvent(table.fields());
    valueEnvelope = new Envelope(source);
    keyEnvelope = new Envelope(source);
    snapshotsAllowedThrough = Offsets.startsOf(source);
  }

  Effect decode(ConsumerRecord<byte[], byte[]> record) {
    byte[] deletedKey = deletedKeys.remove(record.partition());
    if (record.value() == null) {
      // Its delete has been judged, and could tell more than the key does.
      boolean followsDelete = deletedKey != null && Arrays.equals(deletedKey, record.key());
      return followsDelete ? Effect.NONE : deleteByKey(record);
    }
    JsonRow.Spelling spelling = valueEnvelope.open(record.value(), event::read);
    if (beginsSnapshot(record)) {
      return Effect.NEW_SNAPSHOT;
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
        deletedKeys.put(record.partition(), record.key());
        yield hasOldKey ? delete(spelling, record) : deleteByKey(record);
      }
      case "t" -> Effect.TRUNCATE;
      default ->
          throw new SqlException(SqlState.INVALID_TEXT, "the record is not a Debezium change event")
              .withDetail("Its op must be c, r, u, d or t.");
    };
  }

  /**
   * A snapshot of one row has no mark of its beginning, which then shows only by what came before.
   */
  private boolean beginsSnapshot(ConsumerRecord<byte[], byte[]> record) {
    boolean isRead = event.op().equals("r") && !event.snapshot().equals("incremental");
    boolean followsStream =
        streamedOffsets.getOrDefault(record.partition(), Long.MAX_VALUE) < record.offset();
    if (isRead
        && (followsStream || event.snapshot().startsWith("first"))
        && record.offset() > snapshotsAllowedThrough.getOrDefault(record.partition(), 0L)) {
      return true;
    }
    if (isRead && !event.snapshot().startsWith("last")) {
      streamedOffsets.remove(record.partition());
    } else {
      streamedOffsets.put(record.partition(), record.offset());
    }
    return false;
  }

  private Effect store(
      @Nullable Object @Nullable [] old,
      JsonRow.Spelling spelling,
      ConsumerRecord<byte[], byte[]> record) {
    List<Integer> unsent =
        event.op().equals("r")
            ? List.of()
            : columns().filter(c -> Placeholder.is(event.after.given(c))).boxed().toList();
    @Nullable Object[] row = rows.row(event.after, unsent, spelling, record);
    boolean hasMoved =
        old != null
            && table.primaryKey().stream()
                .anyMatch(c -> old[c] != null && !Objects.equals(old[c], row[c]));
    return new Effect(
        hasMoved ? old : null,
        row,
        new Needs(
            unsent, rows.omitted(event.after), hasMoved && !unsent.isEmpty() ? row : null, null));
  }

  private Effect delete(JsonRow.Spelling spelling, ConsumerRecord<byte[], byte[]> record) {
    return new Effect(
        rows.key(event.before, spelling, record),
        null,
        new Needs(
            List.of(),
            List.of(),
            newKey(record),
            isKeyInDoubt(record) ? wholeOldRow(spelling) : null));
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
    JsonNode value = JsonMapper.shared().readTree(record.value());
    JsonNode before = (value.has("payload") ? value.path("payload") : value).path("before");
    List<String> keyNames =
        table.primaryKey().stream().map(c -> table.fields().get(c).name()).toList();
    return ReplicaIdentity.sentFields(before, valueEnvelope.defaults()).stream()
        .anyMatch(name -> keyNames.stream().noneMatch(name::equalsIgnoreCase));
  }

  /** The cells that the stored row has, if the whole row was sent. Fillers would prove nothing. */
  private Map<Integer, @Nullable Object> wholeOldRow(JsonRow.Spelling spelling) {
    List<Integer> sent =
        columns()
            .filter(c -> event.before.has(c) && !table.primaryKey().contains(c))
            .filter(c -> !rows.isStamped(c) && !Placeholder.is(event.before.given(c)))
            .boxed()
            .toList();
    if (sent.stream().allMatch(c -> isFiller(event.before, c, valueEnvelope))) {
      throw ReplicaIdentity.keyNotSent();
    }
    Map<Integer, @Nullable Object> cells = new HashMap<>();
    sent.forEach(c -> cells.put(c, event.before.cell(c, spelling)));
    return cells;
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
