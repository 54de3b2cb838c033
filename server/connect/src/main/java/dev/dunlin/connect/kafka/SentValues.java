package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The values that Debezium's events have given one key's row before some offset. */
final class SentValues {
  private final Relation.Table table;
  private final Decoder decoder;
  private final List<@Nullable Object> key;
  private final long beforeOffset;
  private final long clockMicros;
  private final Map<Integer, @Nullable Object> byColumn = new HashMap<>();

  SentValues(
      Connector source,
      Relation.Table table,
      List<@Nullable Object> key,
      long beforeOffset,
      long clockMicros) {
    this.table = table;
    this.key = key;
    this.beforeOffset = beforeOffset;
    this.clockMicros = clockMicros;
    decoder = new Decoder(source, table);
    decoder.rows.renewDefaults(Instant.EPOCH.plus(clockMicros, ChronoUnit.MICROS));
  }

  /** Takes the partition's next record that may be of the key. */
  void take(ConsumerRecord<byte[], byte[]> record) {
    if (record.offset() >= beforeOffset) {
      return;
    }
    Decoder.Effect effect = effectOf(record);
    @Nullable Object[] row = effect.stored();
    if (row != null && hasKey(row)) {
      for (int c = 0; c < table.fields().size(); c++) {
        if (effect.needs().omitted().contains(c)) {
          byColumn.remove(c);
        } else if (!effect.needs().unsent().contains(c)) {
          byColumn.put(c, row[c]);
        }
      }
    } else if (hasKey(effect.deleted()) || (row == null && effect.deleted() == null)) {
      // A truncate, or a record that cannot be read, may have changed the row too.
      byColumn.clear();
    }
  }

  /** An effect with these values in place of its unsent ones, or as it is if one is not known. */
  Decoder.Effect complete(Decoder.Effect effect) {
    @Nullable Object[] row = effect.stored();
    if (row == null || !byColumn.keySet().containsAll(effect.needs().unsent())) {
      return effect;
    }
    effect.needs().unsent().forEach(c -> row[c] = byColumn.get(c));
    return new Decoder.Effect(
        effect.deleted(), row, new Decoder.Needs(List.of(), effect.needs().omitted(), null, null));
  }

  private Decoder.Effect effectOf(ConsumerRecord<byte[], byte[]> record) {
    decoder.format.restart(record.partition(), false);
    try {
      return decoder.decode(record, clockMicros);
    } catch (SqlException _) {
      return Decoder.Effect.NONE;
    }
  }

  private boolean hasKey(@Nullable Object @Nullable [] row) {
    return row != null && StoredRows.keyOf(table, row).equals(key);
  }
}
