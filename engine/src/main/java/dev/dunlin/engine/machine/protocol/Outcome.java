package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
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
   *     just the piece's rows, and its {@link Command.Report} is COUNT
   * @param returned those rows, if the write asked for them
   * @param stage where the rows were put, if not in their table. They are saved only once that is
   *     committed, and show once it is gone
   * @param unlisted where all keys of the write were touched, and {@code touched} has none. Only
   *     the recall of a restored write gets any, so they are never stored
   */
  record Applied(
      long position,
      int to,
      Optional<LongColumn> touched,
      Optional<Batch> returned,
      Optional<RelationId> stage,
      List<HashRange> unlisted)
      implements Outcome {
    public Applied(long position, int to, Optional<LongColumn> touched, Optional<Batch> returned) {
      this(position, to, touched, returned, Optional.empty(), List.of());
    }

    public Applied in(RelationId other) {
      return new Applied(position, to, touched, returned, Optional.of(other), unlisted);
    }

    public Applied withUnlisted(List<HashRange> ranges) {
      return new Applied(position, to, touched, returned, stage, ranges);
    }
  }

  /** Nothing of the piece was applied, or ever will be, unless the error says "unknown". */
  record Rejected(SqlException error) implements Outcome {}

  /**
   * A trial found no reason to reject the piece's first rows. It stops where they would be too much
   * to apply at once.
   *
   * @param bytes of the stored rows that they read, or of those that they write if that is more
   * @param returnedBytes of the rows that their outcome will hold
   */
  record Passed(int rowCount, long bytes, long returnedBytes) implements Outcome {
    /** No piece is logged whose rows have been found to weigh more, unless it has only one. */
    public static final long BYTES_MAX = 2 << 20;

    public static final Passed NO_ROWS = new Passed(0, 0);

    public Passed(int rowCount, long bytes) {
      this(rowCount, bytes, 0);
    }
  }

  /** A trial found that a piece with the same start has been applied, and ended at {@code to}. */
  record Settled(int to, long returnedBytes) implements Outcome {}

  /** What the first {@link Command.Register} of a name said. */
  record Registered(Bytes description) implements Outcome {}

  /** The same for one that was saved together with a commit's rows. */
  record Committed(long position, Bytes description) implements Outcome {}

  /**
   * A {@link Command.Prepare} has passed.
   *
   * @param outcome what the piece comes to if its attempt wins
   * @param rivals the other attempts of the epoch that have prepared one of its keys
   */
  record Prepared(Outcome outcome, List<Long> rivals) implements Outcome {}

  /** The piece has left no trace, and must be tried before it is sent again. */
  record Postponed() implements Outcome {}

  default void write(WireWriter out) {
    switch (this) {
      case Applied applied -> {
        applied.stage().ifPresent(stage -> out.writeByte(8).writeInt(stage.number()));
        if (!applied.unlisted().isEmpty()) {
          out.writeByte(10)
              .writeList(
                  applied.unlisted(),
                  (range, to) -> to.writeLong(range.first()).writeLong(range.last()));
        }
        // Most pieces are the last, and outcomes are kept for long, so the end takes one byte.
        out.writeByte(1).writeLong(applied.position()).writeInt(Command.Write.END - applied.to());
        writeIfAny(
            applied.touched().map(hashes -> Batch.inserts(List.of(hashes), hashes.size())), out);
        writeIfAny(applied.returned(), out);
      }
      case Rejected rejected -> rejected.error().write(out.writeByte(2));
      case Passed passed ->
          out.writeByte(3)
              .writeInt(passed.rowCount())
              .writeLong(passed.bytes())
              .writeLong(passed.returnedBytes());
      case Settled settled ->
          out.writeByte(9).writeInt(settled.to()).writeLong(settled.returnedBytes());
      case Committed committed ->
          out.writeByte(5)
              .writeLong(committed.position())
              .writeBytes(committed.description().array());
      case Prepared prepared ->
          prepared
              .outcome()
              .write(
                  out.writeByte(6)
                      .writeList(prepared.rivals(), (rival, to) -> to.writeLong(rival)));
      case Postponed _ -> out.writeByte(7);
      case Registered registered -> out.writeByte(4).writeBytes(registered.description().array());
    }
  }

  static Outcome read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 1 ->
          new Applied(
              in.readLong(),
              Command.Write.END - in.readInt(),
              readIfAny(in).map(hashes -> (LongColumn) hashes.column(0)),
              readIfAny(in));
      case 2 -> new Rejected(SqlException.read(in));
      case 3 -> new Passed(in.readInt(), in.readLong(), in.readLong());
      case 9 -> new Settled(in.readInt(), in.readLong());
      case 4 -> new Registered(new Bytes(in.readBytes()));
      case 5 -> new Committed(in.readLong(), new Bytes(in.readBytes()));
      case 6 -> {
        List<Long> rivals = in.readList(WireReader::readLong);
        yield new Prepared(read(in), rivals);
      }
      case 7 -> new Postponed();
      case 8 -> {
        RelationId stage = new RelationId(in.readInt());
        if (!(read(in) instanceof Applied applied)) {
          throw new MalformedException("only rows can be staged");
        }
        yield applied.in(stage);
      }
      case 10 -> {
        List<HashRange> ranges =
            in.readList(from -> new HashRange(from.readLong(), from.readLong()));
        if (!(read(in) instanceof Applied applied)) {
          throw new MalformedException("only rows can be unlisted");
        }
        yield applied.withUnlisted(ranges);
      }
      default -> throw new MalformedException("unknown outcome " + tag);
    };
  }

  private static void writeIfAny(Optional<Batch> rows, WireWriter out) {
    out.writeBoolean(rows.isPresent());
    rows.ifPresent(present -> BatchCodec.write(present, out));
  }

  private static Optional<Batch> readIfAny(WireReader in) {
    return in.readBoolean() ? Optional.of(BatchCodec.read(in)) : Optional.empty();
  }
}
