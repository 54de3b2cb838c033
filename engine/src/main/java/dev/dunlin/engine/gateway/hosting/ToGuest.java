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

/** What a host says to a guest. Each message follows all barriers that the host has had. */
sealed interface ToGuest {
  /** The stores of control records at a completed checkpoint, for a guest that is far behind. */
  record Checkpoint(long cut, SortedMap<Long, List<Batch>> stores) implements ToGuest {}

  /**
   * Every shard has closed this epoch, with these control records.
   *
   * @param digest that of the rules which they have led to on the host
   * @param majorityEpoch the last epoch that the host knows a majority to have heard of
   */
  record Barrier(long epoch, List<Bytes> notices, long digest, long majorityEpoch)
      implements ToGuest {}

  /**
   * The host's status, which also answers all that the guest has asked about it.
   *
   * @param takenCount how many of the guest's messages the host had taken by then
   * @param provenCount how many it had taken before the last {@linkplain OpenEpochs proof} that the
   *     status's open epoch is not out of date
   */
  record Status(HostStatus status, long takenCount, long provenCount) implements ToGuest {}

  /** A round of a feed has ended with this for the guest. */
  record Delivery(int route, long epoch, List<Section> sections) implements ToGuest {}

  /** The guest was too far behind for some deliveries, of this epoch at the latest. */
  record Missed(long epoch) implements ToGuest {}

  /**
   * These batches of writes were logged in an epoch, and every shard has judged them.
   *
   * @param heardCount how many members have heard of that
   */
  record Answered(List<Long> batches, long epoch, int heardCount, List<Section> unusual)
      implements ToGuest {}

  /** A definition has come since the guest checked this batch, so none of it was sent on. */
  record Returned(long batch) implements ToGuest {}

  /** Another replica has closed the epoch, perhaps without this batch. It is to be sent again. */
  record CutOff(long batch) implements ToGuest {}

  /** A request term has ended. The host drops the guest's requests until it has answered this. */
  record Resend() implements ToGuest {}

  /** An encoded {@link Message.Reply}, which the host passes on unread. */
  record Reply(Bytes message) implements ToGuest {}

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
              .writeLong(barrier.digest())
              .writeLong(barrier.majorityEpoch());
      case Status(HostStatus status, long takenCount, long provenCount) -> {
        status.write(out.writeByte(2));
        out.writeLong(takenCount).writeLong(provenCount);
      }
      case Missed(long epoch) -> out.writeByte(3).writeLong(epoch);
      case Delivery(int route, long epoch, List<Section> sections) ->
          out.writeByte(4)
              .writeInt(route)
              .writeLong(epoch)
              .writeList(sections, SectionCodec::write);
      case AskNote(Message.Ask ask) -> ask.write(out.writeByte(5));
      case Answered(List<Long> batches, long epoch, int heardCount, List<Section> unusual) ->
          out.writeByte(6)
              .writeList(batches, (batch, to) -> to.writeLong(batch))
              .writeLong(epoch)
              .writeInt(heardCount)
              .writeList(unusual, SectionCodec::write);
      case Returned(long batch) -> out.writeByte(7).writeLong(batch);
      case CutOff(long batch) -> out.writeByte(9).writeLong(batch);
      case Resend _ -> out.writeByte(10);
      case Reply(Bytes message) -> out.writeByte(8).writeBytes(message.array());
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
              in.readLong(),
              in.readList(from -> new Bytes(from.readBytes())),
              in.readLong(),
              in.readLong());
      case 2 -> new Status(HostStatus.read(in), in.readLong(), in.readLong());
      case 3 -> new Missed(in.readLong());
      case 4 -> new Delivery(in.readInt(), in.readLong(), SectionCodec.readAll(in));
      case 5 -> new AskNote(Message.readQuestion(in));
      case 6 ->
          new Answered(
              in.readList(WireReader::readLong),
              in.readLong(),
              in.readInt(),
              SectionCodec.readAll(in));
      case 7 -> new Returned(in.readLong());
      case 8 -> new Reply(new Bytes(in.readBytes()));
      case 9 -> new CutOff(in.readLong());
      case 10 -> new Resend();
      default -> throw new MalformedException("unknown kind of message for a guest " + tag);
    };
  }
}
