package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.overlay.Shard;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * A control record is logged with a point of the ring, so that only one half of a shard passes it
 * on.
 */
final class ControlRecords {
  private ControlRecords() {}

  static byte[] toLog(Shard shard, byte[] notice) {
    return ByteBuffer.allocate(notice.length + Long.BYTES)
        .put(notice)
        .putLong(shard.first())
        .array();
  }

  /**
   * The control record in an input of this shard's log, if it has one that is the shard's to pass
   * on.
   */
  static Optional<Bytes> fromLog(Shard shard, byte[] input) {
    if (Command.isOfPiece(input)
        || Command.isRoutedWrites(input)
        || Command.isForward(input)
        || Command.isDecline(input)
        || Command.isTick(input)
        || Command.isForget(input)) {
      return Optional.empty();
    }
    int length = input.length - Long.BYTES;
    return shard.holds(ByteBuffer.wrap(input).getLong(length))
        ? Optional.of(new Bytes(Arrays.copyOf(input, length)))
        : Optional.empty();
  }
}
