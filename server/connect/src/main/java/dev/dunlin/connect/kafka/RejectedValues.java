package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.FieldPaths;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * A placeholder stands for the value that its row had last. That is not the stored one if a record
 * that set it was rejected. This knows such records for the keys of one batch.
 *
 * <p>One that found {@linkplain StoredRows#NONE_STORED no row} has left no outdated value. A record
 * that is read or sent again often finds none.
 */
final class RejectedValues {
  /** Each may have 64 KiB. */
  static final int ROWS_MAX = 64;

  private static final int KEYS_MAX = 256;

  /** PostgreSQL keeps a text this short in its row, and so always sends it. */
  private static final int INLINE_BYTES_MAX = 20;

  /** A row of the source's rejects. */
  record Reject(String key, long offset, @Nullable String value) {}

  /** Reads up to {@link #ROWS_MAX} rejects of some keys, but none that found no row. */
  interface Lookup {
    List<Reject> find(List<String> keys);
  }

  private final Relation.Table table;
  private final Envelope envelope;
  private final ChangeEvent event;
  private final Consumer<JsonParser> reader;
  private final Set<String> wanted;

  /** For each key and column, the offset of the first reject that had a value there. */
  private final Map<String, long[]> firstOffsets = new HashMap<>();

  /** For each key, the offset of the first reject with a value that may later not be sent. */
  private final Map<String, Long> firstLargeOffsets = new HashMap<>();

  /** All earlier batches must be saved. */
  RejectedValues(
      Connector source, Relation.Table table, List<SourceBatch.Event> events, Lookup lookup) {
    this.table = table;
    envelope = new Envelope(source);
    event = new ChangeEvent(table.fields());
    reader =
        source.format().equals("debezium")
            ? event::read
            : new FieldPaths(event.after, SourcePaths.ofValues(source, table))::read;
    wanted =
        events.stream()
            .filter(each -> each.record().key() != null)
            .filter(each ->
                !each.effect().needs().unsent().isEmpty()
                    || each.effect().needs().movesTo() != null)
            .map(each -> keyOf(each.record()))
            .collect(Collectors.toSet());
    List<String> keys = List.copyOf(wanted);
    for (int from = 0; from < keys.size(); from += KEYS_MAX) {
      read(keys.subList(from, Math.min(keys.size(), from + KEYS_MAX)), lookup);
    }
  }

  /** A record of this batch is rejected. */
  void add(ConsumerRecord<byte[], byte[]> record, SqlException why) {
    if (record.key() != null
        && wanted.contains(keyOf(record))
        && !StoredRows.NONE_STORED.equals(why.getMessage())) {
      add(new Reject(keyOf(record), record.offset(), SourceRows.quote(record.value())));
    }
  }

  /** Whether a reject before this record had a value for any of these columns. */
  boolean hasAny(ConsumerRecord<byte[], byte[]> record, List<Integer> columns) {
    return columns.stream().anyMatch(c -> has(record, c));
  }

  /** Whether a reject before this record had a value for any column that may yet be left out. */
  boolean hasLargeValue(ConsumerRecord<byte[], byte[]> record) {
    return record.key() != null
        && firstLargeOffsets.getOrDefault(keyOf(record), Long.MAX_VALUE) < record.offset();
  }

  /** Throws if the stored value of one of these columns may be outdated. */
  void check(ConsumerRecord<byte[], byte[]> record, List<Integer> unsent) {
    for (int c : unsent) {
      if (has(record, c)) {
        throw new SqlException(
                SqlState.INVALID_TEXT,
                "the database did not send this value, and a rejected record may have changed it")
            .withDetail("Mend the row, and delete the rejects of its key.")
            .withContext("column " + table.fields().get(c).name());
      }
    }
  }

  private boolean has(ConsumerRecord<byte[], byte[]> record, int column) {
    long[] offsets =
        firstOffsets.isEmpty() || record.key() == null ? null : firstOffsets.get(keyOf(record));
    return offsets != null && offsets[column] < record.offset();
  }

  private void read(List<String> keys, Lookup lookup) {
    List<Reject> found = lookup.find(keys);
    if (found.size() < ROWS_MAX) {
      found.forEach(this::add);
    } else if (keys.size() == 1) {
      Arrays.fill(offsetsOf(keys.getFirst()), -1);
      firstLargeOffsets.put(keys.getFirst(), -1L);
    } else {
      read(keys.subList(0, keys.size() / 2), lookup);
      read(keys.subList(keys.size() / 2, keys.size()), lookup);
    }
  }

  private void add(Reject reject) {
    if (reject.value() == null) {
      return;
    }
    boolean isWhole = parse(reject.value());
    long[] offsets = offsetsOf(reject.key());
    for (int c = 0; c < offsets.length; c++) {
      if (!isWhole || (event.after.has(c) && !Placeholder.is(event.after.given(c)))) {
        offsets[c] = Math.min(offsets[c], reject.offset());
        if (!isWhole || mayBeLarge(c, event.after.given(c))) {
          firstLargeOffsets.merge(reject.key(), reject.offset(), Math::min);
        }
      }
    }
  }

  private boolean mayBeLarge(int column, String value) {
    Type type = table.types().get(column);
    return !table.primaryKey().contains(column)
        && !type.heldAsLong()
        && (type.isJson() || value.getBytes(UTF_8).length > INLINE_BYTES_MAX);
  }

  /** A long value is cut off among the rejects. */
  private boolean parse(String value) {
    try {
      var _ = envelope.open(value.getBytes(UTF_8), reader);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private long[] offsetsOf(String key) {
    return firstOffsets.computeIfAbsent(
        key, _ -> table.fields().stream().mapToLong(_ -> Long.MAX_VALUE).toArray());
  }

  private static String keyOf(ConsumerRecord<byte[], byte[]> record) {
    return requireNonNull(SourceRows.quote(record.key()));
  }
}
