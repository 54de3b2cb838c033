package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.plan.Catalog;
import dev.dunlin.tree.SectionCodec;
import java.util.List;
import java.util.Optional;

/** What a guest says to its host. */
sealed interface ToHost {
  /**
   * Begins a session.
   *
   * @param current the first epoch whose barrier the guest lacks
   */
  record Attach(long process, long current) implements ToHost {}

  /**
   * How far the guest has got. It follows each barrier, and nobody waits for it.
   *
   * @param takenCount how many of the host's messages it has taken
   * @param current the first epoch whose barrier it lacked when it read its clock
   */
  record Progress(long takenCount, long current, long clockSeconds) implements ToHost {}

  /** Asks for a {@link ToGuest.Status} at once, or else as soon as its open epoch is proven. */
  record Inquiry(boolean wantsProof) implements ToHost {}

  /**
   * A batch of writes for the host to log with its next close.
   *
   * @param madeIn the epoch by whose catalog the guest has checked them
   * @param isConfirmed whether that catalog is known to be from after their arrival
   */
  record Writes(long batch, long madeIn, boolean isConfirmed, int writeCount, List<Section> rows)
      implements ToHost {
    long bytes() {
      return rows.stream().mapToLong(section -> RowBytes.of(section.rows())).sum();
    }

    /** The catalog that has checked them, if this node has it. */
    Optional<Catalog> catalogIn(CatalogHistory history) {
      return madeIn > history.current()
          ? Optional.empty()
          : history.rulesAt(madeIn).map(EpochCatalog::catalog);
    }

    @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
    boolean isByCurrentCatalog(CatalogHistory history) {
      return catalogIn(history)
          .filter(then -> then == history.epochCatalog().catalog())
          .isPresent();
    }
  }

  record Request(ShardId shard, Message message) implements ToHost {}

  record Broadcast(Message.Ask ask) implements ToHost {}

  /** Answers {@link ToGuest.Resend}, and is followed by all requests that have no answer. */
  record Resending() implements ToHost {}

  record WantVersion(long version) implements ToHost {}

  record WantSafeCut(long epochMin) implements ToHost {}

  record WantDiskForDeletes() implements ToHost {}

  record Log(Command.ControlRecord controlRecord) implements ToHost {}

  /** Answers the oldest {@link ToGuest.AskNote} that has no answer yet. */
  record Note(Batch rows) implements ToHost {}

  default void write(WireWriter out) {
    switch (this) {
      case Attach(long process, long current) ->
          out.writeByte(0).writeLong(process).writeLong(current);
      case Progress progress ->
          out.writeByte(1)
              .writeLong(progress.takenCount())
              .writeLong(progress.current())
              .writeLong(progress.clockSeconds());
      case Writes writes ->
          out.writeByte(2)
              .writeLong(writes.batch())
              .writeLong(writes.madeIn())
              .writeBoolean(writes.isConfirmed())
              .writeInt(writes.writeCount())
              .writeList(writes.rows(), SectionCodec::write);
      case WantVersion(long version) -> out.writeByte(3).writeLong(version);
      case WantSafeCut(long epochMin) -> out.writeByte(4).writeLong(epochMin);
      case Resending _ -> out.writeByte(11);
      case WantDiskForDeletes _ -> out.writeByte(5);
      case Log log -> out.writeByte(6).writeBytes(log.controlRecord().encode());
      case Note(Batch rows) -> BatchCodec.write(rows, out.writeByte(7));
      case Inquiry(boolean wantsProof) -> out.writeByte(8).writeBoolean(wantsProof);
      case Request(ShardId shard, Message message) ->
          message.write(out.writeByte(9).writeInt(shard.number()));
      case Broadcast(Message.Ask ask) -> ask.write(out.writeByte(10));
    }
  }

  static ToHost read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 0 -> new Attach(in.readLong(), in.readLong());
      case 1 -> new Progress(in.readLong(), in.readLong(), in.readLong());
      case 2 ->
          new Writes(
              in.readLong(),
              in.readLong(),
              in.readBoolean(),
              in.readInt(),
              SectionCodec.readAll(in));
      case 3 -> new WantVersion(in.readLong());
      case 4 -> new WantSafeCut(in.readLong());
      case 5 -> new WantDiskForDeletes();
      case 6 -> {
        if (!(Command.decode(in.readBytes()) instanceof Command.ControlRecord controlRecord)) {
          throw new MalformedException("it holds no control record");
        }
        yield new Log(controlRecord);
      }
      case 7 -> new Note(BatchCodec.read(in));
      case 8 -> new Inquiry(in.readBoolean());
      case 9 -> new Request(new ShardId(in.readInt()), Message.read(in));
      case 10 -> new Broadcast(Message.readQuestion(in));
      case 11 -> new Resending();
      default -> throw new MalformedException("unknown kind of message for a host " + tag);
    };
  }
}
