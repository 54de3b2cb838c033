package dev.dunlin.engine.replica.resident;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Histories;
import dev.dunlin.tree.SectionCodec;
import java.util.List;
import java.util.Optional;

/**
 * One thing that a running shard is given, or has done. A shard's state follows from its steps
 * alone, so a copy that takes the same steps has the same state.
 */
public sealed interface Step {
  long epoch();

  /** A committed input of the log. */
  record Input(long epoch, Bytes command) implements Step {
    public static Input of(Entry.Input entry, Histories histories) {
      boolean isOfFormat4 = entry.stamp() <= histories.lastOfFormat4();
      return new Input(
          entry.epoch(),
          new Bytes(isOfFormat4 ? Command.asOfFormat4(entry.payload()) : entry.payload()));
    }
  }

  /**
   * The end of an epoch's inputs, with the attempts whose prepared pieces are to be applied, the
   * tables to which those add columns, and the rows of the write route.
   */
  record Close(
      long epoch, boolean isCut, List<Long> winners, List<RelationId> widened, Forwarded forwarded)
      implements Step {
    /**
     * The close of an epoch up to the current one. Empty if something was prepared in it and its
     * barrier has yet to come, since only that says which attempts count.
     */
    public static Optional<Close> of(
        long epoch, boolean hasPrepares, Forwarded rows, CatalogHistory history) {
      boolean isCut = history.isCut(epoch);
      if (!hasPrepares
          && history.rulesAt(epoch).orElseThrow().catalog().preparedTables().isEmpty()) {
        return Optional.of(new Close(epoch, isCut, List.of(), List.of(), rows));
      }
      return history.current() == epoch
          ? Optional.empty()
          : Optional.of(
              new Close(
                  epoch,
                  isCut,
                  history.winnersOf(epoch).orElseThrow(),
                  history.widenedIn(epoch),
                  rows));
    }
  }

  /** All rows of one route and epoch that are for this shard. */
  record Delivery(long epoch, int route, List<Section> sections) implements Step {}

  /** Every shard of the cluster has closed the epoch, with these control records. */
  record Barrier(long epoch, List<Bytes> notices) implements Step {}

  /** The shard has finished the epoch. */
  record Finish(long epoch) implements Step {}

  /** About how much memory it takes. */
  default long bytes() {
    return 64
        + switch (this) {
          case Input input -> input.command().array().length;
          case Delivery delivery ->
              delivery.sections().stream().mapToLong(each -> each.rows().estimatedBytes()).sum();
          case Close close -> close.forwarded().bytes();
          case Barrier _, Finish _ -> 0L;
        };
  }

  default void write(WireWriter out) {
    out.writeLong(epoch());
    switch (this) {
      case Input input -> out.writeByte(0).writeBytes(input.command().array());
      case Close close ->
          close
              .forwarded()
              .write(
                  out.writeByte(1)
                      .writeBoolean(close.isCut())
                      .writeList(close.winners(), (winner, list) -> list.writeLong(winner))
                      .writeList(close.widened(), RelationId::write));
      case Delivery delivery ->
          out.writeByte(2)
              .writeInt(delivery.route())
              .writeList(delivery.sections(), SectionCodec::write);
      case Barrier barrier ->
          out.writeByte(3)
              .writeList(barrier.notices(), (notice, list) -> list.writeBytes(notice.array()));
      case Finish _ -> out.writeByte(4);
    }
  }

  static Step read(WireReader in) {
    long epoch = in.readLong();
    byte tag = in.readByte();
    return switch (tag) {
      case 0 -> new Input(epoch, new Bytes(in.readBytes()));
      case 1 ->
          new Close(
              epoch,
              in.readBoolean(),
              in.readList(WireReader::readLong),
              in.readList(RelationId::read),
              Forwarded.read(in));
      case 2 -> new Delivery(epoch, in.readInt(), SectionCodec.readAll(in));
      case 3 -> new Barrier(epoch, in.readList(list -> new Bytes(list.readBytes())));
      case 4 -> new Finish(epoch);
      default -> throw new MalformedException("unknown kind of step " + tag);
    };
  }
}
