package dev.dunlin.store;

import com.carrotsearch.hppc.LongHashSet;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Cold rows in RocksDB, with no log. An entry's key is a position and a hash, and its value is the
 * rows that were added under those, end to end. It keeps no marks but NULL.
 */
final class RocksStore implements ColdStore {
  private static final int STEP_ROWS = 4096;

  static {
    RocksDB.loadLibrary();
  }

  private final Form form;
  private final RocksDB db;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private List<Type> types = List.of();
  private long size;

  RocksStore(Path folder, Form form, CompactionStyle style) {
    this.form = form;

    BlockBasedTableConfig table = new BlockBasedTableConfig().setBlockCache(new LRUCache(1 << 20));
    if (form.keys == Form.Keys.ASKED_FIRST) {
      table.setFilterPolicy(new BloomFilter(16));
    }
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompactionStyle(style)
            .setWriteBufferSize(16 << 20)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMergeOperator(new StringAppendOperator(""))
            .setTableFormatConfig(table);
    try {
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  @Override
  public void beginPass(long keyCount) {}

  @Override
  public void append(Batch rows) {
    add(rows);
  }

  @Override
  public void endPass() {}

  @Override
  public void add(Batch rows) {
    types =
        rows.columns().stream()
            .map(column -> column instanceof LongColumn ? Type.BIGINT : Type.TEXT)
            .toList();
    long[] positions = form.positions(rows);
    long[] hashes = form.hashes(rows);
    try (WriteBatch batch = new WriteBatch()) {
      for (int row : Positions.order(positions)) {
        WireWriter value = new WireWriter().writeLong(rows.weights()[row]);
        for (Column column : rows.columns()) {
          BatchCodec.writeCell(column.cell(row), value);
        }
        batch.merge(key(positions[row], hashes[row]), value.toBytes());
      }
      db.write(unlogged, batch);
    } catch (RocksDBException e) {
      throw failed(e);
    }
    size += rows.size();
  }

  @Override
  public @Nullable Batch take(long[] hashes, IntPredicate wanted) {
    LongHashSet seen = new LongHashSet();
    List<byte[]> keys = new ArrayList<>();
    BatchBuilder found = new BatchBuilder(types, 0);
    for (int row = 0; row < hashes.length; row++) {
      long hash = hashes[row];
      if (wanted.test(row) && seen.add(hash)) {
        if (form.keys == Form.Keys.ASKED_FIRST) {
          keys.add(key(Positions.first(hash), hash));
        } else {
          walk(
              Positions.first(hash),
              Positions.after(hash),
              key -> key.getLong(8) == hash,
              true,
              found);
        }
      }
    }
    try {
      List<byte[]> values = keys.isEmpty() ? List.of() : db.multiGetAsList(keys);
      for (int at = 0; at < values.size(); at++) {
        if (values.get(at) != null) {
          size -= decode(values.get(at), found);
          db.delete(unlogged, keys.get(at));
        }
      }
    } catch (RocksDBException e) {
      throw failed(e);
    }
    return net(found);
  }

  @Override
  public long reach(long from) {
    return Math.min(Positions.END, from + Positions.END / (1 + size / STEP_ROWS));
  }

  @Override
  public @Nullable Batch read(long from, long to) {
    BatchBuilder found = new BatchBuilder(types, 0);
    walk(from, to, _ -> true, false, found);
    return net(found);
  }

  /** It has no summary of a block's times, so it reads every row. */
  @Override
  public @Nullable Batch takeBefore(long from, long to, Age end) {
    Batch rows = read(from, to);
    if (rows == null) {
      return null;
    }
    long[] hashes = form.hashes(rows);
    LongHashSet old = new LongHashSet();
    for (int row = 0; row < hashes.length; row++) {
      if (new Age(form.time(rows, row), hashes[row]).isBefore(end)) {
        old.add(hashes[row]);
      }
    }
    return take(old.toArray(), _ -> true);
  }

  @Override
  public boolean tidy() {
    return false;
  }

  @Override
  public boolean isUntidy() {
    return false;
  }

  @Override
  public long size() {
    return size;
  }

  /** Its filters and indexes, which are outside the heap. */
  @Override
  public long bytes() {
    try {
      return db.getLongProperty("rocksdb.estimate-table-readers-mem");
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  @Override
  public void close() {
    db.close();
  }

  private void walk(
      long from, long to, Predicate<ByteBuffer> wanted, boolean takes, BatchBuilder found) {
    try (RocksIterator entries = db.newIterator()) {
      for (entries.seek(key(from, 0)); entries.isValid(); entries.next()) {
        ByteBuffer key = ByteBuffer.wrap(entries.key());
        if (key.getLong(0) >= to) {
          break;
        }
        int count = wanted.test(key) ? decode(entries.value(), found) : 0;
        if (takes && count > 0) {
          size -= count;
          db.delete(unlogged, key.array());
        }
      }
      entries.status();
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  private int decode(byte[] value, BatchBuilder found) {
    int count = 0;
    for (WireReader in = new WireReader(value); in.remaining() > 0; count++) {
      long weight = in.readLong();
      for (int column = 0; column < types.size(); column++) {
        found.column(column).add(BatchCodec.readCell(in));
      }
      found.endRow(weight);
    }
    return count;
  }

  private static @Nullable Batch net(BatchBuilder found) {
    Batch rows = found.build();
    rows = rows.hasDeletes() ? Folding.consolidate(rows) : rows;
    return rows.isEmpty() ? null : rows;
  }

  private static byte[] key(long position, long hash) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(hash).array();
  }

  private static DamagedStateError failed(RocksDBException e) {
    return new DamagedStateError(e.toString());
  }
}
