package dev.dunlin.connect.kafka;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Spool;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * A set of a topic's keys, of any size. Once it outgrows memory, its changes go to logs on the disk
 * by their keys' hashes. Each log is replayed into a set of its own when the keys are read.
 */
final class KeySet implements AutoCloseable {
  static final int KEY_OVERHEAD_BYTES = 100;
  private static final int HASH_BITS_PER_LEVEL = 4;
  private static final int LOG_COUNT = 1 << HASH_BITS_PER_LEVEL;
  private static final int BUFFER_BYTES = 16 << 10;

  /** A smaller set would gain nothing by its logs. */
  private static final int SPILL_BYTES_MIN = LOG_COUNT * BUFFER_BYTES;

  private record Key(int partition, Bytes bytes) {}

  private final Supplier<Spool> spools;
  private final LongPredicate memory;
  private final int hashBitsUsed;
  private final List<Log> logs = new ArrayList<>();
  private Set<Key> keys = new HashSet<>();
  private long heldBytes;

  /** {@code memory} counts bytes that are taken or given back, and says whether all fit. */
  KeySet(Supplier<Spool> spools, LongPredicate memory) {
    this(spools, memory, 0);
  }

  private KeySet(Supplier<Spool> spools, LongPredicate memory, int hashBitsUsed) {
    this.spools = spools;
    this.memory = memory;
    this.hashBitsUsed = hashBitsUsed;
  }

  void set(int partition, byte[] bytes, boolean isPresent) {
    if (!logs.isEmpty()) {
      int log = (int) (SinkRecords.digest(bytes) >>> hashBitsUsed) & (LOG_COUNT - 1);
      logs.get(log).add(partition, bytes, isPresent);
      return;
    }
    Key key = new Key(partition, new Bytes(bytes));
    if (isPresent ? keys.add(key) : keys.remove(key)) {
      boolean fits = hold((isPresent ? 1L : -1L) * (KEY_OVERHEAD_BYTES + bytes.length));
      if (!fits && heldBytes > SPILL_BYTES_MIN && keys.size() > 1 && hashBitsUsed < Long.SIZE) {
        spill();
      }
    }
  }

  /** Gives each key with its partition. */
  void forEach(BiConsumer<Integer, byte[]> out) {
    keys.forEach(key -> out.accept(key.partition(), key.bytes().array()));
    for (Log log : logs) {
      try (KeySet part = new KeySet(spools, memory, hashBitsUsed + HASH_BITS_PER_LEVEL)) {
        log.replayInto(part);
        part.forEach(out);
      }
    }
  }

  /** It is then empty. */
  @Override
  public void close() {
    logs.forEach(log -> log.spool.close());
    logs.clear();
    clearMemory();
  }

  private void spill() {
    while (logs.size() < LOG_COUNT) {
      logs.add(new Log(spools.get()));
    }
    keys.forEach(key -> set(key.partition(), key.bytes().array(), true));
    clearMemory();
  }

  private void clearMemory() {
    keys = new HashSet<>();
    var _ = hold(-heldBytes);
  }

  private boolean hold(long bytes) {
    heldBytes += bytes;
    return memory.test(bytes);
  }

  private static final class Log {
    final Spool spool;
    private WireWriter buffer = new WireWriter();

    Log(Spool spool) {
      this.spool = spool;
    }

    void add(int partition, byte[] bytes, boolean isPresent) {
      if (buffer.writeInt(partition).writeBytes(bytes).writeBoolean(isPresent).size()
          > BUFFER_BYTES) {
        flush();
      }
    }

    void replayInto(KeySet part) {
      flush();
      spool.seek(0);
      while (spool.hasNext()) {
        WireReader in = new WireReader(spool.nextEncoded().array());
        while (in.remaining() > 0) {
          part.set(in.readInt(), in.readBytes(), in.readBoolean());
        }
      }
    }

    private void flush() {
      if (buffer.size() > 0) {
        spool.add(new Bytes(buffer.toBytes()));
        buffer = new WireWriter();
      }
    }
  }
}
