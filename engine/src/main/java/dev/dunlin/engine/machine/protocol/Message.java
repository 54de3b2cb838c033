package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * What passes between a gateway and the shards' owners, over the overlay's links. Any may be
 * repeated.
 */
public sealed interface Message {
  /** A message for the node that serves the client. */
  sealed interface Reply extends Message {}

  /** Log this {@link Command}. */
  record Append(ShardId shard, Bytes command) implements Message {}

  /**
   * Log this {@link Command.Write}, which has not been weighed, unless its table has a stage, or
   * may have rows wider than {@code rowBytesMax}. Then answer that it is postponed.
   */
  record Offer(Append append, NodeId gateway, long ticket, RelationId table, long rowBytesMax)
      implements Message {
    /** An untried piece may read stored rows this wide, and so many times as wide as its own. */
    private static final long UNTRIED_ROW_BYTES = 1024;

    private static final long UNTRIED_ROW_FACTOR = 8;

    public static long rowBytesMaxFor(long bytes, int rowCount) {
      return UNTRIED_ROW_BYTES + UNTRIED_ROW_FACTOR * bytes / rowCount;
    }
  }

  /**
   * Weigh the first rows of this {@link Command.Write}, and change none.
   *
   * @param stage the one that it is for, if any. That then holds the keys which have passed
   */
  record Try(ShardId shard, long ticket, Bytes command, Aim aim, Optional<RelationId> stage)
      implements Message {
    public enum Aim {
      WEIGH,
      /** Also say whether they would be rejected. */
      JUDGE
    }
  }

  /**
   * Keep an epoch open for a write, until a Conclude or a Release of this ticket.
   *
   * @param holdMillis how long the epoch may stay open for it, once it is due
   */
  record Reserve(ShardId shard, NodeId gateway, long ticket, long holdMillis) implements Message {
    /** Counted from the write's last piece, whether or not the epoch is due. */
    public static final long HOLD_MILLIS_MAX = 10_000;
  }

  /**
   * Log this {@link Command.Prepare} in an epoch, and keep that one open in place of an earlier.
   */
  record AppendIn(Reserve reservation, long epoch, Bytes command) implements Message {}

  /** Log this {@link Command.Decide}, and only then end the reservation. */
  record Conclude(Release release, Bytes command) implements Message {}

  /** Ends that Reserve, even if it has yet to come. */
  record Release(ShardId shard, NodeId gateway, long ticket) implements Message {}

  /** Answers a Reserve: the shard closes no epoch from this one on. */
  record Reserved(long ticket, ShardId shard, long epoch) implements Reply {}

  /** Goes to every shard, which answers once it has finished {@code version}. */
  record Ask(NodeId gateway, long ticket, long version, Question question) implements Message {}

  /** An Ask that goes to one shard alone. */
  record AskOne(ShardId shard, Ask ask) implements Message {}

  /** A guest's request, which counts unless the guest has left since this roster. */
  record FromGuest(NodeId guest, long roster, Message request) implements Message {}

  /** Answers an Append or a Try. */
  record Written(long ticket, Outcome outcome) implements Reply {}

  /** One shard's answer to an Ask, or a part of it. Parts count from 0. */
  record Answered(long ticket, ShardId shard, List<Tagged> rows, int part, boolean isLast)
      implements Reply {
    public Answered(long ticket, ShardId shard, List<Tagged> rows) {
      this(ticket, shard, rows, 0, true);
    }
  }

  /** A shard cannot answer an Ask. */
  record Failed(long ticket, SqlException error) implements Reply {}

  default void write(WireWriter out) {
    switch (this) {
      case Append append ->
          out.writeByte(1).writeInt(append.shard().number()).writeBytes(append.command().array());
      case Try trial ->
          out.writeByte(2)
              .writeInt(trial.shard().number())
              .writeLong(trial.ticket())
              .writeBytes(trial.command().array())
              .writeEnum(trial.aim())
              .writeInts(trial.stage().stream().map(RelationId::number).toList());
      case Offer offer ->
          out.writeByte(13)
              .writeInt(offer.append().shard().number())
              .writeBytes(offer.append().command().array())
              .writeInt(offer.gateway().number())
              .writeLong(offer.ticket())
              .writeInt(offer.table().number())
              .writeLong(offer.rowBytesMax());
      case Reserve reserve -> writeReserve(reserve, out.writeByte(8));
      case AppendIn append ->
          writeReserve(append.reservation(), out.writeByte(9))
              .writeLong(append.epoch())
              .writeBytes(append.command().array());
      case Conclude conclude ->
          writeRelease(conclude.release(), out.writeByte(12))
              .writeBytes(conclude.command().array());
      case Release release -> writeRelease(release, out.writeByte(10));
      case Reserved reserved ->
          out.writeByte(11)
              .writeLong(reserved.ticket())
              .writeInt(reserved.shard().number())
              .writeLong(reserved.epoch());
      case Ask ask ->
          ask.question()
              .write(
                  out.writeByte(3)
                      .writeInt(ask.gateway().number())
                      .writeLong(ask.ticket())
                      .writeLong(ask.version()));
      case AskOne one -> one.ask().write(out.writeByte(7).writeInt(one.shard().number()));
      case Written written -> written.outcome().write(out.writeByte(4).writeLong(written.ticket()));
      case Answered answered ->
          out.writeByte(5)
              .writeLong(answered.ticket())
              .writeInt(answered.shard().number())
              .writeList(answered.rows(), Tagged::write)
              .writeInt(answered.part())
              .writeBoolean(answered.isLast());
      case FromGuest(NodeId guest, long roster, Message request) ->
          request.write(out.writeByte(14).writeInt(guest.number()).writeLong(roster));
      case Failed failed -> failed.error().write(out.writeByte(6).writeLong(failed.ticket()));
    }
  }

  static Message read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case 1 -> new Append(new ShardId(in.readInt()), new Bytes(in.readBytes()));
      case 2 ->
          new Try(
              new ShardId(in.readInt()),
              in.readLong(),
              new Bytes(in.readBytes()),
              in.readEnum(Try.Aim.class),
              in.readInts().stream().map(RelationId::new).findFirst());
      case 3 -> readAsk(in);
      case 4 -> new Written(in.readLong(), Outcome.read(in));
      case 5 ->
          new Answered(
              in.readLong(),
              new ShardId(in.readInt()),
              in.readList(Tagged::read),
              in.readInt(),
              in.readBoolean());
      case 6 -> new Failed(in.readLong(), SqlException.read(in));
      case 7 -> new AskOne(new ShardId(in.readInt()), readQuestion(in));
      case 8 -> readReserve(in);
      case 9 -> new AppendIn(readReserve(in), in.readLong(), new Bytes(in.readBytes()));
      case 10 -> readRelease(in);
      case 11 -> new Reserved(in.readLong(), new ShardId(in.readInt()), in.readLong());
      case 12 -> new Conclude(readRelease(in), new Bytes(in.readBytes()));
      case 13 ->
          new Offer(
              new Append(new ShardId(in.readInt()), new Bytes(in.readBytes())),
              new NodeId(in.readInt()),
              in.readLong(),
              new RelationId(in.readInt()),
              in.readLong());
      case 14 -> new FromGuest(new NodeId(in.readInt()), in.readLong(), read(in));
      default -> throw new MalformedException("unknown message " + tag);
    };
  }

  /** Reads a message that must be an {@link Ask}. */
  static Ask readQuestion(WireReader in) {
    if (in.readByte() != 3) {
      throw new MalformedException("it holds no question");
    }
    return readAsk(in);
  }

  private static WireWriter writeReserve(Reserve reserve, WireWriter out) {
    return out.writeInt(reserve.shard().number())
        .writeInt(reserve.gateway().number())
        .writeLong(reserve.ticket())
        .writeLong(reserve.holdMillis());
  }

  private static Reserve readReserve(WireReader in) {
    return new Reserve(
        new ShardId(in.readInt()), new NodeId(in.readInt()), in.readLong(), in.readLong());
  }

  private static WireWriter writeRelease(Release release, WireWriter out) {
    return out.writeInt(release.shard().number())
        .writeInt(release.gateway().number())
        .writeLong(release.ticket());
  }

  private static Release readRelease(WireReader in) {
    return new Release(new ShardId(in.readInt()), new NodeId(in.readInt()), in.readLong());
  }

  private static Ask readAsk(WireReader in) {
    return new Ask(new NodeId(in.readInt()), in.readLong(), in.readLong(), Question.read(in));
  }
}
