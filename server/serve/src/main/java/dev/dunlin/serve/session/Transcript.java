package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Optional;

/**
 * What each write of a named transaction gave, in order. It is saved with the commit, so that a
 * repeat can be given the same.
 */
final class Transcript {
  /** What one statement gave, with the fingerprint of its text, its values and its table. */
  sealed interface Entry {
    Bytes statement();
  }

  record Done(Bytes statement, long rowCount, Batch returned) implements Entry {
    Bytes fingerprint() {
      return new Fingerprint()
          .add(WireWriter.encode(out -> BatchCodec.write(returned, out.writeLong(rowCount))))
          .finish();
    }
  }

  record Failed(Bytes statement, SqlException error) implements Entry {}

  /** It is kept encoded, which takes a small part of the memory. */
  private final WireWriter entries = new WireWriter();

  void add(Entry entry) {
    entries.writeBytes(entry.statement().array()).writeBoolean(entry instanceof Done);
    switch (entry) {
      case Done done -> BatchCodec.write(done.returned(), entries.writeLong(done.rowCount()));
      case Failed failed -> failed.error().write(entries);
    }
  }

  int bytes() {
    return entries.size();
  }

  Bytes encode() {
    return new Bytes(entries.toBytes());
  }

  /** Gives the entries of a saved one, as a repeat comes to them. */
  static final class Reader {
    private WireReader unread;

    Reader(Bytes encoded) {
      unread = new WireReader(encoded.array());
    }

    /**
     * The next entry of this statement. A repeat may leave out those that failed or were undone.
     */
    Optional<Entry> next(Bytes statement) {
      WireReader in = unread.fork();
      while (in.remaining() > 0) {
        Bytes next = new Bytes(in.readBytes());
        Entry entry =
            in.readBoolean()
                ? new Done(next, in.readLong(), BatchCodec.read(in))
                : new Failed(next, SqlException.read(in));
        if (next.equals(statement)) {
          unread = in;
          return Optional.of(entry);
        }
      }
      return Optional.empty();
    }
  }
}
