package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.tree.SectionCodec;
import java.util.List;

/** What a guest says to its host. */
sealed interface ToHost {
  /**
   * Begins the term.
   *
   * @param current the first epoch whose barrier the guest lacks
   * @param isServing whether it has served clients until now, so that no epoch may close without it
   */
  record Attach(long current, boolean isServing) implements ToHost {}

  /** A guest that was not serving has the host's catalog now. Epochs wait for it from here on. */
  record CaughtUp() implements ToHost {}

  /**
   * The epoch that the host has asked about may close.
   *
   * @param writes its part of the epoch's round of the write route
   * @param writeCount how many writes were waiting
   * @param feedRoutes the routes by which its subscribers get changes
   */
  record Ready(
      List<Section> writes,
      int writeCount,
      boolean requestsRoute,
      long clockSeconds,
      List<Integer> feedRoutes)
      implements ToHost {
    /** More writes are likely to come, so the host wants the next epoch without being told. */
    boolean isBusy() {
      return writeCount > 1;
    }
  }

  record WantVersion(long version) implements ToHost {}

  record WantSafeCut(long epochMin) implements ToHost {}

  record WantDiskForDeletes() implements ToHost {}

  record Log(Command.ControlRecord controlRecord) implements ToHost {}

  /** Answers the oldest {@link ToGuest.AskNote} that has no answer yet. */
  record Note(Batch rows) implements ToHost {}

  default void write(WireWriter out) {
    switch (this) {
      case Attach(long current, boolean isServing) ->
          out.writeByte(0).writeLong(current).writeBoolean(isServing);
      case CaughtUp _ -> out.writeByte(1);
      case Ready ready ->
          out.writeByte(2)
              .writeList(ready.writes(), SectionCodec::write)
              .writeInt(ready.writeCount())
              .writeBoolean(ready.requestsRoute())
              .writeLong(ready.clockSeconds())
              .writeInts(ready.feedRoutes());
      case WantVersion(long version) -> out.writeByte(3).writeLong(version);
      case WantSafeCut(long epochMin) -> out.writeByte(4).writeLong(epochMin);
      case WantDiskForDeletes _ -> out.writeByte(5);
      case Log log -> out.writeByte(6).writeBytes(log.controlRecord().encode());
      case Note(Batch rows) -> BatchCodec.write(rows, out.writeByte(7));
    }
  }

  static ToHost read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 0 -> new Attach(in.readLong(), in.readBoolean());
      case 1 -> new CaughtUp();
      case 2 ->
          new Ready(
              SectionCodec.readAll(in),
              in.readInt(),
              in.readBoolean(),
              in.readLong(),
              in.readInts());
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
      default -> throw new MalformedException("unknown kind of message for a host " + tag);
    };
  }
}
