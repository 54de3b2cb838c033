package dev.dunlin.engine;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The start of every message between nodes: what kind it is, and which roster it belongs to. */
enum Envelope {
  /** The one kind that is heard under any roster. */
  MEMBERSHIP(1),
  LOG(2),
  CHECKPOINT(3),
  TREE(4),
  ROUTED(5),
  BROADCAST(6),
  SHADOW(7),
  DISK_ROOM(8),
  ROLL_CALL(9),
  HOSTING(20),
  TO_STAND_IN(21),
  FROM_STAND_IN(22);

  private static final List<Envelope> ALL = List.of(values());
  private static final byte[] NO_CHECKSUM = new byte[Integer.BYTES];

  private final int tag;

  Envelope(int tag) {
    this.tag = tag;
  }

  /** The message ends with a checksum, since TCP's own has only 16 bits. */
  byte[] seal(long roster, Consumer<WireWriter> body) {
    byte[] message =
        WireWriter.encode(out -> {
          body.accept(out.writeByte(tag).writeLong(roster));
          out.writeRaw(NO_CHECKSUM, 0, Integer.BYTES);
        });
    int length = message.length - Integer.BYTES;
    ByteBuffer.wrap(message).putInt(length, checksum(message, length));
    return message;
  }

  /** Reads what follows the kind: the roster's number, as a long, and then the body. */
  static WireReader open(byte[] message) {
    int length = message.length - Integer.BYTES;
    if (length < 1 || ByteBuffer.wrap(message).getInt(length) != checksum(message, length)) {
      throw new MalformedException("its checksum is wrong");
    }
    return new WireReader(message, 1, length - 1);
  }

  private static int checksum(byte[] message, int length) {
    CRC32C crc = new CRC32C();
    crc.update(message, 0, length);
    return (int) crc.getValue();
  }

  static Envelope of(byte[] message) {
    byte tag = message[0];
    for (Envelope envelope : ALL) {
      if (envelope.tag == tag) {
        return envelope;
      }
    }
    throw new MalformedException("unknown kind of message " + tag);
  }
}
