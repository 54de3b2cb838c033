package dev.dunlin.connect.kafka;

import dev.dunlin.core.RowBytes;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a node's sources share: one part for what they have fetched, which may be
 * compressed, and one for records that are unpacked and not yet saved.
 */
final class SourceBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long FETCHED_BYTES_MAX = HEAP_BYTES / 16;
  private static final long BATCH_BYTES_MAX = 80 << 20;
  private static final long STRETCHED_BYTES_MAX = 1 << 30;
  private static final int FETCH_BYTES_MIN = 16 << 10;
  private static final int FETCH_BYTES_MAX = 4 << 20;

  /** With so many sources that each has less, an answer may wait long for its turn. */
  private static final int CROWDED_FETCH_BYTES = 128 << 10;

  private static final int CROWDED_PATIENCE_MILLIS = 60_000;

  /** A record is held as bytes, as cells, as columns and as a message. */
  private static final int COPIES = 4;

  private static final int RECORD_OVERHEAD_BYTES = 400;
  private static final int HEADER_OVERHEAD_BYTES = 100;
  private static final int OMISSION_BYTES = 20;
  private static final long WAIT_MILLIS = 10;
  private static final long SILENT_WAIT_MILLIS_MAX = 30_000;

  private final MemoryAccount unpacked;
  private final LargeAnswers largeAnswers = new LargeAnswers(FETCHED_BYTES_MAX);
  private final AtomicInteger holders = new AtomicInteger();

  /** The readers whose transactions have found no room. Only the first may hold on and wait. */
  private final Queue<Account> crowded = new ConcurrentLinkedQueue<>();

  private volatile long awaitedAtMillis = Shift.nowMillis() - SILENT_WAIT_MILLIS_MAX;

  SourceBudget(MemoryAccount unpacked) {
    this.unpacked = unpacked;
  }

  /** Whether some reader is waiting for room. */
  boolean isAwaited() {
    return Shift.nowMillis() - awaitedAtMillis < 10 * WAIT_MILLIS;
  }

  /**
   * What one source may ask of a broker at once. It holds one answer while the next arrives. Few
   * sizes are used, since another size takes another consumer.
   */
  static int fetchBytes(Connectors connectors) {
    long sources =
        connectors.all().stream()
            .filter(each -> each.kind() == Connector.Kind.SOURCE)
            .mapToLong(each -> SourceFamily.admits(each) ? each.partitions() : 1)
            .sum();
    long share = FETCHED_BYTES_MAX / (2 * Math.max(1, sources));
    return Math.clamp(Long.highestOneBit(share), FETCH_BYTES_MIN, FETCH_BYTES_MAX);
  }

  /** For a key or a value. A null one has a negative size. */
  private static long admittedBytes(Headers headers, int size) {
    return size < 0 ? 0 : (long) COPIES * size + bytesOf(headers);
  }

  private static long bytesOf(Headers headers) {
    long bytes = 0;
    for (Header header : headers) {
      bytes +=
          HEADER_OVERHEAD_BYTES
              + header.key().length()
              + (header.value() == null ? 0 : header.value().length);
    }
    return bytes;
  }

  private static long bytesOf(@Nullable Object @Nullable [] row) {
    return row == null ? 0 : RowBytes.heldOrEncoded(row);
  }

  /** One reader's part: the batch that it gathers, and the one that is being saved. */
  final class Account implements AutoCloseable {
    private final LargeAnswers.Share answers = largeAnswers.new Share();
    private long gatheredBytes;
    private long sentBytes;
    private long grownInPollBytes;
    private boolean isStretched;
    private boolean keepsPlace;
    private int readersMin = 1;
    private int keysInPoll;
    private int valuesInPoll;

    /**
     * A poll unpacks hundreds of records, however large. But it ends before one whose deserializer
     * throws, and the next poll tries that again. Its first record is always taken.
     */
    KafkaConsumer<byte[], byte[]> consumer(
        Connector source, int fetchBytes, Map<String, Object> moreSettings) {
      Gate keys = (headers, data) -> admit(headers, data, keysInPoll++ == 0 && valuesInPoll == 0);
      Gate values = (headers, data) -> admit(headers, data, valuesInPoll++ == 0 && keysInPoll <= 1);
      Map<String, Object> settings = new HashMap<>(moreSettings);
      settings.put("fetch.max.bytes", fetchBytes);
      settings.put("max.partition.fetch.bytes", fetchBytes);
      if (fetchBytes < CROWDED_FETCH_BYTES) {
        settings.put("request.timeout.ms", CROWDED_PATIENCE_MILLIS);
      }
      answers.countOver(2 * fetchBytes);
      return AnswerLimit.drawingOn(
          answers, ClientSettings.consumer(source, settings, keys, values));
    }

    ConsumerRecords<byte[], byte[]> poll(KafkaConsumer<byte[], byte[]> consumer, Duration wait) {
      grownInPollBytes = 0;
      keysInPoll = 0;
      valuesInPoll = 0;
      answers.beforePoll(!isStretched && readersMin == 1);
      ConsumerRecords<byte[], byte[]> records = consumer.poll(wait);
      if (answers.afterPoll(!records.isEmpty())) {
        AnswerLimit.dropAnswers(consumer);
      }
      long bytes = (long) records.count() * RECORD_OVERHEAD_BYTES;
      for (ConsumerRecord<byte[], byte[]> record : records) {
        // No deserializer has seen such a record.
        bytes += record.key() == null && record.value() == null ? bytesOf(record.headers()) : 0;
      }
      hold(gatheredBytes + bytes, sentBytes);
      return records;
    }

    /** A record's rows may be far larger than it is, by the columns that it leaves out. */
    void decoded(ConsumerRecord<byte[], byte[]> record, Decoder.Effect effect) {
      long recordBytes =
          Math.max(0L, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
      long moreBytes =
          COPIES * (bytesOf(effect.deleted()) + bytesOf(effect.stored()) - recordBytes)
              + (long) OMISSION_BYTES * effect.needs().omitted().size();
      if (moreBytes > 0) {
        grownInPollBytes += moreBytes;
        hold(gatheredBytes + moreBytes, sentBytes);
      }
    }

    /** The batch does not keep this record. */
    void skipped(ConsumerRecord<byte[], byte[]> record) {
      long bytes =
          RECORD_OVERHEAD_BYTES
              + admittedBytes(record.headers(), record.serializedKeySize())
              + admittedBytes(record.headers(), record.serializedValueSize());
      // With nothing held, it would no longer be stretched.
      hold(Math.max(1, gatheredBytes - bytes), sentBytes);
    }

    /**
     * Whether the rest of a poll must go back. It is then fetched again, so there is some slack.
     */
    boolean isOverdrawn() {
      return grownInPollBytes > shareBytes() / 2 && !hasRoom();
    }

    boolean hasRoom() {
      if (isStretched) {
        return !isTooLarge()
            && unpacked.heldBytes()
                < (hasTurn() ? unpacked.bytesMax() * 3 / 2 : unpacked.bytesMax());
      }
      return gatheredBytes < shareBytes() && unpacked.heldBytes() < unpacked.bytesMax();
    }

    /** Whether the batch could not grow even if no other reader held anything. */
    boolean isTooLarge() {
      return gatheredBytes >= Math.min(unpacked.bytesMax(), STRETCHED_BYTES_MAX);
    }

    /**
     * Waits until a stretched batch has room. False if it is too large, or if it must be dropped
     * and read again, since another reader has the turn.
     */
    boolean awaitTurn(Shift shift) {
      if (isTooLarge()) {
        return false;
      }
      if (!crowded.contains(this)) {
        crowded.add(this);
      }
      if (!hasTurn()) {
        keepsPlace = true;
        return false;
      }
      pauseUntilRoom(shift);
      return true;
    }

    private boolean hasTurn() {
      Account first = crowded.peek();
      return first == null || first.equals(this);
    }

    /** The readers that are busy have equal shares, each of two batches. */
    private long shareBytes() {
      return Math.min(
          unpacked.bytesMax() / (2L * Math.max(readersMin, holders.get())), BATCH_BYTES_MAX);
    }

    /** Only a reader that holds nothing waits here, or readers could wait for each other. */
    void awaitRoom(Shift shift) {
      shift.checkRunning();
      if (gatheredBytes + sentBytes == 0) {
        pauseUntilRoom(shift);
      }
    }

    private void pauseUntilRoom(Shift shift) {
      long reportAtMillis = Shift.nowMillis() + SILENT_WAIT_MILLIS_MAX;
      while (!hasRoom() || (!hasTurn() && crowded.contains(this))) {
        if (Shift.nowMillis() >= reportAtMillis) {
          shift.heldUp("other sources hold all the memory that this node has for records");
        }
        awaitedAtMillis = Shift.nowMillis();
        shift.pause(WAIT_MILLIS);
      }
    }

    /** The batch may outgrow its share to finish a transaction. */
    void stretch() {
      isStretched = true;
    }

    void lastBatchIsSaved() {
      hold(gatheredBytes, 0);
    }

    /** The last batch is saved, and what was gathered is sent. */
    void nextBatch() {
      hold(0, gatheredBytes);
    }

    /** So many readers must each hold a batch before any of them can save. */
    void shareWith(int readers) {
      readersMin = Math.max(1, readers);
    }

    /** It has gathered what it can for now. */
    void endTurn() {
      if (!keepsPlace) {
        crowded.remove(this);
      }
      keepsPlace = false;
    }

    void releaseAll() {
      hold(0, 0);
    }

    @Override
    public void close() {
      answers.close();
      crowded.remove(this);
      releaseAll();
    }

    private byte[] admit(Headers headers, ByteBuffer data, boolean isFirst) {
      if (!isFirst && !hasRoom()) {
        throw new SerializationException("no room");
      }
      hold(gatheredBytes + admittedBytes(headers, data.remaining()), sentBytes);
      return Utils.toArray(data);
    }

    private void hold(long gathered, long sent) {
      long before = gatheredBytes + sentBytes;
      gatheredBytes = gathered;
      sentBytes = sent;
      isStretched &= gathered > 0;
      unpacked.add(gathered + sent - before);
      if ((before == 0) != (gathered + sent == 0)) {
        holders.addAndGet(before == 0 ? 1 : -1);
      }
    }
  }

  /** Sees the bytes before they are copied. */
  private interface Gate extends Deserializer<byte[]> {
    byte[] admit(Headers headers, ByteBuffer data);

    @Override
    default byte[] deserialize(String topic, byte[] data) {
      return admit(new RecordHeaders(), ByteBuffer.wrap(data));
    }

    @Override
    default byte[] deserialize(String topic, Headers headers, ByteBuffer data) {
      return admit(headers, data);
    }
  }
}
