package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.replica.resident.Step;
import java.util.List;

/** What a shard's owner and its copies say to each other. Any may be lost, late or repeated. */
sealed interface ReplicaMessage
    permits ReplicaMessage.Request,
        ReplicaMessage.Frame,
        Lead,
        ReplicaMessage.Need,
        ReplicaMessage.Rest {
  /** The copy's shard, which may be a half of the owner's. */
  ShardId shard();

  /**
   * A migration replica asks for a stream. It repeats that for as long as it wants one.
   *
   * @param attempt the random number that it drew when it last started over
   */
  record Request(ShardId shard, long attempt) implements ReplicaMessage {}

  /**
   * One part of a stream.
   *
   * @param stream the random number that the owner drew for it. A repeated request can start a
   *     second stream, whose frames must never be taken for the first one's
   * @param after the stream has every step of each later epoch
   * @param sequence the frame's place in the stream, from 0
   */
  record Frame(
      ShardId shard, long attempt, long stream, long after, long sequence, List<Step> steps)
      implements ReplicaMessage {}

  /**
   * A spare tells the other replicas what it still needs, since any may own the shard next.
   *
   * @param heardThrough it has all rows up to this epoch
   * @param finished the last epoch that it has run, or 0
   * @param awaitedCut a planned move waits until a cut from this epoch on is safe, or 0
   * @param aheadMillis how long ago it finished an epoch that the owner has not, or 0. The spare
   *     times that, since a slow runner hears of everything late
   * @param aheadOfSpareMillis the same of the other spare
   */
  record Need(
      ShardId shard,
      long routing,
      long heardThrough,
      long finished,
      long awaitedCut,
      long aheadMillis,
      long aheadOfSpareMillis)
      implements ReplicaMessage {}

  /** A spare tells all that send it rows to stop that for so long, or with 0 to go on at once. */
  record Rest(ShardId shard, long millis) implements ReplicaMessage {}

  default void write(WireWriter out) {
    out.writeInt(shard().number());
    switch (this) {
      case Request request -> out.writeByte(0).writeLong(request.attempt());
      case Frame frame ->
          out.writeByte(1)
              .writeLong(frame.attempt())
              .writeLong(frame.stream())
              .writeLong(frame.after())
              .writeLong(frame.sequence())
              .writeList(frame.steps(), Step::write);
      case Lead lead ->
          out.writeByte(2)
              .writeLong(lead.routing())
              .writeLong(lead.resentAfter())
              .writeLong(lead.start().noneNeedThrough())
              .writeLong(lead.firstLive())
              .writeLong(lead.start().firstFed())
              .writeLong(lead.finished())
              .writeLong(lead.diskBytesMax())
              .writeLong(lead.storedCut())
              .writeLong(lead.shortages());
      case Rest rest -> out.writeByte(4).writeLong(rest.millis());
      case Need need ->
          out.writeByte(3)
              .writeLong(need.routing())
              .writeLong(need.heardThrough())
              .writeLong(need.finished())
              .writeLong(need.awaitedCut())
              .writeLong(need.aheadMillis())
              .writeLong(need.aheadOfSpareMillis());
    }
  }

  static ReplicaMessage read(WireReader in) {
    ShardId shard = new ShardId(in.readInt());
    byte tag = in.readByte();
    return switch (tag) {
      case 0 -> new Request(shard, in.readLong());
      case 1 ->
          new Frame(
              shard,
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readList(Step::read));
      case 2 ->
          new Lead(
              shard,
              in.readLong(),
              new Lead.Start(in.readLong(), in.readLong(), in.readLong(), in.readLong()),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong());
      case 3 ->
          new Need(
              shard,
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong());
      case 4 -> new Rest(shard, in.readLong());
      default -> throw new MalformedException("unknown kind of message for a replica " + tag);
    };
  }
}
