package dev.dunlin.bench.check;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.io.*;
import java.nio.file.Files;
import java.nio.file.Path;

/** A scratch file of records. Any thread may append. */
final class Spool implements Closeable {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Takes one record. */
  interface Reader<E extends Exception> {
    void read(WireReader record) throws E;
  }

  /** Takes the bytes of one record. */
  interface RawReader<E extends Exception> {
    void read(byte[] record) throws E;
  }

  private final Path file;
  private final DataOutputStream out;
  private long count;

  Spool(Path file) throws IOException {
    this.file = file;
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
  }

  synchronized void append(WireWriter record) throws IOException {
    out.writeInt(record.size());
    out.write(record.toBytes());
    count++;
  }

  /** Reads what has been appended so far. */
  <E extends Exception> void forEach(Reader<E> reader) throws IOException, E {
    this.<E>forEachRaw(record -> reader.read(new WireReader(record)));
  }

  <E extends Exception> void forEachRaw(RawReader<E> reader) throws IOException, E {
    long records = flush();
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (long i = 0; i < records; i++) {
        byte[] record = new byte[in.readInt()];
        in.readFully(record);
        reader.read(record);
      }
    }
  }

  private synchronized long flush() throws IOException {
    out.flush();
    return count;
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
