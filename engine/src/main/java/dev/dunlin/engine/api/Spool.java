package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Scratch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a large result or snapshot, which wait on this node's disk for their client. So the
 * shards hand them over at their own speed, and a slow client holds no version open there. Batches
 * are read once, in the order in which they were added, or else by their sections or their places.
 * Any thread may call.
 */
public final class Spool implements AutoCloseable {
  /** A batch's length, and its checksum. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Scratch disk;
  private Scratch.@Nullable File file;
  private long writtenBytes;
  private long readBytes;
  private boolean isClosed;

  /** The places of the unread batches, if they were added to sections. */
  private final NavigableMap<Integer, Deque<Long>> sections = new TreeMap<>();

  public Spool(Scratch disk) {
    this.disk = disk;
  }

  /** Throws an error for the client if the disk has no room. Does nothing once it is closed. */
  public synchronized void add(Bytes encodedRows) {
    if (isClosed) {
      return;
    }
    if (file == null) {
      file = disk.create();
    }
    byte[] rows = encodedRows.array();
    byte[] header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(rows.length).putInt(checksum(rows)).array();
    if (!file.write(writtenBytes, header, 0, HEADER_BYTES)
        || !file.write(writtenBytes + HEADER_BYTES, rows, 0, rows.length)) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "the result is too large for memory, and this node's disk is nearly full");
    }
    writtenBytes += HEADER_BYTES + rows.length;
  }

  /**
   * It is read after all batches of earlier sections. Either every batch has a section, or none
   * has.
   */
  public synchronized void add(int section, Bytes encodedRows) {
    long place = writtenBytes;
    add(encodedRows);
    sections.computeIfAbsent(section, _ -> new ArrayDeque<>()).add(place);
    readBytes = sections.firstEntry().getValue().getFirst();
  }

  public void add(Batch rows) {
    WireWriter out = new WireWriter();
    BatchCodec.write(rows, out);
    add(new Bytes(out.toBytes()));
  }

  /** The place of the batch that is added next. */
  public synchronized long end() {
    return writtenBytes;
  }

  /** Makes the batch at a place the next to be read. */
  public synchronized void seek(long place) {
    readBytes = place;
  }

  public synchronized boolean hasNext() {
    return readBytes < writtenBytes;
  }

  /** Throws an error for the client if the rows are damaged, or it has been closed. */
  public Batch next() {
    return BatchCodec.read(new WireReader(nextEncoded().array()));
  }

  /** The same, as it was added. */
  public synchronized Bytes nextEncoded() {
    if (file == null) {
      throw new SqlException(SqlState.CANCELED, "the result is closed");
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(readBytes, header.array(), 0, HEADER_BYTES);
    int length = header.getInt();
    if (length < 0 || length > writtenBytes - readBytes - HEADER_BYTES) {
      throw damaged();
    }
    byte[] rows = new byte[length];
    file.read(readBytes + HEADER_BYTES, rows, 0, length);
    if (header.getInt() != checksum(rows)) {
      throw damaged();
    }
    readBytes = sections.isEmpty() ? readBytes + HEADER_BYTES + length : nextInSections();
    return new Bytes(rows);
  }

  private long nextInSections() {
    Deque<Long> current = sections.firstEntry().getValue();
    current.removeFirst();
    if (current.isEmpty()) {
      sections.pollFirstEntry();
    }
    return sections.isEmpty() ? writtenBytes : sections.firstEntry().getValue().getFirst();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (file != null) {
      file.delete();
      file = null;
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }

  private static SqlException damaged() {
    return new SqlException(
        SqlState.UNAVAILABLE, "the result was damaged on this node's disk: ask again");
  }
}
