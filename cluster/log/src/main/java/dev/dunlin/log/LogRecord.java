package dev.dunlin.log;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** A record, in memory. Nobody changes its payload. */
@SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared.
record LogRecord(Header header, byte[] payload) {
  static final byte[] NO_PAYLOAD = new byte[0];

  /** A record that is about the node, and not about one of its shards. */
  static LogRecord ofNode(Kind kind, byte[] payload) {
    int checksum = Header.checksumOf(payload);
    return new LogRecord(new Header(kind, 0, 0, 0, 0, 0, 0, payload.length, checksum), payload);
  }

  /** The record by which this node says that it joined the roster of an opening record. */
  static LogRecord joinOf(Header opening) {
    int checksum = Header.checksumOf(NO_PAYLOAD);
    return new LogRecord(
        new Header(Kind.JOIN, opening.shard(), opening.term(), 0, 0, 0, 0, 0, checksum),
        NO_PAYLOAD);
  }

  static LogRecord read(WireReader in) {
    Header header = Header.read(in);
    LogRecord record = new LogRecord(header, in.readRaw(header.length()));
    if (!record.isWhole()) {
      throw new MalformedException("a log record was damaged on its way from another node");
    }
    return record;
  }

  void write(WireWriter out) {
    header.write(out).writeRaw(payload, 0, payload.length);
  }

  /** This record as one of a shard's, which may have inherited it. */
  LogRecord of(int shard) {
    return shard == header.shard()
        ? this
        : new LogRecord(
            new Header(
                header.kind(),
                shard,
                header.stamp(),
                header.previousStamp(),
                header.index(),
                header.epoch(),
                header.committed(),
                header.length(),
                header.checksum()),
            payload);
  }

  boolean isWhole() {
    return Header.checksumOf(payload) == header.checksum();
  }

  long index() {
    return header.index();
  }

  int storedBytes() {
    return Header.BYTES + payload.length;
  }
}
