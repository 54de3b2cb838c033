package dev.dunlin.engine.message;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Optional;

/** How one piece of a write ended on its shard. */
public sealed interface Outcome {
  /**
   * The write's rows up to the place {@code to} are saved.
   *
   * @param touched the hash of each row that was written or removed. It is left out if those are
   *     just the piece's rows, and they are not returned
   * @param returned those rows, if the write asked for them
   */
  record Applied(long position, int to, Optional<LongColumn> touched, Optional<Batch> returned)
      implements Outcome {}

  /** Nothing of the piece was applied, or ever will be, unless the error says "unknown". */
  record Rejected(SqlException error) implements Outcome {}

  /** A trial found no reason to reject the piece. */
  record Passed() implements Outcome {}

  default void write(WireWriter out) {
    switch (this) {
      case Applied applied ->
          out.writeByte(1)
              .writeLong(applied.position())
              .writeInt(applied.to())
              .writeList(applied.touched().stream().toList(), Outcome::writeHashes)
              .writeList(applied.returned().stream().toList(), BatchCodec::write);
      case Rejected rejected -> rejected.error().write(out.writeByte(2));
      case Passed _ -> out.writeByte(3);
    }
  }

  static Outcome read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 1 ->
          new Applied(
              in.readLong(),
              in.readInt(),
              in.readList(hashes -> (LongColumn) BatchCodec.read(hashes).column(0)).stream()
                  .findFirst(),
              in.readList(BatchCodec::read).stream().findFirst());
      case 2 -> new Rejected(SqlException.read(in));
      case 3 -> new Passed();
      default -> throw new MalformedException("unknown outcome " + tag);
    };
  }

  private static void writeHashes(LongColumn hashes, WireWriter out) {
    BatchCodec.write(Batch.inserts(List.of(hashes), hashes.size()), out);
  }
}
