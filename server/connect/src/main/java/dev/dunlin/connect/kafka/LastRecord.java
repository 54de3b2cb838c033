package dev.dunlin.connect.kafka;

import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The last record that a source has taken of a partition, as far as is needed to know it again.
 *
 * @param leaderEpoch -1 if the brokers do not say
 * @param nextStampMicros see {@link RecordStamps}
 */
record LastRecord(long offset, int leaderEpoch, long checksum, long nextStampMicros) {
  static LastRecord of(ConsumerRecord<byte[], byte[]> record, long nextStampMicros) {
    CRC32C sum = new CRC32C();
    for (byte[] part : new byte[][] {record.key(), record.value()}) {
      if (part != null) {
        sum.update(part);
      }
    }
    return new LastRecord(
        record.offset(),
        record.leaderEpoch().orElse(-1),
        record.timestamp() << Integer.SIZE | sum.getValue(),
        nextStampMicros);
  }

  boolean isOf(LastRecord record) {
    return offset == record.offset
        && leaderEpoch == record.leaderEpoch
        && checksum == record.checksum;
  }
}
