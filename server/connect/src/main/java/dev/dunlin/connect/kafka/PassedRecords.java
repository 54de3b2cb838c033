package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Which of a source's records some shard has passed. It asks once for each partition. */
final class PassedRecords {
  private final Shift shift;
  private final Connector source;
  private final Map<Long, Long> nextPlaces = new HashMap<>();

  PassedRecords(Shift shift, Connector source) {
    this.shift = shift;
    this.source = source;
  }

  boolean has(ConsumerRecord<byte[], byte[]> record) {
    long next =
        nextPlaces.computeIfAbsent(
            SourceRows.partition(record, Offsets.rewindsOf(source)),
            partition -> shift.await(shift.database.nextSourcePlace(source.id(), partition)));
    return SourceRows.place(record.offset()) < next;
  }
}
