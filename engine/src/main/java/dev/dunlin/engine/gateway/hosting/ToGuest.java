package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.tree.SectionCodec;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a host says to a guest. */
sealed interface ToGuest {
  /** The stores of control records at a completed checkpoint, for a guest that is far behind. */
  record Checkpoint(long cut, SortedMap<Long, List<Batch>> stores) implements ToGuest {}

  /**
   * Every shard has closed this epoch, with these control records.
   *
   * @param digest that of the rules which they have led to on the host
   */
  record Barrier(long epoch, List<Bytes> notices, long digest) implements ToGuest {}

  record Status(HostStatus status) implements ToGuest {}

  /**
   * This epoch is due, whose rules have this digest on the host. The guest answers with {@link
   * ToHost.Ready}.
   *
   * @param blamedMillis how long versions have waited for the guest above all, since it was last
   *     told
   */
  record Close(long epoch, boolean takesWrites, long digest, long blamedMillis)
      implements ToGuest {}

  /** A round of a feed, or of the outcomes of writes, has ended with this for the guest. */
  record Delivery(int route, long epoch, List<Section> sections) implements ToGuest {}

  /** Some gateway asks all nodes for their sessions or their notes. */
  record AskNote(Message.Ask ask) implements ToGuest {}

  default void write(WireWriter out) {
    switch (this) {
      case Checkpoint checkpoint ->
          out.writeByte(0)
              .writeLong(checkpoint.cut())
              .writeMap(
                  checkpoint.stores(),
                  (store, to) -> to.writeLong(store),
                  (rows, to) -> to.writeList(rows, BatchCodec::write));
      case Barrier barrier ->
          out.writeByte(1)
              .writeLong(barrier.epoch())
              .writeList(barrier.notices(), (notice, to) -> to.writeBytes(notice.array()))
              .writeLong(barrier.digest());
      case Status(HostStatus status) -> status.write(out.writeByte(2));
      case Close(long epoch, boolean takesWrites, long digest, long blamedMillis) ->
          out.writeByte(3)
              .writeLong(epoch)
              .writeBoolean(takesWrites)
              .writeLong(digest)
              .writeLong(blamedMillis);
      case Delivery(int route, long epoch, List<Section> sections) ->
          out.writeByte(4)
              .writeInt(route)
              .writeLong(epoch)
              .writeList(sections, SectionCodec::write);
      case AskNote(Message.Ask ask) -> ask.write(out.writeByte(5));
    }
  }

  static ToGuest read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 0 ->
          new Checkpoint(
              in.readLong(),
              new TreeMap<Long, List<Batch>>(
                  in.readMap(WireReader::readLong, from -> from.readList(BatchCodec::read))));
      case 1 ->
          new Barrier(
              in.readLong(), in.readList(from -> new Bytes(from.readBytes())), in.readLong());
      case 2 -> new Status(HostStatus.read(in));
      case 3 -> new Close(in.readLong(), in.readBoolean(), in.readLong(), in.readLong());
      case 4 -> new Delivery(in.readInt(), in.readLong(), SectionCodec.readAll(in));
      case 5 -> {
        if (!(Message.read(in) instanceof Message.Ask ask)) {
          throw new MalformedException("it holds no question");
        }
        yield new AskNote(ask);
      }
      default -> throw new MalformedException("unknown kind of message for a guest " + tag);
    };
  }
}
